package io.kestrel.core.admission;

import io.kestrel.core.chain.Chain;
import io.kestrel.core.chain.ChainStore;
import io.kestrel.core.chain.PeerDirectory;
import io.kestrel.core.chain.ViewHolder;
import io.kestrel.core.merge.CutDispatcher;
import io.kestrel.core.runtime.ReplicaSettings;
import io.kestrel.core.stage.Refusal;
import io.kestrel.core.stage.RefusalCode;
import io.kestrel.core.verification.ClusterCoverage;
import io.kestrel.ledger.Bank;
import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Determines from this replica's own chain whether its cluster can commit a write now. */
public final class WriteAvailability {
  /** Covers a change of leader after its timeout, a heartbeat and a round trip. */
  private static final long LEADER_CHANGE_NANOS = TimeUnit.MILLISECONDS.toNanos(1_250);

  /** Covers a change of coordinator after its timeout, so healthy regions refuse nothing in one. */
  private static final long COORDINATOR_CHANGE_NANOS = TimeUnit.MILLISECONDS.toNanos(1_350);

  /** Batches that were in flight when a link was cut arrive up to this much later. */
  private static final long IN_FLIGHT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** A request that waits for longer expires anyway. */
  private static final long MAX_QUORUM_DELAY_NANOS = TimeUnit.SECONDS.toNanos(7);

  /** Also limits the wait for an import, since clusters import batches whoever coordinates. */
  private final long quorumTimeoutNanos;

  private final long unorderedTimeoutNanos;
  private final ViewHolder views;
  private final ChainStore chains;
  private final CutDispatcher dispatcher;
  private final PeerDirectory directory;
  private final ClusterCoverage clusterCoverage;
  private final LongSupplier quorumDelayNanos;
  private final Scheduler scheduler;

  public WriteAvailability(
      ViewHolder views,
      ChainStore chains,
      CutDispatcher dispatcher,
      PeerDirectory directory,
      ClusterCoverage clusterCoverage,
      LongSupplier quorumDelayNanos,
      ReplicaSettings settings,
      Scheduler scheduler) {
    this.quorumTimeoutNanos = settings.leaderTimeoutNanos() + LEADER_CHANGE_NANOS;
    this.unorderedTimeoutNanos = settings.orderingTimeoutNanos() + COORDINATOR_CHANGE_NANOS;
    this.quorumDelayNanos = quorumDelayNanos;
    this.views = views;
    this.chains = chains;
    this.dispatcher = dispatcher;
    this.directory = directory;
    this.clusterCoverage = clusterCoverage;
    this.scheduler = scheduler;
  }

  /** Returns why a write cannot commit now, or null if it can. */
  public @Nullable Refusal findRefusal() {
    Chain chain = chains.findOwnChain();
    if (chain == null
        || !directory.getVoters(chain.getClusterId()).contains(directory.getIdentityKey())) {
      return Refusal.create(
          RefusalCode.NOT_READY,
          "this replica is not a voter of clusterId=%d",
          chains.getOwnClusterId());
    }
    if (!views.getCoverage().isOwnClusterComplete()) {
      return Refusal.create(
          RefusalCode.NOT_READY,
          "this replica is still indexing the transfer IDs of clusterId=%d; use another replica",
          chain.getClusterId());
    }
    // A quorum that responds but is slow still commits, so its measured delay does not count.
    long delayNanos = getExtraDelayNanos();
    if (scheduler.getMonotonicNanos() - chain.getLastLink().getArrivalNanos() - delayNanos
        > quorumTimeoutNanos) {
      return Refusal.create(
          RefusalCode.NO_QUORUM,
          "clusterId=%d has certified no batch after height=%d; responsiveVoterCount=%d,"
              + " quorumSize=%d",
          chain.getClusterId(),
          chain.getHeight(),
          directory.countResponsiveVoters(chain.getConfiguration()),
          chain.getConfiguration().getQuorumSize());
    }
    // Ordering a batch takes two further agreements: the cut's and its acceptance's.
    long uncommittedNanos = dispatcher.getUncommittedNanos();
    long unorderedNanos = uncommittedNanos - Math.min(2 * delayNanos, MAX_QUORUM_DELAY_NANOS);
    // While CPU is short, an import can wait for the extra delay although all links work.
    long importDelayNanos = directory.getEventLoopLagNanos() > 0 ? delayNanos : 0;
    if (unorderedNanos > unorderedTimeoutNanos
        || (uncommittedNanos - importDelayNanos > quorumTimeoutNanos
            && isCutOff(chain, /* allowsLateImports= */ unorderedNanos <= quorumTimeoutNanos))) {
      return Refusal.create(
          RefusalCode.NOT_ORDERED,
          "clusterId=%d is at height=%d, but a majority of clusters has ordered only height=%d",
          chain.getClusterId(),
          chain.getHeight(),
          dispatcher.getCommittedHeight(chain.getClusterId()));
    }
    if (dispatcher.getExecutionLagNanos() > unorderedTimeoutNanos) {
      return Refusal.create(
          RefusalCode.NOT_READY,
          "this replica's execution is behind by lagMillis=%d, expected at most %d; use another"
              + " replica",
          TimeUnit.NANOSECONDS.toMillis(dispatcher.getExecutionLagNanos()),
          TimeUnit.NANOSECONDS.toMillis(unorderedTimeoutNanos));
    }
    return null;
  }

