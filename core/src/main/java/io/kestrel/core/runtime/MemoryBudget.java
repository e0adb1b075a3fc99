package io.kestrel.core.runtime;

/**
 * Scales the limits that a replica chooses locally, so that they fit its heap beside the fixed
 * ones. {@code MemoryLimitsTest} checks the constants against the limits of docs/memory-limits.md.
 */
public record MemoryBudget(long maxHeapBytes) {
  /**
   * The ledger state, the limits that the protocol or the peak load set, and the young generation.
   */
  private static final long FIXED_BYTES = 1_696L << 20;

  /** The sum of the scalable limits at their full size. */
  private static final long MAX_SCALABLE_BYTES = 800L << 20;

  /** With less, a replica could not keep a session for each of 5,000 banks. */
  private static final long MIN_SCALABLE_BYTES = MAX_SCALABLE_BYTES / 4;

  /** The smallest heap that holds all limits at once. */
  public static final long MIN_HEAP_BYTES = FIXED_BYTES + MIN_SCALABLE_BYTES;

  /** Returns between a quarter and all of {@code fullLimit}, which is a size or a count. */
  public int scaleLimit(int fullLimit) {
    long scalableBytes =
        Math.clamp(maxHeapBytes - FIXED_BYTES, MIN_SCALABLE_BYTES, MAX_SCALABLE_BYTES);
    return (int) (fullLimit * scalableBytes / MAX_SCALABLE_BYTES);
  }
}
