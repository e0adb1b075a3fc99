package io.kestrel.client.pkcs11;

import static io.kestrel.client.pkcs11.HsmException.createTokenError;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.xipki.pkcs11.wrapper.PKCS11Exception;

/**
 * Runs a signer's native calls, which cannot be interrupted, on their own thread with a timeout. It
 * is a circuit breaker: after a failure, calls fail immediately for {@link #RETRY_INTERVAL}, and
 * until a call that timed out has returned. So its queue holds at most one call.
 */
final class TokenExecutor {
  static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);

  private record FailedCall(Future<?> future, HsmException exception, long failureNanos) {}

  private final Pkcs11Uri uri;
  private final LongSupplier nanoClock;
  private final ExecutorService executor =
      Executors.newSingleThreadExecutor(
          new DefaultThreadFactory("kestrel-pkcs11", /* daemon= */ true));
  private @Nullable FailedCall failedCall;

  TokenExecutor(Pkcs11Uri uri, LongSupplier nanoClock) {
    this.uri = uri;
    this.nanoClock = nanoClock;
  }

  synchronized <T> T executeCall(Callable<T> call, Duration timeout) {
    if (executor.isShutdown()) {
      throw new IllegalStateException(uri + ": the signer is closed");
    }
    if (failedCall != null
        && (!failedCall.future().isDone()
            || nanoClock.getAsLong() - failedCall.failureNanos() < RETRY_INTERVAL.toNanos())) {
      throw failedCall.exception();
    }
    failedCall = null;
    Future<T> future = executor.submit(call);
    try {
      return awaitResult(future, timeout);
    } catch (HsmException exception) {
      failedCall = new FailedCall(future, exception, nanoClock.getAsLong());
      throw exception;
    }
  }

  private <T> T awaitResult(Future<T> future, Duration timeout) {
    try {
      return future.get(timeout.toNanos(), TimeUnit.NANOSECONDS);
    } catch (ExecutionException exception) {
      Throwable cause = exception.getCause();
      if (cause instanceof HsmException failure) {
        throw failure;
      }
      throw createTokenError(
          uri,
          "the token failed with "
              + (cause instanceof PKCS11Exception failure ? failure.getErrorName() : cause));
    } catch (TimeoutException exception) {
      throw createTokenError(uri, "the token did not answer in " + timeout.toMillis() + " ms");
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
      throw createTokenError(uri, "the thread was interrupted while it waited for the token");
    }
  }

  synchronized void shutDownAfter(Runnable finalTask) {
    if (!executor.isShutdown()) {
      executor.execute(finalTask);
      executor.shutdown();
    }
  }
}
