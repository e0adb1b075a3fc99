package io.kestrel.storage.log;

import io.kestrel.core.store.BlockCompression;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import org.jspecify.annotations.Nullable;

/** Converts between a log record and the body of its frame. Not thread-safe. */
final class RecordCodec {
  /** A shorter record would save less than a page. */
  private static final int MIN_COMPRESSED_BYTES = 8 << 10;

  private final ByteWriter plainRecord = new ByteWriter();

  void encodeRecord(ByteWriter body, Encodable record, boolean mayCompress) {
    if (!mayCompress) {
      body.writeEnum(FrameType.RECORD).write(record);
      return;
    }
    int length = plainRecord.reset().write(record).getSize();
    if (length < MIN_COMPRESSED_BYTES) {
      body.writeEnum(FrameType.RECORD).writeRaw(plainRecord.getBuffer(), 0, length);
    } else {
      body.writeEnum(FrameType.COMPRESSED_RECORD)
          .writeInt(length)
          .writeRaw(BlockCompression.compressBytes(plainRecord.getBuffer(), 0, length));
    }
  }

  /**
   * Returns the record that follows {@code type} in {@code body}, or null if that type has none.
   */
  static byte @Nullable [] decodeRecord(FrameType type, ByteReader body) {
    return switch (type) {
      case RECORD -> body.readRaw(body.getRemaining());
      case COMPRESSED_RECORD -> {
        byte[] record = new byte[body.readNonNegativeInt("recordBytes")];
        BlockCompression.decompressBytes(
            body.getBuffer(), body.getOffset(), body.getRemaining(), record, record.length);
        yield record;
      }
      case SYNC_MARKER, ACKNOWLEDGED_DAMAGE -> null;
    };
  }
}
