package io.kestrel.testkit.mutation;

import java.util.List;

/** The injected bugs in the release of a disk, and in what operators take from a single replica. */
final class HandoverMutations {
  private static final Detector CAMPAIGN =
      Detector.create("campaign.CampaignTest", "runHandoverSeeds", 60);
  private static final String TOO_FEW_COPIES = "P1: .* is durable only in";

  private HandoverMutations() {}

  static List<Mutation> listMutations() {
    return List.of(
        new Mutation(
            "silence releases a disk",
            "client.admin.ChangeAssessor",
            "!AgreedMembership.confirmsHistory(membership.view(), name)",
            "false",
            CAMPAIGN,
            TOO_FEW_COPIES),
        new Mutation(
            "another region releases a disk",
            "client.admin.ChangeAssessor",
            "source.clusterId() != cluster.getClusterId()",
            "false",
            createDetector("anotherRegionDoesNotReleaseAVoter"),
            "progress"),
        new Mutation(
            "an earlier handover releases a disk",
            "core.sync.history.HistoryHandover",
            "complete = false;",
            "",
            CAMPAIGN,
            TOO_FEW_COPIES),
        new Mutation(
            "old confirmations release a disk",
            "core.sync.history.Confirmations",
            "&& scheduler.getMonotonicNanos() - requestNanos <= maxAgeNanos",
            "",
            createDetector("confirmationsAtDifferentTimesAreNoHandover"),
            "canBeSwitchedOff"),
        new Mutation(
            "an old client releases a disk",
            "core.api.operator.OperatorReads",
            "checksStoredHistory ? cluster : withholdSilence(cluster, history)",
            "cluster",
            createDetector("replicasProtectAClientThatDoesNotCheckTheHistory"),
            "silence"),
        new Mutation(
            "an old disk counts as a copy of the history",
            "core.health.HealthMonitor",
            "!hasReachedPeers",
            "false",
            Detector.create("simulator.ReadinessTest", "oldDiskLacksHistoryBeforeItHasAGap"),
            "problem"),
        new Mutation(
            "a restart forgets the departure",
            "core.execution.sync.StateSync",
            "handover.onRestored();",
            "handover.recordRole();",
            createDetector("replicaOfARetiredRegionRepeatsItsHandoverAfterARestart"),
            "can be switched off"),
        new Mutation(
            "a learner relies on its old flag",
            "core.membership.MembershipAgent",
            "history = views.getHistory();",
            "history = member.isComplete() ? new HistoryStatus(0, 0, false, true, true, false,"
                + " false, null) : views.getHistory();",
            CAMPAIGN,
            "promoted as complete"),
        new Mutation(
            "a learner proves a final decision during its backfill",
            "core.membership.ReadinessProver",
            "(historyComplete ||",
            "(true ||",
            createDetector("atMostOneOfTheLearnersThatFellBehindIsPromoted", 1),
            "promoted learners"),
        new Mutation(
            "a learner proves a decision before its retraction",
            "core.membership.ReadinessProver",
            "&& !awaitsRetraction",
            "",
            createDetector("learnerIsNotPromotedBeforeItsRetractionHasExecuted"),
            "promoted learners"),
        new Mutation(
            "a first voter that is far behind counts as ready",
            "core.membership.ReadinessProver",
            ">= cutTimeMillis - MAX_FIRST_VOTER_LAG_MILLIS",
            ">= 0",
            createDetector("pendingRegionWaitsForAReadyReplicaThatHasYetToInstallASnapshot"),
            "PENDING"),
        new Mutation(
            "a damaged proof starts no backfill",
            "core.sync.history.ProofBackfill",
            "|| importer.store().getDamageCount() != scannedDamageCount",
            "",
            createDetector("damagedProofEndsCompletenessUntilItIsFetchedAgain", false),
            "historyComplete"),
        new Mutation(
            "one voter's view counts",
            "client.internal.operator.MembershipPoll",
            "return views.size() >= source.getQuorumSize()",
            "views.add(reply.getMembership()); return views.size() > 0",
            createLiarDetector("falseViewDecidesNothing"),
            "view"),
        new Mutation(
            "one voter chooses the result code",
            "client.internal.session.FailureTally",
            "failure.getResultCode(),",
            "0,",
            createLiarDetector("falseResultCodeDoesNotReplaceTheRejection"),
            "rejection"),
        new Mutation(
            "one voter passes a dry run",
            "client.OperatorClient",
            "return isProved;",
            "return true;",
            createLiarDetector("falseAcknowledgementDoesNotPassADryRun"),
            "rejection"),
        new Mutation(
            "one chain's time makes an expiry final",
            "core.api.operator.CommandChecks",
            "requireExpiredInEveryChain(command);",
            "",
            Detector.create("simulator.CommandExpiryTest", "expiryIsNotFinalWhileARegionIsAway"),
            "final rejection"),
        new Mutation(
            "one voter shortens the history of epochs",
            "client.OperatorClient",
            "|| entries.size() >= maxCount",
            "|| true",
            Detector.create(
                "simulator.LyingVoterOperatorTest", "shortPageDoesNotTruncateTheHistory"),
            "history"));
  }

  private static Detector createDetector(String methodName, Object... arguments) {
    return Detector.create("simulator.HandoverTest", methodName, arguments);
  }

  private static Detector createLiarDetector(String methodName) {
    return Detector.create("simulator.LyingVoterOperatorTest", methodName, 1);
  }
}
