package io.kestrel.testkit.mutation;

import java.util.List;

/** The injected bugs in what voters require of a batch's time and commands. */
final class CommandMutations {
  private CommandMutations() {}

  static List<Mutation> listMutations() {
    return List.of(
        new Mutation(
            "precondition checked by no voter",
            "core.proposal.ProposalValidator",
            "controlRecords.meetsPreconditions(command, header.timestampMillis())",
            "true",
            Detector.create(
                "byzantine.CommandPreconditionTest",
                "leaderRetiresARegionOnlyIfALiveMajorityRemains",
                false),
            "expected: 0"),
        new Mutation(
            "precondition of a removal checked by another cluster",
            "core.command.LivenessCheck",
            "(clusterId == null || clusterId == chains.getOwnClusterId())",
            "(true)",
            Detector.create(
                "byzantine.CommandPreconditionTest",
                "noClusterOrdersARemovalThatLeavesNoLiveQuorum",
                1),
            "expected: 0"),
        new Mutation(
            "chain time without a lower bound",
            "core.chain.ClusterClock",
            "agreed.isEmpty() ||",
            "true ||",
            Detector.create(
                "simulator.FrozenChainTimeTest", "chainTimeLagsByLessThan15SecondsAtAnyTime"),
            "to be less than"),
        new Mutation(
            "chain time that stalls unsuspected",
            "core.failover.LeaderMonitor",
            "isChainTimeStalled(chain, nowNanos)",
            "false",
            Detector.create(
                "simulator.FrozenChainTimeTest",
                "leaderThatStopsChainTimeAheadOfTheClocksIsReplaced"),
            "Expected not same"),
        new Mutation(
            "chain time without grace after a step",
            "core.chain.ClusterClock",
            "getMonotonicMillis() > graceEndMillis",
            "true",
            Detector.create("simulator.ClockStepTest", "clocksThatStepOneAfterAnotherCostNoView"),
            "expected: 0"));
  }
}
