package io.kestrel.core.sync.index;

import io.kestrel.core.runtime.Environment;
import io.kestrel.core.runtime.Workers;
import io.kestrel.core.store.IdStore;
import io.kestrel.core.store.RunManifest;
import io.kestrel.ledger.Ledger;
import io.kestrel.protocol.command.IdRun;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Reads the certified ID runs in a cycle, so that damage is found while peers still have intact
 * copies. The store turns a failed read into a gap. Used on the execution stage; reads run on a
 * worker.
 */
public final class RunScrubber {
  /** One partition every 2 s covers a billion keys in 34 hours. */
  private static final long STEP_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final IdStore store;
  private final Ledger ledger;
  private final Environment environment;
  private long nextStepIndex;

  public RunScrubber(IdStore store, Ledger ledger, Environment environment) {
    this.store = store;
    this.ledger = ledger;
    this.environment = environment;
  }

  /** Starts where the clock says, so that a replica that restarts often still reads every part. */
  public void start() {
    nextStepIndex = environment.scheduler().getWallClockMillis();
    scheduleStep();
  }

  /** Verifies one partition of a local run, or its filter in a remote one. Blocks. */
  public static boolean verifyPartition(IdStore store, IdRun run, int partition) {
    return store.readPartition(run, partition) != null
        || store.readFilters(run, partition, partition + 1) != null;
  }

  private void scheduleStep() {
    environment.scheduler().schedule(STEP_DELAY_NANOS, this::runStep);
  }

  private void runStep() {
    List<RunManifest> manifests =
        ledger.getCertifiedRuns().runs().stream()
            .flatMap(run -> Stream.ofNullable(store.findManifest(run)))
            .toList();
    long cycleStepCount =
        manifests.stream().mapToLong(manifest -> manifest.getHeader().getPartitionCount()).sum();
    if (cycleStepCount > 0) {
      int index = (int) Math.floorMod(nextStepIndex, cycleStepCount);
      nextStepIndex = index + 1L;
      for (RunManifest manifest : manifests) {
        if (index < manifest.getHeader().getPartitionCount()) {
          int partition = index;
          environment
              .workers()
              .submit(
                  Workers.Pool.MAINTENANCE,
                  () -> verifyPartition(store, manifest.getRun(), partition),
                  _ -> scheduleStep());
          return;
        }
        index -= manifest.getHeader().getPartitionCount();
      }
    }
    scheduleStep();
  }
}
