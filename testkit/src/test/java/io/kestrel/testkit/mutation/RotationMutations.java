package io.kestrel.testkit.mutation;

import java.util.List;

/** The injected bugs in the replacement of voters by spares. */
final class RotationMutations {
  private static final String CORRECT_MEMBER_EVICTED =
      "P5: the ledger records .* of the correct member";

  private RotationMutations() {}

  static List<Mutation> listMutations() {
    return List.of(
        new Mutation(
            "rotation on the observation of f + 1 voters",
            "ledger.RotationRules",
            "Configuration::getQuorumSize",
            "Configuration::getWeakQuorumSize",
            createDetector("liarAndOneDisconnectedVoterEvictNobody"),
            CORRECT_MEMBER_EVICTED),
        new Mutation(
            "rotation that counts the time of an outage",
            "core.membership.MemberMonitor",
            "directory.countResponsiveVoters(configuration) >= configuration.getQuorumSize()",
            "true",
            createDetector("countsNoTimeOfACorrelatedFailure"),
            CORRECT_MEMBER_EVICTED),
        new Mutation(
            "rotation that ignores a spare's progress",
            "core.membership.MemberMonitor",
            "timers.stepCount != stepCount",
            "false",
            createDetector("keepsASpareWhoseBackfillOutlastsTheTimeout"),
            CORRECT_MEMBER_EVICTED),
        new Mutation(
            "rotation beyond the rate",
            "ledger.RotationPlan",
            "timeMillis < allowedMillis",
            "false",
            createDetector("exceedsNoRate"),
            "exceeds the rate"),
        new Mutation(
            "rotation out of the order of approval",
            "ledger.RotationPlan",
            "return listUsableSpares().stream()",
            "return listUsableSpares().reversed().stream()",
            createDetector("exceedsNoRate"),
            "not the first approved spare"),
        new Mutation(
            "rotation whose pause withdraws no decision",
            "ledger.RotationRules",
            "cluster.withdrawChange(change);",
            "",
            createDetector("withdrawsADecidedChange", "PAUSE_ROTATION"),
            "during a pause"),
        new Mutation(
            "rotation that releases a silent voter's disk",
            "core.membership.MemberMonitor",
            "handedOverKeys.contains(key)",
            "member.getRole() == MemberRole.RETIRING",
            createDetector("releasesNoDiskWhileFewerThanFPlusOneVotersStoreTheHistory"),
            "disk of the dead voter|P1: "));
  }

  private static Detector createDetector(String methodName, Object... arguments) {
    return Detector.create("simulator.SpareRotationTest", methodName, arguments);
  }
}
