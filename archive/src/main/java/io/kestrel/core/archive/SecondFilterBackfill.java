package io.kestrel.core.archive;

import io.kestrel.core.runtime.Workers;
import io.kestrel.core.store.IdStore;
import io.kestrel.core.store.RunManifest;
import io.kestrel.core.store.SecondFilter;
import io.kestrel.core.sync.message.SyncRequest;
import io.kestrel.core.sync.message.SyncResponse;
import io.kestrel.ledger.Ledger;
import io.kestrel.protocol.genesis.Rules;
import io.kestrel.protocol.membership.Configuration;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Obtains the {@link SecondFilter}s of the final runs below the retention floor. It builds each
 * part from the local run, or copies it from f + 1 voters that agree, or builds it from the
 * archive. Used on the execution stage.
 */
final class SecondFilterBackfill {
  /** A step copies 336 KB, or reads 3.5 MB of the run. */
  private static final int STEP_PARTITION_COUNT = 8;

  private static final long STEP_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final ArchiveContext context;
  private final ArchiveFetcher fetcher;
  private final BooleanSupplier isLedgerCurrent;
  private final IdStore index;
  private int sourceIndex;
  private boolean isRunning;

  /** Only a current ledger has voters of whom at most f lie. */
  SecondFilterBackfill(
      ArchiveContext context, ArchiveFetcher fetcher, BooleanSupplier isLedgerCurrent) {
    this.context = context;
    this.fetcher = fetcher;
    this.isLedgerCurrent = isLedgerCurrent;
    index = context.storage().idIndex();
  }

  /** Runs on a worker. */
  static SyncResponse readPart(IdStore index, SyncRequest.GetSecondFilters request) {
    RunManifest manifest = index.findManifest(request.run());
    int first = request.firstPartition();
    return PartVote.createResponse(
        manifest == null || first >= manifest.getHeader().getPartitionCount()
            ? null
            : index
                .getSecondFilters()
                .readFilters(manifest, first, computeStepEnd(manifest, first)),
        request.isHashOnly());
  }

  void startNextRun() {
    long floor = context.storage().entries().getRetentionFloor();
    if (isRunning || floor == 0) {
      return;
    }
    context.signer().ledger().getCertifiedRuns().runs().stream()
        .filter(
            run -> run.end() <= floor && run.end() - run.start() == index.getFinalRangeEntryCount())
        .filter(run -> !index.getSecondFilters().hasFilters(run))
        .flatMap(run -> Stream.ofNullable(index.findManifest(run)))
        .findFirst()
        .ifPresent(
            manifest -> {
              isRunning = true;
              runStep(manifest, 0);
            });
  }

  private void runStep(RunManifest manifest, int first) {
    if (first >= manifest.getHeader().getPartitionCount()) {
      runTask(
          () -> index.getSecondFilters().addFilters(manifest),
          () -> {
            isRunning = false;
            startNextRun();
          });
      return;
    }
    int end = computeStepEnd(manifest, first);
    Ledger ledger = context.signer().ledger();
    Configuration configuration = context.findConfiguration();
    // Replicas of 0.4.0 do not know the request.
    if (index.listLocalRuns().contains(manifest.getRun())
        || configuration == null
        || ledger.getRulesVersion() < Rules.V5
        || !isLedgerCurrent.getAsBoolean()) {
      buildFilters(manifest, first, first);
      return;
    }
    new PartVote(
            context,
            configuration,
            part -> {
              if (part == null) {
                sourceIndex++;
                buildFilters(manifest, first, first);
              } else {
                runTask(
                    () -> index.getSecondFilters().writeFilters(manifest, first, part),
                    () -> scheduleStep(manifest, end, STEP_DELAY_NANOS));
              }
            })
        .sendRequests(
            sourceIndex,
            isHashOnly -> new SyncRequest.GetSecondFilters(manifest.getRun(), first, isHashOnly));
  }

  /** Builds the filters of the step that starts at {@code first}, from {@code partition} on. */
  private void buildFilters(RunManifest manifest, int first, int partition) {
    if (partition == computeStepEnd(manifest, first)) {
      scheduleStep(manifest, partition, STEP_DELAY_NANOS);
      return;
    }
    Consumer<byte @Nullable []> onRead =
        bytes -> {
          if (bytes == null) {
            scheduleStep(manifest, first, RETRY_DELAY_NANOS);
          } else {
            runTask(
                () ->
                    index
                        .getSecondFilters()
                        .writeFilters(
                            manifest,
                            partition,
                            SecondFilter.buildFilter(manifest.getHeader(), partition, bytes)),
                () -> buildFilters(manifest, first, partition + 1));
          }
        };
    context
        .environment()
        .workers()
        .submit(
            Workers.Pool.MAINTENANCE,
            () -> Optional.ofNullable(index.readPartition(manifest.getRun(), partition)),
            local ->
                local.ifPresentOrElse(
                    bytes -> onRead.accept(bytes),
                    () -> fetcher.fetchPartition(manifest, partition, onRead)));
  }

  private void scheduleStep(RunManifest manifest, int first, long delayNanos) {
    context.environment().scheduler().schedule(delayNanos, () -> runStep(manifest, first));
  }

  private void runTask(Runnable task, Runnable next) {
    context
        .environment()
        .workers()
        .submit(
            Workers.Pool.MAINTENANCE,
            () -> {
              task.run();
              return true;
            },
            _ -> next.run());
  }

  private static int computeStepEnd(RunManifest manifest, int first) {
    return Math.min(first + STEP_PARTITION_COUNT, manifest.getHeader().getPartitionCount());
  }
}
