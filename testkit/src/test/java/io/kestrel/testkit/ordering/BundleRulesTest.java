package io.kestrel.testkit.ordering;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.Message;
import io.kestrel.core.pool.PendingRequest;
import io.kestrel.core.pool.RequestBundle;
import io.kestrel.core.runtime.Topic;
import io.kestrel.core.stage.RefusalCode;
import io.kestrel.core.verification.BundleAttestation;
import io.kestrel.core.verification.BundleProof;
import io.kestrel.core.verification.BundleProof.Purpose;
import io.kestrel.core.verification.RequestCheck;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.batch.MarkedRequest;
import io.kestrel.protocol.batch.Payload;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.command.RegistryOperation;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.VoterSignature;
import io.kestrel.protocol.transfer.Request;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The rules for bundles and their attestations, at one of four voters, so f + 1 is 2. */
class BundleRulesTest extends PoolScenario {
  private final PublicKey receiver = getVoterKey(3);
  private final Hash headerHash = genesis.getNetworkId();
  private final Request request = createRequest(BANK, 1);
  private final RequestBundle bundle = createBundle(request);

  @Test
  void leaderProposesABundleOnceTwoVotersHaveAttestedIt() {
    receiveBundle(bundle);
    attestDirectly(3, bundle);
    attestDirectly(3, bundle);
    assertThat(selectRequests()).as("the batch with one attestation").isEmpty();

    attestDirectly(2, bundle);

    assertThat(selectRequests()).map(MarkedRequest::request).containsExactly(request);
    assertThat(findEntry(request).getVerdict()).isEqualTo(RequestCheck.Verdict.UNKNOWN);
    pool.sendProposalProof(headerHash);
    assertThat(listProofs(peer))
        .containsExactly(
            new BundleProof(
                Purpose.PROPOSAL,
                headerHash,
                List.of(computeDigest(bundle)),
                List.of(signAttestation(2, bundle), signAttestation(3, bundle))));
  }

  @Test
  void attestationsThatOvertakeTheirBundleCount() {
    attestDirectly(1, bundle);
    attestDirectly(2, bundle);
    receiveBundle(bundle);

    assertThat(selectRequests()).hasSize(1);
  }

  @Test
  void voterCannotAttestUnderAnotherIndex() {
    receiveBundle(bundle);
    attestDirectly(3, bundle);
    pool.onAttestation(receiver, signAttestation(2, bundle).toBytes());

    assertThat(findEntry(request).isSigned()).as("whether the request counts as signed").isFalse();
  }

  @Test
  void leaderProposesNothingOnABadlySignedAttestation() {
    receiveBundle(bundle);
    attestDirectly(3, bundle);
    pool.onAttestation(getVoterKey(2), claimVoterIndex(2, signAttestation(3, bundle)).toBytes());
    assertThat(selectRequests()).as("the batch without a proof").isEmpty();

    attestDirectly(1, bundle);
    assertThat(selectRequests()).hasSize(1);
  }

  @Test
  void verifierCannotWithdrawItsAttestation() {
    receiveBundle(bundle);
    attestDirectly(2, bundle);
    attestDirectly(3, bundle);
    pool.onAttestation(receiver, signAttestation(3, bundle, 0).toBytes());

    assertThat(selectRequests()).hasSize(1);
  }

  @Test
  void proofWithOneVoterTwiceProvesNothing() {
    applyProposalProof(signAttestation(1, bundle), signAttestation(1, bundle));

    assertThat(findEntry(request).isSigned()).as("whether the request counts as signed").isFalse();
  }

  @Test
  void proofWithAForgedAttestationIsInvalid() {
    BundleAttestation attestation = signAttestation(1, bundle);

    assertThatThrownBy(() -> applyProposalProof(attestation, claimVoterIndex(2, attestation)))
        .isInstanceOf(VerificationException.class);
  }

  @Test
  void attestationsEndWithTheirEpoch() {
    BundleAttestation[] attestations = {signAttestation(1, bundle), signAttestation(2, bundle)};
    applyProposalProof(attestations);
    assertThat(findEntry(request).isSigned()).isTrue();

    endEpoch();
    assertThat(findEntry(request).isSigned()).as("signed by kept attestations").isFalse();

    applyProposalProof(attestations);
    pool.onAttestation(getVoterKey(1), attestations[0].toBytes());
    pool.onAttestation(getVoterKey(2), attestations[1].toBytes());
    assertThat(findEntry(request).isSigned()).as("signed by repeated attestations").isFalse();

    applyProposalProof(signAttestation(1, bundle), signAttestation(2, bundle));
    assertThat(findEntry(request).isSigned()).isTrue();
  }

  @Test
  void attestationsDoNotOutweighARevocation() {
    receiveBundle(bundle);
    attestDirectly(1, bundle);
    attestDirectly(2, bundle);

    executeCommand(List.of(new RegistryOperation.RevokeBankKey(BANK, 0)));

    assertThat(selectRequests()).as("the batch after the revocation").isEmpty();
    pool.onTick();
    applyProposalProof(signAttestation(1, bundle), signAttestation(2, bundle));
    assertThat(pool.findOrAdd(request)).isNull();
  }

