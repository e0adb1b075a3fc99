package io.kestrel.storage.log;

import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.storage.disk.Frames;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Consecutive frames of one file that share one write and one sync.
 *
 * @param callbacks run once the frames are durable
 */
record CommitGroup(long startAddress, ByteWriter frames, List<Runnable> callbacks) {
  CommitGroup(long startAddress, ByteWriter frames) {
    this(startAddress, frames, new ArrayList<>());
  }

  long getEndAddress() {
    return startAddress + frames.getSize();
  }

  boolean containsAddress(long address) {
    return startAddress <= address && address < getEndAddress();
  }

  /** Returns the record that {@code append} stored at {@code address}. */
  byte[] copyRecord(long address) {
    int offset = (int) (address - startAddress);
    int bodyOffset = offset + Frames.HEADER_BYTES;
    byte[] buffer = frames.getBuffer();
    // The body starts with its FrameType.
    return Arrays.copyOfRange(
        buffer, bodyOffset + 1, bodyOffset + Frames.getBodyLength(buffer, offset));
  }
}
