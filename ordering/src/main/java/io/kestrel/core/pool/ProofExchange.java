package io.kestrel.core.pool;

import io.kestrel.core.pool.Bundle.Signed;
import io.kestrel.core.runtime.TokenBucket;
import io.kestrel.core.runtime.Topic;
import io.kestrel.core.verification.BundleAttestation;
import io.kestrel.core.verification.BundleProof;
import io.kestrel.core.verification.BundleProof.Purpose;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.Voter;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/**
 * Sends and receives {@link BundleProof}s, and fetches the bundles that one names and this replica
 * lacks.
 *
 * <p>A request is <em>due</em> at a follower once that has sent its proof to the leader, which can
 * fetch the bundle from it. Only due requests count against the leader.
 */
final class ProofExchange {
  /** After this time, a voter verifies the requests of a proposal whose bundles have not come. */
  private static final long FETCH_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final long FORWARDING_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final int MAX_SERVED_BYTES_PER_SECOND = 16 << 20;

  /** A proof grows with the leader's backlog, so unlimited reminders would keep it behind. */
  private static final int MAX_REMINDER_BYTES_PER_SECOND = 128 << 10;

  // Decoding this many bytes, or matching this many verdicts, counts as one signature.
  private static final int BYTES_PER_SIGNATURE = 256 << 10;
  private static final int VERDICTS_PER_SIGNATURE = 256;

  /** The most bundles in a proof other than a proposal's. */
  static final int MAX_BUNDLE_COUNT = 32;

  private final BundleContext context;
  private final BundleStore store;
  private final Consumer<Bundle> fillEntries;
  private final TokenBucket reminderBudget;

  /** Each peer's last proof of each purpose, while it waits for bundles or for its proposal. */
  private final Map<Source, ReceivedProof> receivedProofs = new LinkedHashMap<>();

  private final Map<PublicKey, TokenBucket> fetchBudgetByPeer = new HashMap<>();

  /** When each bundle with due requests was last sent to the leader. */
  private final Map<Bundle, Long> forwardingNanosByBundle = new LinkedHashMap<>();

  private record Source(PublicKey peer, Purpose purpose) {}

  private static final class ReceivedProof {
    final BundleProof proof;

    /** The bundles to which its attestations have yet to be added. */
    final Set<Hash> openDigests;

    /** Remembers the signatures that were verified for bundles that exceed the quota. */
    final List<Signed> attestations;

    boolean isFetching;

    ReceivedProof(BundleProof proof) {
      this.proof = proof;
      this.attestations = Signed.wrapUnverified(proof.attestations());
      this.openDigests = new LinkedHashSet<>(proof.digests());
    }
  }

  /** {@code fillEntries} adds the missing requests of a bundle to the pool. */
  ProofExchange(BundleContext context, BundleStore store, Consumer<Bundle> fillEntries) {
    this.context = context;
    this.store = store;
    this.fillEntries = fillEntries;
    this.reminderBudget =
        new TokenBucket(context.environment().scheduler(), MAX_REMINDER_BYTES_PER_SECOND);
  }

  void onMessage(PublicKey sender, byte[] message) {
    BundleProof proof = ByteReader.decode(message, BundleProof::decode);
    context
        .budgets()
        .chargeSignatures(sender, Topic.BUNDLE_PROOFS, 1 + message.length / BYTES_PER_SIGNATURE);
    if (proof.purpose() == Purpose.FETCH) {
      serveBundles(sender, proof.digests());
      return;
    }
    if (proof.purpose() != Purpose.PROPOSAL && proof.digests().size() > MAX_BUNDLE_COUNT) {
      throw new VerificationException(
          "digestCount=%d, expected at most %d"
              .formatted(proof.digests().size(), MAX_BUNDLE_COUNT));
    }
    Source source = new Source(sender, proof.purpose());
    ReceivedProof received = new ReceivedProof(proof);
    received.openDigests.removeIf(store::isRecentlyCertified);
    if (receivedProofs.put(source, received) == null) {
      receivedProofs.keySet().removeIf(key -> !context.directory().isLocalPeer(key.peer()));
    }
    if (proof.purpose() != Purpose.PROPOSAL) {
      applyLateProof(source, received);
    } else if (sender.equals(context.findLeader())) {
      fetchMissingBundles(sender, received);
    }
  }

  /** Returns whether this replica has asked {@code sender} for a bundle, to vote or to propose. */
  boolean isFetching(PublicKey sender, Hash digest) {
    return !listFetchingProofs(sender, digest).isEmpty();
  }

  /** Returns the requests of a fetched bundle that a proof of {@code sender} proves. */
  BitSet computeProvenIndexes(PublicKey sender, Hash digest) {
    BitSet proven = new BitSet();
    for (ReceivedProof received : listFetchingProofs(sender, digest)) {
      proven.or(
          store.computeProvenIndexes(
              received.attestations,
              digest,
              () -> context.budgets().chargeSignatures(sender, Topic.BUNDLE_PROOFS, 1)));
    }
    return proven;
  }

