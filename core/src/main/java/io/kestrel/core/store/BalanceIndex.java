package io.kestrel.core.store;

import org.jspecify.annotations.Nullable;

/**
 * Samples of each account's past balances, derived from the stored entries. It is local to a
 * replica, and is rebuilt if it is lost. Thread-safe; only {@link #getIndexedSize} does not block.
 */
public interface BalanceIndex {
  /** An account has one sample per this many of its entries. */
  int SAMPLE_INTERVAL = 128;

  /** An entry of an account, and the balance and the held amount just after it. */
  record Sample(long position, long balance, long heldAmount) {}

  /** Returns how many of the ledger's first entries the samples cover. */
  long getIndexedSize();

  /**
   * Indexes a bounded number of further entries. Returns false if the next entry is not stored.
   * Below the retention floor, only an {@link EntryTask} advances.
   */
  boolean indexEntries();

  /** Returns the account's oldest sample at or above {@code minPosition}, or null. */
  @Nullable Sample findSample(long accountId, long minPosition);

  /**
   * Returns bytes of the saved state, or of the samples that it counts, or null if there is none.
   * Both follow from the entries alone, and all replicas save at the same sizes.
   */
  byte @Nullable [] readSavedPart(boolean isState, long offset, int length);

  /**
   * Returns the size of the samples of a peer's state, or -1 if that would not advance this index.
   */
  long countSampleBytes(byte[] state);

  /** Stores bytes of a peer's samples for {@link #importState}. */
  void importSamples(long offset, byte[] bytes);

  /** Continues from a peer's {@code state}, all of whose samples are imported. */
  void importState(byte[] state);
}
