package io.kestrel.testkit.mutation;

import java.util.List;

/** The injected bugs in reservations, groups and returns. */
final class SettlementMutations {
  private static final Detector SEEDS =
      Detector.create("campaign.CampaignTest", "runSettlementSeeds", 20);
  private static final Detector LATE_COMMIT =
      Detector.create(
          "simulator.LateRequestTest", "lateCommitFailsAfterAnOutageUnderALeaderThatDefersNothing");

  private SettlementMutations() {}

  static List<Mutation> listMutations() {
    return List.of(
        new Mutation(
            "settlement: a commit leaves its reservation open",
            "ledger.ReservationRules",
            "endReservation(row, isCommit ? amount : 0);",
            "",
            SEEDS,
            "ends a reservation that is not open"),
        new Mutation(
            "settlement: a commit ignores the deadline",
            "ledger.ReservationRules",
            "request.isAfterDeadline(reservations.getDeadlineMillis(row))",
            "false",
            LATE_COMMIT,
            "OK\\s+to be in:\\s+\\[DEADLINE_PASSED"),
        new Mutation(
            "settlement: a deadline does not pass during an outage",
            "ledger.RequestContext",
            "Math.max(getTimeMillis(), latestTimeMillis)",
            "getTimeMillis()",
            LATE_COMMIT,
            "DEADLINE_PASSED"),
        new Mutation(
            "settlement: the legs before a failed one settle",
            "ledger.GroupExecution",
            "result : ResultCode.GROUP_FAILED",
            "result : legIndex < failedLegIndex ? ResultCode.OK : ResultCode.GROUP_FAILED",
            SEEDS,
            "settles a group in part"),
        new Mutation(
            "settlement: voters do not check returns",
            "core.verification.RequestChecker",
            "ReturnChecker.hasReturns(check.request)",
            "false",
            SEEDS,
            "returns more than its original paid|the returned amount is"),
        new Mutation(
            "settlement: one voter decides a look-up",
            "client.internal.read.StatementPoll",
            "answer.getThreshold(session.getConfiguration())",
            "1",
            Detector.create(
                "simulator.FalseSettlementRepliesTest", "noVoterCanReportAPendingGroupAsExpired"),
            "but was: EXPIRED"),
        new Mutation(
            "settlement: a balance includes a part of a group",
            "core.api.read.StatementReads",
            "entry.getEffectivePosition(position) < size",
            "false",
            SEEDS,
            "the closing funds"));
  }
}
