package io.kestrel.protocol.receipt;

/** The limits of the {@code ScanFeed} call, which replicas and clients share. */
public final class FeedScan {
  /** Ordinary entries fit one answer even if every second one needs a proof of its own. */
  public static final int MAX_POSITION_COUNT = 1024;

  /**
   * An answer ends early once it has this size. The hashes of duplicates make an entry up to 35 KB.
   */
  public static final int MAX_ANSWER_BYTES = 1 << 20;

  private FeedScan() {}
}
