package io.kestrel.storage.log;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;

/**
 * Addresses whose frames may have been durable and are unreadable. As a frame, it records that the
 * replica has already reacted to their loss.
 */
record DamagedRange(long startAddress, long endAddress) implements Encodable {
  /** Decodes the fields that follow the frame type. */
  static DamagedRange decode(ByteReader reader) {
    return new DamagedRange(reader.readLong(), reader.readLong());
  }

  /** Returns whether this range includes the part of {@code other} from {@code pruneAddress} on. */
  boolean coversRange(DamagedRange other, long pruneAddress) {
    return startAddress <= Math.max(other.startAddress, pruneAddress)
        && other.endAddress <= endAddress;
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeEnum(FrameType.ACKNOWLEDGED_DAMAGE).writeLong(startAddress).writeLong(endAddress);
  }
}
