package io.kestrel.storage.archive;

import io.kestrel.storage.disk.ByteRangeSource;
import java.io.InputStream;

/** Reads a {@link ByteRangeSource} from its start. */
final class SourceInputStream extends InputStream {
  private final ByteRangeSource source;
  private long position;

  SourceInputStream(ByteRangeSource source) {
    this.source = source;
  }

  @Override
  public int read() {
    byte[] buffer = new byte[1];
    return read(buffer, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(buffer[0]);
  }

  @Override
  public int read(byte[] buffer, int offset, int length) {
    byte[] bytes = source.read(position, length);
    System.arraycopy(bytes, 0, buffer, offset, bytes.length);
    position += bytes.length;
    return bytes.length == 0 && length > 0 ? -1 : bytes.length;
  }
}
