package io.kestrel.server;

import io.kestrel.core.divergence.Repair;
import io.kestrel.core.divergence.RepairRequired;
import io.kestrel.core.runtime.MemoryBudget;
import io.kestrel.core.stage.StageId;
import io.kestrel.ledger.UnsupportedRulesException;
import io.kestrel.server.config.ReplicaConfiguration;
import io.kestrel.server.monitoring.AsyncLineWriter;
import io.kestrel.server.monitoring.EventLog;
import io.kestrel.server.monitoring.LibraryLogHandler;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.time.InstantSource;
import java.util.Objects;
import java.util.concurrent.CompletionException;

/** Makes a replica the purpose of this process: its log, its signals and its exit code. */
public final class ReplicaProcess {
  private final AsyncLineWriter output = new AsyncLineWriter(System.err);
  private final EventLog log = new EventLog(output::offerLine, InstantSource.system());
  private final ReplicaConfiguration configuration;
  private final ServerHooks hooks;

  /** Guarded by this, which is held throughout a repair. */
  private ReplicaServer server;

  /** Starts a replica, which SIGTERM and SIGINT stop gracefully with exit code 0. */
  public ReplicaProcess(ReplicaConfiguration configuration, ServerHooks hooks) throws IOException {
    this.configuration = configuration;
    this.hooks = hooks;
    LibraryLogHandler.install(log);
    try {
      server = ReplicaServer.start(configuration, hooks, log);
    } catch (UncheckedIOException exception) {
      recordStorageFailure(exception);
      output.close();
      throw exception;
    }
    Thread.setDefaultUncaughtExceptionHandler((_, failure) -> haltOnFailure(failure));
    Runtime.getRuntime().addShutdownHook(new Thread(this::shutDown, "shutdown"));
    long maxHeapBytes = Runtime.getRuntime().maxMemory();
    if (maxHeapBytes < MemoryBudget.MIN_HEAP_BYTES) {
      log.recordRejection(
          "heap_too_small",
          "maxHeapBytes=%d, expected at least %d; faulty peers and clients together can exhaust"
              + " this heap",
          maxHeapBytes,
          MemoryBudget.MIN_HEAP_BYTES);
    }
  }

  public EventLog getLog() {
    return log;
  }

  /** Returns the current server. A repair replaces it. */
  public synchronized ReplicaServer getServer() {
    return server;
  }

  /**
   * Blocks until the replica stops, and builds it again whenever it requires a repair. If it
   * failed, the process ends at once with exit code 1.
   */
  public void awaitTermination() {
    while (true) {
      try {
        getServer().getThread(StageId.ORDERING).getTermination().join();
        return;
      } catch (CompletionException exception) {
        if (exception.getCause() instanceof RepairRequired required) {
          restartServer(required.getRepair());
        } else {
          haltOnFailure(Objects.requireNonNullElse(exception.getCause(), exception));
        }
      }
    }
  }

  private synchronized void restartServer(Repair repair) {
    try {
      server.close();
      server = ReplicaServer.start(configuration, hooks, log, repair);
    } catch (IOException | RuntimeException exception) {
      haltOnFailure(exception);
    }
  }

  private synchronized void shutDown() {
    log.recordEvent("server_stopping", "handing over leadership and closing the data directory");
    server.close();
    log.recordEvent("server_stopped", "the data directory is closed");
    output.close();
    // The JVM would exit with 128 plus the signal's number.
    Runtime.getRuntime().halt(0);
  }

  private void recordStorageFailure(Throwable failure) {
    log.recordFailure("storage_failed", failure.getMessage() + ", then restart the replica");
  }

  /** Writes nothing more to the disk: recovery after a crash is safe, and this state may not be. */
  private void haltOnFailure(Throwable failure) {
    try {
      if (failure instanceof UncheckedIOException) {
        recordStorageFailure(failure);
      } else if (failure instanceof UnsupportedRulesException) {
        log.recordFailure("rules_unsupported", failure.getMessage() + ", then restart the replica");
      } else {
        log.recordFailure(
            "replica_failed", failure + "; report it with the stack trace below, then restart");
        StringWriter stackTrace = new StringWriter();
        failure.printStackTrace(new PrintWriter(stackTrace));
        output.offerLine(stackTrace.toString().stripTrailing());
      }
    } finally {
      output.close();
      Runtime.getRuntime().halt(1);
    }
  }
}
