package io.kestrel.storage.log;

import io.kestrel.protocol.codec.ByteReader;

/** The first byte of each frame after a log file's header. */
enum FrameType {
  RECORD,
  SYNC_MARKER,
  ACKNOWLEDGED_DAMAGE;

  static FrameType decode(ByteReader reader) {
    return reader.readEnum(values());
  }
}
