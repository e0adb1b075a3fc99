package io.kestrel.protocol.crypto;

import io.kestrel.protocol.codec.ByteReader;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.HexFormat;

/** A SHA-256 digest. */
public final class Hash extends FixedBytes implements Comparable<Hash> {
  public static final int SIZE = 32;
  public static final Hash ZERO = new Hash(new byte[SIZE]);

  private Hash(byte[] bytes) {
    super("hash", bytes, SIZE);
  }

  public static Hash decode(ByteReader reader) {
    return new Hash(reader.readRaw(SIZE));
  }

  /** Copies {@code bytes}; throws IllegalArgumentException unless there are {@link #SIZE}. */
  public static Hash fromBytes(byte[] bytes) {
    return new Hash(bytes.clone());
  }

  /** Copies the hash at {@code offset} in {@code buffer}. */
  public static Hash copyFrom(byte[] buffer, int offset) {
    byte[] bytes = new byte[SIZE];
    System.arraycopy(buffer, offset, bytes, 0, SIZE);
    return new Hash(bytes);
  }

  public static Hash parseHex(String hex) {
    return new Hash(HexFormat.of().parseHex(hex));
  }

  public static Hash compute(Domain domain, byte[] bytes) {
    return compute(domain, bytes, 0, bytes.length);
  }

  /** Hashes the tag of {@code domain} followed by the given range of {@code bytes}. */
  public static Hash compute(Domain domain, byte[] bytes, int offset, int length) {
    MessageDigest digest = Sha256.getThreadDigest();
    digest.update(domain.getTag());
    digest.update(bytes, offset, length);
    return new Hash(digest.digest());
  }

  /**
   * Does what {@link #compute} does, and writes the hash to {@code output} at {@code outputOffset}.
   */
  public static void computeInto(
      Domain domain, byte[] bytes, int offset, int length, byte[] output, int outputOffset) {
    MessageDigest digest = Sha256.getThreadDigest();
    digest.update(domain.getTag());
    digest.update(bytes, offset, length);
    Sha256.finishDigest(digest, output, outputOffset);
  }

  @Override
  public int compareTo(Hash other) {
    return Arrays.compareUnsigned(bytes, other.bytes);
  }
}
