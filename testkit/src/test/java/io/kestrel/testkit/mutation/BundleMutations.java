package io.kestrel.testkit.mutation;

import java.util.List;

/** Breaks each rule for bundles and their attestations. */
final class BundleMutations {
  private static final String SIGNED = "whether the request counts as signed";

  private BundleMutations() {}

  static List<Mutation> listMutations() {
    return List.of(
        createMutation(
            "f attestations suffice", "Bundle",
            "++counts[index] == weakQuorumSize", "++counts[index] == weakQuorumSize - 1",
            "forgedRequestVoidsOnlyItself", "the batch"),
        createMutation(
            "a voter attests under any index", "BundleStore",
            "configuration.findVoterIndex(verifier) != signed.getVoterIndex()", "false",
            "voterCannotAttestUnderAnotherIndex", SIGNED),
        createMutation(
            "a proof's signatures are not verified", "BundleStore",
            "if (!verifySignature(signed, configuration)) {", "if (false) {",
            "proofWithAForgedAttestationIsInvalid", "to raise a throwable"),
        createMutation(
            "the leader passes on a badly signed attestation", "RequestPool",
            "bundles.store.verifyProofs();", "",
            "leaderProposesNothingOnABadlySignedAttestation", "the batch without a proof"),
        createMutation(
            "attestations outlive their epoch", "BundleStore",
            "bundlesByDigest.values().forEach(Bundle::clearAttestations);", "",
            "attestationsEndWithTheirEpoch", "signed by kept attestations"),
        createMutation(
            "an attestation of an ended epoch counts", "BundleStore",
            "signed.attestation.epoch() != configuration.epoch()", "false",
            "attestationsEndWithTheirEpoch", "signed by repeated attestations"),
        createMutation(
            "attestations outweigh a revocation", "RequestPool",
            "&& !isSignerUnauthorized(pending)", "",
            "attestationsDoNotOutweighARevocation", "the batch after the revocation"),
        createMutation(
            "a verifier attests a forgery", "BundleAttester",
            "entry.getVerdict() == Verdict.VALID", "true",
            "verifierAttestsOnlyWhatItHasFoundValidItself", "the verdicts"),
        createMutation(
            "a forgery voids its bundle", "Bundle",
            "int index = valid.nextSetBit(0);", "int index = valid.get(0) ? 0 : -1;",
            "forgedRequestVoidsOnlyItself", "the batch"),
        createMutation(
            "unproved work counts against the leader", "RequestPool",
            "boolean following = context.isFollowing();", "boolean following = false;",
            "onlyAProofThatWasForwardedCountsAgainstTheLeader", "the due time"),
        createMutation(
            "a voter counts an omission without forwarding", "ProofExchange",
            "sendToLeader(Purpose.OVERDUE, bundles);", "",
            "onlyAProofThatWasForwardedCountsAgainstTheLeader", "the proofs to the leader"),
        createMutation(
            "a new leader gets no proofs", "ProofExchange",
            "forwardDueBundles(Long.MAX_VALUE);", "",
            "onlyAProofThatWasForwardedCountsAgainstTheLeader", "the proofs to the new leader"),
        createMutation(
            "an overdue proof goes to the leader alone", "ProofExchange",
            "followers.remove(context.findLeader());", "followers.clear();",
            "receiverSendsAllVotersTheProofOfASmallRequestThatTheLeaderLeavesOut",
                "the receiver's proofs"),
        createMutation(
            "a timeout names every voter", "BundleSender",
            "roundCount * configuration.getFaultTolerance()",
                "roundCount * roundCount * configuration.getFaultTolerance()",
            "timeoutsNameNoMoreThanTwoFPlusOneVerifiers", "the named verifiers"),
        createMutation(
            "a receiver's forgeries are free", "RequestPool",
            "wastedChecks.chargeWastedCheck(payer, pending);", "",
            "peersChargeAForgeryToItsReceiverAndNotToTheBank", "the dropped bundles"),
        createMutation(
            "a bank's forgeries are free", "RequestPool",
            "wastedChecks.isExhausted(FairQuota.BankOwner.create(request))", "false",
            "receiverChargesAForgeryToItsBankAndSendsItToNobody", "the forger's refusal"),
        new Mutation(
            "bundles: a locked batch is checked again",
            "consensus.VotingRound",
            "received.justification() != null || isLockedOn(batch)",
            "false",
            Detector.create(
                "byzantine.VotingRuleTest", "lockOutlivesARestartAndTheRevocationOfItsBanksKey"),
            "the locked batch is certified"));
  }

  private static Mutation createMutation(
      String name,
      String className,
      String original,
      String replacement,
      String testName,
      String expectedFailure) {
    return new Mutation(
        "bundles: " + name,
        "core.pool." + className,
        original,
        replacement,
        Detector.create("ordering.BundleRulesTest", testName),
        expectedFailure);
  }
}
