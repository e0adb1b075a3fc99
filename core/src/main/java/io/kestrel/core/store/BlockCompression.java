package io.kestrel.core.store;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import com.github.luben.zstd.util.Native;
import com.github.luben.zstd.util.ZstdVersion;
import io.kestrel.protocol.codec.DecodeException;
import java.util.Arrays;
import java.util.Deque;
import java.util.Objects;
import java.util.concurrent.ConcurrentLinkedDeque;

/** Zstandard, for one block of entries or one log record at a time. Thread-safe. */
@SuppressWarnings("restricted") // The launcher enables native access.
public final class BlockCompression {
  /** Level 1 saves 8% more, and decompresses half as fast; see journal/compressed-backfill.md. */
  private static final int LEVEL = -1;

  // Creating a context costs more than a block. There are at most as many as concurrent calls.
  private static final Deque<ZstdCompressCtx> COMPRESSORS = new ConcurrentLinkedDeque<>();
  private static final Deque<ZstdDecompressCtx> DECOMPRESSORS = new ConcurrentLinkedDeque<>();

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

  public static byte[] compressBytes(byte[] buffer, int offset, int length) {
    byte[] output = new byte[(int) Zstd.compressBound(length)];
    ZstdCompressCtx context =
        Objects.requireNonNullElseGet(
            COMPRESSORS.poll(), () -> new ZstdCompressCtx().setLevel(LEVEL));
    int outputLength = context.compressByteArray(output, 0, output.length, buffer, offset, length);
    COMPRESSORS.push(context);
    return Arrays.copyOf(output, outputLength);
  }

  /**
   * Fills exactly {@code outputLength} bytes of {@code output}, or throws {@link DecodeException}.
   */
  public static void decompressBytes(
      byte[] buffer, int offset, int length, byte[] output, int outputLength) {
    ZstdDecompressCtx context =
        Objects.requireNonNullElseGet(DECOMPRESSORS.poll(), ZstdDecompressCtx::new);
    int actualLength;
    try {
      actualLength = context.decompressByteArray(output, 0, outputLength, buffer, offset, length);
    } catch (ZstdException exception) {
      throw new DecodeException("compressed block is invalid: " + exception.getMessage());
    } finally {
      DECOMPRESSORS.push(context);
    }
    if (actualLength != outputLength) {
      throw new DecodeException(
          "decompressed block has length=%d, expected %d".formatted(actualLength, outputLength));
    }
  }
}
