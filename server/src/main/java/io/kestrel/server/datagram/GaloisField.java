package io.kestrel.server.datagram;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;

/** Arithmetic in GF(256) on vectors that hold eight elements in each word, lowest byte first. */
final class GaloisField {
  /** The low terms of the field's polynomial, x^8 + x^4 + x^3 + x^2 + 1. */
  private static final long POLYNOMIAL = 0x1d;

  private static final long HIGH_BITS = 0x8080808080808080L;
  private static final int[] INVERSES = computeInverses();

  private GaloisField() {}

  static int invertElement(int element) {
    return INVERSES[element];
  }

  static int getElement(long[] vector, int index) {
    return (int) (vector[index / Long.BYTES] >>> (index % Long.BYTES * Byte.SIZE)) & 0xff;
  }

  /**
   * Returns the sum of each vector times its coefficient; short vectors are padded with zeros.
   * Horner's rule over the coefficients' bits needs only exclusive ors of whole words.
   */
  static long[] combineVectors(List<long[]> vectors, int... coefficients) {
    int wordCount = 0;
    for (long[] vector : vectors) {
      wordCount = Math.max(wordCount, vector.length);
    }
    long[] sum = new long[wordCount];
    for (int bit = Byte.SIZE - 1; bit >= 0; bit--) {
      for (int index = 0; index < wordCount; index++) {
        sum[index] = doubleElements(sum[index]);
      }
      for (int index = 0; index < vectors.size(); index++) {
        if (((coefficients[index] >> bit) & 1) != 0) {
          addVector(sum, vectors.get(index));
        }
      }
    }
    return sum;
  }

  static long[] toVector(byte[] bytes) {
    long[] vector = new long[Math.ceilDiv(bytes.length, Long.BYTES)];
    int wholeWordCount = bytes.length / Long.BYTES;
    ByteBuffer.wrap(bytes)
        .order(ByteOrder.LITTLE_ENDIAN)
        .asLongBuffer()
        .get(vector, 0, wholeWordCount);
    for (int index = wholeWordCount * Long.BYTES; index < bytes.length; index++) {
      vector[wholeWordCount] |= (bytes[index] & 0xffL) << (index % Long.BYTES * Byte.SIZE);
    }
    return vector;
  }

  static byte[] toBytes(long[] vector) {
    byte[] bytes = new byte[vector.length * Long.BYTES];
    ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).asLongBuffer().put(vector);
    return bytes;
  }

  private static void addVector(long[] sum, long[] vector) {
    for (int index = 0; index < vector.length; index++) {
      sum[index] ^= vector[index];
    }
  }

  private static long doubleElements(long word) {
    return ((word & ~HIGH_BITS) << 1) ^ (((word & HIGH_BITS) >>> 7) * POLYNOMIAL);
  }

  private static int[] computeInverses() {
    int[] powers = new int[256];
    powers[0] = 1;
    for (int exponent = 1; exponent < powers.length; exponent++) {
      powers[exponent] = (int) doubleElements(powers[exponent - 1]);
    }
    int[] inverses = new int[256];
    for (int exponent = 0; exponent < powers.length; exponent++) {
      inverses[powers[exponent]] = powers[255 - exponent];
    }
    return inverses;
  }
}
