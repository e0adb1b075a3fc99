package io.kestrel.protocol.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** A growable buffer of big-endian values, the inverse of {@link ByteReader}. Not thread-safe. */
public final class ByteWriter {
  private static final int GROWTH_MARGIN_BYTES = 512;

  private static final int DEFAULT_CAPACITY_BYTES = 256;
  private static final int MAX_IDLE_CAPACITY_BYTES = 512 << 10;
  private static final ThreadLocal<@Nullable ByteWriter> IDLE_WRITER = new ThreadLocal<>();

  private byte[] buffer;
  private int size;

  public ByteWriter() {
    this(DEFAULT_CAPACITY_BYTES);
  }

  public ByteWriter(int capacity) {
    buffer = new byte[capacity];
  }

  /** Encodes {@code value} in the thread's own buffer, so that only the result is allocated. */
  static byte[] encodeValue(Encodable value) {
    ByteWriter idle = IDLE_WRITER.get();
    // A value may encode another one meanwhile.
    IDLE_WRITER.set(null);
    ByteWriter writer = idle == null ? new ByteWriter() : idle.reset();
    byte[] bytes = writer.write(value).toByteArray();
    IDLE_WRITER.set(writer.buffer.length <= MAX_IDLE_CAPACITY_BYTES ? writer : null);
    return bytes;
  }

  /** Writes the low 8 bits of {@code value}. */
  public ByteWriter writeByte(int value) {
    int offset = reserveBytes(1);
    buffer[offset] = (byte) value;
    return this;
  }

  /** Writes the low 16 bits of {@code value}. */
  public ByteWriter writeShort(int value) {
    return writeByte(value >>> 8).writeByte(value);
  }

  public ByteWriter writeInt(int value) {
    int offset = reserveBytes(Integer.BYTES);
    BigEndian.putInt(buffer, offset, value);
    return this;
  }

  public ByteWriter writeLong(long value) {
    int offset = reserveBytes(Long.BYTES);
    BigEndian.putLong(buffer, offset, value);
    return this;
  }

  /** Writes the first {@code count} of the 8 bytes of {@code value}. */
  public ByteWriter writeHighBytes(long value, int count) {
    writeLong(value);
    size -= Long.BYTES - count;
    return this;
  }

  /** Writes the shortest LEB128 encoding of a non-negative {@code value}. */
  public ByteWriter writeVarLong(long value) {
    if (value < 0) {
      throw new IllegalArgumentException("value=" + value + ", expected a non-negative value");
    }
    int length = (Long.SIZE + 6 - Long.numberOfLeadingZeros(value | 1)) / 7;
    int offset = reserveBytes(length);
    long remainingBits = value;
    while (remainingBits >= 0x80) {
      buffer[offset++] = (byte) (remainingBits | 0x80);
      remainingBits >>>= 7;
    }
    buffer[offset] = (byte) remainingBits;
    return this;
  }

  public ByteWriter writeBoolean(boolean value) {
    return writeByte(value ? 1 : 0);
  }

  /** Writes the ordinal, so constants may only be appended to an encoded enum. */
  public ByteWriter writeEnum(Enum<?> value) {
    return writeByte(value.ordinal());
  }

  public ByteWriter writeRaw(byte[] bytes) {
    return writeRaw(bytes, 0, bytes.length);
  }

  public ByteWriter writeRaw(byte[] bytes, int offset, int length) {
    int targetOffset = reserveBytes(length);
    System.arraycopy(bytes, offset, buffer, targetOffset, length);
    return this;
  }

  /** Writes a 32-bit length and the bytes. */
  public ByteWriter writeBytes(byte[] bytes) {
    return writeInt(bytes.length).writeRaw(bytes);
  }

  /** Writes a 16-bit length and the UTF-8 bytes. */
  public ByteWriter writeString(String value) {
    byte[] bytes = value.getBytes(UTF_8);
    if (bytes.length > 0xFFFF) {
      throw new IllegalArgumentException(
          "string length=" + bytes.length + " bytes, expected at most 65535");
    }
    return writeShort(bytes.length).writeRaw(bytes);
  }

  public ByteWriter write(Encodable value) {
    value.encode(this);
    return this;
  }

  /** Writes a 32-bit count and the values. */
  public ByteWriter writeList(List<? extends Encodable> values) {
    writeInt(values.size());
    for (Encodable value : values) {
      value.encode(this);
    }
    return this;
  }

  /** Writes a presence flag and, if present, the value. */
  public ByteWriter writeOptional(@Nullable Encodable value) {
    return value == null ? writeBoolean(false) : writeBoolean(true).write(value);
  }

  public int getSize() {
    return size;
  }

  /** Returns the backing array, valid up to {@link #getSize} and until the next write. */
  public byte[] getBuffer() {
    return buffer;
  }

  /** Discards the content and keeps the capacity. */
  public ByteWriter reset() {
    size = 0;
    return this;
  }

  public byte[] toByteArray() {
    return Arrays.copyOf(buffer, size);
  }

  /**
   * Returns the content, without a copy if it fills the buffer. The writer must not be used again.
   */
  public byte[] takeBytes() {
    return size == buffer.length ? buffer : toByteArray();
  }

  /** Extends the content by {@code length} bytes and returns their offset. */
  private int reserveBytes(int length) {
    int offset = size;
    if (length > buffer.length - offset) {
      growBuffer(length);
    }
    size = offset + length;
    return offset;
  }

  private void growBuffer(int length) {
    // The margin holds the few fields that follow a large array, without another doubling.
    int capacity = Math.addExact(size + GROWTH_MARGIN_BYTES, length);
    buffer = Arrays.copyOf(buffer, Math.max(capacity, 2 * buffer.length));
  }

  public ByteWriter writeUuid(UUID value) {
    return writeLong(value.getMostSignificantBits()).writeLong(value.getLeastSignificantBits());
  }
}
