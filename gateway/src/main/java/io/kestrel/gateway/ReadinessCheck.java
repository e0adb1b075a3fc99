package io.kestrel.gateway;

import io.kestrel.client.BankClient;
import io.kestrel.client.Signer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Tells whether a payment can be made. A check costs a signature, and callers need no token, so
 * they share it. Thread-safe.
 */
final class ReadinessCheck {
  private static final Duration TIMEOUT = Duration.ofSeconds(3);
  private static final Duration MAX_RESULT_AGE = Duration.ofMillis(100);

  private final BankClient bank;
  private final Signer signer;

  // Guarded by this.
  private CompletableFuture<Boolean> result = CompletableFuture.completedFuture(false);
  private long nextCheckNanos = System.nanoTime();

  ReadinessCheck(BankClient bank, Signer signer) {
    this.bank = bank.withTimeout(TIMEOUT);
    this.signer = signer;
  }

  boolean checkReadiness() {
    return signer.isAvailable() && shareCheck().join();
  }

  private synchronized CompletableFuture<Boolean> shareCheck() {
    if (result.isDone() && System.nanoTime() - nextCheckNanos >= 0) {
      nextCheckNanos = System.nanoTime() + MAX_RESULT_AGE.toNanos();
      result = bank.checkWritable().handle((_, failure) -> failure == null);
    }
    return result;
  }
}
