package io.kestrel.storage.balances;

import io.kestrel.core.store.BalanceIndex;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.entry.Entry;
import io.kestrel.storage.disk.DiskFile;
import io.kestrel.storage.disk.Frames;
import org.jspecify.annotations.Nullable;

/**
 * The samples of all accounts, in frames of one size that are numbered from 1. An account's samples
 * form a backward list with skew-binary jump pointers (Myers, "An applicative random-access stack",
 * 1983), so an append reads two frames and a search a logarithmic number. Not thread-safe.
 */
final class SampleFile implements AutoCloseable {
  /** A frame that fails its checksum. */
  static final class DamagedSampleException extends Exception {
    DamagedSampleException(long number) {
      super("the frame of sample number=" + number + " is damaged");
    }
  }

  private record Node(
      long position, long balance, long previousNumber, long jumpNumber, long jumpLength)
      implements Encodable {
    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(VERSION).writeLong(position).writeLong(balance);
      writer.writeLong(previousNumber).writeLong(jumpNumber).writeLong(jumpLength);
    }
  }

  private static final int VERSION = 1;
  private static final int FRAME_BYTES = Frames.HEADER_BYTES + 1 + 5 * Long.BYTES;

  /** Has number 0, precedes every list, and is not stored. */
  private static final Node SENTINEL = new Node(Entry.NO_POSITION, 0, 0, 0, 0);

  private final DiskFile file;
  private long sampleCount;

  /** Takes ownership of {@code file}, and drops all but its first {@code sampleCount} samples. */
  SampleFile(DiskFile file, long sampleCount) {
    this.file = file;
    this.sampleCount = sampleCount;
    file.truncate(sampleCount * FRAME_BYTES);
  }

  long getSampleCount() {
    return sampleCount;
  }

  /** Extends the list that ends at {@code lastNumber}, and returns the new sample's number. */
  long appendSample(long lastNumber, long position, long balance) throws DamagedSampleException {
    Node last = readNode(lastNumber);
    Node target = readNode(last.jumpNumber());
    Node node =
        last.jumpLength() == target.jumpLength()
            ? new Node(
                position, balance, lastNumber, target.jumpNumber(), 2 * last.jumpLength() + 1)
            : new Node(position, balance, lastNumber, lastNumber, 1);
    long offset = sampleCount * FRAME_BYTES;
    file.write(offset, Frames.encode(offset, node));
    if (offset % DiskFile.WRITEBACK_BYTES < FRAME_BYTES) {
      file.startWriteback();
    }
    return ++sampleCount;
  }

  /**
   * Returns the oldest sample from {@code minPosition} of the list that ends at {@code lastNumber}.
   */
  BalanceIndex.@Nullable Sample findSample(long lastNumber, long minPosition)
      throws DamagedSampleException {
    BalanceIndex.Sample oldest = null;
    Node node = readNode(lastNumber);
    while (node.position() >= minPosition) {
      oldest = new BalanceIndex.Sample(node.position(), node.balance());
      Node target = readNode(node.jumpNumber());
      node = target.position() >= minPosition ? target : readNode(node.previousNumber());
    }
    return oldest;
  }

  void sync() {
    file.sync();
  }

  @Override
  public void close() {
    file.close();
  }

  private Node readNode(long number) throws DamagedSampleException {
    if (number == 0) {
      return SENTINEL;
    }
    long offset = (number - 1) * FRAME_BYTES;
    ByteReader body = Frames.decode(file.read(offset, FRAME_BYTES), 0, offset);
    if (body == null || body.readByte() != VERSION) {
      throw new DamagedSampleException(number);
    }
    return new Node(
        body.readLong(), body.readLong(), body.readLong(), body.readLong(), body.readLong());
  }
}
