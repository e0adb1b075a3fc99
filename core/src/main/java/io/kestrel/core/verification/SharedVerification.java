package io.kestrel.core.verification;

import io.kestrel.core.chain.ChainStore;
import io.kestrel.core.chain.PeerDirectory;
import io.kestrel.core.runtime.Environment;
import io.kestrel.core.runtime.Topic;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.membership.Configuration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Divides the bank signatures among all n voters at a high rate, so that each verifies (f + 1) / n
 * of them. See journal/bank-signature-checks.md.
 *
 * <ol>
 *   <li>The replica that sends a bundle to every voter names f + 1 verifiers in it.
 *   <li>Each verifier sends every voter a {@link BundleAttestation}.
 *   <li>A voter that has all of them treats the signatures as valid, since one verifier is correct.
 *       It verifies those that any verifier excludes, and all if an attestation is late.
 * </ol>
 *
 * <p>So a leader still proposes only valid requests, and a faulty verifier only costs time.
 */
public final class SharedVerification<T extends RequestCheck> {
  private static final long TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(60);

  /**
   * The timeout grows by twice the time that this voter's recent attestations took, up to this
   * limit. Otherwise an overloaded cluster would verify every signature n times.
   */
  private static final long MAX_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  /** The oldest of a peer's bundles or attestations is dropped beyond this count. */
  private static final int MAX_RETAINED_COUNT = 128;

  private final RequestChecker<T> checker;
  private final ChainStore chains;
  private final PeerDirectory directory;
  private final Environment environment;
  private final VerifierLoads loads;
  private final Map<PublicKey, PeerState> peers = new LinkedHashMap<>();

  /** The bundles that this replica has to attest, or whose attestations it lacks. */
  private final Map<Hash, OpenBundle> openBundles = new LinkedHashMap<>();

  private long meanAttestationNanos;
  private boolean timerScheduled;

  private static final class PeerState {
    final Deque<Hash> sentBundleHashes = new ArrayDeque<>();

    /** An attestation may arrive before its bundle. */
    final SequencedMap<Hash, BitSet> exclusionsByBundle = new LinkedHashMap<>();
  }

  private final class OpenBundle {
    final Hash hash;
    final List<PublicKey> verifiers;
    final List<@Nullable T> checks;
    final boolean assigned;
    final long arrivalNanos = getNowNanos();
    boolean timedOut;

    /** The length of the prefix of {@link #checks} that needs no more work. */
    int finishedCount;

    OpenBundle(Hash hash, List<PublicKey> verifiers, List<@Nullable T> checks) {
      this.hash = hash;
      this.verifiers = verifiers;
      this.checks = checks;
      this.assigned = verifiers.contains(directory.getIdentityKey());
    }
  }

  public SharedVerification(
      RequestChecker<T> checker,
      ChainStore chains,
      PeerDirectory directory,
      Environment environment) {
    this.checker = checker;
    this.chains = chains;
    this.directory = directory;
    this.environment = environment;
    this.loads = new VerifierLoads(directory);
    checker.addListener(
        _ -> openBundles.values().removeIf(bundle -> bundle.assigned && tryAttest(bundle)));
  }

  public RequestChecker<T> getChecker() {
    return checker;
  }

  /** Returns f + 1 verifiers for a bundle. With {@code checked}, a voter includes itself. */
  public List<PublicKey> selectVerifiers(boolean checked) {
    PublicKey ownKey = directory.getIdentityKey();
    List<PublicKey> verifiers =
        new ArrayList<>(loads.selectVerifiers(getConfiguration(), getNowNanos()));
    if (checked && !verifiers.contains(ownKey) && getConfiguration().findVoterIndex(ownKey) >= 0) {
      verifiers.set(verifiers.size() - 1, ownKey);
    }
    return verifiers;
  }

  /**
   * Starts the checks of a bundle that this replica has sent or received.
   *
   * @param checks one per request of {@code message}; null where the pool did not admit it. This
   *     object takes ownership of the list.
   */
  public void addBundle(
      PublicKey sender, byte[] message, List<PublicKey> verifiers, List<@Nullable T> checks) {
    boolean isOwn = sender.equals(directory.getIdentityKey());
    if (!isOwn
        && checks.stream()
            .noneMatch(check -> check != null && check.state == RequestCheck.State.DEFERRED)) {
      return;
    }
    // Otherwise a liar could repeat every bundle with other verifiers, and multiply the work.
    checks.replaceAll(check -> check == null || check.acceptsAttestations() ? null : check);
    Hash hash = BundleAttestation.computeBundleHash(message);
    OpenBundle bundle = new OpenBundle(hash, verifiers, checks);
    if (isOwn) {
      verifiers.forEach(
          verifier -> loads.recordAssignment(verifier, hash, checks.size(), getNowNanos()));
    }
    stopWaiting(openBundles.remove(hash));
    for (T check : checks) {
      if (check != null && bundle.assigned) {
        checker.startCheck(check, /* fromLeader= */ false);
      } else if (check != null) {
        checker.awaitAttestations(check);
      }
    }
    if (bundle.assigned ? tryAttest(bundle) : tryAccept(bundle)) {
      return;
    }
    Deque<Hash> sentHashes = getPeerState(sender).sentBundleHashes;
    if (sentHashes.size() == MAX_RETAINED_COUNT) {
      stopWaiting(openBundles.remove(sentHashes.removeFirst()));
    }
    sentHashes.addLast(hash);
    openBundles.put(hash, bundle);
    scheduleTimeoutCheck();
  }

