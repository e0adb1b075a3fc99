package io.kestrel.storage.log;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.storage.disk.Frames;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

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
    ByteReader body = new ByteReader(buffer, bodyOffset, Frames.getBodyLength(buffer, offset));
    return Objects.requireNonNull(RecordCodec.decodeRecord(FrameType.decode(body), body));
  }
}
