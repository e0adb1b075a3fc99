package io.kestrel.core.pool;

import io.kestrel.core.pool.PendingRequest.Forwarding;
import io.kestrel.core.runtime.TimedStep;
import io.kestrel.core.runtime.Topic;
import io.kestrel.core.verification.BundleAttestation;
import io.kestrel.core.verification.BundleAttestation.Verdicts;
import io.kestrel.core.verification.CheckCost;
import io.kestrel.core.verification.VerifierRanking;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.Voter;
import io.kestrel.protocol.runtime.Scheduler;
import io.kestrel.protocol.transfer.Request;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/**
 * The receiver's role: it sees to the proposal of requests that this replica has verified.
 *
 * <ol>
 *   <li>It sends them to every voter in a bundle, and names f verifiers beside itself.
 *   <li>If their attestations are late, it names f more. Any quorum has f + 1 of the named voters,
 *       so later timeouts repeat the bundle to the same ones.
 *   <li>If the leader does not propose an attested bundle, it sends the proof to all voters.
 * </ol>
 *
 * <p>A few requests cost less than those messages. A follower forwards them to the leader, which
 * bundles them with others. The leader proposes its last few unattested, and each voter verifies
 * them. See journal/verification-on-all-voters.md.
 */
final class BundleSender {
  private static final int MAX_BUNDLE_BYTES = 256 << 10;

  /** From this size, a message to each voter costs less than the bytes that it saves the leader. */
  private static final int MIN_SPREAD_BYTES = 8 << 10;

  private static final long MIN_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(30);
  private static final long MAX_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final int TIMEOUT_PER_MEAN_DELAY = 3;
  private static final int DELAY_SMOOTHING_DIVISOR = 8;

  private static final int MAX_BUNDLES_PER_INTERVAL = 3;

  /** Each multiple of this many open bundles makes the next ones fewer and larger. */
  private static final int BACKLOG_BUNDLE_COUNT = 8;

  /** Only the oldest overdue bundles go to all voters, so an overload does not multiply traffic. */
  private static final int MAX_OVERDUE_BUNDLE_COUNT = 2;

  /** How long a receiver spreads every bundle, and sends its proof, after a request was overdue. */
  private static final long DISTRUST_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final BundleContext context;
  private final BundleStore store;
  private final BundleAttester attester;
  private final ProofExchange proofs;
  private final VerifierRanking ranking;
  private final PacedTask bundleTask;
  private final LeaderProgress progress;
  private final Predicate<PendingRequest> isLeaderDelaying;
  private final Map<Hash, OwnBundle> ownBundles = new LinkedHashMap<>();

  private List<PendingRequest> queue = new ArrayList<>();
  private long queueMicros;
  private int queueBytes;

  /** Forwarded to the leader or proposed unattested, oldest first. */
  private final List<PendingRequest> unbundled = new ArrayList<>();

  private long meanDelayNanos;

  private long distrustEndNanos = Long.MIN_VALUE;

  private static final class OwnBundle {
    final Bundle bundle;
    final long sentNanos;
    final List<PublicKey> verifiers = new ArrayList<>();

    /** When it became attested, or its proof last went to the leader. */
    long offerNanos = Long.MAX_VALUE;

    /** Whether the leader has already left out its requests. */
    boolean isOverdue;

    boolean hasTimedOut;

    OwnBundle(Bundle bundle, long sentNanos) {
      this.bundle = bundle;
      this.sentNanos = sentNanos;
    }
  }

  /** {@code isLeaderDelaying} holds for a request that a correct leader would propose now. */
  BundleSender(
      BundleContext context,
      BundleStore store,
      BundleAttester attester,
      ProofExchange proofs,
      LeaderProgress progress,
      Predicate<PendingRequest> isLeaderDelaying) {
    this.context = context;
    this.store = store;
    this.attester = attester;
    this.proofs = proofs;
    this.progress = progress;
    this.isLeaderDelaying = isLeaderDelaying;
    Scheduler scheduler = context.environment().scheduler();
    this.ranking = new VerifierRanking(context.directory(), scheduler);
    this.bundleTask = new PacedTask(scheduler, this::computeIntervalNanos, this::sendQueue);
  }

