package io.kestrel.server;

import io.kestrel.server.config.ReplicaConfiguration;
import io.kestrel.server.monitoring.EventLog;
import io.kestrel.server.monitoring.LibraryLogHandler;
import io.kestrel.server.runtime.HeapLimiter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.InstantSource;
import java.util.Objects;
import java.util.concurrent.CompletionException;

/** Makes a replica the purpose of this process: its log, its signals and its exit code. */
public final class ReplicaProcess {
  private final EventLog log = new EventLog(System.err, InstantSource.system());
  private final ReplicaServer server;

  /** Starts a replica, which SIGTERM and SIGINT stop gracefully with exit code 0. */
  public ReplicaProcess(ReplicaConfiguration configuration, ServerHooks hooks) throws IOException {
    LibraryLogHandler.install(log);
    server = ReplicaServer.start(configuration, hooks, log);
    Thread.setDefaultUncaughtExceptionHandler((_, failure) -> haltOnFailure(failure));
    Runtime.getRuntime().addShutdownHook(new Thread(this::shutDown, "shutdown"));
    HeapLimiter.install();
  }

  public EventLog getLog() {
    return log;
  }

  public ReplicaServer getServer() {
    return server;
  }

  /** Blocks until the replica stops. If it failed, the process ends at once with exit code 1. */
  public void awaitTermination() {
    try {
      server.getReplicaThread().getTermination().join();
    } catch (CompletionException exception) {
      haltOnFailure(Objects.requireNonNullElse(exception.getCause(), exception));
    }
  }

  private void shutDown() {
    log.recordEvent("server_stopping", "handing over leadership and closing the data directory");
    server.close();
    log.recordEvent("server_stopped", "the data directory is closed");
    // The JVM would exit with 128 plus the signal's number.
    Runtime.getRuntime().halt(0);
  }

  /** Writes nothing more to the disk: recovery after a crash is safe, and this state may not be. */
  private void haltOnFailure(Throwable failure) {
    try {
      if (failure instanceof UncheckedIOException) {
        log.recordFailure("storage_failed", failure.getMessage() + ", then restart the replica");
      } else {
        log.recordFailure(
            "replica_failed", failure + "; report it with the stack trace below, then restart");
        failure.printStackTrace(System.err);
      }
    } finally {
      Runtime.getRuntime().halt(1);
    }
  }
}
