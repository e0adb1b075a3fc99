package io.kestrel.storage.index;

import io.kestrel.core.store.IdRows;
import io.kestrel.core.store.PositionRange;
import io.kestrel.core.store.RangeSet;
import io.kestrel.core.store.RunManifest;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.merkle.MerkleNodeSource;
import io.kestrel.protocol.merkle.MissingNodeException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns the tables of whole ranges into runs, and merges runs. */
final class RunBuilder implements AutoCloseable {
  /** A few milliseconds of work. */
  private static final int PARTITIONS_PER_STEP = 4;

  private static final int MAX_SUMMARY_COUNT = 4;

  /** Summaries beyond the first may take this much together with it. */
  private static final long MAX_SUMMARY_BYTES = Runtime.getRuntime().maxMemory() / 32;

  private final IndexCatalog catalog;
  private final RunLayout layout;
  private final MerkleNodeSource nodes;
  private final long hashSeed;

  /** Its monitor lets one thread at a time write a table. */
  private final RowSorter sorter = new RowSorter();

  /** A written table, whose arrays the next one reuses. The collector would copy new ones. */
  private final AtomicReference<@Nullable IdTable> unusedTable = new AtomicReference<>();

  /** A long merge pauses for the shorter ones. Only the maintenance step uses this. */
  private final List<RunMerge> merges = new ArrayList<>();

  private long mergeGeneration;

  /** By {@link SummaryFilter#getBankSlot}. A race only makes a summary omit a bank. */
  private final boolean[] isBankQueried = new boolean[SummaryFilter.BANK_SLOT_COUNT];

  /** Those of the newest spans, in ascending order. */
  private volatile List<SummaryFilter> summaries = List.of();

  RunBuilder(IndexCatalog catalog, RunLayout layout, MerkleNodeSource nodes, long hashSeed) {
    this.catalog = catalog;
    this.layout = layout;
    this.nodes = nodes;
    this.hashSeed = hashSeed;
  }

  /** Returns the most rows that {@link #continueMerge} writes. */
  static int getStepRowCount(RunLayout layout) {
    return PARTITIONS_PER_STEP << (2 * layout.blockLevel());
  }

  /** Thread-safe. */
  IdTable createTable(long start) {
    long rangeStart = layout.getBaseRange(start).start();
    return new IdTable(
        rangeStart, start, hashSeed, start == rangeStart ? unusedTable.getAndSet(null) : null);
  }

  /** Returns the closed tables that together have one whole range; empty if there are none. */
  List<IdTable> findWholeRange() {
    List<IdTable> tables = catalog.getView().closedTables;
    for (IdTable table : tables) {
      PositionRange range = layout.getBaseRange(table.getRange().start());
      List<IdTable> parts =
          tables.stream()
              .filter(part -> layout.getBaseRange(part.getRange().start()).equals(range))
              .toList();
      RangeSet covered = new RangeSet();
      parts.forEach(part -> covered.add(part.getRange()));
      if (covered.containsRange(range)) {
        return parts;
      }
    }
    return List.of();
  }

  /** Writes the run of one whole range, and returns false if there is none. Thread-safe. */
  boolean writeNextRun() {
    synchronized (sorter) {
      long generation = catalog.getGeneration();
      List<IdTable> tables = findWholeRange();
      if (tables.isEmpty()) {
        return false;
      }
      PositionRange range = layout.getBaseRange(tables.getFirst().getRange().start());
      Hash root = findRoot(range);
      if (root != null) {
        long rowCount = tables.stream().mapToLong(IdTable::getRowCount).sum();
        RunWriter writer =
            catalog.createWriter(
                new RunManifest.Header(range, root, rowCount, layout.blockLevel()));
        long[] sortedRows = sorter.sortRows(tables);
        writeRows(writer, sortedRows);
        addToSummary(range, sortedRows, (int) rowCount, generation);
        catalog.addLocalRun(writer, generation);
      }
      catalog.removeTables(tables);
      catalog.awaitReaders();
      unusedTable.set(tables.getFirst());
      return true;
    }
  }

  /** Makes later summaries include the banks of the {@link IdRows} of a look-up. Thread-safe. */
  void recordQueriedBanks(long[] keys) {
    for (int offset = 0; offset < keys.length; offset += IdRows.WORD_COUNT) {
      isBankQueried[SummaryFilter.getBankSlot(keys, offset)] = true;
    }
  }

