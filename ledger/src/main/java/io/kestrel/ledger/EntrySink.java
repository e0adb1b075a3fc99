package io.kestrel.ledger;

/** Receives the ledger's entries in order. */
public interface EntrySink {
  /** Appends one entry, copying its bytes. Called on the execution stage, which it never blocks. */
  void append(byte[] buffer, int offset, int length);

  /** Appends {@code count} entries; entry i spans {@code offsets[i]} to {@code offsets[i + 1]}. */
  default void appendAll(byte[] buffer, int[] offsets, int count) {
    for (int index = 0; index < count; index++) {
      append(buffer, offsets[index], offsets[index + 1] - offsets[index]);
    }
  }
}