  /** A moved bank's request that too few voters can check would stall the batches of all banks. */
  public boolean canCheckBank(int bankId) {
    Bank bank = views.getLedger().findBank(bankId);
    return views.getCoverage().isComplete(bank)
        && (bank == null
            || bank.movedPosition() == Entry.NO_POSITION
            || clusterCoverage.hasEnoughCompletePeers(bank.movedPosition()));
  }

  /** Returns what slow cores and disks add to a commit, as this replica estimates it. */
  public long getExtraDelayNanos() {
    return Math.min(quorumDelayNanos.getAsLong(), MAX_QUORUM_DELAY_NANOS);
  }

  /** Returns the age of the cluster's oldest certified batch that has not executed, or 0. */
  public long getUnorderedNanos() {
    return dispatcher.getUnexecutedNanos();
  }

  /**
   * Returns whether no majority of clusters is known to import the own chain's batches in time. The
   * extra delay explains imports that are late, but not imports that have stopped.
   */
  private boolean isCutOff(Chain own, boolean allowsLateImports) {
    IntPredicate importsInTime =
        clusterId -> {
          Chain other = chains.getChain(clusterId);
          long nextHeight = other.getTip().header().imports().getHeight(own.getClusterId()) + 1;
          return nextHeight > own.getBaseHeight()
              && (getAgeNanos(own, nextHeight) <= quorumTimeoutNanos
                  || (allowsLateImports && isImporting(other, own.getClusterId())));
        };
    return !views
        .getLedger()
        .getTopology()
        .hasMajority(clusterId -> clusterId == own.getClusterId() || importsInTime.test(clusterId));
  }

  /** Returns whether a recent batch of {@code other} has imported more of {@code clusterId}. */
  private boolean isImporting(Chain other, int clusterId) {
    // A cluster with slow disks certifies its batches seconds apart.
    long timeoutNanos = Math.max(quorumTimeoutNanos - IN_FLIGHT_NANOS, 2 * getBatchGapNanos(other));
    long importedHeight = other.getTip().header().imports().getHeight(clusterId);
    for (long height = other.getHeight();
        height > other.getBaseHeight() && getAgeNanos(other, height) <= timeoutNanos;
        height--) {
      if (other.getHeader(height - 1).imports().getHeight(clusterId) < importedHeight) {
        return true;
      }
    }
    return false;
  }

  /** Returns the shorter of the last two gaps between batches, since one may span an outage. */
  private static long getBatchGapNanos(Chain chain) {
    long height = chain.getHeight();
    if (height - 2 < chain.getBaseHeight()) {
      return 0;
    }
    long middleMillis = chain.getHeader(height - 1).timestampMillis();
    return TimeUnit.MILLISECONDS.toNanos(
        Math.min(
            chain.getHeader(height).timestampMillis() - middleMillis,
            middleMillis - chain.getHeader(height - 2).timestampMillis()));
  }

  /** Returns the time since the batch at {@code height} arrived, or 0 if it is not held. */
  private long getAgeNanos(Chain chain, long height) {
    return chain.holdsHeight(height)
        ? scheduler.getMonotonicNanos() - chain.getLink(height).getArrivalNanos()
        : 0;
  }

  /** See {@link ClusterCoverage#needsQueryingVoter}. */
  public boolean needsQueryingVoter() {
    return clusterCoverage.needsQueryingVoter();
  }
}
