package io.kestrel.storage.index;

import io.kestrel.core.store.EntryStore;
import io.kestrel.core.store.IdRows;
import io.kestrel.core.store.IdStore;
import io.kestrel.core.store.PackedEntries;
import io.kestrel.core.store.PositionRange;
import io.kestrel.core.store.RangeSet;
import io.kestrel.core.store.RunManifest;
import io.kestrel.core.store.SecondFilterStore;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.command.IdRun;
import io.kestrel.protocol.merkle.MerkleNodeSource;
import io.kestrel.protocol.transfer.TransferKey;
import io.kestrel.storage.disk.Directory;
import io.kestrel.storage.disk.DiskFile;
import io.kestrel.storage.disk.FileReplacement;
import io.kestrel.storage.disk.Frames;
import io.kestrel.storage.disk.StorageThreads;
import io.kestrel.storage.disk.WriteQueue;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The {@link IdStore} of a directory. Its tables are not stored: a start reads their entries again.
 */
public final class FileIdStore implements IdStore, AutoCloseable {
  private static final String STATE_FILE_NAME = "state";
  private static final int READ_SIZE_BYTES = 256 << 10;

  /** With closed tables for more ranges than this, an append waits for the disk. */
  private static final int MAX_CLOSED_RANGE_COUNT = 4;

  /** One range of the default layout below that limit, since a cut may close a further table. */
  private static final long BACKLOG_ROW_COUNT =
      (MAX_CLOSED_RANGE_COUNT - 1L) << RunLayout.DEFAULT.getBaseLevel();

  private static final int MAX_CLOSED_TABLE_COUNT = 32;
  private static final int MAX_PENDING_MERGE_COUNT = 2;

  /** Reads stored entries as {@link EntryStore#readPackedEntries} does. */
  public interface EntryReader {
    PackedEntries readEntries(PositionRange range, int maxBytes);
  }

  private final Directory directory;
  private final RunLayout layout;
  private final EntryReader entries;
  private final IndexCatalog catalog;
  private final RunBuilder builder;
  private final SecondFilterFiles secondFilters;
  private final WriteQueue stateQueue;
  private final Executor executionStage;

  /** The position of the next append. Only the execution stage uses it. */
  private long size;

  /** Opens the runs of {@code directory}. {@link #reset} precedes any append or look-up. */
  public FileIdStore(
      Directory directory,
      RunLayout layout,
      EntryReader entries,
      MerkleNodeSource nodes,
      StorageThreads threads,
      long hashSeed) {
    this.directory = directory;
    this.layout = layout;
    this.entries = entries;
    catalog =
        new IndexCatalog(directory, new IdTable(Long.MAX_VALUE, Long.MAX_VALUE, hashSeed, null));
    builder = new RunBuilder(catalog, layout, nodes, hashSeed);
    secondFilters = new SecondFilterFiles(directory);
    stateQueue = threads.createQueue("id-index");
    executionStage = threads.executionStage();
  }

  @Override
  public void reset(long ledgerSize) {
    size = ledgerSize;
    if (ledgerSize < catalog.getView().openTable.getRange().end()) {
      catalog.suspendAndDelete(run -> run.getRange().end() > ledgerSize);
      resumeIndexing();
    } else {
      catalog.rotateTable(builder.createTable(size));
      limitTables();
    }
  }

  @Override
  public void append(byte[] buffer, int offset, int length) {
    appendAll(buffer, new int[] {offset, offset + length}, 1);
  }

  @Override
  public void appendAll(byte[] buffer, int[] offsets, int count) {
    for (int first = 0; first < count; ) {
      long rangeEnd = layout.getBaseRange(size).end();
      int end = (int) Math.min(count, first + rangeEnd - size);
      catalog.getView().openTable.appendEntries(buffer, offsets, first, end);
      size += end - first;
      first = end;
      if (size == rangeEnd) {
        catalog.rotateTable(builder.createTable(size));
        limitTables();
      }
    }
  }

  @Override
  public boolean hasWriteBacklog() {
    return sumRowCapacity(catalog.getView().closedTables) > BACKLOG_ROW_COUNT
        && !builder.findWholeRange().isEmpty();
  }

