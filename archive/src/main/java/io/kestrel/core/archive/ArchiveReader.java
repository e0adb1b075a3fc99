package io.kestrel.core.archive;

import io.kestrel.core.store.ArchiveStore;
import io.kestrel.core.store.ArchiveUnavailableException;
import io.kestrel.core.store.IdStore;
import io.kestrel.core.store.PositionRange;
import io.kestrel.core.store.RunManifest;
import io.kestrel.core.sync.message.SyncRequest;
import io.kestrel.core.sync.message.SyncResponse;
import io.kestrel.ledger.Archive;
import io.kestrel.ledger.RegionHistory;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.command.ArchiveLocation;
import io.kestrel.protocol.command.ArchivedRange;
import io.kestrel.protocol.command.IdRun;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.merkle.MerkleNodeSource;
import io.kestrel.protocol.merkle.MerkleProof;
import io.kestrel.protocol.transfer.TransferKey;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Answers requests for entries and ID runs from the region's archives. Thread-safe. */
final class ArchiveReader {
  private static final int MAX_ENTRIES_BYTES = 1 << 20;

  private final ArchiveContext context;
  private final AtomicLong suspectPosition = new AtomicLong(Entry.NO_POSITION);
  private volatile @Nullable ArchiveLocation skippedLocation;

  ArchiveReader(ArchiveContext context) {
    this.context = context;
  }

  void setSkippedLocation(@Nullable ArchiveLocation location) {
    skippedLocation = location;
  }

  /** Returns a position at which a read has failed, or {@link Entry#NO_POSITION}. */
  long takeSuspectPosition() {
    return suspectPosition.getAndSet(Entry.NO_POSITION);
  }

  void recordSuspectPosition(long position) {
    suspectPosition.set(position);
  }

  /**
   * Returns the blocking step that answers {@code request}, or null unless the region may have
   * dropped that data. Called on the execution stage.
   */
  @Nullable Supplier<SyncResponse> prepareResponse(SyncRequest request) {
    RegionHistory history = context.getHistory();
    return switch (request) {
      case SyncRequest.GetEntries(PositionRange range, long treeSize)
          when range.start() < history.droppedSize()
              && treeSize <= context.storage().entries().getSize() ->
          () -> runRead(() -> readEntries(history, range, treeSize));
      case SyncRequest.GetRunManifest(IdRun run) ->
          prepareRunRead(
              history,
              run,
              (_, objects) -> new SyncResponse.Manifest(objects.manifest().toBytes()));
      case SyncRequest.GetRunFilters filters ->
          prepareRunRead(
              history, filters.run(), (store, objects) -> readFilters(store, objects, filters));
      case SyncRequest.GetRunPartition(IdRun run, int partition) ->
          prepareRunRead(
              history,
              run,
              (store, objects) ->
                  partition < objects.manifest().getHeader().getPartitionCount()
                      ? new SyncResponse.RunPartition(objects.readPartition(store, partition))
                      : new SyncResponse.Unavailable());
      case SyncRequest.GetRunBlocks(IdRun run, List<TransferKey> keys) ->
          prepareRunRead(
              history,
              run,
              (store, objects) ->
                  objects.getGroupCount() > 0
                      ? new SyncResponse.RunBlocks(
                          keys.stream().map(key -> objects.readBlock(store, key)).toList())
                      : new SyncResponse.Unavailable());
      default -> null;
    };
  }

  private @Nullable Supplier<SyncResponse> prepareRunRead(
      RegionHistory history, IdRun run, BiFunction<ArchiveStore, RunObjects, SyncResponse> reader) {
    IdStore index = context.storage().idIndex();
    if (run.end() > history.droppedSize()
        || run.end() - run.start() != index.getFinalRangeEntryCount()
        || !context.signer().ledger().getCertifiedRuns().runs().contains(run)) {
      return null;
    }
    BiFunction<ArchiveStore, ArchivedRange, SyncResponse> read =
        (store, range) -> {
          RunManifest manifest =
              Objects.requireNonNullElseGet(
                  index.findManifest(run), () -> RunObjects.readManifest(store, range, run));
          return reader.apply(store, new RunObjects(range, manifest));
        };
    return () -> runRead(() -> readAnyArchive(history, run.end() - 1, read));
  }

  private static SyncResponse runRead(Supplier<SyncResponse> read) {
    return Objects.requireNonNullElseGet(
        ArchiveOutcome.runTask(read).value(), SyncResponse.Unavailable::new);
  }

  private static SyncResponse readFilters(
      ArchiveStore store, RunObjects objects, SyncRequest.GetRunFilters request) {
    RunManifest.Header header = objects.manifest().getHeader();
    int end = request.firstPartition() + request.partitionCount();
    if (end > header.getPartitionCount()) {
      return new SyncResponse.Unavailable();
    }
    ByteWriter filters = new ByteWriter();
    for (int partition = request.firstPartition(); partition < end; partition++) {
      filters.writeRaw(
          objects.readPartition(store, partition), 0, header.getFilterBytes(partition));
    }
    return new SyncResponse.RunFilters(filters.toByteArray());
  }

  private SyncResponse readEntries(RegionHistory history, PositionRange range, long treeSize) {
    List<byte[]> entries =
        readSegment(
            history, range.start(), segment -> segment.readEntries(range, MAX_ENTRIES_BYTES));
    MerkleNodeSource nodes =
        (level, index) ->
            level >= context.getSegmentLevel() || index << level >= history.droppedSize()
                ? context.storage().entries().getNode(level, index)
                : readSegment(history, index << level, segment -> segment.getNode(level, index));
    return new SyncResponse.Entries(
        entries, MerkleProof.createRangeProof(nodes, range.start(), entries.size(), treeSize));
  }

  private <T> T readSegment(
      RegionHistory history, long position, Function<ArchiveStore.Segment, T> reader) {
    long index = position >>> context.getSegmentLevel();
    Hash root = context.storage().entries().getNode(context.getSegmentLevel(), index);
    return readAnyArchive(
        history, position, (store, range) -> reader.apply(store.openSegment(range, index, root)));
  }

  private <T> T readAnyArchive(
      RegionHistory history, long position, BiFunction<ArchiveStore, ArchivedRange, T> reader) {
    for (Archive archive : history.listReadableArchives()) {
      ArchivedRange range = archive.findRange(position);
      if (range != null && !archive.location().equals(skippedLocation)) {
        ArchiveOutcome<T> outcome =
            ArchiveOutcome.runTask(
                () ->
                    reader.apply(
                        context.storage().archives().openStore(archive.location()), range));
        if (outcome.value() != null) {
          return outcome.value();
        }
        suspectPosition.set(position);
      }
    }
    throw new ArchiveUnavailableException("no archive serves position=" + position, null);
  }
}
