package io.kestrel.core.archive;

import io.kestrel.core.runtime.Workers;
import io.kestrel.core.store.BalanceIndex;
import io.kestrel.core.store.EntryTask;
import io.kestrel.core.sync.message.SnapshotManifest;
import io.kestrel.core.sync.message.SyncRequest;
import io.kestrel.core.sync.message.SyncResponse;
import io.kestrel.ledger.Ledger;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.membership.Configuration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Brings the {@link BalanceIndex} up to the retention floor, or past a long backfill. It copies the
 * index of one region's voters, each part once f + 1 of them agree on it. Meanwhile, and for what
 * that index lacks, it reads the archive. Used on the execution stage.
 */
final class BalanceIndexBackfill {

  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** Indexing fewer segments takes a few seconds. */
  private static final int MIN_COPIED_SEGMENT_COUNT = 256;

  /**
   * The state is in memory several times, so a larger share of the heap is built from the entries.
   */
  private static final int MAX_STATE_HEAP_DIVISOR = 16;

  private final ArchiveContext context;
  private final LongSupplier missingEntryCount;
  private final BalanceIndex index;
  private ByteWriter state = new ByteWriter();

  /** Negative until the state is complete. */
  private long totalSampleBytes = -1;

  private long copiedSampleBytes;
  private int failureCount;
  private long retryNanos = Long.MIN_VALUE;
  private boolean isCopying;
  private boolean isIndexing;
  private boolean isStateTooLarge;

  BalanceIndexBackfill(ArchiveContext context, LongSupplier missingEntryCount) {
    this.missingEntryCount = missingEntryCount;
    this.context = context;
    index = context.storage().balanceIndex();
  }

  /** Runs on a worker. */
  static SyncResponse readPart(BalanceIndex index, SyncRequest.GetBalancePart request) {
    byte[] bytes = index.readSavedPart(request.isState(), request.offset(), request.length());
    return PartVote.createResponse(bytes, request.isHashOnly());
  }

  void startNextSteps() {
    boolean isRequired = index.getIndexedSize() < context.storage().entries().getRetentionFloor();
    if (!isRequired && !isCopyCheaper()) {
      if (!isCopying && state.getSize() > 0) {
        restartCopy();
      }
      return;
    }
    if (!isCopying && context.getNowNanos() >= retryNanos) {
      copyNextPart();
    }
    if (isRequired && !isIndexing) {
      isIndexing = true;
      EntryTask.submitTask(
          context.environment().workers(),
          Workers.Pool.MAINTENANCE,
          index::indexEntries,
          _ -> isIndexing = false);
    }
  }

  private boolean isCopyCheaper() {
    isStateTooLarge |=
        !isCopying
            && state.getSize()
                > context.environment().workers().getMaxHeapBytes() / MAX_STATE_HEAP_DIVISOR;
    long unindexedCount = context.storage().entries().getSize() - index.getIndexedSize();
    return !isStateTooLarge
        && Math.min(unindexedCount, missingEntryCount.getAsLong()) >>> context.getSegmentLevel()
            >= MIN_COPIED_SEGMENT_COUNT;
  }

  private void copyNextPart() {
    isCopying = true;
    boolean isState = totalSampleBytes < 0;
    long offset = isState ? state.getSize() : copiedSampleBytes;
    int length =
        (int)
            Math.min(
                SnapshotManifest.CHUNK_SIZE_BYTES,
                isState ? Long.MAX_VALUE : totalSampleBytes - offset);
    new PartVote(context, selectConfiguration(), bytes -> storePart(bytes, length))
        .sendRequests(
            failureCount,
            isHashOnly -> new SyncRequest.GetBalancePart(isState, offset, length, isHashOnly));
  }

  /**
   * The own region comes first. After a failure with each of its voters as the source, the next one
   * does.
   */
  private Configuration selectConfiguration() {
    Ledger ledger = context.signer().ledger();
    List<Configuration> rotation =
        ledger.getTopology().clusterIds().stream()
            .sorted(Comparator.comparing(clusterId -> clusterId != context.signer().clusterId()))
            .map(ledger::getConfiguration)
            .flatMap(
                configuration ->
                    Collections.nCopies(configuration.voters().size(), configuration).stream())
            .toList();
    return rotation.get(failureCount % rotation.size());
  }

  private void storePart(byte @Nullable [] bytes, int requestedLength) {
    if (bytes == null) {
      isCopying = false;
      failureCount++;
      return;
    }
    context
        .environment()
        .workers()
        .submit(
            Workers.Pool.MAINTENANCE,
            () -> applyPart(bytes, requestedLength),
            continues -> {
              isCopying = false;
              if (!continues) {
                if (totalSampleBytes >= 0) {
                  context.environment().diagnostics().countEvent("balance_index_copied");
                }
                restartCopy();
              }
              startNextSteps();
            });
  }

  /**
   * Runs on a worker, while no other thread uses the copy. Returns whether a further part is
   * needed.
   */
  private boolean applyPart(byte[] bytes, int requestedLength) {
    if (totalSampleBytes >= 0) {
      index.importSamples(copiedSampleBytes, bytes);
      copiedSampleBytes += bytes.length;
    } else {
      state.writeRaw(bytes);
      if (bytes.length == requestedLength) {
        return true;
      }
      totalSampleBytes = index.countSampleBytes(state.toByteArray());
    }
    if (copiedSampleBytes == totalSampleBytes) {
      index.importState(state.toByteArray());
    }
    return copiedSampleBytes < totalSampleBytes;
  }

  private void restartCopy() {
    state = new ByteWriter();
    totalSampleBytes = -1;
    copiedSampleBytes = 0;
    retryNanos = context.getNowNanos() + RETRY_DELAY_NANOS;
  }
}
