package io.kestrel.storage.disk;

import java.util.Arrays;

/** Bytes that can be read at any offset, such as a file or an object of a remote store. */
public interface ByteRangeSource {
  long getSize();

  /** Returns {@code length} bytes, or fewer if the source ends first. */
  byte[] read(long offset, int length);

  static ByteRangeSource wrap(byte[] bytes) {
    return new ByteRangeSource() {
      @Override
      public long getSize() {
        return bytes.length;
      }

      @Override
      public byte[] read(long offset, int length) {
        return Arrays.copyOfRange(
            bytes,
            (int) Math.min(offset, bytes.length),
            (int) Math.min(offset + length, bytes.length));
      }
    };
  }
}
