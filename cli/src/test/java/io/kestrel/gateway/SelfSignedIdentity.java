package io.kestrel.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;

/** The PEM files of a self-signed certificate for 127.0.0.1, and of its key. */
record SelfSignedIdentity(Path certificateFile, Path keyFile) {
  static SelfSignedIdentity createFiles(Path directory, String name) throws Exception {
    return createFiles(directory, name, "EC");
  }

  static SelfSignedIdentity createFiles(
      Path directory, String name, String keyAlgorithm, String... options) throws Exception {
    Path storeFile = directory.resolve(name + ".p12");
    List<String> arguments = new ArrayList<>(List.of(options));
    arguments.addAll(List.of("-genkeypair", "-keyalg", keyAlgorithm, "-ext", "san=ip:127.0.0.1"));
    arguments.addAll(List.of("-dname", "CN=" + name));
    runKeytool(directory, name, arguments);
    char[] password = "password".toCharArray();
    KeyStore store = KeyStore.getInstance(storeFile.toFile(), password);
    return new SelfSignedIdentity(
        Files.writeString(
            directory.resolve(name + ".pem"),
            formatPem("CERTIFICATE", store.getCertificate(name).getEncoded())),
        Files.writeString(
            directory.resolve(name + "-key.pem"),
            formatPem("PRIVATE KEY", store.getKey(name, password).getEncoded())));
  }

  /** Runs keytool with the key store and the key that {@link #createFiles} gave {@code name}. */
  static void runKeytool(Path directory, String name, List<String> arguments) throws Exception {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "keytool").toString());
    command.addAll(arguments);
    command.addAll(List.of("-alias", name, "-keystore", name + ".p12", "-storepass", "password"));
    assertThat(new ProcessBuilder(command).directory(directory.toFile()).start().waitFor())
        .isZero();
  }

  private static String formatPem(String label, byte[] content) {
    return "-----BEGIN %1$s-----\n%2$s\n-----END %1$s-----\n"
        .formatted(label, Base64.getMimeEncoder().encodeToString(content));
  }
}
