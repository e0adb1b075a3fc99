package io.kestrel.core.pool;

import io.kestrel.core.runtime.Topic;
import io.kestrel.core.verification.BundleAttestation;
import io.kestrel.core.verification.BundleAttestation.Verdicts;
import io.kestrel.core.verification.RequestCheck.Verdict;
import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.crypto.PrivateKey;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.Signature;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.VoterSignature;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * The verifier's role. It signs one attestation for all the open bundles that it has finished, and
 * sends it to the leader and to the receivers of the newly finished ones.
 */
final class BundleAttester {
  /** Half of the rate that {@link VerificationBudgets} allows a peer. */
  private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

  /** An attestation repeats every open bundle, so a backlog must not raise the bytes per second. */
  private static final int BUNDLES_PER_INTERVAL = 16;

  private static final int MAX_INTERVAL_COUNT = 4;

  private final BundleContext context;
  private final BundleStore store;
  private final PacedTask attestationTask;
  private final Map<Bundle, Assignment> unfinished = new LinkedHashMap<>();

  /** The verdicts on each finished bundle, oldest first. */
  private final SequencedMap<Bundle, Verdicts> finished = new LinkedHashMap<>();

  /** How many of the last of {@link #finished} the leader has not been sent. */
  private int unsentCount;

  private final Set<PublicKey> waitingReceivers = new LinkedHashSet<>();

  private static final class Assignment {
    final List<PublicKey> receivers = new ArrayList<>(1);

    /** No entry before this index waits for its verdict. */
    int nextIndex;
  }

  BundleAttester(BundleContext context, BundleStore store) {
    this.context = context;
    this.store = store;
    this.attestationTask =
        new PacedTask(
            context.environment().scheduler(), this::computeIntervalNanos, this::sendAttestations);
  }

  private long computeIntervalNanos() {
    return INTERVAL_NANOS
        * Math.clamp(finished.size() / BUNDLES_PER_INTERVAL, 1, MAX_INTERVAL_COUNT);
  }

  /** Attests {@code bundle} once none of its requests waits for a verdict. */
  void addAssignment(Bundle bundle, PublicKey receiver) {
    Assignment assignment = unfinished.computeIfAbsent(bundle, _ -> new Assignment());
    assignment.nextIndex = 0;
    if (!assignment.receivers.contains(receiver)) {
      assignment.receivers.add(receiver);
    }
    onVerdicts();
  }

  /** Called when requests have received their verdicts. */
  void onVerdicts() {
    for (var iterator = unfinished.entrySet().iterator(); iterator.hasNext(); ) {
      Map.Entry<Bundle, Assignment> next = iterator.next();
      Bundle bundle = next.getKey();
      if (isFinished(bundle, next.getValue())) {
        waitingReceivers.addAll(next.getValue().receivers);
        iterator.remove();
        finished.putLast(bundle, collectVerdicts(bundle));
        unsentCount = Math.min(unsentCount + 1, finished.size());
        attestationTask.requestRun();
      }
    }
  }

  /** Attests all finished bundles again, to a new leader or with a new epoch's key. */
  void repeatAttestations() {
    unsentCount = finished.size();
    attestationTask.requestRun();
  }

  void removeFinishedBundles() {
    unfinished.keySet().removeIf(bundle -> !bundle.isOpen());
    finished.keySet().removeIf(bundle -> !bundle.isOpen());
    unsentCount = Math.min(unsentCount, finished.size());
  }

  private static boolean isFinished(Bundle bundle, Assignment assignment) {
    for (; assignment.nextIndex < bundle.entries.length; assignment.nextIndex++) {
      PendingRequest entry = bundle.findPooledEntry(assignment.nextIndex);
      if (entry != null && entry.getVerdict() == Verdict.PENDING) {
        return false;
      }
    }
    return true;
  }

  /** Only its own verdicts count: attesting what others attested would count them twice. */
  private static Verdicts collectVerdicts(Bundle bundle) {
    BitSet validIndexes = new BitSet(bundle.entries.length);
    for (int index = 0; index < bundle.entries.length; index++) {
      PendingRequest entry = bundle.entries[index];
      validIndexes.set(index, entry != null && entry.getVerdict() == Verdict.VALID);
    }
    return new Verdicts(bundle.digest, validIndexes);
  }

  private boolean sendAttestations() {
    Configuration configuration = store.findConfiguration();
    PrivateKey key = configuration == null ? null : context.signingKeys().apply(configuration);
    List<Verdicts> verdicts = List.copyOf(finished.values());
    int firstUnsentIndex = verdicts.size() - unsentCount;
    List<PublicKey> targets = new ArrayList<>(waitingReceivers);
    PublicKey leader = context.findLeader();
    if (leader != null && !waitingReceivers.contains(leader)) {
      targets.addFirst(leader);
    }
    unsentCount = 0;
    waitingReceivers.clear();
    if (configuration == null || key == null) {
      return false;
    }
    int voterIndex = configuration.findVoterIndex(context.getIdentityKey());
    for (int end = verdicts.size();
        end > firstUnsentIndex;
        end -= BundleAttestation.MAX_BUNDLE_COUNT) {
      List<Verdicts> part =
          verdicts.subList(Math.max(0, end - BundleAttestation.MAX_BUNDLE_COUNT), end);
      Signature signature =
          context
              .signing()
              .sign(
                  key,
                  Domain.BUNDLE_ATTESTATION,
                  BundleAttestation.createSignedMessage(configuration, part));
      BundleAttestation attestation =
          new BundleAttestation(
              configuration.epoch(), part, new VoterSignature(voterIndex, signature));
      context.sendMessage(targets, Topic.BUNDLE_ATTESTATIONS, attestation.toBytes());
      store.addDirectAttestation(
          context.getIdentityKey(), new Bundle.Signed(attestation, /* isVerified= */ true));
    }
    return firstUnsentIndex < verdicts.size();
  }
}
