package io.kestrel.testkit.mutation;

import java.util.List;

/** The injected bugs in the rule by which a replica checks IDs after a jump to a snapshot. */
final class JumpMutations {
  private static final String ID_MISSING = "P4: .* claims a complete index";

  private JumpMutations() {}

  static List<Mutation> listMutations() {
    return List.of(
        new Mutation(
            "jump that drops the skipped IDs",
            "core.sync.index.SkippedIdIndex",
            "union.addAll(keys);",
            "",
            createDetector("retryOfASkippedTransferIsNotRecordedAgain"),
            ID_MISSING),
        new Mutation(
            "jump that covers an earlier gap",
            "core.sync.index.HistoryIndexer",
            ".filter(this::holdsAllIds).toList();",
            ".toList();",
            createDetector("voterWithoutStoredSkippedIdsChecksNoIdsUntilItsBackfillEnds"),
            ID_MISSING));
  }

  private static Detector createDetector(String methodName) {
    return Detector.create("simulator.RegionReturnTest", methodName);
  }
}
