package io.kestrel.testkit.ordering;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.core.chain.VerificationBudgets;
import io.kestrel.core.pool.RequestBundle;
import io.kestrel.core.runtime.Topic;
import io.kestrel.core.verification.BundleAttestation;
import io.kestrel.core.verification.BundleAttestation.Verdicts;
import io.kestrel.core.verification.BundleProof;
import io.kestrel.core.verification.BundleProof.Purpose;
import io.kestrel.protocol.batch.MarkedRequest;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.command.RegistryOperation;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.transfer.Request;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What one lying voter of four can make another keep, and count against a correct leader. */
class BundleLimitsTest extends PoolScenario {
  private static final int LIAR_INDEX = 3;

  private final PublicKey liar = getVoterKey(LIAR_INDEX);

  private static final class CorrectLeader extends PoolScenario {}

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unattestedBundlesStayWithinTheirSendersQuota(boolean sendsReminder) {
    for (int count = 0; count < 40; count++) {
      RequestBundle padded = createPaddedBundle(forgeRequest(BANK, 1));
      if (sendsReminder) {
        pool.onProof(liar, encodeProof(Purpose.REMINDER, padded, List.of()));
      }
      receiveBundle(liar, padded);
    }
    assertThat(getBundleBytes()).isLessThan(18L << 20);

    Request request = createRequest(OTHER_BANK, 1);
    fetchAttestedBundle(peer, createBundle(List.of(request)));
    assertThat(selectRequests()).map(MarkedRequest::request).containsExactly(request);
  }

  @Test
  void lyingLeadersProofsStayWithinItsQuota() {
    leader = liar;
    for (int count = 0; count < 40; count++) {
      RequestBundle padded = createPaddedBundle(forgeRequest(BANK, 1));
      pool.onProof(liar, encodeProof(Purpose.PROPOSAL, padded, List.of()));
      receiveBundle(liar, padded);
    }

    assertThat(getBundleBytes()).isLessThan(18L << 20);
  }

  @Test
  void leaderTakesTheProvenRequestOfEachPaddedBundleThatAFollowerRelays() {
    List<Request> requests = createRequests(40);
    for (Request request : requests) {
      RequestBundle padded = createPaddedBundle(request);
      pool.onProof(
          peer,
          encodeProof(
              Purpose.OVERDUE,
              padded,
              List.of(attestIndex(2, padded, 0), attestIndex(LIAR_INDEX, padded, 0))));
      receiveBundle(peer, padded);
    }

    assertThat(getBundleBytes()).isLessThan(18L << 20);
    assertThat(drainCheckedRequests())
        .map(MarkedRequest::request)
        .containsExactlyInAnyOrderElementsOf(requests);
  }

  @Test
  void leaderTakesAProvenRequestWhileItsStoreIsFull() {
    Request large = createRequest(BANK, 1_024);
    for (int count = 0; count < 40; count++) {
      List<Request> requests = new ArrayList<>(Collections.nCopies(16, large));
      requests.add(createRequest(BANK, 1));
      fetchAttestedBundle(liar, createBundle(requests));
    }
    assertThat(getBundleBytes()).isBetween(48L << 20, 50L << 20);

    Request request = createRequest(OTHER_BANK, 1);
    fetchAttestedBundle(peer, createBundle(List.of(request)));

    assertThat(drainCheckedRequests()).map(MarkedRequest::request).contains(request);
  }

  @ParameterizedTest
  @ValueSource(ints = {255, 256})
  void attestationsOfSingleRequestsLeaveNothingDueAgainstACorrectLeader(int requestCount) {
    leader = peer;
    RequestBundle bundle = createBundle(createRequests(requestCount));
    receiveBundle(liar, bundle);
    List<BundleAttestation> attestations = new ArrayList<>(List.of(signAttestation(2, bundle)));
    IntStream.range(0, requestCount)
        .forEach(index -> attestations.add(attestIndex(LIAR_INDEX, bundle, index)));
    pool.onProof(liar, encodeProof(Purpose.OVERDUE, bundle, attestations.subList(0, 200)));
    pool.onProof(
        liar, encodeProof(Purpose.OVERDUE, bundle, attestations.subList(200, attestations.size())));

    assertLeaderProposesAllDueRequests(List.of(bundle));
  }

  @Test
  void proofsOfManyBundlesOmitNoAttestation() {
    leader = peer;
    List<RequestBundle> bundles =
        Stream.generate(() -> createBundle(createRequests(3))).limit(32).toList();
    for (RequestBundle bundle : bundles) {
      receiveBundle(liar, bundle);
      List<BundleAttestation> attestations = new ArrayList<>();
      for (int voterIndex = 1; voterIndex < 4; voterIndex++) {
        pool.onAttestation(getVoterKey(voterIndex), attestIndex(voterIndex, bundle, 2).toBytes());
        attestations.add(attestIndex(voterIndex, bundle, 0));
        attestations.add(attestIndex(voterIndex, bundle, 1));
      }
      pool.onProof(liar, encodeProof(Purpose.OVERDUE, bundle, attestations));
    }

    assertLeaderProposesAllDueRequests(bundles);
  }