  /** Stops waiting for a fetched bundle that this replica does not keep. */
  void cancelFetch(PublicKey sender, Hash digest) {
    listFetchingProofs(sender, digest).forEach(received -> received.openDigests.remove(digest));
  }

  private List<ReceivedProof> listFetchingProofs(PublicKey sender, Hash digest) {
    List<ReceivedProof> fetching = new ArrayList<>(0);
    for (Purpose purpose : Purpose.values()) {
      ReceivedProof received = receivedProofs.get(new Source(sender, purpose));
      if (received != null
          && received.isFetching
          && received.openDigests.contains(digest)
          && (purpose == Purpose.PROPOSAL || !context.isFollowing())) {
        fetching.add(received);
      }
    }
    return fetching;
  }

  /** Continues with the proofs of {@code sender} that have waited for {@code bundle}. */
  void onBundleAdded(PublicKey sender, Bundle bundle) {
    for (Purpose purpose : List.of(Purpose.REMINDER, Purpose.OVERDUE)) {
      Source source = new Source(sender, purpose);
      ReceivedProof received = receivedProofs.get(source);
      if (received != null && received.openDigests.contains(bundle.digest)) {
        applyLateProof(source, received);
      }
    }
  }

  /** Sends the voters the proof of the attested bundles of a proposal. */
  void sendProposalProof(Hash headerHash, Collection<Bundle> bundles) {
    if (!bundles.isEmpty()) {
      sendProof(listVoters(), store.createProof(Purpose.PROPOSAL, headerHash, bundles));
    }
  }

  /**
   * Returns a check that applies the leader's proof of a proposal as its bundles arrive. It gives
   * true once no further request will become attested, and throws {@link VerificationException} for
   * an invalid attestation.
   */
  BooleanSupplier createProposalCheck(PublicKey leader, Hash headerHash) {
    ReceivedProof received = receivedProofs.get(new Source(leader, Purpose.PROPOSAL));
    if (received == null || !received.proof.headerHash().equals(headerHash)) {
      return () -> true;
    }
    long deadlineNanos =
        context.getNowNanos() + FETCH_TIMEOUT_NANOS + context.getWaitToleranceNanos();

    return () -> {
      List<Bundle> bundles = takeHeldBundles(received);
      bundles.removeIf(bundle -> !bundle.hasEntry(entry -> !entry.isSigned()));
      store.addRelayedAttestations(
          leader, received.proof.attestations(), bundles, /* countsDirect= */ true, () -> {});
      fetchMissingBundles(leader, received);
      return received.openDigests.isEmpty() || context.getNowNanos() >= deadlineNanos;
    };
  }

  /** Sends the leader the proof of own bundles, in case a verifier has sent it none. */
  void remindLeader(List<Bundle> bundles) {
    if (reminderBudget.getDelayNanos() == 0) {
      sendToLeader(Purpose.REMINDER, bundles);
    }
  }

  /** Sends all voters the proof of own bundles that the leader has not proposed in time. */
  void broadcastOverdue(List<Bundle> bundles) {
    if (bundles.isEmpty() || !context.isFollowing()) {
      return;
    }
    context.environment().diagnostics().countEvent("bundle_overdue");
    forwardOverdue(bundles);
    List<PublicKey> followers = new ArrayList<>(listVoters());
    followers.remove(context.findLeader());
    sendProof(followers, store.createProof(Purpose.OVERDUE, Hash.ZERO, bundles));
  }

  boolean isDue(Bundle bundle) {
    return forwardingNanosByBundle.containsKey(bundle);
  }

  /** Returns the requests in the pool that count against the leader. */
  List<PendingRequest> listDueRequests() {
    List<PendingRequest> due = new ArrayList<>();
    forwardingNanosByBundle.keySet().forEach(bundle -> due.addAll(bundle.listAttestedEntries()));
    due.removeIf(entry -> entry.dueNanos == Long.MAX_VALUE);
    return due;
  }

  /** Repeats the proofs that are due, since a message can be lost. */
  void onTick() {
    forwardDueBundles(context.getNowNanos() - FORWARDING_INTERVAL_NANOS);
  }

  void onLeaderChanged() {
    forwardDueBundles(Long.MAX_VALUE);
  }

  /** The attestations are void, so nothing is due until its receiver has new ones. */
  void onEpochChanged() {
    listDueRequests().forEach(entry -> entry.dueNanos = Long.MAX_VALUE);
    forwardingNanosByBundle.clear();
  }

  void removeFinishedBundles() {
    forwardingNanosByBundle.keySet().removeIf(bundle -> !bundle.isOpen());
  }

  private void applyLateProof(Source source, ReceivedProof received) {
    boolean isOverdue = source.purpose() == Purpose.OVERDUE;
    List<Bundle> bundles = takeHeldBundles(received);
    bundles.removeIf(bundle -> !isOverdue && bundle.isAttested());
    if (!bundles.isEmpty()) {
      List<BundleAttestation> attestations = received.proof.attestations();
      int verdictCount =
          attestations.stream().mapToInt(attestation -> attestation.bundles().size()).sum();
      IntConsumer charge =
          count -> context.budgets().chargeSignatures(source.peer(), Topic.BUNDLE_PROOFS, count);
      charge.accept(verdictCount / VERDICTS_PER_SIGNATURE);
      store.addRelayedAttestations(
          source.peer(), attestations, bundles, !isOverdue, () -> charge.accept(1));
    }
    if (isOverdue) {
      bundles.removeIf(this::isDue);
      forwardOverdue(bundles);
    }
    fetchMissingBundles(source.peer(), received);
    if (received.openDigests.isEmpty()) {
      receivedProofs.remove(source);
    }
  }

