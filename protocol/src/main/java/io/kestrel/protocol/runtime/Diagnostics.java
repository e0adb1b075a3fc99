package io.kestrel.protocol.runtime;

/**
 * Receives notable events of a state machine. The server counts and logs them; the simulator traces
 * them and reports which ones its seeds reached. Names are snake_case constants, which become
 * metric labels. Details use {@link String#format} and are formatted only when logged.
 */
public interface Diagnostics {
  /** Counts a frequent event without logging it. */
  void countEvent(String name);

  /** Adds a sample to the distribution of a duration. */
  default void recordDuration(String name, long durationNanos) {}

  /** Counts and logs an event that an operator may want to see, such as a leader change. */
  void recordEvent(String name, String detailFormat, Object... arguments);

  /** Counts and logs, at a limited rate, invalid input from a peer or a client. */
  void recordRejection(String name, String detailFormat, Object... arguments);
}