  public void onMessage(PublicKey sender, byte[] message) {
    BundleAttestation attestation = ByteReader.decode(message, BundleAttestation::decode);
    loads.recordAttestation(sender, attestation);
    SequencedMap<Hash, BitSet> exclusions = getPeerState(sender).exclusionsByBundle;
    exclusions.put(attestation.bundleHash(), attestation.excludedIndexes());
    if (exclusions.size() > MAX_RETAINED_COUNT) {
      exclusions.pollFirstEntry();
    }
    OpenBundle bundle = openBundles.get(attestation.bundleHash());
    if (bundle != null && !bundle.assigned && tryAccept(bundle)) {
      openBundles.remove(bundle.hash);
    }
  }

  /**
   * Sends this verifier's attestation if its checks have finished, and returns whether they have.
   */
  private boolean tryAttest(OpenBundle bundle) {
    if (!isFinished(bundle)) {
      return false;
    }
    BitSet excludedIndexes = new BitSet(0);
    for (int index = 0; index < bundle.checks.size(); index++) {
      T check = bundle.checks.get(index);
      excludedIndexes.set(index, check == null || !check.verifiedLocally);
    }
    meanAttestationNanos += (getNowNanos() - bundle.arrivalNanos - meanAttestationNanos) / 4;
    BundleAttestation attestation = new BundleAttestation(bundle.hash, excludedIndexes);
    loads.recordAttestation(directory.getIdentityKey(), attestation);
    byte[] message = attestation.toBytes();
    for (PublicKey voter : directory.getVoters(chains.getOwnClusterId())) {
      if (!voter.equals(directory.getIdentityKey()) && directory.isResponsive(voter)) {
        environment.network().send(voter, Topic.BUNDLE_ATTESTATIONS, message);
      }
    }
    return true;
  }

  /** Applies the attestations if f + 1 current voters have sent theirs, and returns whether so. */
  private boolean tryAccept(OpenBundle bundle) {
    Configuration configuration = getConfiguration();
    BitSet attesterIndexes = new BitSet();
    BitSet excludedIndexes = new BitSet(0);
    for (PublicKey verifier : bundle.verifiers) {
      PeerState peer = peers.get(verifier);
      BitSet exclusions = peer == null ? null : peer.exclusionsByBundle.get(bundle.hash);
      if (exclusions != null && configuration.findVoterIndex(verifier) >= 0) {
        attesterIndexes.set(configuration.findVoterIndex(verifier));
        excludedIndexes.or(exclusions);
      }
    }
    if (attesterIndexes.cardinality() < configuration.getWeakQuorumSize()) {
      return false;
    }
    List<T> attested = new ArrayList<>(bundle.checks.size());
    for (int index = 0; index < bundle.checks.size(); index++) {
      T check = bundle.checks.get(index);
      if (check != null && excludedIndexes.get(index)) {
        var _ = checker.stopAwaitingAttestations(check);
      } else if (check != null) {
        attested.add(check);
      }
    }
    checker.acceptAttestations(attested);
    return true;
  }

  private boolean isFinished(OpenBundle bundle) {
    while (bundle.finishedCount < bundle.checks.size()) {
      T check = bundle.checks.get(bundle.finishedCount);
      if (check != null
          && !check.isComplete()
          && check.state != RequestCheck.State.RESOLVING
          && check.isResultNeeded()) {
        return false;
      }
      bundle.finishedCount++;
    }
    return true;
  }

  /** One timer serves all bundles, because almost none times out. */
  private void scheduleTimeoutCheck() {
    if (!timerScheduled && !openBundles.isEmpty()) {
      timerScheduled = true;
      environment.scheduler().schedule(TIMEOUT_NANOS / 4, this::checkTimeouts);
    }
  }

  /** A late bundle stays open, so that its attestations can still save the queued checks. */
  private void checkTimeouts() {
    timerScheduled = false;
    openBundles
        .values()
        .removeIf(bundle -> bundle.assigned ? tryAttest(bundle) : isFinished(bundle));
    long timeoutNanos = Math.min(TIMEOUT_NANOS + 2 * meanAttestationNanos, MAX_TIMEOUT_NANOS);
    for (OpenBundle bundle : openBundles.values()) {
      if (!bundle.timedOut && getNowNanos() - bundle.arrivalNanos >= timeoutNanos) {
        bundle.timedOut = true;
        stopWaiting(bundle);
      }
    }
    scheduleTimeoutCheck();
  }

  private void stopWaiting(@Nullable OpenBundle bundle) {
    if (bundle == null) {
      return;
    }
    boolean waiting = false;
    for (T check : bundle.checks) {
      waiting |= check != null && checker.stopAwaitingAttestations(check);
    }
    if (waiting) {
      environment.diagnostics().countEvent("bundle_attestation_timeout");
    }
  }

  private PeerState getPeerState(PublicKey peer) {
    if (!peers.containsKey(peer)) {
      peers
          .keySet()
          .removeIf(key -> !directory.isLocalPeer(key) && !key.equals(directory.getIdentityKey()));
    }
    return peers.computeIfAbsent(peer, _ -> new PeerState());
  }

  private Configuration getConfiguration() {
    return chains.getChain(chains.getOwnClusterId()).getConfiguration();
  }

  private long getNowNanos() {
    return environment.scheduler().getMonotonicNanos();
  }
}
