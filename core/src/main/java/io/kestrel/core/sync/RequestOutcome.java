package io.kestrel.core.sync;

/** How a {@link SyncRequest} ended. */
sealed interface RequestOutcome<T> {
  enum Cause {
    TIMEOUT,
    UNAVAILABLE,
    /** The response was malformed or failed verification, which no correct peer's does. */
    INVALID
  }

  /**
   * A valid response.
   *
   * @param usefulBytes what the response is worth; see {@link SyncResponse#countUsefulBytes}
   */
  record Verified<T>(T value, int sizeBytes, int usefulBytes, long responseTimeNanos)
      implements RequestOutcome<T> {}

  record Failed<T>(Cause cause, String detail) implements RequestOutcome<T> {}
}
