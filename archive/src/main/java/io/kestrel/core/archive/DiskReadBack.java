package io.kestrel.core.archive;

import io.kestrel.core.runtime.Workers;
import io.kestrel.core.store.EntryStore;
import io.kestrel.core.store.IdStore;
import io.kestrel.core.store.RunManifest;
import io.kestrel.core.sync.history.ProofScrubber;
import io.kestrel.ledger.ClusterState;
import io.kestrel.ledger.MemberState;
import io.kestrel.protocol.command.IdRun;
import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.membership.Configuration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Verifies this voter's entries, ID runs and configuration proofs after a departure. Damage makes
 * the voter incomplete until it is repaired, for which the departing disks are still a source. A
 * successor's backfill has verified the same data, so its completion ends the pass, unless it was a
 * warm spare. Used on the execution stage; reads run on a worker.
 */
final class DiskReadBack {
  private static final int STEP_BYTES = 1 << 20;
  private static final int STEP_PROOF_COUNT = 256;

  /** Limits a pass to 200 MB/s, so that it does not delay the log's syncs. */
  private static final long STEP_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private static final long REPORT_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(1);

  private final ArchiveContext context;
  private final EntryStore entries;

  /** The departures that precede the start of the current pass. */
  private List<Departure> coveredDepartures = List.of();

  private long position;
  private long endPosition;
  private Deque<Runnable> remainingSteps = new ArrayDeque<>();
  private long nextReportNanos;
  private boolean isRunning;

  /** Whether this replica started with an empty disk, and has not been complete since. */
  private boolean isJoining;

  DiskReadBack(ArchiveContext context) {
    this.context = context;
    entries = context.storage().entries();
    isJoining = entries.getSize() == 0 && entries.getFirstFilePosition() == Long.MAX_VALUE;
  }

  /** {@code isComplete} tells that this replica holds and has verified all that it must. */
  void onTick(List<Departure> departures, boolean isComplete) {
    for (Departure departure : departures) {
      MemberState successor = findSuccessor(departure);
      departure.isDiskVerified |= isJoining || (successor != null && successor.isComplete());
    }
    boolean isCompleteVoter = isComplete && context.findConfiguration() != null;
    isJoining &= !isCompleteVoter && !(isComplete && isSpare());
    if (isRunning || !isCompleteVoter) {
      return;
    }
    List<Departure> unverified =
        departures.stream().filter(departure -> !departure.isDiskVerified).toList();
    coveredDepartures = coveredDepartures.stream().filter(unverified::contains).toList();
    if (coveredDepartures.isEmpty() && !unverified.isEmpty()) {
      startPass(unverified);
    }
    if (!coveredDepartures.isEmpty()) {
      runStep();
    }
  }

  boolean isJoining() {
    return isJoining;
  }

  /** Is at least 1 until the pass has ended, since ID runs and proofs follow the entries. */
  long countUnverifiedEntries(Departure departure) {
    if (departure.isDiskVerified) {
      return 0;
    }
    long floor = entries.getRetentionFloor();
    return Math.max(
        1,
        coveredDepartures.contains(departure)
            ? endPosition - Math.max(position, floor)
            : entries.getSize() - floor);
  }

  private void startPass(List<Departure> departures) {
    coveredDepartures = departures;
    position = 0;
    endPosition = entries.getSize();
    nextReportNanos = context.getNowNanos() + REPORT_INTERVAL_NANOS;
    remainingSteps = new ArrayDeque<>();
    IdStore index = context.storage().idIndex();
    // The other runs can be built again from the entries.
    for (IdRun run : index.listLocalRuns()) {
      RunManifest manifest =
          run.start() < entries.getRetentionFloor() ? index.findManifest(run) : null;
      IntStream.range(0, manifest == null ? 0 : manifest.getHeader().getPartitionCount())
          .forEach(partition -> remainingSteps.add(() -> index.readPartition(run, partition)));
    }
    for (ClusterState cluster : context.signer().ledger().getClusters()) {
      Configuration configuration = cluster.findConfiguration();
      long epochCount = configuration == null ? 0 : configuration.epoch();
      for (long epoch = 0; epoch < epochCount; epoch += STEP_PROOF_COUNT) {
        long firstEpoch = epoch;
        remainingSteps.add(
            () ->
                ProofScrubber.verifyProofs(
                    context.storage().proofs(),
                    cluster.getClusterId(),
                    firstEpoch,
                    Math.min(epochCount, firstEpoch + STEP_PROOF_COUNT)));
      }
    }
  }

  private void runStep() {
    long start = Math.max(position, entries.getRetentionFloor());
    reportProgress(start);
    if (start < endPosition) {
      submitStep(() -> entries.scrubEntries(start, STEP_BYTES), start);
    } else if (!remainingSteps.isEmpty()) {
      Runnable step = remainingSteps.remove();
      submitStep(
          () -> {
            step.run();
            return start;
          },
          Entry.NO_POSITION);
    } else {
      coveredDepartures.forEach(departure -> departure.isDiskVerified = true);
      context.environment().diagnostics().countEvent("disk_read_back_finished");
    }
  }

  /**
   * A step that ends at {@code start} has met damage, and is repeated at a tick after the repair.
   */
  private void submitStep(Supplier<Long> step, long start) {
    isRunning = true;
    context
        .environment()
        .workers()
        .submit(
            Workers.Pool.MAINTENANCE,
            step,
            end -> {
              position = end;
              if (end > start && isUrgent()) {
                context
                    .environment()
                    .scheduler()
                    .schedule(
                        STEP_DELAY_NANOS,
                        () -> {
                          isRunning = false;
                          runStep();
                        });
              } else {
                isRunning = false;
              }
            });
  }

  /** While a successor's backfill reads this disk, the pass takes only one step per tick. */
  private boolean isUrgent() {
    return coveredDepartures.stream()
        .filter(departure -> !departure.isDiskVerified)
        .map(this::findSuccessor)
        .anyMatch(
            successor ->
                successor == null || !context.directory().isResponsive(successor.getIdentityKey()));
  }

  private boolean isSpare() {
    ClusterState cluster = context.signer().ledger().findCluster(context.signer().clusterId());
    return cluster != null
        && cluster.getRotation().findSpare(context.signer().identityKey()) != null;
  }

  private @Nullable MemberState findSuccessor(Departure departure) {
    return departure.successorKey == null
        ? null
        : context
            .signer()
            .ledger()
            .findMember(context.signer().clusterId(), departure.successorKey);
  }

  private void reportProgress(long start) {
    if (context.getNowNanos() >= nextReportNanos) {
      nextReportNanos = context.getNowNanos() + REPORT_INTERVAL_NANOS;
      context
          .environment()
          .diagnostics()
          .recordEvent(
              "disk_read_back",
              "remainingEntryCount=%d must be verified before a departed replica's disk is"
                  + " released",
              Math.max(0, endPosition - start));
    }
  }
}
