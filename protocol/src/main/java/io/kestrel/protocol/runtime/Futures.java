package io.kestrel.protocol.runtime;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Blocking waits, for threads that run no state machine. */
public final class Futures {
  private Futures() {}

  /** Waits for {@code future}, and throws its unchecked exception without a wrapper. */
  public static <T> T joinUnwrapped(CompletableFuture<T> future) {
    try {
      return future.join();
    } catch (CompletionException exception) {
      throw exception.getCause() instanceof RuntimeException cause ? cause : exception;
    }
  }
}
