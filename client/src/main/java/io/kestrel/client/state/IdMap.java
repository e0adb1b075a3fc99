package io.kestrel.client.state;

import java.io.IOException;

/**
 * Maps the 64-bit hashes of transfer IDs to the largest value put for each. It keeps at least the
 * latest {@link #GENERATION_ENTRY_COUNT} entries. Implementations are thread-safe.
 */
interface IdMap {
  int GENERATION_ENTRY_COUNT = 1 << 18;

  /** Puts {@code value}, which is positive, for each of {@code keys}. */
  void putAll(long[] keys, long value) throws IOException;

  /** Returns 0 for an absent key. */
  long getValue(long key) throws IOException;

  /** Makes the entries survive a power loss. One process at a time may call it. */
  default void sync() throws IOException {}
}
