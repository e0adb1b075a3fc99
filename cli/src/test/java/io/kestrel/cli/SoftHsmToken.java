package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.kestrel.protocol.crypto.KeyFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/** A new SoftHSM token. SoftHSM's configuration is global, so a JVM has one token at a time. */
public final class SoftHsmToken {
  /** The name for {@code @ResourceLock}. */
  public static final String RESOURCE = "softhsm";

  public static final String PIN = "correct-pin";
  public static final Path MODULE = Path.of("/usr/lib/softhsm/libsofthsm2.so");
  private static final AtomicInteger TOKEN_COUNT = new AtomicInteger();

  private final String label = "token-" + TOKEN_COUNT.incrementAndGet();
  private final Path directory;

  /** Creates the token, or skips the test if SoftHSM is absent. */
  public SoftHsmToken(Path directory) throws IOException {
    assumeTrue(Files.exists(MODULE), "SoftHSM is not installed (apt-get install softhsm2)");
    this.directory = directory;
    Files.writeString(
        Path.of(System.getenv("SOFTHSM2_CONF")),
        "directories.tokendir = " + Files.createDirectory(directory.resolve("tokens")) + "\n");
    runUtility("--init-token", "--free", "--label", label, "--so-pin", "officer-pin");
    writePinFile(PIN);
  }

  /** Returns the URI of the key with the label {@code keyLabel}. */
  public String formatUri(String keyLabel) {
    return "pkcs11:token=%s;object=%s?module-path=%s&pin-source=file:%s"
        .formatted(label, keyLabel, MODULE, getPinFile());
  }

  /** Copies a key file into the token, and returns its URI. */
  public String importKey(Path keyFile) throws IOException {
    runUtility("--import", keyFile.toString(), "--token", label, "--label=imported", "--id=01");
    return formatUri("imported");
  }

  public Path getPinFile() {
    return directory.resolve("token.pin");
  }

  public void writePinFile(String pin) throws IOException {
    Files.deleteIfExists(getPinFile());
    KeyFiles.writeSecret(getPinFile(), pin + "\n");
  }

  public void removeToken() throws IOException {
    Files.move(directory.resolve("tokens"), directory.resolve("removed-tokens"));
  }

  public void restoreToken() throws IOException {
    Files.move(directory.resolve("removed-tokens"), directory.resolve("tokens"));
  }

  /** Leaves the token, without its keys. */
  public void removeKeys() throws IOException {
    renameKeyFiles(".object", ".removed");
  }

  public void restoreKeys() throws IOException {
    renameKeyFiles(".removed", ".object");
  }

  private void renameKeyFiles(String suffix, String newSuffix) throws IOException {
    try (Stream<Path> files = Files.walk(directory.resolve("tokens"))) {
      for (Path file : files.toList()) {
        String name = String.valueOf(file.getFileName());
        if (name.endsWith(suffix) && !name.equals("token.object")) {
          Files.move(file, file.resolveSibling(name.replace(suffix, newSuffix)));
        }
      }
    }
  }

  private static void runUtility(String... arguments) throws IOException {
    List<String> command = new ArrayList<>(List.of("softhsm2-util", "--pin", PIN));
    command.addAll(List.of(arguments));
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    List<String> output = process.inputReader().lines().toList();
    assertThat(process.onExit().join().exitValue()).as("%s", output).isZero();
  }
}
