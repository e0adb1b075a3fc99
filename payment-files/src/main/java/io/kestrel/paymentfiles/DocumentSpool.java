package io.kestrel.paymentfiles;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.kestrel.client.message.Messenger;
import io.kestrel.paymentfiles.iso20022.RefusalException;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.commons.io.IOUtils;
import org.apache.commons.lang3.ArrayUtils;
import org.jspecify.annotations.Nullable;

/**
 * Holds, for each transaction of a message, the document that the other bank gets. Transactions
 * share their prefix, so the spool is about as large as the message. Thread-safe.
 */
final class DocumentSpool implements Closeable {
  static final long NO_DOCUMENT = -1;

  private static final int FLUSH_BYTES = 1 << 20;
  private static final int RECORD_HEADER_BYTES = 2 * Integer.BYTES;

  private final boolean isInMemory;
  private final Map<String, Integer> prefixIndexes = new HashMap<>();
  private final List<byte[]> prefixes = new ArrayList<>();

  /** The records from {@link #flushedBytes} on. */
  private final ByteWriter buffer = new ByteWriter();

  private @Nullable FileChannel channel;
  private long flushedBytes;

  DocumentSpool(boolean isInMemory) {
    this.isInMemory = isInMemory;
  }

  /** Returns the document's offset. */
  synchronized long addDocument(String prefix, String remainder) throws IOException {
    if (!isInMemory && buffer.getSize() >= FLUSH_BYTES) {
      channel = channel == null ? InstructionSpool.openTemporaryFile() : channel;
      Channels.newOutputStream(channel).write(buffer.getBuffer(), 0, buffer.getSize());
      flushedBytes += buffer.getSize();
      buffer.reset();
    }
    if (prefixIndexes.putIfAbsent(prefix, prefixes.size()) == null) {
      prefixes.add(prefix.getBytes(UTF_8));
    }
    long offset = flushedBytes + buffer.getSize();
    buffer
        .writeInt(requireNonNull(prefixIndexes.get(prefix)))
        .writeBytes(remainder.getBytes(UTF_8));
    return offset;
  }

  /** Throws {@link RefusalException} if no mailbox would take the document. */
  synchronized byte[] readDocument(long offset) {
    ByteReader header = new ByteReader(readBytes(offset, RECORD_HEADER_BYTES));
    byte[] prefix = prefixes.get(header.readInt());
    int remainderBytes = header.readInt();
    requireSize(prefix.length + remainderBytes);
    return ArrayUtils.addAll(prefix, readBytes(offset + RECORD_HEADER_BYTES, remainderBytes));
  }

  static void requireSize(int sizeBytes) {
    if (sizeBytes > Messenger.MAX_MESSAGE_BYTES) {
      throw new RefusalException(
          "FF01",
          "the message to the other bank has %d bytes, expected at most %d"
              .formatted(sizeBytes, Messenger.MAX_MESSAGE_BYTES));
    }
  }

  private byte[] readBytes(long offset, int length) {
    if (offset >= flushedBytes) {
      int start = (int) (offset - flushedBytes);
      return Arrays.copyOfRange(buffer.getBuffer(), start, start + length);
    }
    try {
      ByteBuffer bytes = ByteBuffer.allocate(length);
      IOUtils.readFully(requireNonNull(channel).position(offset), bytes);
      return bytes.array();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  @Override
  public synchronized void close() throws IOException {
    if (channel != null) {
      channel.close();
    }
  }
}