  @Override
  public Lookup findKeys(List<TransferKey> keys, RangeSet excluded, int maxReadCount) {
    KeyLookup lookup = new KeyLookup(keys, maxReadCount, secondFilters);
    builder.recordQueriedBanks(lookup.rows);
    Lookup result =
        catalog.readView(view -> lookup.searchView(view, builder.listSummaries(), excluded));
    lookup.getDamagedRuns().forEach(catalog::deleteDamagedRun);
    return result;
  }

  @Override
  public void expectLookups(int bankId) {
    builder.recordQueriedBank(bankId);
  }

  @Override
  public RangeSet getUnindexedPositions() {
    return catalog.getView().unindexedPositions;
  }

  @Override
  public RangeSet getGaps() {
    return catalog.getView().gaps;
  }

  @Override
  public int getDamagedRunCount() {
    return catalog.getDamagedRunCount();
  }

  @Override
  public int getRangeEntryCount() {
    return 1 << layout.getBaseLevel();
  }

  @Override
  public boolean indexEntries(PositionRange range) {
    long generation = catalog.getGeneration();
    IdTable table = builder.createTable(range.start());
    for (long position = range.start(); position < range.end(); position = table.getRange().end()) {
      PackedEntries packed =
          entries.readEntries(new PositionRange(position, range.end()), READ_SIZE_BYTES);
      if (packed.isEmpty()) {
        return false;
      }
      packed.visitEntries(0, packed.size(), table);
    }
    catalog.addTable(table, generation);
    var _ = builder.writeNextRun();
    limitTables();
    return true;
  }

  @Override
  public boolean isMaintenanceDue(long mergeLimit, Set<IdRun> retainedRuns) {
    IndexView view = catalog.getView();
    return measureBacklog(mergeLimit) != Backlog.NONE
        || catalog.hasRemovedRuns()
        || !view.runs.listObsoleteRuns(retainedRuns).isEmpty();
  }

  @Override
  public Backlog runMaintenanceStep(long mergeLimit, Set<IdRun> retainedRuns) {
    List<RunFile> obsolete = catalog.getView().runs.listObsoleteRuns(retainedRuns);
    if (!obsolete.isEmpty()) {
      catalog.deleteRuns(obsolete::contains);
    }
    if (!builder.findWholeRange().isEmpty()) {
      var _ = builder.writeNextRun();
    }
    // With small partitions, one call would merge fewer rows than arrive during a step.
    int remainingRowCount = RunBuilder.getStepRowCount(RunLayout.DEFAULT);
    Backlog backlog;
    do {
      builder.continueMerge(mergeLimit);
      remainingRowCount -= RunBuilder.getStepRowCount(layout);
      backlog = measureBacklog(mergeLimit);
    } while (backlog == Backlog.OVERDUE && remainingRowCount > 0);
    return backlog;
  }

  @Override
  public List<IdRun> listLocalRuns() {
    return catalog.getView().localRuns.stream().map(RunFile::getRun).toList();
  }

  @Override
  public @Nullable RunManifest findManifest(IdRun run) {
    RunFile file = catalog.getView().runs.findFile(run);
    return file == null ? null : file.manifest;
  }

  @Override
  public @Nullable RunManifest findReadableManifest(IdRun run) {
    RunManifest manifest = findManifest(run);
    return manifest != null ? manifest : catalog.damagedRuns.findManifest(run);
  }

  @Override
  public List<PositionRange> listDamagedRanges() {
    return catalog.damagedRuns.listRanges();
  }

  @Override
  public void deleteDamagedRuns(PositionRange range) {
    catalog.deleteDamagedFiles(range);
  }

  @Override
  public byte @Nullable [] readFilters(IdRun run, int firstPartition, int endPartition) {
    return readRun(
        run,
        _ -> true,
        reader ->
            endPartition <= reader.manifest.getHeader().getPartitionCount()
                ? reader.readFilters(firstPartition, endPartition)
                : null);
  }