  /** Does the same for one bank. */
  void recordQueriedBank(int bankId) {
    isBankQueried[bankId & (SummaryFilter.BANK_SLOT_COUNT - 1)] = true;
  }

  /** Thread-safe. */
  List<SummaryFilter> listSummaries() {
    long generation = catalog.getGeneration();
    List<SummaryFilter> current = new ArrayList<>(2);
    for (SummaryFilter summary : summaries) {
      if (summary.generation == generation) {
        current.add(summary);
      }
    }
    return current;
  }

  /** Skips a backfilled range whose span has no summary. */
  private void addToSummary(PositionRange range, long[] rows, int rowCount, long generation) {
    PositionRange span =
        RunLayout.getRange(layout.getBaseLevel() + SummaryFilter.RANGE_COUNT_LEVEL, range.start());
    if (catalog.getView().openTable.getRange().start() < span.end()
        && listSummaries().stream().noneMatch(summary -> summary.span.equals(span))) {
      SummaryFilter unused = null;
      long maxCount = MAX_SUMMARY_BYTES / SummaryFilter.computeSizeBytes(span);
      if (summaries.size() >= Math.clamp(maxCount, 1, MAX_SUMMARY_COUNT)) {
        unused = summaries.getFirst();
        summaries = List.copyOf(summaries.subList(1, summaries.size()));
        catalog.awaitReaders();
      }
      SummaryFilter added = new SummaryFilter(span, generation, hashSeed, unused);
      summaries = Stream.concat(summaries.stream(), Stream.of(added)).toList();
    }
    summaries.stream()
        .filter(summary -> summary.generation == generation && summary.span.equals(span))
        .forEach(summary -> summary.addRange(range, rows, rowCount, isBankQueried));
  }

  /** Continues the smallest merge, and closes the runs that have left the view. */
  void continueMerge(long limit) {
    long generation = catalog.getGeneration();
    List<RunFile> removed = catalog.takeRemovedRuns();
    List<List<RunFile>> due = listMerges(limit);
    for (RunMerge merge : List.copyOf(merges)) {
      if (generation != mergeGeneration || !due.contains(merge.inputs)) {
        discardMerge(merge);
      }
    }
    mergeGeneration = generation;
    removed.forEach(RunFile::close);
    if (due.isEmpty()) {
      return;
    }
    RunMerge merge = findOrStartMerge(due.getFirst());
    try {
      if (merge.writePartitions(PARTITIONS_PER_STEP)) {
        merges.remove(merge);
        catalog.addLocalRun(merge.writer, generation);
        merge.inputs.forEach(catalog::evictFromCache);
      }
    } catch (VerificationException _) {
      discardMerge(merge);
    }
  }

  List<List<RunFile>> listMerges(long limit) {
    return catalog.isSuspended() ? List.of() : catalog.getView().runs.listMerges(layout, limit);
  }

  @Override
  public void close() {
    List.copyOf(merges).forEach(this::discardMerge);
  }

  /**
   * Returns null if entries of the range are damaged. They are indexed again after their repair.
   */
  private @Nullable Hash findRoot(PositionRange range) {
    try {
      return nodes.getNode(layout.getBaseLevel(), range.start() >>> layout.getBaseLevel());
    } catch (MissingNodeException _) {
      return null;
    }
  }

  private static void writeRows(RunWriter writer, long[] sortedRows) {
    long[] partitionRows = new long[writer.getNextRowCount() * IdRows.WORD_COUNT];
    for (int offset = 0; writer.getNextRowCount() > 0; offset += partitionRows.length) {
      System.arraycopy(
          sortedRows, offset, partitionRows, 0, writer.getNextRowCount() * IdRows.WORD_COUNT);
      writer.writePartition(partitionRows, /* isReadSoon= */ true);
    }
  }

  private RunMerge findOrStartMerge(List<RunFile> inputs) {
    for (RunMerge merge : merges) {
      if (merge.inputs.equals(inputs)) {
        return merge;
      }
    }
    merges.add(new RunMerge(inputs, catalog::createWriter, catalog::deleteDamagedRun));
    return merges.getLast();
  }

  private void discardMerge(RunMerge merge) {
    merges.remove(merge);
    catalog.discardWriter(merge.writer);
  }
}