  @Test
  void verifierAttestsOnlyWhatItHasFoundValidItself() {
    leader = peer;
    Request ofUnknownBank = createRequest(BANK_COUNT, 1);
    RequestBundle mixed = createBundle(forgeRequest(BANK, 1), request, ofUnknownBank);

    receiveBundle(new RequestBundle(mixed.requests(), true, true));
    runFor(Duration.ofMillis(5));

    assertThat(listSent(Topic.BUNDLE_ATTESTATIONS, leader, BundleAttestation::decode))
        .as("the verdicts")
        .containsExactly(signAttestation(0, mixed, 0, 2))
        .isEqualTo(listSent(Topic.BUNDLE_ATTESTATIONS, receiver, BundleAttestation::decode));
  }

  @Test
  void oneAttestationCoversAllFinishedBundles() {
    leader = peer;
    for (int count = 0; count < 3; count++) {
      receiveBundle(new RequestBundle(List.of(createRequest(BANK, 1)), true, true));
      runFor(Duration.ofMillis(5));
    }

    assertThat(listSent(Topic.BUNDLE_ATTESTATIONS, leader, BundleAttestation::decode))
        .map(attestation -> attestation.bundles().size())
        .containsExactly(1, 2, 3);
  }

  @Test
  void forgedRequestVoidsOnlyItself() {
    RequestBundle mixed = createBundle(forgeRequest(BANK, 1), request);
    receiveBundle(mixed);

    attestDirectly(3, mixed);
    pool.onAttestation(peer, signAttestation(1, mixed, 0).toBytes());

    assertThat(selectRequests())
        .map(MarkedRequest::request)
        .as("the batch")
        .containsExactly(request);
  }

  @Test
  void peersChargeAForgeryToItsReceiverAndNotToTheBank() {
    for (int count = 0; count < 200; count++) {
      receiveBundle(new RequestBundle(List.of(forgeRequest(BANK, 1)), true, true));
    }

    assertThat(log.getCount("peer_bundle_over_budget")).as("the dropped bundles").isGreaterThan(50);
    assertThat(submit(request).code).isNull();
  }

  @Test
  void receiverChargesAForgeryToItsBankAndSendsItToNobody() {
    leader = peer;
    for (int count = 0; count < 200; count++) {
      submit(forgeRequest(BANK, 1));
      finishChecks();
    }
    runFor(Duration.ZERO);

    assertThat(sentMessages).isEmpty();
    assertThat(submit(request).code)
        .as("the forger's refusal")
        .isEqualTo(RefusalCode.QUOTA_EXCEEDED);
    assertThat(submit(createRequest(OTHER_BANK, 1)).code).isNull();
  }

  @Test
  void floodOfOneReceiverLeavesRoomForAnother() {
    for (int count = 0; count < 500; count++) {
      pool.onBundle(peer, createBundle(forgeRequest(BANK, 1_024)).toBytes());
    }
    long droppedCount = log.getCount("peer_bundle_over_budget");
    receiveBundle(bundle);

    assertThat(droppedCount).isPositive().isEqualTo(log.getCount("peer_bundle_over_budget"));
    assertThat(pool.measureQueueDepths().get("bundle_bytes")).isLessThan(17L << 20);
  }

  @Test
  void onlyAProofThatWasForwardedCountsAgainstTheLeader() {
    leader = peer;
    receiveBundle(new RequestBundle(bundle.requests(), true, true));
    attestDirectly(2, bundle);
    runFor(Duration.ofMillis(500));
    pool.onTick();
    assertThat(pool.getOldestArrivalNanos()).as("the due time").isEqualTo(Long.MAX_VALUE);

    BundleProof proof =
        createProof(Purpose.OVERDUE, signAttestation(2, bundle), signAttestation(3, bundle));
    pool.onProof(receiver, proof.toBytes());
    assertThat(pool.getOldestArrivalNanos()).isEqualTo(events.getNowNanos());
    assertThat(listProofs(leader)).as("the proofs to the leader").containsExactly(proof);

    leader = getVoterKey(2);
    pool.onLeaderChanged();
    assertThat(listProofs(leader)).as("the proofs to the new leader").containsExactly(proof);
  }