  @Override
  public @Nullable List<RunManifest.ProvedBlock> readBlocks(IdRun run, List<TransferKey> keys) {
    long[] rows = IdRows.encodeKeys(keys);
    return readRun(
        run,
        RunFile::isLocal,
        reader -> {
          if (reader.manifest.getHeader().rowCount() == 0) {
            return null;
          }
          List<RunManifest.ProvedBlock> blocks = new ArrayList<>();
          for (int offset = 0; offset < rows.length; offset += IdRows.WORD_COUNT) {
            blocks.add(reader.readBlock(rows, offset));
            var _ = reader.manifest.findPosition(rows, offset, blocks.getLast());
          }
          return blocks;
        });
  }

  @Override
  public void writeFilters(RunManifest manifest, int firstPartition, byte[] filters) {
    RunFileLayout fileLayout = new RunFileLayout(manifest.getHeader());
    try (DiskFile file =
        directory.openForWriting(fileLayout.formatName(RunFileLayout.TEMPORARY_SUFFIX))) {
      file.write(
          fileLayout.filtersOffset() + manifest.getHeader().getFilterOffset(firstPartition),
          filters,
          filters.length);
      file.startWriteback();
    }
  }

  @Override
  public void addRemoteRun(RunManifest manifest) {
    addWrittenRun(manifest, RunFileLayout.TEMPORARY_SUFFIX, RunFileLayout.REMOTE_SUFFIX);
  }

  @Override
  public void writePartition(RunManifest manifest, int partition, byte[] bytes) {
    RunManifest.Header header = manifest.getHeader();
    RunFileLayout fileLayout = new RunFileLayout(header);
    try (DiskFile file =
        directory.openForWriting(fileLayout.formatName(RunFileLayout.FETCHED_SUFFIX))) {
      RunWriter.writeEncodedPartition(file, header, partition, bytes);
    }
  }

  @Override
  public void addFetchedRun(RunManifest manifest) {
    addWrittenRun(manifest, RunFileLayout.FETCHED_SUFFIX, RunFileLayout.LOCAL_SUFFIX);
  }

  @Override
  public void discardPartitions(RunManifest manifest) {
    directory.delete(
        new RunFileLayout(manifest.getHeader()).formatName(RunFileLayout.FETCHED_SUFFIX));
  }

  private void addWrittenRun(RunManifest manifest, String temporarySuffix, String suffix) {
    RunFileLayout fileLayout = new RunFileLayout(manifest.getHeader());
    String temporaryName = fileLayout.formatName(temporarySuffix);
    try (DiskFile file = directory.openForWriting(temporaryName)) {
      RunWriter.writeManifest(file, manifest);
    }
    catalog.addRun(temporaryName, fileLayout.formatName(suffix));
  }

  @Override
  public void discardFilters(RunManifest manifest) {
    directory.delete(
        new RunFileLayout(manifest.getHeader()).formatName(RunFileLayout.TEMPORARY_SUFFIX));
  }

  @Override
  public long getFinalRangeEntryCount() {
    return 1L << layout.rangeLevels().getLast();
  }

  @Override
  public byte @Nullable [] readPartition(IdRun run, int partition) {
    return readRun(
        run,
        RunFile::isLocal,
        reader ->
            partition < reader.manifest.getHeader().getPartitionCount()
                ? reader.readPartition(partition)
                : null);
  }

  /** It copies the filters, since a truncation would also shorten the file's hard links. */
  @Override
  public void deleteBlocks(IdRun run) {
    RunFile local = catalog.getView().runs.findFile(run);
    if (local == null || !local.isLocal()) {
      return;
    }
    RunWriter writer = catalog.createWriter(local.manifest.getHeader());
    for (int partition = 0;
        partition < local.manifest.getHeader().getPartitionCount();
        partition++) {
      byte[] filter = readFilters(run, partition, partition + 1);
      if (filter == null) {
        catalog.discardWriter(writer);
        return;
      }
      writer.writeFilter(partition, filter);
    }
    catalog.replaceWithFilters(local, writer);
  }

  @Override
  public SecondFilterStore getSecondFilters() {
    return secondFilters;
  }