  private long computeIntervalNanos() {
    return context.requestIntervalNanos().getAsLong()
        * Math.clamp(ownBundles.size() / BACKLOG_BUNDLE_COUNT, 1, MAX_BUNDLES_PER_INTERVAL)
        / MAX_BUNDLES_PER_INTERVAL;
  }

  /** Takes a request that this replica has verified, unless it has sent it on already. */
  void addRequest(PendingRequest pending) {
    if (pending.forwarding == Forwarding.NOT_SENT) {
      pending.forwarding = Forwarding.QUEUED;
      queue.add(pending);
      queueMicros += CheckCost.estimateSignatureMicros(pending.request);
      queueBytes += pending.request.getSizeBytes();
      bundleTask.requestRun();
    }
  }

  /** Returns whether this replica, as the leader, proposes {@code pending} without attestations. */
  boolean isProposableUnattested(PendingRequest pending) {
    return pending.forwarding == Forwarding.PROPOSED
        || (pending.forwarding == Forwarding.QUEUED && isQueueSmall(/* isFollowing= */ false));
  }

  /** Called after a selection, which has set queued requests to {@link Forwarding#PROPOSED}. */
  void removeProposedRequests() {
    if (isQueueSmall(/* isFollowing= */ false)) {
      for (PendingRequest pending : takeQueue()) {
        if (pending.forwarding == Forwarding.QUEUED) {
          requeueRequest(pending);
        } else {
          unbundled.add(pending);
        }
      }
    }
  }

  /** Sends {@code request} to every voter, and names no verifier. */
  void announceRequest(Request request) {
    Configuration configuration = store.findConfiguration();
    if (configuration != null) {
      context.sendMessage(
          configuration.voters().stream().map(Voter::getIdentityKey).toList(),
          Topic.REQUESTS,
          new RequestBundle(List.of(request), /* verify= */ false, /* spread= */ true).toBytes());
    }
  }

  /** A verifier that leaves a request out has not answered. */
  void onAttestation(PublicKey verifier, BundleAttestation attestation) {
    for (Verdicts verdicts : attestation.bundles()) {
      OwnBundle own = ownBundles.get(verdicts.digest());
      if (own != null && verdicts.validIndexes().nextClearBit(0) >= own.bundle.entries.length) {
        ranking.recordCompletion(verifier, verdicts.digest());
      }
    }
  }

  void onBundleAttested(Bundle bundle) {
    OwnBundle own = ownBundles.get(bundle.digest);
    if (own == null || own.offerNanos != Long.MAX_VALUE || !bundle.isAttested()) {
      return;
    }
    long nowNanos = context.getNowNanos();
    long delayNanos = nowNanos - own.sentNanos;
    TimedStep.ATTESTATION.recordDuration(context.environment().diagnostics(), delayNanos);
    meanDelayNanos += (delayNanos - meanDelayNanos) / DELAY_SMOOTHING_DIVISOR;
    own.offerNanos = nowNanos;
    if (own.isOverdue) {
      context.environment().scheduler().schedule(0, this::broadcastOverdueBundles);
    } else if (nowNanos < distrustEndNanos) {
      context.environment().scheduler().schedule(0, () -> proofs.remindLeader(List.of(bundle)));
    }
  }

  void onTick() {
    long nowNanos = context.getNowNanos();
    unbundled.removeIf(pending -> !pending.isPooled() || pending.forwarding == Forwarding.BUNDLED);
    List<PendingRequest> overdue = new ArrayList<>(unbundled);
    long lastSentNanos = progress.getOverdueThroughNanos();
    overdue.removeIf(pending -> pending.arrivalNanos > lastSentNanos);
    boolean isLeaderLate = context.isFollowing() && overdue.stream().anyMatch(isLeaderDelaying);
    if (context.isFollowing()) {
      spreadRequests(overdue, isLeaderLate);
    }
    List<Bundle> reminded = new ArrayList<>();
    for (OwnBundle own : ownBundles.values()) {
      if (own.offerNanos <= lastSentNanos && reminded.size() < ProofExchange.MAX_BUNDLE_COUNT) {
        own.offerNanos = nowNanos;
        own.isOverdue = true;
        reminded.add(own.bundle);
        isLeaderLate = isLeaderLate || own.bundle.hasEntry(isLeaderDelaying);
      }
    }
    distrustEndNanos = isLeaderLate ? nowNanos + DISTRUST_NANOS : distrustEndNanos;
    proofs.remindLeader(reminded);
    broadcastOverdueBundles();
  }

