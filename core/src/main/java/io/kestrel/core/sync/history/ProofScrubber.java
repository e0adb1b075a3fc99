package io.kestrel.core.sync.history;

import io.kestrel.core.runtime.Environment;
import io.kestrel.core.runtime.Workers;
import io.kestrel.core.store.ConfigurationProofStore;
import io.kestrel.ledger.ClusterState;
import io.kestrel.ledger.Ledger;
import io.kestrel.protocol.membership.Configuration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/**
 * Reads all stored configuration proofs: at once after a start, and then slowly in a cycle. The
 * store counts a failed read as damage, which {@link ProofBackfill} repairs. Used on the replica
 * thread; reads run on a worker.
 */
public final class ProofScrubber {
  /** 256 proofs every 4 s cover a year's 175,000 in 46 minutes. */
  private static final int STEP_PROOF_COUNT = 256;

  private static final long STEP_DELAY_NANOS = TimeUnit.SECONDS.toNanos(4);

  private final Ledger ledger;
  private final ConfigurationProofStore proofs;
  private final Environment environment;

  private int clusterId;
  private long nextEpoch;
  private boolean firstCycleEnded;

  public ProofScrubber(Ledger ledger, ConfigurationProofStore proofs, Environment environment) {
    this.ledger = ledger;
    this.proofs = proofs;
    this.environment = environment;
  }

  public void start() {
    runStep();
  }

  /** Returns whether this process has read each proof that it found on its disk. */
  public boolean hasReadAllProofs() {
    return firstCycleEnded;
  }

  private void runStep() {
    List<ClusterState> clusters = ledger.getClusters();
    for (; clusterId < clusters.size(); clusterId++) {
      Configuration configuration = clusters.get(clusterId).findConfiguration();
      if (configuration != null && nextEpoch < configuration.epoch()) {
        readProofs(
            clusterId, nextEpoch, Math.min(configuration.epoch(), nextEpoch + STEP_PROOF_COUNT));
        return;
      }
      nextEpoch = 0;
    }
    clusterId = 0;
    firstCycleEnded = true;
    scheduleStep();
  }

  private void readProofs(int readClusterId, long firstEpoch, long endEpoch) {
    environment
        .workers()
        .submit(
            Workers.Pool.MAINTENANCE,
            () -> {
              // One at a time, since a longer read would end at the first missing proof.
              LongStream.range(firstEpoch, endEpoch)
                  .forEach(epoch -> proofs.read(readClusterId, epoch, 1));
              return endEpoch;
            },
            reachedEpoch -> {
              nextEpoch = reachedEpoch;
              scheduleStep();
            });
  }

  private void scheduleStep() {
    environment.scheduler().schedule(firstCycleEnded ? STEP_DELAY_NANOS : 0, this::runStep);
  }
}
