package io.kestrel.testkit.mutation;

import java.util.List;

/** The injected bugs in the timeouts that replace a leader or the coordinator. */
final class TimeoutMutations {
  private static final Detector SLOW_QUORUM =
      createDetector("quorumWithASlowDiskCommitsAtItsRateAndKeepsItsLeader", 7, 3_000, true);

  private TimeoutMutations() {}

  static List<Mutation> listMutations() {
    return List.of(
        new Mutation(
            "timeout ignores the quorum's disks",
            "consensus.FailureDetector",
            "quorumSyncNanos.orElse(0)",
            "0",
            SLOW_QUORUM,
            "two batches commit"),
        new Mutation(
            "timeout overridden by a second monitor",
            "core.proposal.LocalAgreement",
            "status.leader(), engine.getLeaderTimeouts()",
            "status.leader(), new io.kestrel.consensus.LeaderTimeouts(1, 0, 750_000_000, 0)",
            SLOW_QUORUM,
            "two batches commit"),
        new Mutation(
            "timeout without a backoff",
            "consensus.TimeoutEstimator",
            "Math.min(shareNanos, baseNanos + backoffNanos)",
            "0",
            createDetector("slowRegionsReplaceALostCoordinatorAndKeepItsSuccessor", 10_000),
            "executed height"),
        new Mutation(
            "the wait for slow cuts excuses their coordinator",
            "core.failover.CoordinatorMonitor",
            "Math.max(toleranceNanos, cutWaitNanos + pacer.getIntervalNanos())",
            "toleranceNanos",
            Detector.create(
                "simulator.FailoverDeadlineTest", "coordinatorThatDegradedWhileIdleLosesTheRole"),
            "changes of term"),
        new Mutation(
            "timeout backs off during an outage",
            "core.failover.CoordinatorMonitor",
            "timeoutStartNanos = nowNanos - timeoutNanos / 2; ownSlowNanos = nowNanos;",
            "timeoutStartNanos = nowNanos - timeoutNanos / 2; ownSlowNanos = nowNanos;"
                + " estimator.backOff(0);",
            createDetector("longOutageOfAMajorityDoesNotDelayTheReplacementOfTheCoordinator"),
            "to be less than|get a receipt"));
  }

  private static Detector createDetector(String methodName, Object... arguments) {
    return Detector.create("simulator.SlowDiskTest", methodName, arguments);
  }
}