  @Test
  void unattestedBundleNeverCountsAgainstTheLeader() {
    leader = peer;
    receiveBundle(bundle);
    pool.findOrAdd(request);
    pool.startProposedCheck(findEntry(request));
    finishChecks();

    pool.onProof(receiver, createProof(Purpose.OVERDUE, signAttestation(3, bundle)).toBytes());

    assertThat(pool.getOldestArrivalNanos()).as("the due time").isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void leaderFetchesAWithheldBundleFromTheVoterThatReportsIt() {
    pool.onProof(
        peer,
        createProof(Purpose.OVERDUE, signAttestation(2, bundle), signAttestation(3, bundle))
            .toBytes());
    assertThat(listProofs(peer)).containsExactly(createProof(Purpose.FETCH));

    pool.onBundle(peer, bundle.toBytes());
    finishChecks();

    assertThat(selectRequests()).hasSize(1);
  }

  @Test
  void voterWaitsForAWithheldBundleOfAProposal() {
    leader = peer;
    pool.onProof(
        leader,
        createProof(Purpose.PROPOSAL, signAttestation(2, bundle), signAttestation(3, bundle))
            .toBytes());
    BooleanSupplier check = pool.createProofCheck(leader, headerHash);
    assertThat(check.getAsBoolean()).isFalse();
    assertThat(listProofs(leader)).containsExactly(createProof(Purpose.FETCH));

    pool.onBundle(leader, bundle.toBytes());

    assertThat(check.getAsBoolean()).isTrue();
    assertThat(findEntry(request).isAttested()).isTrue();
  }

  @Test
  void fetchesStayWithinABudget() {
    RequestBundle large = createBundle(createRequest(BANK, 1_024));
    receiveBundle(large);
    List<Hash> digests = Collections.nCopies(1_000, computeDigest(large));

    pool.onProof(peer, new BundleProof(Purpose.FETCH, Hash.ZERO, digests, List.of()).toBytes());

    assertThat(sentMessages.size() * large.toBytes().length).isBetween(1, 16 << 20);
  }

  @Test
  void timeoutsNameNoMoreThanTwoFPlusOneVerifiers() {
    leader = peer;
    submit(createRequest(BANK, 1_024));
    finishChecks();
    runFor(Duration.ofMillis(20));
    assertThat(listNamedVerifiers()).containsExactly(getVoterKey(2));

    runFor(Duration.ofSeconds(3));

    assertThat(listNamedVerifiers()).as("the named verifiers").hasSize(2);
  }

  @Test
  void receiverSendsAllVotersTheProofOfASmallRequestThatTheLeaderLeavesOut() {
    leader = peer;
    submit(request);
    finishChecks();
    runFor(Duration.ofMillis(160));
    assertThat(sentMessages).map(Message::receiver).containsExactly(leader);

    pool.onTick();
    runFor(Duration.ofMillis(1));
    attestDirectly(2, bundle);
    runFor(Duration.ofMillis(1));

    for (int voterIndex = 1; voterIndex < 4; voterIndex++) {
      assertThat(listProofs(getVoterKey(voterIndex)))
          .as("the receiver's proofs")
          .containsExactly(
              createProof(Purpose.OVERDUE, signAttestation(0, bundle), signAttestation(2, bundle)));
    }
  }

  private static RequestBundle createBundle(Request... requests) {
    return new RequestBundle(List.of(requests), /* verify= */ false, /* spread= */ true);
  }

  private static Hash computeDigest(RequestBundle bundle) {
    return RequestBundle.computeDigest(bundle.toBytes());
  }

  private static BundleAttestation claimVoterIndex(int voterIndex, BundleAttestation attestation) {
    return new BundleAttestation(
        attestation.epoch(),
        attestation.bundles(),
        new VoterSignature(voterIndex, attestation.signature().signature()));
  }

  private BundleProof createProof(Purpose purpose, BundleAttestation... attestations) {
    return new BundleProof(
        purpose,
        purpose == Purpose.PROPOSAL ? headerHash : Hash.ZERO,
        List.of(computeDigest(bundle)),
        List.of(attestations));
  }

  private void receiveBundle(RequestBundle received) {
    pool.onBundle(receiver, received.toBytes());
    finishChecks();
  }

  private void attestDirectly(int voterIndex, RequestBundle attested) {
    pool.onAttestation(getVoterKey(voterIndex), signAttestation(voterIndex, attested).toBytes());
  }

  private void applyProposalProof(BundleAttestation... attestations) {
    leader = peer;
    receiveBundle(bundle);
    pool.onProof(leader, createProof(Purpose.PROPOSAL, attestations).toBytes());
    var _ = pool.createProofCheck(leader, headerHash).getAsBoolean();
  }

  /** The voters keep their keys, so only the epoch's number tells the attestations apart. */
  private void endEpoch() {
    Configuration next = new Configuration(0, 1, getConfiguration().voters(), 0);
    certify(new Payload(List.of(), List.of(), List.of(), List.of(), next));
  }

  private PendingRequest findEntry(Request pooled) {
    return Objects.requireNonNull(pool.findOrAdd(pooled));
  }

  private List<BundleProof> listProofs(PublicKey voter) {
    return listSent(Topic.BUNDLE_PROOFS, voter, BundleProof::decode);
  }

  private List<PublicKey> listNamedVerifiers() {
    return IntStream.range(1, 4)
        .mapToObj(this::getVoterKey)
        .filter(
            voter ->
                listSent(Topic.REQUESTS, voter, RequestBundle::decode).stream()
                    .anyMatch(RequestBundle::verify))
        .toList();
  }

  private <T> List<T> listSent(Topic topic, PublicKey voter, Function<ByteReader, T> decoder) {
    return sentMessages.stream()
        .filter(message -> message.topic() == topic && message.receiver().equals(voter))
        .map(message -> ByteReader.decode(message.bytes(), decoder))
        .toList();
  }
}
