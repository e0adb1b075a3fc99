package io.kestrel.storage.index;

import io.kestrel.core.store.PositionRange;
import io.kestrel.core.store.RangeSet;
import java.util.List;

/** The tables and runs of the index at one moment. Immutable, except that the open table grows. */
final class IndexView {
  /** Takes the executed entries. */
  final IdTable openTable;

  final List<IdTable> closedTables;
  final RunList runs;

  /** The local runs that no other local run covers, in ascending order. */
  final List<RunFile> localRuns;

  final RangeSet unindexedPositions;
  final RangeSet gaps;

  /** The remote runs that have an unindexed position, and that no other covers. */
  final List<RunFile> remoteRuns;

  IndexView(IdTable openTable, List<IdTable> closedTables, RunList runs) {
    this.openTable = openTable;
    this.closedTables = closedTables;
    this.runs = runs;
    localRuns = runs.local.uncovered();
    unindexedPositions = new RangeSet(new PositionRange(0, openTable.getRange().start()));
    unindexedPositions.removeAll(runs.local.positions());
    closedTables.forEach(table -> unindexedPositions.remove(table.getRange()));
    remoteRuns =
        runs.remote.uncovered().stream()
            .filter(run -> unindexedPositions.overlapsRange(run.getRange()))
            .toList();
    gaps = unindexedPositions.computeDifference(runs.remote.positions());
  }
}
