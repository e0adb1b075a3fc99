package io.kestrel.storage.index;

import io.kestrel.core.store.PositionRange;
import io.kestrel.core.store.RangeSet;
import io.kestrel.protocol.command.IdRun;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The tables and runs of the index at one moment. Immutable, except that the open table grows. */
final class IndexView {
  /** Takes the executed entries. */
  final IdTable openTable;

  final List<IdTable> closedTables;
  final List<RunFile> runs;

  /** The local runs that no other local run covers, in ascending order. */
  final List<RunFile> localRuns;

  final RangeSet unindexedPositions;
  final RangeSet gaps;

  /** The remote runs that have an unindexed position, and that no other covers. */
  final List<RunFile> remoteRuns;

  IndexView(IdTable openTable, List<IdTable> closedTables, List<RunFile> runs) {
    this.openTable = openTable;
    this.closedTables = closedTables;
    this.runs =
        runs.stream()
            .sorted(
                Comparator.comparingLong((RunFile run) -> run.getRange().start())
                    .thenComparingLong(run -> -run.getRange().end()))
            .toList();
    unindexedPositions = new RangeSet(new PositionRange(0, openTable.getRange().start()));
    localRuns = listUncoveredRuns(/* isLocal= */ true);
    localRuns.forEach(run -> unindexedPositions.remove(run.getRange()));
    closedTables.forEach(table -> unindexedPositions.remove(table.getRange()));
    remoteRuns =
        listUncoveredRuns(/* isLocal= */ false).stream()
            .filter(run -> unindexedPositions.overlapsRange(run.getRange()))
            .toList();
    gaps = unindexedPositions.copy();
    remoteRuns.forEach(run -> gaps.remove(run.getRange()));
  }

  /** Returns the file of {@code run}, the local one if it has both, or null. */
  @Nullable RunFile findFile(IdRun run) {
    return runs.stream()
        .filter(file -> file.getRun().equals(run))
        .max(Comparator.comparing(RunFile::isLocal))
        .orElse(null);
  }

  /** Returns the runs that no look-up reads, except the local ones of {@code retainedRuns}. */
  List<RunFile> listObsoleteRuns(Set<IdRun> retainedRuns) {
    Set<RunFile> used = new HashSet<>(localRuns);
    // A table may be dropped, so only local runs replace a remote one.
    RangeSet localPositions = new RangeSet();
    localRuns.forEach(run -> localPositions.add(run.getRange()));
    listUncoveredRuns(/* isLocal= */ false).stream()
        .filter(run -> !localPositions.containsRange(run.getRange()))
        .forEach(used::add);
    return runs.stream()
        .filter(
            run -> !used.contains(run) && !(run.isLocal() && retainedRuns.contains(run.getRun())))
        .toList();
  }

  private List<RunFile> listUncoveredRuns(boolean isLocal) {
    List<RunFile> uncovered = new ArrayList<>();
    for (RunFile run : runs) {
      if (run.isLocal() == isLocal
          && (uncovered.isEmpty() || !uncovered.getLast().getRun().coversRun(run.getRun()))) {
        uncovered.add(run);
      }
    }
    return uncovered;
  }

  /**
   * Returns the inputs of each possible merge that ends at or below {@code limit}, smallest first.
   */
  List<List<RunFile>> listMerges(RunLayout layout, long limit) {
    List<List<RunFile>> merges = new ArrayList<>();
    for (int index = 1; index < layout.rangeLevels().size(); index++) {
      int inputLevel = layout.rangeLevels().get(index - 1);
      int level = layout.rangeLevels().get(index);
      int inputCount = 1 << (level - inputLevel);
      for (int first = 0; first + inputCount <= localRuns.size(); first++) {
        List<RunFile> inputs = localRuns.subList(first, first + inputCount);
        PositionRange range = RunLayout.getRange(level, inputs.getFirst().getRange().start());
        if (range.end() <= limit
            && range.end() == inputs.getLast().getRange().end()
            && inputs.stream()
                .map(RunFile::getRange)
                .allMatch(input -> input.equals(RunLayout.getRange(inputLevel, input.start())))) {
          merges.add(inputs);
        }
      }
    }
    return merges;
  }
}