  @Test
  void leaderProposesWhatAProofProvesWithoutKeepingItsAttestations() {
    RequestBundle bundle = createBundle(createRequests(4));
    receiveBundle(liar, bundle);
    pool.onProof(
        liar,
        encodeProof(
            Purpose.REMINDER,
            bundle,
            List.of(attestIndex(LIAR_INDEX, bundle, 0), attestIndex(LIAR_INDEX, bundle, 1))));

    pool.onProof(
        peer,
        encodeProof(
            Purpose.OVERDUE,
            bundle,
            List.of(signAttestation(2, bundle), attestIndex(LIAR_INDEX, bundle, 2))));

    assertThat(selectRequests())
        .map(MarkedRequest::request)
        .containsExactlyElementsOf(bundle.requests().subList(0, 3));
  }

  @Test
  void bundleThatClosesBeforeItsProofIsSentKeepsItsAttestations() {
    RequestBundle bundle = createBundle(createRequests(1));
    fetchAttestedBundle(peer, bundle);
    certifyRequest(selectRequests().getFirst().request());

    pool.sendProposalProof(Hash.ZERO);

    assertThat(getBundleBytes()).isZero();
    assertThat(
            ByteReader.decode(sentMessages.getLast().bytes(), BundleProof::decode).attestations())
        .hasSize(2);
  }

  @Test
  void partialAttestationsDoNotDisplaceACompleteProof() {
    leader = peer;
    RequestBundle bundle = createBundle(createRequests(3));
    receiveBundle(getVoterKey(2), bundle);
    pool.onProof(
        liar,
        encodeProof(
            Purpose.REMINDER,
            bundle,
            List.of(attestIndex(LIAR_INDEX, bundle, 0), attestIndex(LIAR_INDEX, bundle, 1))));

    List<BundleAttestation> complete =
        List.of(signAttestation(2, bundle), signAttestation(LIAR_INDEX, bundle));
    pool.onProof(getVoterKey(2), encodeProof(Purpose.OVERDUE, bundle, complete));

    assertThat(
            ByteReader.decode(sentMessages.getLast().bytes(), BundleProof::decode).attestations())
        .containsAll(complete);
  }

  @Test
  void relayedAttestationsStayWithinTheirSendersQuotaUntilTheirBundlesClose() {
    leader = peer;
    long retainedBytes =
        measureRetainedBytes(
            (bundle, attestation) ->
                pool.onProof(liar, encodeProof(Purpose.REMINDER, bundle, List.of(attestation))));
    assertThat(retainedBytes).isLessThan(16L << 20);

    RequestBundle correct = createBundle(createRequests(1));
    fetchAttestedBundle(getVoterKey(2), correct);
    assertThat(pool.getOldestArrivalNanos()).as("the due time").isEqualTo(events.getNowNanos());

    runFor(Duration.ofSeconds(6));
    pool.onTick();
    assertThat(getBundleBytes()).isZero();
  }

  @Test
  @ExpectedToFail(
      value = "an attestation that comes from its verifier is outside the quotas",
      withExceptions = AssertionError.class)
  void directAttestationsStayWithinTheirSendersQuota() {
    assertThat(
            measureRetainedBytes(
                (_, attestation) -> pool.onAttestation(liar, attestation.toBytes())))
        .isLessThan(16L << 20);
  }

  @Test
  @ExpectedToFail(
      value = "a follower forwards what the liar has sent within the budgets of two topics",
      withExceptions = AssertionError.class)
  void forwardedProofsStayWithinTheFollowersSignatureBudget() {
    leader = peer;
    for (int proofIndex = 0; proofIndex < 45; proofIndex++) {
      List<Hash> digests = new ArrayList<>();
      List<BundleAttestation> attestations = new ArrayList<>();
      for (Request request : createRequests(32)) {
        RequestBundle bundle = createBundle(List.of(request));
        receiveBundle(liar, bundle);
        pool.onAttestation(liar, signAttestation(LIAR_INDEX, bundle).toBytes());
        digests.add(RequestBundle.computeDigest(bundle.toBytes()));
        attestations.add(signAttestation(2, bundle));
      }
      pool.onProof(
          liar, new BundleProof(Purpose.OVERDUE, Hash.ZERO, digests, attestations).toBytes());
    }

    int signatureCount =
        sentMessages.stream()
            .filter(message -> message.topic() == Topic.BUNDLE_PROOFS)
            .mapToInt(
                message ->
                    ByteReader.decode(message.bytes(), BundleProof::decode).attestations().size())
            .sum();
    assertThat(signatureCount)
        .as("the signatures, against a burst of 4 s")
        .isLessThanOrEqualTo(4 * VerificationBudgets.SIGNATURES_PER_SECOND);
  }

