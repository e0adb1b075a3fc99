package io.kestrel.testkit.mutation;

import java.util.List;

/** The injected bugs in ordering's use of a view that lags behind execution. */
final class OrderingViewMutations {
  private OrderingViewMutations() {}

  static List<Mutation> listMutations() {
    return List.of(
        new Mutation(
            "view: a look-up covers batches that are not indexed",
            "core.pool.RequestPool",
            "views.getExecutedHeight(chains.getOwnClusterId()),",
            "chains.getHeight(chains.getOwnClusterId()),",
            Detector.create(
                "ordering.RequestPoolTest", "marksAnIdAsDuplicateHoweverExecutionLags", 0, 2, 3),
            "marks of the resent ID"),
        new Mutation(
            "view: the coverage is older than the ledger",
            "core.execution.CutResultPublisher",
            "executor.getExecutionPoint(), coverage.get(),",
            "executor.getExecutionPoint(), lastView == null ? coverage.get() :"
                + " lastView.coverage(),",
            Detector.create("ordering.OrderingViewTest", "viewOfARestoreHasTheCoverageAfterIt"),
            "coverage of the restored state"),
        new Mutation(
            "view: an unexecuted reservation counts as closed",
            "core.deadline.RequestDeadlines",
            ">= views.getLedger().getSize()",
            "== Long.MAX_VALUE",
            Detector.create(
                "simulator.LateRequestTest",
                "lateCommitFailsAtASlowHomeThatHasNotExecutedItsReservation"),
            "the late request succeeds"),
        new Mutation(
            "view: an epoch ends before a committed withdrawal has executed",
            "core.proposal.EpochChangeRules",
            "lastWithdrawalHeight = chain.getHeight();",
            "lastWithdrawalHeight = 0;",
            Detector.create(
                "simulator.ActivationTest",
                "committedCancellationPreventsTheActivationWhileExecutionStalls"),
            "next configuration that was not decided"),
        new Mutation(
            "view: a migration keeps the cached banks",
            "ledger.BankTable",
            ".homeGeneration(); isViewStale = true;",
            ".homeGeneration();",
            Detector.create("ordering.OrderingViewTest", "viewHasTheBankAfterItsMigration"),
            "key policies"),
        new Mutation(
            "view: lag counts against the coordinator",
            "core.failover.CoordinatorMonitor",
            "long ageNanos = dispatcher.getUncommittedNanos();",
            "long ageNanos = dispatcher.getUnexecutedNanos(); lastOrderedNanos = 0;"
                + " lastOrderedHeight = 0;",
            Detector.create(
                "simulator.OrderingLagTest", "stallOfEveryReplicaRefusesWritesAndReplacesNoRole"),
            "complaints"),
        new Mutation(
            "view: lag does not limit admission",
            "core.admission.WriteAvailability",
            "dispatcher.getExecutionLagNanos() > unorderedTimeoutNanos",
            "false",
            Detector.create(
                "simulator.OrderingLagTest", "stallOfEveryReplicaRefusesWritesAndReplacesNoRole"),
            "write refusals"),
        new Mutation(
            "view: a proposal that waits for execution times out",
            "core.proposal.LocalAgreement",
            "storage.isWaiting()) && isExecutionBehindProposal())",
            "storage.isWaiting()) && false)",
            Detector.create(
                "simulator.OrderingLagTest", "followersWaitForTheKeyOfAProposedRequest"),
            "certified no batch"),
        new Mutation(
            "view: a wait for execution counts as a slow round",
            "consensus.FailureDetector",
            "roundStartNanos = nowNanos;",
            "",
            Detector.create(
                "simulator.OrderingLagTest", "followersWaitForTheKeyOfAProposedRequest"),
            "persistently slow"),
        new Mutation(
            "view: an omission is judged by an old view",
            "core.failover.LeaderMonitor",
            "Math.min(builtAfterNanos, dispatcher.getViewTimeNanos())",
            "builtAfterNanos",
            Detector.create(
                "simulator.OrderingLagTest",
                "followerExpectsNoRequestThatAnUnexecutedCommandForbids",
                "REVOCATION"),
            "leaves out a request"),
        new Mutation(
            "view: lateness is judged by an old view",
            "core.failover.LeaderMonitor",
            "dispatcher.getViewTimeNanos() - limitNanos",
            "scheduler.getMonotonicNanos() - limitNanos",
            Detector.create(
                "simulator.OrderingLagTest",
                "followerExpectsNoRequestThatAnUnexecutedCommandForbids",
                "REVOCATION"),
            "persistently late"),
        new Mutation(
            "view: a suspension's grace period obliges the leader",
            "core.admission.AdmissionPolicy",
            "bank == null || bank.suspended() ||",
            "bank == null ||",
            Detector.create(
                "simulator.OrderingLagTest",
                "followerExpectsNoRequestThatAnUnexecutedCommandForbids",
                "SUSPENSION"),
            "leaves out a request"),
        new Mutation(
            "view: a proposal is rejected by an old view",
            "core.proposal.LocalAgreement",
            "if (isExecutionBehindProposal())",
            "if (false)",
            Detector.create(
                "byzantine.InvalidProposalTest",
                "votersRejectABatchOnlyOnceTheirExecutionHasCaughtUp"),
            "rejections during the stall"),
        new Mutation(
            "view: unexecuted bytes count against the leader",
            "core.pool.RequestPool",
            "executionLagNanos >= Scheduler.TICK_NANOS",
            "false",
            Detector.create(
                "ordering.RequestPoolTest",
                "unexecutedBytesCountAgainstTheLeaderOnlyWithoutOwnLag",
                300,
                false),
            "the violation"),
        new Mutation(
            "view: lag makes a return invalid",
            "core.verification.ReturnChecker",
            "mismatch.get().description(), Cause.HISTORY_GAP",
            "mismatch.get().description(), Cause.NOT_EXECUTED",
            Detector.create(
                "simulator.OrderingLagTest", "returnOfAnUnexecutedPaymentIsRefusedOnlyTemporarily"),
            "the refusal"),
        new Mutation(
            "view: a leader that lags alone stays",
            "core.health.HealthMonitor",
            "isWaiting ? executionStallTickCount + 1 : 0",
            "0",
            Detector.create("simulator.OrderingLagTest", "leaderThatLagsAloneHandsOver"),
            "the leader"));
  }
}
