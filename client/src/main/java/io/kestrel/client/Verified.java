package io.kestrel.client;

import io.kestrel.protocol.receipt.Checkpoint;

/**
 * The answer to a read.
 *
 * @param checkpoint the ledger of which {@code value} is true. It is at least as large as that of
 *     every read or receipt that the connection returned before this read began.
 * @param freshness whether that ledger may lack transfers that had a receipt when the read began
 */
public record Verified<T>(T value, Checkpoint checkpoint, Freshness freshness) {
  /** Creates a current answer. */
  public Verified(T value, Checkpoint checkpoint) {
    this(value, checkpoint, Freshness.CURRENT);
  }

  /** Returns an answer that is derived from this one, with its checkpoint and freshness. */
  public <R> Verified<R> withValue(R newValue) {
    return new Verified<>(newValue, checkpoint, freshness);
  }
}