  private List<Bundle> takeHeldBundles(ReceivedProof received) {
    List<Bundle> bundles = new ArrayList<>();
    for (Iterator<Hash> digests = received.openDigests.iterator(); digests.hasNext(); ) {
      Bundle bundle = store.findBundle(digests.next());
      if (bundle != null) {
        digests.remove();
        fillEntries.accept(bundle);
        bundles.add(bundle);
      }
    }
    return bundles;
  }

  private void fetchMissingBundles(PublicKey peer, ReceivedProof received) {
    if (received.isFetching) {
      return;
    }
    List<Hash> missing =
        received.openDigests.stream().filter(digest -> store.findBundle(digest) == null).toList();
    if (!missing.isEmpty()) {
      received.isFetching = true;
      context.environment().diagnostics().countEvent("bundle_fetch_started");
      sendProof(List.of(peer), new BundleProof(Purpose.FETCH, Hash.ZERO, missing, List.of()));
    }
  }

  private void serveBundles(PublicKey peer, List<Hash> digests) {
    if (!fetchBudgetByPeer.containsKey(peer)) {
      fetchBudgetByPeer.values().removeIf(TokenBucket::isFull);
    }
    TokenBucket budget =
        fetchBudgetByPeer.computeIfAbsent(
            peer,
            _ -> new TokenBucket(context.environment().scheduler(), MAX_SERVED_BYTES_PER_SECOND));
    for (Hash digest : digests) {
      Bundle bundle = store.findBundle(digest);
      if (bundle != null && budget.getDelayNanos() == 0) {
        budget.charge(bundle.memoryBytes);
        byte[] message =
            new RequestBundle(bundle.requests, /* verify= */ false, /* spread= */ true).toBytes();
        context.sendMessage(List.of(peer), Topic.REQUESTS, message);
      }
    }
  }

  private void forwardDueBundles(long lastForwardingNanos) {
    List<Bundle> bundles = new ArrayList<>(forwardingNanosByBundle.keySet());
    bundles.removeIf(
        bundle -> forwardingNanosByBundle.getOrDefault(bundle, 0L) > lastForwardingNanos);
    forwardOverdue(bundles);
  }

  private void forwardOverdue(List<Bundle> bundles) {
    sendToLeader(Purpose.OVERDUE, bundles);
    long nowNanos = context.getNowNanos();
    for (Bundle bundle : bundles) {
      if (!store.fitsOneProof(List.of(bundle))) {
        // Its proof is truncated, which takes over 85 voters.
        forwardingNanosByBundle.remove(bundle);
        continue;
      }
      for (PendingRequest entry : bundle.listAttestedEntries()) {
        entry.dueNanos = Math.min(entry.dueNanos, nowNanos);
        forwardingNanosByBundle.put(bundle, nowNanos);
      }
    }
  }

  private void sendToLeader(Purpose purpose, List<Bundle> bundles) {
    PublicKey leader = context.findLeader();
    if (leader == null || !context.isFollowing()) {
      return;
    }
    store.verifyProofs(bundles);
    List<Bundle> attested =
        bundles.stream().filter(bundle -> !bundle.listAttestedEntries().isEmpty()).toList();
    for (int start = 0; start < attested.size(); start += MAX_BUNDLE_COUNT) {
      sendCompleteProofs(
          leader,
          purpose,
          attested.subList(start, Math.min(attested.size(), start + MAX_BUNDLE_COUNT)));
    }
  }

  /** Splits {@code bundles} until no attestation is omitted. */
  private void sendCompleteProofs(PublicKey leader, Purpose purpose, List<Bundle> bundles) {
    if (bundles.size() == 1 || store.fitsOneProof(bundles)) {
      sendProof(List.of(leader), store.createProof(purpose, Hash.ZERO, bundles));
    } else {
      int middleIndex = bundles.size() / 2;
      sendCompleteProofs(leader, purpose, bundles.subList(0, middleIndex));
      sendCompleteProofs(leader, purpose, bundles.subList(middleIndex, bundles.size()));
    }
  }

  private void sendProof(List<PublicKey> peers, BundleProof proof) {
    byte[] message = proof.toBytes();
    if (proof.purpose() == Purpose.REMINDER) {
      reminderBudget.charge(message.length);
    }
    context.sendMessage(peers, Topic.BUNDLE_PROOFS, message);
  }

  private List<PublicKey> listVoters() {
    Configuration configuration = store.findConfiguration();
    return configuration == null
        ? List.of()
        : configuration.voters().stream().map(Voter::getIdentityKey).toList();
  }
}
