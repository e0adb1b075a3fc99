package io.kestrel.command;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import picocli.CommandLine.Option;

/** The {@code --timeout} option. */
public final class TimeoutOption {
  /** Lets a call that has the same timeout fail first, since its error names the cause. */
  private static final Duration GRACE_PERIOD = Duration.ofSeconds(1);

  /** An SDK call's deadline starts on the connection's thread, which a busy machine delays. */
  private static final Duration SDK_GRACE_PERIOD = Duration.ofMinutes(1);

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description = "How long to wait for each answer, such as 500ms or 5m. Default: 30s.")
  private Duration timeout = Duration.ofSeconds(30);

  public Duration getTimeout() {
    return timeout;
  }

  /** Like {@link #await}, for a single SDK call that has this timeout. */
  public <T> T awaitSdkCall(CompletableFuture<T> call) {
    return await(call, SDK_GRACE_PERIOD);
  }

  /** Returns the result of {@code future}, or fails the command with its error or the timeout. */
  public <T> T await(CompletableFuture<T> future) {
    return await(future, GRACE_PERIOD);
  }

  private <T> T await(CompletableFuture<T> future, Duration gracePeriod) {
    try {
      long limitMillis = timeout.plus(gracePeriod).toMillis();
      return future.copy().orTimeout(limitMillis, TimeUnit.MILLISECONDS).join();
    } catch (CompletionException exception) {
      Throwable cause = exception.getCause() == null ? exception : exception.getCause();
      if (cause instanceof TimeoutException) {
        throw new CommandFailure(
            "no answer within timeout=%dms; check that the replicas run, or raise --timeout"
                .formatted(timeout.toMillis()),
            cause);
      }
      throw new CommandFailure(String.valueOf(cause.getMessage()), cause);
    }
  }
}
