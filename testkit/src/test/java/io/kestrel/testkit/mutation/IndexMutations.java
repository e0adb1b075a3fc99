package io.kestrel.testkit.mutation;

import java.util.List;

/** The injected bugs in the rules by which a replica checks IDs whose entries it lacks. */
final class IndexMutations {
  private static final String ID_MISSING =
      "P4: .* claims a complete index|positions of recorded and new IDs";

  private IndexMutations() {}

  static List<Mutation> listMutations() {
    return List.of(
        new Mutation(
            "summary filter excludes a bank that it omits",
            "storage.index.SummaryFilter",
            "isBankOmitted[bankSlot] = true;",
            "",
            Detector.create("disk.IdStoreTest", "findsEveryIdWhileSummariesAreReplaced"),
            "-1L"),
        new Mutation(
            "summary filter used for runs that it lacks",
            "storage.index.KeyLookup",
            "candidates.positions.containsRange(run.getRange())",
            "true",
            Detector.create("disk.IdStoreTest", "findsEveryIdWhileSummariesAreReplaced"),
            "-1L"),
        new Mutation(
            "snapshot that drops the skipped IDs",
            "core.sync.index.SkippedIds",
            "union.keys.addAll(rangeKeys);",
            "",
            createReturnDetector("retryOfASkippedTransferIsNotRecordedAgain"),
            ID_MISSING),
        new Mutation(
            "skipped IDs that cover an earlier gap",
            "core.sync.index.HistoryIndexer",
            "new PositionRange(entries.getSize(), ledgerSize)",
            "new PositionRange(0, ledgerSize)",
            createReturnDetector("voterWithoutStoredSkippedIdsChecksNoIdsUntilItsBackfillEnds"),
            ID_MISSING),
        new Mutation(
            "unverified filter of IDs",
            "core.store.RunManifest",
            "requireHash(\"filter\", actual, partitions, hashOffset);",
            "",
            createForgeryDetector(/* forgesFilters= */ true),
            ID_MISSING),
        new Mutation(
            "unverified block of IDs",
            "core.store.RunManifest",
            "requireHash(\"block\", actual, directory, hashOffset);",
            "",
            createForgeryDetector(/* forgesFilters= */ false),
            ID_MISSING),
        new Mutation(
            "unresolved IDs that count as new",
            "core.sync.index.IdResolver",
            "if (found == null) {",
            "if (found == null) { java.util.Arrays.fill(positions, ABSENT);",
            Detector.create(
                "simulator.CertifiedRunTest",
                "retryWhoseBlockNoPeerServesIsNotRecordedAgainAndDelaysNoOtherBank"),
            "invalid proposals|another bank's outcome"));
  }

  private static Detector createReturnDetector(String methodName) {
    return Detector.create("simulator.RegionReturnTest", methodName);
  }

  private static Detector createForgeryDetector(boolean forgesFilters) {
    return Detector.create(
        "simulator.CertifiedRunTest", "joinerRejectsForgedFiltersAndBlocks", forgesFilters);
  }
}