  /** The verifiers attest the open bundles to a new leader themselves. */
  void onLeaderChanged() {
    distrustEndNanos = Long.MIN_VALUE;
    List<PendingRequest> requests = new ArrayList<>(unbundled);
    unbundled.clear();
    requests.removeIf(pending -> !pending.isPooled() || pending.forwarding == Forwarding.BUNDLED);
    requests.addAll(takeQueue());
    requests.forEach(this::requeueRequest);
  }

  /** Names verifiers again, since the attestations of the ended epoch are void. */
  void onEpochChanged() {
    for (OwnBundle own : ownBundles.values()) {
      releaseVerifiers(own);
      own.verifiers.clear();
      own.offerNanos = Long.MAX_VALUE;
      own.hasTimedOut = false;
      nameVerifiers(own, /* roundCount= */ 1);
    }
  }

  void removeFinishedBundles() {
    for (Iterator<OwnBundle> iterator = ownBundles.values().iterator(); iterator.hasNext(); ) {
      OwnBundle own = iterator.next();
      if (!own.bundle.isOpen()) {
        releaseVerifiers(own);
        iterator.remove();
      }
    }
  }

  private void releaseVerifiers(OwnBundle own) {
    own.verifiers.forEach(verifier -> ranking.recordCompletion(verifier, own.bundle.digest));
  }

  private void broadcastOverdueBundles() {
    proofs.broadcastOverdue(
        ownBundles.values().stream()
            .filter(own -> own.isOverdue)
            .map(own -> own.bundle)
            .filter(bundle -> bundle.listAttestedEntries().stream().anyMatch(isLeaderDelaying))
            .limit(MAX_OVERDUE_BUNDLE_COUNT)
            .filter(bundle -> !proofs.isDue(bundle))
            .toList());
  }

  /**
   * A follower's bundle pays from one signature per voter, since a message costs about as much as a
   * signature. The leader's pays if it has more signatures than its proof, which a large network
   * needs less often.
   */
  private boolean isQueueSmall(boolean isFollowing) {
    Configuration configuration = store.findConfiguration();
    if (configuration == null) {
      return true;
    }
    long limitMicros =
        isFollowing
            ? (long) CheckCost.SIGNATURE_MICROS * configuration.voters().size()
            : context
                .directory()
                .scaleInterval(
                    CheckCost.SIGNATURE_MICROS * (configuration.getWeakQuorumSize() + 3L));
    return queueBytes < MIN_SPREAD_BYTES
        && queueMicros * context.environment().workers().getCheckCostFactor() < limitMicros;
  }

  private void requeueRequest(PendingRequest pending) {
    pending.forwarding = Forwarding.NOT_SENT;
    addRequest(pending);
  }

  private List<PendingRequest> takeQueue() {
    List<PendingRequest> requests = queue;
    queue = new ArrayList<>();
    queueMicros = 0;
    queueBytes = 0;
    requests.removeIf(pending -> !pending.isPooled());
    return requests;
  }

  private boolean sendQueue() {
    PublicKey leader = context.findLeader();
    boolean isFollowing = context.isFollowing();
    boolean isSmall = isQueueSmall(isFollowing);
    if (isSmall && !isFollowing) {
      return false;
    }
    List<PendingRequest> requests = takeQueue();
    if (requests.isEmpty()) {
      return false;
    }
    if (isSmall && leader != null && context.getNowNanos() >= distrustEndNanos) {
      requests.forEach(pending -> pending.forwarding = Forwarding.FORWARDED);
      unbundled.addAll(requests);
      context.sendMessage(
          List.of(leader),
          Topic.REQUESTS,
          new RequestBundle(listRequests(requests), /* verify= */ true).toBytes());
    } else {
      spreadRequests(requests, /* isOverdue= */ false);
    }
    return true;
  }

  private void spreadRequests(List<PendingRequest> requests, boolean isOverdue) {
    int start = 0;
    while (start < requests.size()) {
      int end = start;
      int sizeBytes = 0;
      while (end < requests.size()
          && end - start < BundleAttestation.MAX_REQUEST_COUNT
          && sizeBytes < MAX_BUNDLE_BYTES) {
        sizeBytes += requests.get(end++).request.getSizeBytes();
      }
      spreadBundle(requests.subList(start, end), isOverdue);
      start = end;
    }
  }

