package io.kestrel.client.internal.session;

/**
 * Bounds the retries of a connection's requests and reads to a share of its recent first attempts,
 * plus a small rate. Unused tokens decay, so many idle connections cannot retry in one burst.
 */
public final class RetryBudget {
  /** What a call costs the replicas, in tokens. */
  public enum CallKind {
    /** Leaves the tokens of one request, so that the application's reads starve no other call. */
    APPLICATION_READ(1, 5),
    /** A read that a transfer, a feed or the connection itself needs. */
    INTERNAL_READ(1, 0),
    REQUEST(5, 0);

    private final int tokenCount;
    private final int reservedTokenCount;

    CallKind(int tokenCount, int reservedTokenCount) {
      this.tokenCount = tokenCount;
      this.reservedTokenCount = reservedTokenCount;
    }
  }

  private static final double RETRIES_PER_FIRST_ATTEMPT = 0.1;
  private static final int TOKENS_PER_TICK = 1;

  /** The time constant of the decay. */
  private static final int RETENTION_TICK_COUNT = 20;

  private double tokenCount = TOKENS_PER_TICK * RETENTION_TICK_COUNT;

  void onTick() {
    tokenCount += TOKENS_PER_TICK - tokenCount / RETENTION_TICK_COUNT;
  }

  public void recordFirstAttempt(CallKind kind) {
    tokenCount += RETRIES_PER_FIRST_ATTEMPT * kind.tokenCount;
  }

  public boolean tryAcquire(CallKind kind) {
    boolean isAvailable = tokenCount >= kind.tokenCount + kind.reservedTokenCount;
    tokenCount -= isAvailable ? kind.tokenCount : 0;
    return isAvailable;
  }

  /** Returns the tokens of retries that proved necessary. */
  public void refundRetries(CallKind kind, int retryCount) {
    tokenCount += retryCount * kind.tokenCount;
  }
}
