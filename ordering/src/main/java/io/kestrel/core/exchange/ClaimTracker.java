package io.kestrel.core.exchange;

import io.kestrel.core.runtime.Backoff;
import io.kestrel.core.runtime.TimingPolicy;
import io.kestrel.protocol.crypto.PublicKey;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** What peers claim to hold of one chain beyond this replica, and which of them have failed it. */
final class ClaimTracker {
  private static final long PENALTY_NANOS = TimingPolicy.DEFAULT.getRenewalNanos();
  private static final int MAX_FAILURE_COUNT = 5;
  private static final Comparator<Candidate> PREFERENCE =
      Comparator.comparingInt(Candidate::faultCount)
          .thenComparingLong(Candidate::graceNanos)
          .thenComparingInt(Candidate::load);

  private final Map<PublicKey, Claim> claims = new LinkedHashMap<>();

  private record Candidate(PublicKey peer, int faultCount, long graceNanos, int load) {}

  private static final class Claim {
    /** The oldest height that is still missing, and since when. */
    long awaitedHeight;

    long awaitedSinceNanos;
    long latestHeight;
    long latestNanos;
    int failureCount;
    final Backoff backoff = new Backoff(PENALTY_NANOS, TimingPolicy.DEFAULT.getShortPenaltyNanos());

    /** Its answers below the limits of a fetch, since this replica last had nothing to fetch. */
    int shortAnswerCount;

    long failureNanos;

    /** A stalled chain has no repair for a liar to delay, so its penalties do not grow. */
    boolean isPenalized(long nowNanos, long idleNanos) {
      return !backoff.isRetryDue(nowNanos)
          && Math.min(idleNanos, nowNanos - failureNanos) < PENALTY_NANOS;
    }

    void advance(long heldHeight) {
      if (awaitedHeight <= heldHeight) {
        awaitedHeight = latestHeight;
        awaitedSinceNanos = latestNanos;
      }
    }
  }

  void record(PublicKey peer, long height, long heldHeight, long nowNanos) {
    if (height > heldHeight) {
      Claim claim = claims.computeIfAbsent(peer, _ -> new Claim());
      claim.advance(heldHeight);
      if (height > claim.latestHeight) {
        claim.latestHeight = height;
        claim.latestNanos = nowNanos;
        claim.advance(heldHeight);
      }
    }
  }

  /**
   * Returns a peer whose claim has been unmet for its grace period, or null. It prefers the fewest
   * failures and short answers, then the shortest grace period, and then the lowest {@code load}. A
   * peer that delivers one batch per fetch therefore yields to one that delivers full answers.
   *
   * @param idleNanos the time since the chain last grew
   */
  @Nullable PublicKey selectSource(
      long heldHeight,
      long nowNanos,
      long idleNanos,
      ToLongFunction<PublicKey> graceNanos,
      ToIntFunction<PublicKey> load) {
    List<Candidate> candidates = new ArrayList<>();
    claims.forEach(
        (peer, claim) -> {
          claim.advance(heldHeight);
          if (claim.awaitedHeight > heldHeight && !claim.isPenalized(nowNanos, idleNanos)) {
            long grace = graceNanos.applyAsLong(peer);
            if (nowNanos - claim.awaitedSinceNanos >= grace) {
              int faultCount = claim.failureCount + claim.shortAnswerCount;
              candidates.add(new Candidate(peer, faultCount, grace, load.applyAsInt(peer)));
            }
          }
        });
    if (candidates.isEmpty()) {
      clearShortAnswers();
      return null;
    }
    return Collections.min(candidates, PREFERENCE).peer();
  }

  void clearShortAnswers() {
    claims.values().forEach(claim -> claim.shortAnswerCount = 0);
  }

  long getClaimedHeight(@Nullable PublicKey peer) {
    Claim claim = claims.get(peer);
    return claim == null ? 0 : claim.latestHeight;
  }

  /** Returns since when a height above {@code heldHeight} is claimed, or {@link Long#MAX_VALUE}. */
  long findOldestClaimNanos(long heldHeight) {
    long oldestNanos = Long.MAX_VALUE;
    for (Claim claim : claims.values()) {
      if (claim.latestHeight > heldHeight) {
        claim.advance(heldHeight);
        oldestNanos = Math.min(oldestNanos, claim.awaitedSinceNanos);
      }
    }
    return oldestNanos;
  }

  void recordSuccess(PublicKey peer, boolean fullAnswer) {
    Claim claim = claims.get(peer);
    if (claim != null) {
      claim.backoff.reset();
      claim.failureCount = 0;
      claim.shortAnswerCount += fullAnswer ? 0 : 1;
    }
  }

  /**
   * Forgets the peer's claim, and ignores its next ones for a time that grows with each failure.
   */
  void recordFailure(PublicKey peer, long nowNanos) {
    Claim claim = claims.computeIfAbsent(peer, _ -> new Claim());
    claim.failureNanos = nowNanos;
    claim.backoff.recordFailure(nowNanos);
    claim.failureCount = Math.min(claim.failureCount + 1, MAX_FAILURE_COUNT);
    claim.awaitedHeight = 0;
    claim.latestHeight = 0;
  }

  void clearFailures() {
    for (Claim claim : claims.values()) {
      claim.backoff.reset();
      claim.failureCount = 0;
    }
  }

  void retainPeers(Predicate<PublicKey> isKnown) {
    claims.keySet().removeIf(isKnown.negate());
  }
}
