package io.kestrel.client.internal.session;

/**
 * Bounds the calls that a connection's reads send beyond their first attempts. Each takes a token,
 * which a read returns when it gets an answer. So failing over from a faulty voter is not limited
 * by rate, while retries that an overloaded cluster leaves unanswered are.
 */
public final class RetryBudget {
  private static final int MAX_TOKEN_COUNT = 256;
  private static final int TOKENS_PER_TICK = 10;

  private int tokenCount = MAX_TOKEN_COUNT;

  public void onTick() {
    addTokens(TOKENS_PER_TICK);
  }

  boolean tryAcquire() {
    boolean isAvailable = tokenCount > 0;
    tokenCount -= isAvailable ? 1 : 0;
    return isAvailable;
  }

  void addTokens(int count) {
    tokenCount = Math.min(tokenCount + count, MAX_TOKEN_COUNT);
  }
}
