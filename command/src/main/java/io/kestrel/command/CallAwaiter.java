package io.kestrel.command;

import java.util.concurrent.CompletableFuture;

/** Waits for a call of the SDK, and throws its failure in the form of the calling interface. */
public interface CallAwaiter {
  <T> T awaitCall(CompletableFuture<T> call);
}
