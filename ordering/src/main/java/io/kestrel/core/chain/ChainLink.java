package io.kestrel.core.chain;

import io.kestrel.consensus.ChainTip;
import io.kestrel.protocol.batch.BatchHeader;
import org.jspecify.annotations.Nullable;

/**
 * What a replica keeps in memory of one batch. The payload stays only until it executes; {@link
 * ChainStore} reads it from the log after that.
 */
public final class ChainLink {
  private final ChainTip tip;
  private LogLocation location;
  private final long arrivalNanos;
  private final boolean restored;
  private final long lastLedgerHeight;

  /** Encoded, because the collector would copy four objects per request in every pause. */
  byte @Nullable [] cachedPayload;

  /** Whether another thread may read the record at {@link #location}, which must then stay. */
  boolean isPinned;

  ChainLink(
      ChainTip tip,
      LogLocation location,
      long arrivalNanos,
      boolean restored,
      long lastLedgerHeight) {
    this.tip = tip;
    this.location = location;
    this.arrivalNanos = arrivalNanos;
    this.restored = restored;
    this.lastLedgerHeight = lastLedgerHeight;
  }

  /** Returns the tip of the chain that ends with this batch. */
  public ChainTip getTip() {
    return tip;
  }

  public BatchHeader getHeader() {
    return tip.header();
  }

  public LogLocation getLocation() {
    return location;
  }

  void setLocation(LogLocation newLocation) {
    location = newLocation;
  }

  /** Returns when the batch was appended; long ago if it came from the log or a snapshot. */
  public long getArrivalNanos() {
    return arrivalNanos;
  }

  /** Returns whether the batch came from the log or a snapshot, so that its arrival is unknown. */
  public boolean isRestored() {
    return restored;
  }

  /**
   * Returns the highest height, up to this one, whose batch has ledger records or is a read
   * barrier.
   */
  public long getLastLedgerHeight() {
    return lastLedgerHeight;
  }
}