  @Test
  @ExpectedToFail(
      value = "the purge skips an entry whose signature check is queued",
      withExceptions = AssertionError.class)
  void revocationVoidsAnAttestedRequestWhoseCheckIsQueued() {
    leader = peer;
    RequestBundle bundle = createBundle(createRequests(1));
    fetchAttestedBundle(liar, bundle);
    pool.onBundle(
        liar,
        new RequestBundle(bundle.requests(), /* verify= */ true, /* spread= */ true).toBytes());

    executeCommand(List.of(new RegistryOperation.RevokeBankKey(BANK, 0)));
    runFor(Duration.ofSeconds(1));
    pool.onTick();

    assertThat(pool.findOrAdd(bundle.requests().getFirst())).isNull();
  }

  /** Sends 2,000 small bundles, each with an attestation of the maximum size. */
  private long measureRetainedBytes(BiConsumer<RequestBundle, BundleAttestation> sendAttestation) {
    BitSet firstIndex = BitSet.valueOf(new long[] {1});
    long startBytes = measureHeapBytes();
    for (int count = 0; count < 2_000; count++) {
      RequestBundle bundle = createBundle(createRequests(1));
      receiveBundle(liar, bundle);
      List<Verdicts> verdicts =
          new ArrayList<>(
              Collections.nCopies(
                  BundleAttestation.MAX_BUNDLE_COUNT - 1, new Verdicts(Hash.ZERO, firstIndex)));
      verdicts.add(new Verdicts(RequestBundle.computeDigest(bundle.toBytes()), firstIndex));
      sendAttestation.accept(bundle, signVerdicts(LIAR_INDEX, verdicts));
    }
    return measureHeapBytes() - startBytes;
  }

  private static long measureHeapBytes() {
    System.gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }

  private void assertLeaderProposesAllDueRequests(List<RequestBundle> bundles) {
    assertThat(pool.getOldestArrivalNanos()).as("the due time before").isLessThan(Long.MAX_VALUE);
    CorrectLeader correctLeader = new CorrectLeader();
    bundles.forEach(bundle -> correctLeader.pool.onBundle(liar, bundle.toBytes()));
    sentMessages.clear();
    runFor(Duration.ofMillis(260));
    pool.onTick();
    sentMessages.stream()
        .filter(message -> message.topic() == Topic.BUNDLE_PROOFS)
        .forEach(message -> correctLeader.pool.onProof(peer, message.bytes()));
    correctLeader.finishChecks();
    correctLeader.drainCheckedRequests().forEach(marked -> certifyRequest(marked.request()));
    harness.pipeline.executeAll();

    assertThat(pool.getOldestArrivalNanos()).as("the due time after").isEqualTo(Long.MAX_VALUE);
  }

  private void fetchAttestedBundle(PublicKey sender, RequestBundle bundle) {
    pool.onProof(
        sender,
        encodeProof(
            Purpose.OVERDUE,
            bundle,
            List.of(signAttestation(2, bundle), signAttestation(LIAR_INDEX, bundle))));
    receiveBundle(sender, bundle);
  }

  private void receiveBundle(PublicKey sender, RequestBundle bundle) {
    pool.onBundle(sender, bundle.toBytes());
    finishChecks();
  }

  private BundleAttestation attestIndex(int voterIndex, RequestBundle bundle, int validIndex) {
    return signAttestation(
        voterIndex,
        bundle,
        IntStream.range(0, bundle.requests().size())
            .filter(index -> index != validIndex)
            .toArray());
  }

  private long getBundleBytes() {
    return Objects.requireNonNull(pool.measureQueueDepths().get("bundle_bytes"));
  }

  private List<Request> createRequests(int count) {
    return Stream.generate(() -> createRequest(BANK, 1)).limit(count).toList();
  }

  /** Returns {@code first}, followed by 723 KB of requests of an unknown bank. */
  private RequestBundle createPaddedBundle(Request first) {
    List<Request> requests = new ArrayList<>(List.of(first));
    requests.addAll(Collections.nCopies(16, forgeRequest(BANK_COUNT, 1_024)));
    return createBundle(requests);
  }

  private static RequestBundle createBundle(List<Request> requests) {
    return new RequestBundle(requests, /* verify= */ false, /* spread= */ true);
  }

  private static byte[] encodeProof(
      Purpose purpose, RequestBundle bundle, List<BundleAttestation> attestations) {
    return new BundleProof(
            purpose,
            Hash.ZERO,
            List.of(RequestBundle.computeDigest(bundle.toBytes())),
            attestations)
        .toBytes();
  }
}
