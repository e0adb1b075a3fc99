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
 *
 * <p>A sample with a held amount has it in a second frame, so the others need no space for it.
 */
final class SampleFile implements AutoCloseable {
  /** A frame that fails its checksum. */
  static final class DamagedSampleException extends Exception {
    DamagedSampleException(long number) {
      super("the frame of sample number=" + number + " is damaged");
    }
  }

  private record Node(
      int version,
      long position,
      long balance,
      long previousNumber,
      long jumpNumber,
      long jumpLength)
      implements Encodable {
    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(version).writeLong(position).writeLong(balance);
      writer.writeLong(previousNumber).writeLong(jumpNumber).writeLong(jumpLength);
    }
  }

  private static final int VERSION = 1;

  /** The next frame has the held amount as its balance. */
  private static final int HELD_AMOUNT_VERSION = 2;

  static final int FRAME_BYTES = Frames.HEADER_BYTES + 1 + 5 * Long.BYTES;

  /** Has number 0, precedes every list, and is not stored. */
  private static final Node SENTINEL = new Node(VERSION, Entry.NO_POSITION, 0, 0, 0, 0);

  /** A busy account's next append finds its two frames among this many. */
  private static final int RECENT_FRAME_COUNT = 4_096;

  private final DiskFile file;

  /** The newest appended frames, by their index in the file modulo the count. */
  private final byte[] recentFrames = new byte[RECENT_FRAME_COUNT * FRAME_BYTES];

  private final ByteWriter unwrittenFrames = new ByteWriter();
  private final long initialSampleCount;
  private long sampleCount;

  /** Takes ownership of {@code file}, and drops all but its first {@code sampleCount} samples. */
  SampleFile(DiskFile file, long sampleCount) {
    this.file = file;
    this.sampleCount = sampleCount;
    initialSampleCount = sampleCount;
    file.truncate(sampleCount * FRAME_BYTES);
  }

  long getSampleCount() {
    return sampleCount;
  }

  /**
   * Extends the list that ends at {@code lastNumber}, and returns the new sample's number. {@link
   * #writeFrames} must precede the next search or sync.
   */
  long appendSample(long lastNumber, BalanceIndex.Sample sample) throws DamagedSampleException {
    Node last = readRecentNode(lastNumber);
    Node target = readRecentNode(last.jumpNumber());
    boolean mergesJumps = last.jumpLength() == target.jumpLength();
    long number =
        appendNode(
            new Node(
                sample.heldAmount() == 0 ? VERSION : HELD_AMOUNT_VERSION,
                sample.position(),
                sample.balance(),
                lastNumber,
                mergesJumps ? target.jumpNumber() : lastNumber,
                mergesJumps ? 2 * last.jumpLength() + 1 : 1));
    if (sample.heldAmount() != 0) {
      appendNode(new Node(VERSION, sample.position(), sample.heldAmount(), 0, 0, 0));
    }
    return number;
  }

  private long appendNode(Node node) {
    long offset = sampleCount * FRAME_BYTES;
    int bufferOffset = unwrittenFrames.getSize();
    Frames.append(unwrittenFrames, node);
    byte[] buffer = unwrittenFrames.getBuffer();
    Frames.writeChecksum(buffer, bufferOffset, offset);
    System.arraycopy(
        buffer, bufferOffset, recentFrames, (int) (offset % recentFrames.length), FRAME_BYTES);
    sampleCount++;
    if (unwrittenFrames.getSize() == recentFrames.length) {
      writeFrames();
    }
    return sampleCount;
  }

  /** Writes the appended frames with one system call. */
  void writeFrames() {
    if (unwrittenFrames.getSize() > 0) {
      long endOffset = sampleCount * FRAME_BYTES;
      file.write(endOffset - unwrittenFrames.getSize(), unwrittenFrames);
      if (endOffset % DiskFile.WRITEBACK_BYTES < unwrittenFrames.getSize()) {
        file.startWriteback();
      }
      unwrittenFrames.reset();
    }
  }

  /**
   * Returns the oldest sample from {@code minPosition} of the list that ends at {@code lastNumber}.
   */
  BalanceIndex.@Nullable Sample findSample(long lastNumber, long minPosition)
      throws DamagedSampleException {
    long oldestNumber = 0;
    Node oldest = SENTINEL;
    long number = lastNumber;
    Node node = readNode(number);
    while (node.position() >= minPosition) {
      oldestNumber = number;
      oldest = node;
      Node target = readNode(node.jumpNumber());
      boolean followsJump = target.position() >= minPosition;
      number = followsJump ? node.jumpNumber() : node.previousNumber();
      node = followsJump ? target : readNode(number);
    }
    if (oldestNumber == 0) {
      return null;
    }
    long heldAmount = oldest.version() == VERSION ? 0 : readNode(oldestNumber + 1).balance();
    return new BalanceIndex.Sample(oldest.position(), oldest.balance(), heldAmount);
  }

  void sync() {
    file.sync();
  }

  @Override
  public void close() {
    file.close();
  }

  private Node readRecentNode(long number) throws DamagedSampleException {
    return number > Math.max(initialSampleCount, sampleCount - RECENT_FRAME_COUNT)
        ? decodeNode(number, recentFrames, (int) ((number - 1) % RECENT_FRAME_COUNT) * FRAME_BYTES)
        : readNode(number);
  }

  private Node readNode(long number) throws DamagedSampleException {
    return number == 0
        ? SENTINEL
        : decodeNode(number, file.read((number - 1) * FRAME_BYTES, FRAME_BYTES), 0);
  }

  private static Node decodeNode(long number, byte[] buffer, int bufferOffset)
      throws DamagedSampleException {
    ByteReader body = Frames.decode(buffer, bufferOffset, (number - 1) * FRAME_BYTES);
    int version = body == null ? 0 : body.readByte();
    if (body == null || (version != VERSION && version != HELD_AMOUNT_VERSION)) {
      throw new DamagedSampleException(number);
    }
    return new Node(
        version,
        body.readLong(),
        body.readLong(),
        body.readLong(),
        body.readLong(),
        body.readLong());
  }
}