  private void spreadBundle(List<PendingRequest> entries, boolean isOverdue) {
    entries.forEach(pending -> pending.forwarding = Forwarding.BUNDLED);
    List<Request> requests = listRequests(entries);
    byte[] message = new RequestBundle(requests, /* verify= */ false, /* spread= */ true).toBytes();
    Bundle bundle =
        store.findOrAddBundle(
            RequestBundle.computeDigest(message), requests, context.getIdentityKey());
    entries.toArray(bundle.entries);
    OwnBundle own = new OwnBundle(bundle, context.getNowNanos());
    own.isOverdue = isOverdue;
    OwnBundle previous = ownBundles.put(bundle.digest, own);
    if (previous != null) {
      releaseVerifiers(previous);
    }
    store.onEntriesReplaced(bundle);
    List<PublicKey> holders = new ArrayList<>(nameVerifiers(own, /* roundCount= */ 1));
    holders.removeIf(
        voter -> !context.directory().isResponsive(voter) && !voter.equals(context.findLeader()));
    context.sendMessage(holders, Topic.REQUESTS, message);
    attester.addAssignment(bundle, context.getIdentityKey());
    long timeoutNanos =
        MIN_TIMEOUT_NANOS
            + TIMEOUT_PER_MEAN_DELAY * meanDelayNanos
            + context.getWaitToleranceNanos();
    scheduleTimeout(own, Math.min(timeoutNanos, MAX_TIMEOUT_NANOS));
  }

  /**
   * Sends the bundle to the verifiers that this adds, until {@code roundCount} times f + 1 voters
   * are named. Returns the voters that are not named.
   */
  private List<PublicKey> nameVerifiers(OwnBundle own, int roundCount) {
    Configuration configuration = store.findConfiguration();
    if (configuration == null) {
      return List.of();
    }
    boolean isVerifier = context.signingKeys().apply(configuration) != null;
    int verifierCount = roundCount * configuration.getFaultTolerance() + (isVerifier ? 0 : 1);
    List<PublicKey> voters =
        new ArrayList<>(ranking.rankVoters(configuration, context.findLeader()));
    voters.removeAll(own.verifiers);
    int addedCount = Math.clamp(verifierCount - own.verifiers.size(), 0, voters.size());
    List<PublicKey> added = voters.subList(0, addedCount);
    own.verifiers.addAll(added);
    added.forEach(verifier -> ranking.recordRequest(verifier, own.bundle.digest));
    sendToVerifiers(own.bundle, added);
    return voters.subList(addedCount, voters.size());
  }

  private void sendToVerifiers(Bundle bundle, List<PublicKey> verifiers) {
    if (!verifiers.isEmpty()) {
      context.sendMessage(
          verifiers,
          Topic.REQUESTS,
          new RequestBundle(bundle.requests, /* verify= */ true, /* spread= */ true).toBytes());
    }
  }

  private void scheduleTimeout(OwnBundle own, long timeoutNanos) {
    context.environment().scheduler().schedule(timeoutNanos, () -> onTimeout(own, timeoutNanos));
  }

  /** The timer runs while the bundle is open, because its attestations can become void. */
  private void onTimeout(OwnBundle own, long timeoutNanos) {
    if (!own.equals(ownBundles.get(own.bundle.digest))) {
      return;
    }
    if (!own.bundle.isAttested()) {
      context.environment().diagnostics().countEvent("attestation_timeout");
      own.offerNanos = Long.MAX_VALUE;
      if (own.hasTimedOut) {
        sendToVerifiers(own.bundle, own.verifiers);
        attester.addAssignment(own.bundle, context.getIdentityKey());
      } else {
        own.hasTimedOut = true;
        own.verifiers.forEach(verifier -> ranking.recordTimeout(verifier, own.bundle.digest));
        nameVerifiers(own, /* roundCount= */ 2);
      }
    }
    scheduleTimeout(own, Math.min(2 * timeoutNanos, MAX_TIMEOUT_NANOS));
  }

  private static List<Request> listRequests(List<PendingRequest> entries) {
    return entries.stream().map(pending -> pending.request).toList();
  }
}
