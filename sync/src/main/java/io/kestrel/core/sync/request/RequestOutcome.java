package io.kestrel.core.sync.request;

/** How a {@code SyncRequest} ended. */
public sealed interface RequestOutcome<T> {
  enum Cause {
    TIMEOUT,
    UNAVAILABLE,
    /** The response was malformed or failed verification, which no correct peer's does. */
    INVALID
  }

  /**
   * A valid response.
   *
   * @param usefulBytes what the response is worth; see {@code SyncResponse#countUsefulBytes}
   */
  record Verified<T>(T value, int sizeBytes, int usefulBytes, long responseTimeNanos)
      implements RequestOutcome<T> {}

  record Failed<T>(Cause cause, String detail) implements RequestOutcome<T> {}
}
