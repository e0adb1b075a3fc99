package io.kestrel.testkit.history;

import org.jspecify.annotations.Nullable;

/**
 * A verified read. The SDK has proved any entries under {@code ledgerRoot}, so only the answers
 * that no Merkle proof covers are kept for the checker.
 *
 * @param probeProcess 0 for a planned read; otherwise which process of the region's probe read it
 */
public record AnsweredRead(
    int bankId,
    Kind kind,
    long scheduledMicros,
    long startedMicros,
    long completedMicros,
    long ledgerSize,
    String ledgerRoot,
    @Nullable Balance balance,
    @Nullable Lookup lookup,
    boolean stale,
    int probeProcess) {

  /** What is read. */
  public enum Kind {
    RECEIPT,
    RANGE,
    BALANCE
  }

  /** An account's balance after {@code ledgerSize} entries. */
  public record Balance(long accountId, long amount) {}

  /** A transfer ID's position; {@link #ABSENT} if the replicas reported none. */
  public record Lookup(long idHigh, long idLow, long position) {
    public static final long ABSENT = -1;
  }
}
