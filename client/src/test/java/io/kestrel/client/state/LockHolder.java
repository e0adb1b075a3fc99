package io.kestrel.client.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;

/** A process that holds a file's lock until its standard input ends. */
final class LockHolder {
  private static final String READY_LINE = "locked";

  private LockHolder() {}

  static Process startProcess(Path lockFile) throws IOException {
    return startProcess(lockFile, SenderLock.hashBootId());
  }

  static Process startProcess(Path lockFile, int machineHash) throws IOException {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                LockHolder.class.getName(),
                lockFile.toString(),
                Integer.toString(machineHash))
            .start();
    assertThat(process.inputReader().lines().anyMatch(READY_LINE::equals)).isTrue();
    return process;
  }

  public static void main(String[] arguments) throws IOException {
    Path lockFile = Path.of(arguments[0]);
    if (arguments[0].endsWith(".sent.lock")) {
      new SenderLock(lockFile, Integer.parseInt(arguments[1])).acquireLock();
      awaitEndOfInput();
    } else {
      new StateLock(lockFile).runTask(LockHolder::awaitEndOfInput);
    }
  }

  private static void awaitEndOfInput() throws IOException {
    System.out.println(READY_LINE);
    System.in.readAllBytes();
  }
}
