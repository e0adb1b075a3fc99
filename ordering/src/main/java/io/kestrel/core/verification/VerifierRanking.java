package io.kestrel.core.verification;

import io.kestrel.core.chain.PeerDirectory;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.Voter;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Orders the voters that a receiver can name as verifiers. It fills the voters that follow it in
 * the configuration while they answer promptly, and then takes those that have answered fastest.
 * The order affects speed alone.
 */
public final class VerifierRanking {
  /** A verifier that answers within this time has no queue. It covers the attestation interval. */
  private static final long PROMPT_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** A slow voter gets no bundle and so gives no new sample, which is why its estimate decays. */
  private static final long HALF_LIFE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private static final long LEADER_PENALTY_NANOS = TimeUnit.MILLISECONDS.toNanos(30);
  private static final long DEPRIORITIZED_PENALTY_NANOS = TimeUnit.MILLISECONDS.toNanos(60);
  private static final long TIMEOUT_PENALTY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final long UNRESPONSIVE_PENALTY_NANOS = TimeUnit.MINUTES.toNanos(1);

  /** A silent verifier costs each receiver one timeout in this period. */
  private static final long AVOIDANCE_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final PeerDirectory directory;
  private final Scheduler scheduler;
  private final Map<PublicKey, Verifier> verifiers = new HashMap<>();

  private static final class Verifier {
    /** When each bundle that it has not answered was sent, oldest first. */
    final SequencedMap<Hash, Long> sentNanosByDigest = new LinkedHashMap<>();

    long delayNanos;
    long sampleNanos;
    long avoidanceEndNanos = Long.MIN_VALUE;

    long getDecayedDelayNanos(long nowNanos) {
      return delayNanos == 0
          ? 0
          : (long)
              (delayNanos
                  * StrictMath.pow(0.5, (nowNanos - sampleNanos) / (double) HALF_LIFE_NANOS));
    }
  }

  public VerifierRanking(PeerDirectory directory, Scheduler scheduler) {
    this.directory = directory;
    this.scheduler = scheduler;
  }

  /** Returns the other voters of {@code configuration}, the best verifier first. */
  public List<PublicKey> rankVoters(Configuration configuration, @Nullable PublicKey leader) {
    record Candidate(PublicKey key, long delayNanos) {}
    List<Voter> voters = configuration.voters();
    int ownIndex = configuration.findVoterIndex(directory.getIdentityKey());
    List<Candidate> candidates = new ArrayList<>(voters.size());
    for (int step = 1; step <= voters.size(); step++) {
      PublicKey key = voters.get((ownIndex + step) % voters.size()).getIdentityKey();
      if (!key.equals(directory.getIdentityKey())) {
        candidates.add(
            new Candidate(
                key, estimateDelayNanos(key) + (key.equals(leader) ? LEADER_PENALTY_NANOS : 0)));
      }
    }
    candidates.sort(Comparator.comparingLong(Candidate::delayNanos));
    return candidates.stream().map(Candidate::key).toList();
  }

  public void recordRequest(PublicKey voter, Hash digest) {
    if (!verifiers.containsKey(voter)) {
      verifiers.keySet().removeIf(key -> !directory.isLocalPeer(key));
    }
    verifiers
        .computeIfAbsent(voter, _ -> new Verifier())
        .sentNanosByDigest
        .putIfAbsent(digest, scheduler.getMonotonicNanos());
  }

  /** Records that {@code voter} has attested a bundle, or that its answer is no longer needed. */
  public void recordCompletion(PublicKey voter, Hash digest) {
    Verifier verifier = verifiers.get(voter);
    Long sentNanos = verifier == null ? null : verifier.sentNanosByDigest.remove(digest);
    if (verifier != null && sentNanos != null) {
      long nowNanos = scheduler.getMonotonicNanos();
      verifier.delayNanos = (verifier.getDecayedDelayNanos(nowNanos) + nowNanos - sentNanos) / 2;
      verifier.sampleNanos = nowNanos;
    }
  }

  /** Avoids {@code voter} for a while, unless it has attested the bundle that has timed out. */
  public void recordTimeout(PublicKey voter, Hash digest) {
    Verifier verifier = verifiers.get(voter);
    if (verifier != null && verifier.sentNanosByDigest.containsKey(digest)) {
      verifier.avoidanceEndNanos = scheduler.getMonotonicNanos() + AVOIDANCE_NANOS;
    }
  }

  private long estimateDelayNanos(PublicKey voter) {
    long nowNanos = scheduler.getMonotonicNanos();
    long delayNanos = PROMPT_DELAY_NANOS;
    Verifier verifier = verifiers.get(voter);
    if (verifier != null) {
      Map.Entry<Hash, Long> oldest = verifier.sentNanosByDigest.firstEntry();
      delayNanos = Math.max(delayNanos, verifier.getDecayedDelayNanos(nowNanos));
      delayNanos = Math.max(delayNanos, oldest == null ? 0 : nowNanos - oldest.getValue());
      delayNanos += nowNanos < verifier.avoidanceEndNanos ? TIMEOUT_PENALTY_NANOS : 0;
    }
    return delayNanos
        + (directory.isDeprioritized(voter) ? DEPRIORITIZED_PENALTY_NANOS : 0)
        + (directory.isResponsive(voter) ? 0 : UNRESPONSIVE_PENALTY_NANOS);
  }
}
