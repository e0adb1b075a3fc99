package io.kestrel.testkit.mutation;

import java.util.List;
import java.util.stream.Stream;

/** Bugs in the acceptance of cuts by votes. */
final class AcceptanceMutations {
  private static final String GATE = "core.acceptance.AcceptanceGate";
  private static final String TALLY = "core.acceptance.AcceptanceTally";
  private static final String COLLECTOR = "core.acceptance.AcceptanceCollector";
  private static final String BARRIER_PREPARED = "prepares without the voted cut";
  private static final String FORBIDDEN_VOTES = "forbidden votes";
  private static final String WRONG_CUT = "executed cut";

  private AcceptanceMutations() {}

  static List<Mutation> listMutations() {
    return Stream.of(listBarrierMutations(), listVoteMutations(), listCommitMutations())
        .flatMap(List::stream)
        .toList();
  }

  private static List<Mutation> listBarrierMutations() {
    return List.of(
        createBarrierMutation("NEXT_TERM", "header.merge().term() != parent.term()"),
        createBarrierMutation("END_OF_EPOCH", "header.nextConfigurationHash() != null"),
        new Mutation(
            "acceptance votes outlast a restart nonce",
            GATE,
            "if (!isBarrier(",
            "if (!payload.nonces().isEmpty() || !isBarrier(",
            createGateDetector("preparesABarrierOnlyIfItImportsTheVotedCut", "RESTART_NONCE"),
            BARRIER_PREPARED),
        new Mutation(
            "acceptance votes ignored by the validation of a barrier",
            "core.proposal.ProposalValidator",
            "acceptanceGate.tryPrepare(header, payload),",
            "true,",
            Detector.create(
                "byzantine.BarrierOmissionTest", "votersPrepareNoBarrierThatOmitsAVotedCut"),
            "votes for the barrier"),
        new Mutation(
            "acceptance votes forgotten at a restart",
            GATE,
            "votedCut = findNewestHeldCut();",
            "",
            createGateDetector("preparesABarrierAfterARestartOnlyIfItImportsTheLoggedCuts"),
            BARRIER_PREPARED));
  }

  private static List<Mutation> listVoteMutations() {
    return List.of(
        new Mutation(
            "acceptance vote after preparing a barrier",
            GATE,
            "preparedBarrierHeight = header.height();",
            "",
            createGateDetector("castsNoVoteBetweenPreparingABarrierAndItsCertificate"),
            FORBIDDEN_VOTES),
        new Mutation(
            "acceptance vote before the restart nonce",
            GATE,
            "|| !nonceCertified",
            "",
            createGateDetector("castsNoVoteBeforeItsOwnNonceIsCertified"),
            FORBIDDEN_VOTES),
        new Mutation(
            "acceptance vote with a barrier from before a snapshot",
            GATE,
            "public void onRestored() { barrierHeight = UNKNOWN_HEIGHT;",
            "public void onRestored() {",
            createGateDetector("castsNoVoteBetweenASnapshotAndThePeriodicBarrier"),
            FORBIDDEN_VOTES),
        new Mutation(
            "acceptance vote before fsync",
            "core.chain.ReplicaLog",
            "log.sync(onDurable);",
            "onDurable.run();",
            Detector.create(
                "simulator.AcceptanceVoteTest",
                "receiptWithoutAnAcceptingHeaderSurvivesAPowerLossAndTheCoordinator",
                4),
            "P1: .* is durable only in"));
  }

  private static List<Mutation> listCommitMutations() {
    Detector quorum =
        createCollectorDetector("commitsTheHighestCutThatAQuorumHasReachedAlsoAfterARestart");
    return List.of(
        new Mutation(
            "acceptance votes of f + 1 voters commit",
            COLLECTOR,
            "configuration.getQuorumSize()",
            "configuration.getWeakQuorumSize()",
            quorum,
            WRONG_CUT),
        new Mutation(
            "commit by acceptance votes not logged",
            "core.merge.CutDispatcher",
            "chains.storeCommittedCut(cut); protocol.recordVotedCut(cut);",
            "protocol.recordVotedCut(cut);",
            quorum,
            WRONG_CUT),
        new Mutation(
            "acceptance votes of different barriers counted together",
            TALLY,
            "first.barrierHeight() == second.barrierHeight()",
            "true",
            createCollectorDetector("countsNoVotesOfDifferentBarriersTogether"),
            WRONG_CUT),
        new Mutation(
            "acceptance votes commit a command",
            COLLECTOR,
            "!payload.commands().isEmpty()",
            "false",
            createCollectorDetector("commitsNoCutThatCoversACommand"),
            WRONG_CUT),
        new Mutation(
            "acceptance vote not verified",
            COLLECTOR,
            "!sender.equals(directory.getIdentityKey())",
            "false",
            createCollectorDetector("rejectsAVoteWithAnotherVotersSignature"),
            "forged vote"));
  }

  private static Mutation createBarrierMutation(String barrierName, String condition) {
    return new Mutation(
        "acceptance votes outlast the barrier " + barrierName,
        GATE,
        condition,
        "false",
        createGateDetector("preparesABarrierOnlyIfItImportsTheVotedCut", barrierName),
        BARRIER_PREPARED);
  }

  private static Detector createGateDetector(String methodName, Object... arguments) {
    return Detector.create("ordering.AcceptanceGateTest", methodName, arguments);
  }

  private static Detector createCollectorDetector(String methodName) {
    return Detector.create("ordering.AcceptanceCollectorTest", methodName);
  }
}
