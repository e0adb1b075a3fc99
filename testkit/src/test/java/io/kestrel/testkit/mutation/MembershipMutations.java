package io.kestrel.testkit.mutation;

import java.util.List;

/** The injected bugs in the rule by which a configuration takes effect. */
final class MembershipMutations {
  private static final String VOTE_TAKEN = "P5: .* takes the vote from";
  private static final String DEAD_VOTER_ADDED = "P5: .* is dead or unreachable";

  private MembershipMutations() {}

  static List<Mutation> listMutations() {
    return List.of(
        new Mutation(
            "activation without the added voter's key",
            "core.proposal.Activation",
            "&& unprovenRequiredVoters.isEmpty()",
            "",
            createDetector("joinerThatLostItsDecidedKeyIsNotPromoted"),
            DEAD_VOTER_ADDED),
        new Mutation(
            "activation without a probe of the addresses",
            "core.proposal.Activation",
            "&& unreachedVoters.isEmpty()",
            "",
            createDetector("joinerWaitsUntilItsApiAddressIsReachable"),
            DEAD_VOTER_ADDED),
        new Mutation(
            "activation without a quorum of proofs",
            "core.proposal.Activation",
            "unprovenVoters.size() <= decision.configuration().getFaultTolerance()",
            "true",
            createDetector("removalWaitsForAQuorumOfTheRemainingVoters"),
            "epoch after proofs by 4 of 6"),
        new Mutation(
            "activation after a certified withdrawal",
            "core.proposal.EpochChangeRules",
            "return lastWithdrawalHeight <= views.getExecutedHeight(clusterId);",
            "return true;",
            createDetector("certifiedCancellationPreventsTheActivationBeforeItExecutes"),
            "next configuration that was not decided"),
        new Mutation(
            "activation of an unproven replacement key",
            "ledger.ConfigurationRules",
            "&& !awaitsRenewal",
            "",
            createDetector("keysOfATemporaryDiskDoNotReplaceTheKeyOfTheRealOne"),
            VOTE_TAKEN),
        new Mutation(
            "activation without a key for a voter that is down",
            "ledger.ConfigurationRules",
            "return voter == null ? null : voter.signingKey();",
            "return null;",
            createDetector("returningVoterErasesTheKeyThatItKeptThroughItsOutage"),
            VOTE_TAKEN));
  }

  private static Detector createDetector(String methodName) {
    return Detector.create("simulator.ActivationTest", methodName);
  }
}
