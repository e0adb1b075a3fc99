package io.kestrel.testkit.mutation;

import java.util.List;

/** The injected bugs in the rules of acceptors; journal/acceptors.md numbers those rules. */
final class AcceptorMutations {
  private static final String RULES = "byzantine.AcceptorRuleTest";
  private static final String ORDER = "simulator.AcceptorTest";
  private static final String CHANGES = "simulator.AcceptorChangeTest";
  private static final String CHANGE = "protocol.command.AcceptorChange";
  private static final Detector RENEWAL =
      Detector.create(CHANGES, "boundRenewsOnlyOnceAMajorityOfTheAcceptorsHasNoGap");
  private static final Detector LATER_ACCEPTORS =
      Detector.create(CHANGES, "retiredReplicaLearnsTheLaterAcceptorsFromAWeakQuorum");

  private AcceptorMutations() {}

  static List<Mutation> listMutations() {
    return List.of(
        new Mutation(
            "acceptors: the coordinator rotates through all regions",
            "protocol.genesis.Topology",
            "acceptorIds.get((int) (term % acceptorIds.size()))",
            "clusterIds.get((int) (term % clusterIds.size()))",
            Detector.create(ORDER, "coordinatorRotatesThroughTheAcceptorsAndEveryRegionReportsIt"),
            "coordinator|timeout"),
        new Mutation(
            "acceptors: a non-acceptor counts as an acceptance",
            "core.merge.CommitTracker",
            "return topology.findMajorityValue(clusterId -> getAcceptedHeight(clusterId, term));",
            "return topology.hasNonAcceptors() ? getAcceptedHeight(term.clusterId(), term) :"
                + " topology.findMajorityValue(id -> getAcceptedHeight(id, term));",
            Detector.create(ORDER, "nonAcceptorsCommitNothingWithAMinorityOfTheAcceptors"),
            "P1: .* is durable only in"),
        new Mutation(
            "acceptors: an omitted chain is imported by nobody",
            "core.merge.MergePlanner",
            "dispatcher.isOmitted(clusterId, coordinatorId)",
            "false",
            Detector.create(ORDER, "acceptorsImportAChainThatTheCutsOmit"),
            "timeout"),
        new Mutation(
            "acceptors: a non-acceptor may import",
            "core.merge.ImportRules",
            "imports.getCount() != expectedCount",
            "expectedCount > 0 && imports.getCount() != expectedCount",
            Detector.create(RULES, "votersPrepareOnlyTheConstantFields", "IMPORTS"),
            "prepared"),
        new Mutation(
            "acceptors: a non-acceptor reads the term from its own chain",
            "core.chain.AcceptorChains",
            "if (isNonAcceptor(own.getClusterId()))",
            "if (false)",
            Detector.create(ORDER, "coordinatorRotatesThroughTheAcceptorsAndEveryRegionReportsIt"),
            "coordinator"),
        new Mutation(
            "acceptors: a return of a non-acceptor gets no snapshot",
            "core.execution.sync.StateSync",
            "!isAcceptor ||",
            "",
            Detector.create(ORDER, "returningNonAcceptorGetsASnapshot"),
            "snapshot for the return"),
        new Mutation(
            "acceptors: all regions set the network time",
            "core.execution.CutExecutor",
            "topology.findMajorityValue(",
            "topology.withAcceptors(topology.clusterIds()).findMajorityValue(",
            Detector.create(ORDER, "wrongClocksOfAllNonAcceptorsMoveNoNetworkTime", 72),
            "network time"),
        new Mutation(
            "acceptors: requests precede their day",
            "core.proposal.DayGate",
            "executedDay == 0 ||",
            "true ||",
            Detector.create(ORDER, "nonAcceptorDefersItsTransfersUntilTheLedgerReachesTheirDay"),
            "before the acceptor's midnight"),
        new Mutation(
            "acceptors: voters do not poll for a promotion",
            "core.command.AcceptorChangeGate",
            "change == null ||",
            "true ||",
            Detector.create(RULES, "votersPrepareNoPromotionThatTheyCannotConfirm"),
            "votes for the promotion"),
        new Mutation(
            "acceptors: promoted with a gap",
            CHANGE,
            "previous.isAcceptor(id) || storingIds.contains(id)",
            "true",
            Detector.create(CHANGES, "regionWithAGapIsPromotedOnlyAfterItsBackfill"),
            "changed despite the gap"),
        new Mutation(
            "acceptors: only promoted regions are polled",
            CHANGE,
            "next.hasMajority(storingIds::contains)",
            "true",
            Detector.create(CHANGES, "demotionWaitsUntilAMajorityOfTheRemainingAcceptorsHasNoGap"),
            "changed despite the gap"),
        new Mutation(
            "acceptors: all regions renew the bound",
            "core.sync.history.LossBoundRenewal",
            "current.topology().hasMajority(",
            "current.topology().withAcceptors(current.topology().clusterIds()).hasMajority(",
            RENEWAL,
            "renewed despite the gap"),
        new Mutation(
            "acceptors: all regions release a retired disk",
            "core.sync.history.HistoryHandover",
            "remainingClusters.getTopology().hasMajority(confirmedIds::contains)",
            "confirmedIds.size() > listSuccessorIds().size() / 2",
            RENEWAL,
            "released despite the gap"),
        new Mutation(
            "acceptors: one voter names the later acceptors",
            "core.sync.history.RemainingClusters",
            "reportCount >= witness.getWeakQuorumSize()",
            "reportCount >= 1",
            LATER_ACCEPTORS,
            "released by one acceptor"),
        new Mutation(
            "acceptors: a non-acceptor's copy replaces a read-back",
            "core.archive.DepartureCheck",
            "ledger.getTopology().acceptorIds()",
            "ledger.getTopology().clusterIds()",
            Detector.create("simulator.ArchiveReleaseTest", "copyOfANonAcceptorReplacesNoReadBack"),
            "released by a non-acceptor"));
  }
}
