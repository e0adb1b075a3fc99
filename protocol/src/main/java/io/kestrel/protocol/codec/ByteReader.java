package io.kestrel.protocol.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads untrusted bytes in the format of {@link ByteWriter}. It accepts only canonical encodings,
 * checks each length before allocating, and fails only with {@link DecodeException}. Not
 * thread-safe.
 */
public final class ByteReader {
  private final byte[] buffer;
  private final int limit;
  private int offset;

  public ByteReader(byte[] bytes) {
    this(bytes, 0, bytes.length);
  }

  public ByteReader(byte[] bytes, int offset, int length) {
    this.buffer = bytes;
    this.offset = Objects.checkFromIndexSize(offset, length, bytes.length);
    this.limit = offset + length;
  }

  /** Decodes one value that must occupy all of {@code bytes}. */
  public static <T> T decode(byte[] bytes, Function<ByteReader, T> decoder) {
    ByteReader reader = new ByteReader(bytes);
    T value = decoder.apply(reader);
    reader.expectEnd();
    return value;
  }

  /** Reads an unsigned 8-bit value. */
  public int readByte() {
    return buffer[consumeBytes(1)] & 0xFF;
  }

  /** Reads an unsigned 16-bit value. */
  public int readShort() {
    return (readByte() << 8) | readByte();
  }

  public int readInt() {
    return BigEndian.getInt(buffer, consumeBytes(Integer.BYTES));
  }

  public long readLong() {
    return BigEndian.getLong(buffer, consumeBytes(Long.BYTES));
  }

  public int readNonNegativeInt(String name) {
    return (int) requireNonNegative(name, readInt());
  }

  public long readNonNegativeLong(String name) {
    return requireNonNegative(name, readLong());
  }

  /** Reads the shortest LEB128 encoding of a non-negative value. */
  public long readVarLong() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE - 1; shift += 7) {
      int nextByte = readByte();
      value |= (long) (nextByte & 0x7F) << shift;
      if (nextByte < 0x80) {
        if (nextByte == 0 && shift > 0) {
          throw createException("varint ends in a zero byte, expected the shortest encoding");
        }
        return value;
      }
    }
    throw createException("varint exceeds 63 bits");
  }

  public boolean readBoolean() {
    return requireAtMost("boolean", readByte(), 1) == 1;
  }

  public <E extends Enum<E>> E readEnum(E[] values) {
    int ordinal = readByte();
    if (ordinal >= values.length) {
      String typeName = values.getClass().getComponentType().getSimpleName();
      throw createException(typeName + " ordinal=" + ordinal + ", expected below " + values.length);
    }
    return values[ordinal];
  }

  public byte[] readRaw(int length) {
    int start = consumeBytes(length);
    return Arrays.copyOfRange(buffer, start, start + length);
  }

  public void skip(int length) {
    consumeBytes(length);
  }

  public byte[] readBytes(int maxLength) {
    return readRaw(requireAtMost("length", readInt(), maxLength));
  }

  /** Reads well-formed UTF-8 of at most {@code maxLength} bytes. */
  public String readString(int maxLength) {
    int length = requireAtMost("string length", readShort(), maxLength);
    ByteBuffer bytes = ByteBuffer.wrap(buffer, consumeBytes(length), length);
    try {
      return UTF_8.newDecoder().decode(bytes).toString();
    } catch (CharacterCodingException exception) {
      throw createException("string is not valid UTF-8: " + exception.getMessage());
    }
  }

  /** Reads an immutable list. Each element occupies at least one byte. */
  public <T> List<T> readList(int maxCount, Function<ByteReader, T> decoder) {
    int count = requireAtMost("count", readInt(), Math.min(maxCount, getRemaining()));
    List<T> values = new ArrayList<>(count);
    for (int index = 0; index < count; index++) {
      values.add(decoder.apply(this));
    }
    return List.copyOf(values);
  }

  public <T> @Nullable T readOptional(Function<ByteReader, T> decoder) {
    return readBoolean() ? decoder.apply(this) : null;
  }

  /** Runs a decoder whose constructor rejects values with {@link IllegalArgumentException}. */
  public <T> T readValidated(Supplier<T> decoder) {
    try {
      return decoder.get();
    } catch (IllegalArgumentException exception) {
      throw createException(String.valueOf(exception.getMessage()));
    }
  }

  /** Reads a one-byte format version and rejects any but {@code expectedVersion}. */
  public void expectVersion(String formatName, int expectedVersion) {
    int version = readByte();
    if (version != expectedVersion) {
      throw createException(
          formatName + " version=" + version + ", expected version=" + expectedVersion);
    }
  }

  /** Reads the version byte of a format whose versions from 1 to {@code maxVersion} are decoded. */
  public int readVersion(String formatName, int maxVersion) {
    int version = readByte();
    if (version < 1 || version > maxVersion) {
      throw createException(formatName + " version=" + version + ", expected 1 to " + maxVersion);
    }
    return version;
  }

  public void expectEnd() {
    if (offset != limit) {
      throw createException(getRemaining() + " trailing bytes, expected the end of the input");
    }
  }

  /** Returns the index in {@link #getBuffer} of the next byte. */
  public int getOffset() {
    return offset;
  }

  public int getRemaining() {
    return limit - offset;
  }

  public byte[] getBuffer() {
    return buffer;
  }

  /** Advances by {@code length} bytes and returns their offset. */
  private int consumeBytes(int length) {
    int start = offset;
    if (length < 0 || length > limit - start) {
      throw createException("field length=" + length + ", remaining bytes=" + getRemaining());
    }
    offset = start + length;
    return start;
  }

  private long requireNonNegative(String name, long value) {
    if (value < 0) {
      throw createException(name + "=" + value + ", expected a non-negative value");
    }
    return value;
  }

  private int requireAtMost(String name, int value, int maximum) {
    if (value < 0 || value > maximum) {
      throw createException(name + "=" + value + ", expected 0 to " + maximum);
    }
    return value;
  }

  private DecodeException createException(String reason) {
    return new DecodeException(reason + " (offset=" + offset + ")");
  }

  /** Reads a UUID's 16 bytes, in the order of its text. */
  public UUID readUuid() {
    return new UUID(readLong(), readLong());
  }
}
