package io.kestrel.core.chain;

import io.kestrel.core.runtime.TokenBucket;
import io.kestrel.core.runtime.Topic;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.Signature;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Limits the signatures that one peer can make the ordering thread verify on one topic without
 * progress. A message that cannot be decoded counts like one with invalid signatures. Valid votes
 * and batches are free, since each is verified once and there are only as many as the chains have
 * heights. The messages of a peer that is over its budget are dropped.
 */
public final class VerificationBudgets {
  /** About 2% of the ordering thread. */
  public static final int SIGNATURES_PER_SECOND = 500;

  private static final long BURST_NANOS = TimeUnit.SECONDS.toNanos(4);

  private final PeerDirectory directory;
  private final Scheduler scheduler;

  /** The budgets that have recently been charged. */
  private final Map<Account, TokenBucket> budgets = new LinkedHashMap<>();

  private record Account(PublicKey peer, Topic topic) {}

  public VerificationBudgets(PeerDirectory directory, Scheduler scheduler) {
    this.directory = directory;
    this.scheduler = scheduler;
  }

  public boolean isExhausted(PublicKey peer, Topic topic) {
    TokenBucket budget = budgets.isEmpty() ? null : budgets.get(new Account(peer, topic));
    return budget != null && budget.getDelayNanos() > 0;
  }

  public void chargeSignatures(PublicKey peer, Topic topic, int signatureCount) {
    Account account = new Account(peer, topic);
    if (!budgets.containsKey(account)) {
      budgets.values().removeIf(TokenBucket::isFull);
    }
    budgets
        .computeIfAbsent(
            account, _ -> new TokenBucket(scheduler, SIGNATURES_PER_SECOND, BURST_NANOS))
        .charge(signatureCount);
  }

  /**
   * Charges as many signatures as a message of {@code sizeBytes} can have had verified: at most two
   * certificates. A correct peer may pass on a large batch whose certificate a liar has damaged.
   */
  public void chargeInvalidMessage(PublicKey peer, Topic topic, int sizeBytes) {
    int maxCount = 2 * directory.getMaxVoterCount();
    chargeSignatures(peer, topic, Math.clamp(sizeBytes / Signature.SIZE, 1, maxCount));
  }
}
