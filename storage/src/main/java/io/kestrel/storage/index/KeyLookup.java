package io.kestrel.storage.index;

import io.kestrel.core.store.IdRows;
import io.kestrel.core.store.IdStore;
import io.kestrel.core.store.RangeSet;
import io.kestrel.core.store.RunManifest;
import io.kestrel.core.store.TransferIdIndex;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.transfer.TransferKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;

/**
 * One look-up in an {@link IndexView}. A key is absent only if every position has been excluded.
 */
final class KeyLookup {
  private final List<TransferKey> keys;
  final long[] rows;
  private final long[] positions;
  private final int maxReadCount;
  private final SecondFilterFiles secondFilters;
  private final Map<Integer, Integer> readCountsByBankId = new HashMap<>();
  private final List<IdStore.RemoteRead> remoteReads = new ArrayList<>();
  private final List<RunFile> damagedRuns = new ArrayList<>();

  /** The only keys that {@code positions} can have. */
  private record Candidates(RangeSet positions, RunFile.Probe probe) {}

  KeyLookup(List<TransferKey> keys, int maxReadCount, SecondFilterFiles secondFilters) {
    this.secondFilters = secondFilters;
    this.keys = keys;
    this.maxReadCount = maxReadCount;
    rows = IdRows.encodeKeys(keys);
    positions = new long[keys.size()];
    Arrays.fill(positions, TransferIdIndex.ABSENT);
  }

  IdStore.Lookup searchView(IndexView view, List<SummaryFilter> summaries, RangeSet excluded) {
    view.openTable.findKeys(rows, positions);
    view.closedTables.forEach(table -> table.findKeys(rows, positions));
    RunFile.Probe probe = new RunFile.Probe(rows);
    searchLocalRuns(view, summaries, probe);
    if (!view.remoteRuns.isEmpty()) {
      RangeSet required = view.unindexedPositions.computeDifference(excluded);
      for (RunFile run : view.remoteRuns) {
        if (required.overlapsRange(run.getRange())) {
          probeRun(run, probe, index -> addRemoteRead(run.manifest, index));
        }
      }
    }
    if (!damagedRuns.isEmpty() || !excluded.containsAll(view.gaps)) {
      Arrays.setAll(
          positions,
          index ->
              TransferIdIndex.isRecorded(positions[index])
                  ? positions[index]
                  : TransferIdIndex.UNRESOLVED);
    }
    remoteReads.removeIf(read -> !TransferIdIndex.isAbsent(positions[read.keyIndex()]));
    remoteReads.forEach(read -> positions[read.keyIndex()] = TransferIdIndex.UNRESOLVED);
    return new IdStore.Lookup(positions, remoteReads);
  }

  List<RunFile> getDamagedRuns() {
    return damagedRuns;
  }

  private void searchLocalRuns(IndexView view, List<SummaryFilter> summaries, RunFile.Probe probe) {
    List<Candidates> candidateLists = new ArrayList<>(summaries.size());
    for (SummaryFilter summary : summaries) {
      RangeSet coveredPositions = summary.getCoveredPositions();
      candidateLists.add(
          new Candidates(coveredPositions, new RunFile.Probe(rows, summary.listCandidates(rows))));
    }
    for (RunFile run : view.localRuns) {
      RunFile.Probe runProbe = probe;
      for (Candidates candidates : candidateLists) {
        runProbe = candidates.positions.containsRange(run.getRange()) ? candidates.probe : runProbe;
      }
      probeRun(run, runProbe, index -> readPosition(run, index));
    }
  }

  private void probeRun(RunFile run, RunFile.Probe probe, IntConsumer onMatch) {
    try {
      run.probeFilters(probe, onMatch);
    } catch (VerificationException _) {
      damagedRuns.add(run);
    }
  }

  private void readPosition(RunFile run, int index) {
    if (TransferIdIndex.isAbsent(positions[index])) {
      int offset = index * IdRows.WORD_COUNT;
      positions[index] =
          !tryRead(index)
              ? TransferIdIndex.UNRESOLVED
              : run.manifest.findPosition(rows, offset, run.reader.readBlock(rows, offset));
    }
  }

  private void addRemoteRead(RunManifest run, int index) {
    boolean isExcluded =
        secondFilters.hasFilters(run.getRun())
            && tryRead(index)
            && secondFilters.excludesKey(run, rows, index * IdRows.WORD_COUNT);
    if (!isExcluded) {
      remoteReads.add(new IdStore.RemoteRead(run, index));
    }
  }

  /**
   * Counts a disk read for the bank of the key at {@code index}, and returns whether it is allowed.
   */
  private boolean tryRead(int index) {
    return readCountsByBankId.merge(keys.get(index).bankId(), 1, Integer::sum) <= maxReadCount;
  }
}
