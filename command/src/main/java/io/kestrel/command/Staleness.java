package io.kestrel.command;

import io.kestrel.client.Verified;

/** Tells the user that an answer may lack newer transfers. */
public final class Staleness {
  private Staleness() {}

  public static String describeStaleAnswer(Verified<?> answer) {
    return "ledger_size=%d may be stale: no quorum of the region confirmed it, and it was last complete %d s ago"
        .formatted(answer.checkpoint().size(), answer.freshness().age().toSeconds());
  }

  /** Returns a further line of output for a stale answer, and otherwise no text. */
  public static String formatWarning(Verified<?> answer) {
    return answer.freshness().isStale() ? "\nWarning: " + describeStaleAnswer(answer) : "";
  }

  /** Returns the value, or fails a command whose success would claim that nothing is missing. */
  public static <T> T requireCurrent(Verified<T> answer) {
    if (answer.freshness().isStale()) {
      throw new CommandFailure(
          describeStaleAnswer(answer) + "; try later, or pass another --region");
    }
    return answer.value();
  }
}
