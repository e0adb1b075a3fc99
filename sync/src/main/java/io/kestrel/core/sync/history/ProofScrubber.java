package io.kestrel.core.sync.history;

import io.kestrel.core.runtime.Environment;
import io.kestrel.core.runtime.Workers;
import io.kestrel.core.store.ConfigurationProofStore;
import io.kestrel.ledger.Ledger;
import io.kestrel.protocol.membership.Configuration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Reads the stored configuration proofs: a bounded number at once after a start, and then all
 * slowly in a cycle. The store counts a failed read as damage, which {@link ProofBackfill} repairs.
 * Used on the execution stage; reads run on a worker.
 */
public final class ProofScrubber {
  /** 256 proofs every 4 s cover a year's 175,000 in 46 minutes. */
  private static final int STEP_PROOF_COUNT = 256;

  private static final long STEP_DELAY_NANOS = TimeUnit.SECONDS.toNanos(4);

  /** About 20 MB of the proofs of 13 voters. */
  private static final int MAX_START_STEP_COUNT = 32;

  private final Ledger ledger;
  private final ConfigurationProofStore proofs;
  private final Environment environment;

  private long nextStepIndex;
  private long stepCount;
  private boolean hasEndedStartCheck;

  public ProofScrubber(Ledger ledger, ConfigurationProofStore proofs, Environment environment) {
    this.ledger = ledger;
    this.proofs = proofs;
    this.environment = environment;
  }

  /** Starts where the clock says, so that a replica that restarts often still reads every proof. */
  public void start() {
    nextStepIndex = environment.scheduler().getWallClockMillis();
    runStep();
  }

  public boolean hasEndedStartCheck() {
    return hasEndedStartCheck;
  }

  /**
   * Reads the proofs of the epochs below {@code endEpoch}, so that the store notes damage. Blocks.
   */
  public static void verifyProofs(
      ConfigurationProofStore proofs, int clusterId, long firstEpoch, long endEpoch) {
    // One at a time, since a longer read would end at the first missing proof.
    LongStream.range(firstEpoch, endEpoch).forEach(epoch -> proofs.read(clusterId, epoch, 1));
  }

  private void runStep() {
    List<Configuration> configurations =
        ledger.getClusters().stream()
            .flatMap(cluster -> Stream.ofNullable(cluster.findConfiguration()))
            .toList();
    long cycleStepCount = configurations.stream().mapToLong(ProofScrubber::countSteps).sum();
    if (!hasEndedStartCheck && stepCount >= Math.min(cycleStepCount, MAX_START_STEP_COUNT)) {
      hasEndedStartCheck = true;
    } else if (cycleStepCount > 0) {
      long index = Math.floorMod(nextStepIndex, cycleStepCount);
      nextStepIndex = index + 1;
      stepCount++;
      for (Configuration configuration : configurations) {
        if (index < countSteps(configuration)) {
          readProofs(
              configuration.clusterId(),
              index * STEP_PROOF_COUNT,
              Math.min(configuration.epoch(), (index + 1) * STEP_PROOF_COUNT));
          return;
        }
        index -= countSteps(configuration);
      }
    }
    scheduleStep();
  }

  private static long countSteps(Configuration configuration) {
    return Math.ceilDiv(configuration.epoch(), STEP_PROOF_COUNT);
  }

  private void readProofs(int clusterId, long firstEpoch, long endEpoch) {
    environment
        .workers()
        .submit(
            Workers.Pool.MAINTENANCE,
            () -> {
              verifyProofs(proofs, clusterId, firstEpoch, endEpoch);
              return endEpoch;
            },
            _ -> scheduleStep());
  }

  private void scheduleStep() {
    environment.scheduler().schedule(hasEndedStartCheck ? STEP_DELAY_NANOS : 0, this::runStep);
  }
}
