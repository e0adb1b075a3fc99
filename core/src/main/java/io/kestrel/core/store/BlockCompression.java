package io.kestrel.core.store;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import com.github.luben.zstd.util.Native;
import com.github.luben.zstd.util.ZstdVersion;
import io.kestrel.protocol.codec.DecodeException;
import java.util.Arrays;

/** Zstandard, for one block of entries at a time. Thread-safe. */
@SuppressWarnings("restricted") // The launcher enables native access.
final class BlockCompression {
  private static final int LEVEL = 1;

  static {
    try {
      // The distribution's copy needs no temporary directory that permits execution.
      System.loadLibrary("zstd-jni-" + ZstdVersion.VERSION);
      Native.assumeLoaded();
    } catch (UnsatisfiedLinkError _) {
      Native.load();
    }
  }

  private BlockCompression() {}

  static byte[] compressBytes(byte[] buffer, int offset, int length) {
    byte[] output = new byte[(int) Zstd.compressBound(length)];
    long outputLength =
        Zstd.compressByteArray(output, 0, output.length, buffer, offset, length, LEVEL);
    return Arrays.copyOf(output, (int) outputLength);
  }

  /**
   * Fills exactly {@code outputLength} bytes of {@code output}, or throws {@link DecodeException}.
   */
  static void decompressBytes(
      byte[] buffer, int offset, int length, byte[] output, int outputLength) {
    long actualLength;
    try {
      actualLength = Zstd.decompressByteArray(output, 0, outputLength, buffer, offset, length);
    } catch (ZstdException exception) {
      throw new DecodeException("compressed block is invalid: " + exception.getMessage());
    }
    if (actualLength != outputLength) {
      throw new DecodeException(
          "decompressed block has length=%d, expected %d".formatted(actualLength, outputLength));
    }
  }
}
