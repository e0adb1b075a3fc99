package io.kestrel.testkit.mutation;

import java.util.List;

/** Bugs of 0.4.0 in which two features met, each with the seeds of the campaign that draw both. */
final class CombinedMutations {
  private CombinedMutations() {}

  static List<Mutation> listMutations() {
    return List.of(
        new Mutation(
            "combined: pending credits overflow",
            "ledger.TransferRules",
            "(isCreditDeferred && !accounts.canAddIncoming(payeeRow, amount))",
            "false",
            createDetector(4, 4, 4),
            "overflow"),
        new Mutation(
            "combined: skipped link taken again",
            "core.verification.RequestCheck",
            "TransferIdIndex.isRecorded(getPositions()[index])",
            "TransferIdIndex.hasPosition(getPositions()[index])",
            createDetector(2, 1, 10),
            "P4: .* uetrLinkIndex"),
        new Mutation(
            "combined: skipped void request records its keys",
            "core.sync.index.HistoryIndexer",
            "!ledger.isVoid(certified.request())",
            "true",
            createDetector(2, 1, 10),
            "P4: .* which have no entry"),
        new Mutation(
            "combined: return without its original is invalid",
            "core.verification.RequestChecker",
            "mismatch.get().cause() == ReturnChecker.Cause.MISSTATEMENT",
            "true",
            createDetector(1, 4, 4),
            "replaced a correct leader"),
        new Mutation(
            "combined: own batches cover a recovered prefix",
            "core.sync.index.HistoryIndexer",
            "ownKeys != null && !skipsPrefix",
            "ownKeys != null",
            createDetector(3, 3, 1),
            "P4: .* claims a complete index"));
  }

  private static Detector createDetector(int firstSeed, int seedStep, int seedCount) {
    return Detector.create(
        "campaign.CampaignTest", "runCombinedSeeds", firstSeed, seedStep, seedCount);
  }
}
