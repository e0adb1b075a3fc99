package io.kestrel.testkit.network;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;

/**
 * A shell process that signals replicas and cleans up after them. When its input ends, because the
 * runner closed it or died in any way, it kills the replicas that are left, stopped ones too, and
 * deletes the data directory. Thread-safe.
 */
final class ProcessSupervisor implements AutoCloseable {
  private static final String SCRIPT =
      """
      trap '' INT TERM HUP PIPE
      pids=' '
      while read -r verb pid; do
        case $verb in
          add) pids="$pids$pid " ;;
          remove) pids="${pids%% $pid *} ${pids#* $pid }" ;;
          echo) echo ;;
          *) case $pids in *" $pid "*) kill -s "$verb" "$pid" ;; esac ;;
        esac
      done
      [ "$pids" = ' ' ] || { kill -s KILL $pids; sleep 1; }
      rm -rf -- "$1"
      """;

  private final Process shell;
  private boolean isClosed;

  ProcessSupervisor(Path dataDirectory) throws IOException {
    shell =
        new ProcessBuilder("sh", "-c", SCRIPT, "kestrel-supervisor", dataDirectory.toString())
            .redirectError(Redirect.DISCARD)
            .start();
  }

  /** Starts a process that does not outlive this supervisor. */
  synchronized Process startProcess(ProcessBuilder builder) throws IOException {
    if (isClosed) {
      throw new IOException("cannot start a replica: the network is shutting down");
    }
    Process process = builder.start();
    writeCommand("add", process);
    var _ = process.onExit().thenRunAsync(() -> writeCommand("remove", process));
    return process;
  }

  void setSuspended(Process process, boolean suspended) {
    writeCommand(suspended ? "STOP" : "CONT", process);
  }

  /** Returns once SIGSTOP has been sent. */
  synchronized void suspendAndWait(Process process) throws IOException {
    writeCommand("STOP", process);
    writeCommand("echo", process);
    var _ = shell.getInputStream().read();
  }

  /** Returns once the processes are gone and the directory is deleted. Idempotent. */
  @Override
  public void close() {
    synchronized (this) {
      isClosed = true;
      try {
        shell.getOutputStream().close();
      } catch (IOException exception) {
        throw new UncheckedIOException(exception);
      }
    }
    shell.onExit().join();
  }

  private synchronized void writeCommand(String verb, Process process) {
    if (isClosed) {
      return;
    }
    try {
      shell.getOutputStream().write((verb + " " + process.pid() + "\n").getBytes(US_ASCII));
      shell.getOutputStream().flush();
    } catch (IOException exception) {
      throw new UncheckedIOException(
          "the supervisor shell, pid=" + shell.pid() + ", is gone", exception);
    }
  }
}
