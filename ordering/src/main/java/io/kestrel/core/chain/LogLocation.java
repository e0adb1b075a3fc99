package io.kestrel.core.chain;

/** The address of the log record that holds a batch, and the size of the batch's payload. */
public record LogLocation(long address, int payloadSizeBytes) {
  /** The location of a header that came from a snapshot, without its payload. */
  static final LogLocation NONE = new LogLocation(Long.MAX_VALUE, 0);
}
