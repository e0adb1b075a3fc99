package io.kestrel.testkit.mutation;

import java.util.List;

/** The injected bugs in the placement of leaders and routes, and in the repair of slow voters. */
final class RoleMutations {
  private static final Detector SLOW_CATCH_UP =
      Detector.create(
          "simulator.RepairBudgetTest", "regionCommitsOnceItsQuorumNeedsASlowVoterThatCatchesUp");

  private RoleMutations() {}

  static List<Mutation> listMutations() {
    return List.of(
        new Mutation(
            "roles: lost time is ignored",
            "core.health.HealthMonitor",
            "speed.losesMoreTime(machine.isImpaired())",
            "false",
            createDetector("latencyRecoversIn3SecondsWhileFVotersOfEachRegionRunAtHalfSpeed"),
            "highest latency"),
        new Mutation(
            "roles: lost time is not compared with the peers'",
            "core.health.SpeedComparison",
            "peer.getLostNanos(scheduler.getMonotonicNanos()) > fastNanos",
            "false",
            createDetector("slowdownThatAllVotersShareMovesNoRole"),
            "changes of draining"),
        new Mutation(
            "roles: no hysteresis",
            "core.health.SpeedComparison",
            "SLOW_LOST_NANOS / 2",
            "SLOW_LOST_NANOS",
            createDetector("voterNearTheLimitKeepsItsState"),
            "changes of draining"),
        new Mutation(
            "roles: a cold voter leads",
            "core.proposal.LocalAgreement",
            "directory.isDeprioritized(voter)",
            "false",
            createDetector("restartedVoterIsSkippedUntilItIsWarm"),
            "the leader"),
        new Mutation(
            "roles: a leaving leader stays until its epoch ends",
            "core.replica.DrainController",
            "drainsAllRoles || reason == Reason.REMOVAL",
            "drainsAllRoles",
            createDetector("leavingLeaderHandsOverToAFastVoterBeforeItsEpochEnds"),
            "the epoch of the handover"),
        new Mutation(
            "roles: a backlog moves the leader",
            "core.health.HealthMonitor",
            "backlog.recordSymptom(",
            "machine.recordSymptom(",
            createDetector("leaderWhoseExecutionIsBehindMovesOnlyItsClients"),
            "changes of view"),
        new Mutation(
            "repair: a voter that is short of CPU receives two copies",
            "core.exchange.BackupRoute",
            "directory.getEventLoopLagNanos() > 0",
            "false",
            SLOW_CATCH_UP,
            "receipt"),
        new Mutation(
            "repair: all chains are fetched at once",
            "core.exchange.GapRepairer",
            "context.hasFetchBudget().getAsBoolean()",
            "true",
            SLOW_CATCH_UP,
            "longest queue"));
  }

  private static Detector createDetector(String methodName) {
    return Detector.create("simulator.RolePlacementTest", methodName);
  }
}