  @Override
  public void deleteRun(IdRun run) {
    catalog.deleteRuns(file -> file.getRun().equals(run));
  }

  @Override
  public void suspendIndexing(Collection<IdRun> retainedRuns) {
    catalog.suspendAndDelete(file -> !retainedRuns.contains(file.getRun()));
  }

  @Override
  public void resumeIndexing() {
    catalog.restartTables(builder.createTable(size));
  }

  @Override
  public void writeState(byte[] state, Runnable onDurable) {
    submitState(state);
    stateQueue.submit(() -> executionStage.execute(onDurable));
  }

  @Override
  public void replaceState(byte[] state) {
    submitState(state);
    stateQueue.drain();
  }

  @Override
  public byte[] readState() {
    byte[] bytes = directory.readFile(STATE_FILE_NAME);
    ByteReader body = bytes == null ? null : Frames.decode(bytes, 0, 0);
    return body == null ? new byte[0] : body.readRaw(body.getRemaining());
  }

  @Override
  public void close() {
    try (catalog;
        builder) {
      stateQueue.drain();
    }
  }

  private void submitState(byte[] state) {
    stateQueue.submit(
        () ->
            FileReplacement.replaceFile(
                directory,
                STATE_FILE_NAME,
                STATE_FILE_NAME + RunFileLayout.TEMPORARY_SUFFIX,
                file -> file.write(0, Frames.encode(0, writer -> writer.writeRaw(state)))));
  }

  private Backlog measureBacklog(long mergeLimit) {
    int mergeCount = builder.listMerges(mergeLimit).size();
    if (mergeCount > MAX_PENDING_MERGE_COUNT || hasWriteBacklog()) {
      return Backlog.OVERDUE;
    }
    return mergeCount > 0 || !builder.findWholeRange().isEmpty() ? Backlog.PENDING : Backlog.NONE;
  }

  /**
   * Writes runs while the closed tables exceed their limits. Parts of ranges become gaps instead.
   */
  private void limitTables() {
    while (exceedsLimits(catalog.getView().closedTables, FileIdStore::sumRowCapacity)) {
      if (!builder.writeNextRun()) {
        List<IdTable> tables = catalog.getView().closedTables;
        if (!exceedsLimits(tables, FileIdStore::sumEntryCount)) {
          return;
        }
        catalog.removeTables(List.of(tables.getFirst()));
      }
    }
  }

  private boolean exceedsLimits(List<IdTable> tables, ToLongFunction<List<IdTable>> measure) {
    return tables.size() > MAX_CLOSED_TABLE_COUNT
        || measure.applyAsLong(tables) > (long) MAX_CLOSED_RANGE_COUNT * getRangeEntryCount();
  }

  private static long sumEntryCount(List<IdTable> tables) {
    return tables.stream()
        .map(IdTable::getRange)
        .mapToLong(range -> range.end() - range.start())
        .sum();
  }

  private static long sumRowCapacity(List<IdTable> tables) {
    // Runs for most messages, where a stream would cost more than their dispatch.
    long rowCount = 0;
    for (IdTable table : tables) {
      rowCount += table.getRowCapacity();
    }
    return rowCount;
  }

  /**
   * Reads the run's file if that meets {@code condition}, and otherwise its damaged copy, if any.
   */
  private <T> @Nullable T readRun(
      IdRun run, Predicate<RunFile> condition, Function<RunReader, @Nullable T> read) {
    RunFile file = catalog.getView().runs.findFile(run);
    if (file == null || !condition.test(file)) {
      RunManifest manifest = findReadableManifest(run);
      return manifest == null ? null : catalog.damagedRuns.readRun(manifest, read);
    }
    try {
      return catalog
          .readView(
              view ->
                  Optional.of(file)
                      .filter(view.runs::containsFile)
                      .map(open -> open.reader)
                      .flatMap(reader -> Optional.ofNullable(read.apply(reader))))
          .orElse(null);
    } catch (VerificationException _) {
      catalog.deleteDamagedRun(file);
      return null;
    }
  }
}
