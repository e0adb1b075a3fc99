package io.kestrel.server.datagram;

import io.kestrel.core.runtime.Topic;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.DecodeException;
import io.kestrel.protocol.codec.Encodable;
import java.util.BitSet;

/** The plaintext of one datagram. Each direction of a session numbers its packets from 0. */
record Packet(long number, Body body) implements Encodable {
  /** With the session ID and the DTLS record, a datagram has at most 1,400 bytes. */
  static final int MAX_BYTES = 1_352;

  /**
   * A multiple of 8, so that a parity symbol is no longer than the longest source symbol may be.
   */
  static final int MAX_SYMBOL_BYTES = 1_336;

  /** How far a sender may be ahead of the first symbol that its receiver lacks. */
  static final int MAX_OUTSTANDING_SYMBOL_COUNT = 8_192;

  private static final long MAX_COUNTER = 1L << 35;

  private enum Type {
    SOURCE,
    PARITY,
    BEST_EFFORT,
    PROBE,
    FEEDBACK
  }

  sealed interface Body extends Encodable {}

  /** An encoded {@link Fragment}. A retransmission has the same {@code index}. */
  record Source(long index, byte[] symbol) implements Body {
    @Override
    public void encode(ByteWriter writer) {
      writer.writeEnum(Type.SOURCE).writeVarLong(index).writeRaw(symbol);
    }
  }

  /** The combination of {@code count} consecutive source symbols by one row of a Cauchy matrix. */
  record Parity(long firstIndex, int count, int row, byte[] symbol) implements Body {
    /** The rows and the columns each take half of the field's elements. */
    static final int MATRIX_SIZE = 128;

    static int computeCoefficient(int row, long symbolIndex) {
      return GaloisField.invertElement((MATRIX_SIZE + row) ^ (int) (symbolIndex % MATRIX_SIZE));
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.writeEnum(Type.PARITY).writeVarLong(firstIndex).writeVarLong(count);
      writer.writeVarLong(row).writeRaw(symbol);
    }
  }

  /** A whole message that no parity covers. */
  record BestEffort(Topic topic, byte[] message) implements Body {
    @Override
    public void encode(ByteWriter writer) {
      writer.writeEnum(Type.BEST_EFFORT).writeEnum(topic).writeRaw(message);
    }
  }

  /** Asks for feedback. The sender has abandoned the symbols below {@code firstIndex}. */
  record Probe(long firstIndex, int paddingBytes) implements Body {
    @Override
    public void encode(ByteWriter writer) {
      writer.writeEnum(Type.PROBE).writeVarLong(firstIndex).writeRaw(new byte[paddingBytes]);
    }
  }

  /**
   * The receiver's state. Its counts are totals, so lost feedback needs no repair.
   *
   * @param delayMicros the time since the packet with {@code highestNumber} arrived
   * @param gapCount the runs of consecutive packet numbers that were skipped
   * @param receivedSymbols bit i stands for the symbol at {@code firstMissingIndex} + i
   */
  record Feedback(
      long highestNumber,
      long delayMicros,
      long packetCount,
      long gapCount,
      long firstMissingIndex,
      BitSet receivedSymbols)
      implements Body {
    @Override
    public void encode(ByteWriter writer) {
      writer.writeEnum(Type.FEEDBACK).writeVarLong(highestNumber).writeVarLong(delayMicros);
      writer.writeVarLong(packetCount).writeVarLong(gapCount).writeVarLong(firstMissingIndex);
      writer.writeRaw(receivedSymbols.toByteArray());
    }
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeVarLong(number).write(body);
  }

  static Packet fromBytes(byte[] bytes) {
    ByteReader reader = new ByteReader(bytes);
    long number = readCounter(reader, "number");
    Body body =
        switch (reader.readEnum(Type.values())) {
          case SOURCE -> new Source(readCounter(reader, "index"), readRemainder(reader));
          case PARITY ->
              new Parity(
                  readCounter(reader, "firstIndex"),
                  (int) readAtMost(reader, "count", Parity.MATRIX_SIZE),
                  (int) readAtMost(reader, "row", Parity.MATRIX_SIZE - 1),
                  readRemainder(reader));
          case BEST_EFFORT ->
              new BestEffort(reader.readEnum(Topic.values()), readRemainder(reader));
          case PROBE -> new Probe(readCounter(reader, "firstIndex"), readRemainder(reader).length);
          case FEEDBACK ->
              new Feedback(
                  readCounter(reader, "highestNumber"),
                  readCounter(reader, "delayMicros"),
                  readCounter(reader, "packetCount"),
                  readCounter(reader, "gapCount"),
                  readCounter(reader, "firstMissingIndex"),
                  BitSet.valueOf(readRemainder(reader)));
        };
    return new Packet(number, body);
  }

  static long readCounter(ByteReader reader, String name) {
    return readAtMost(reader, name, MAX_COUNTER);
  }

  static long readAtMost(ByteReader reader, String name, long maxValue) {
    return requireAtMost(name, reader.readVarLong(), maxValue);
  }

  static long requireAtMost(String name, long value, long maxValue) {
    if (value < 0 || value > maxValue) {
      throw new DecodeException("%s=%d, expected 0 to %d".formatted(name, value, maxValue));
    }
    return value;
  }

  private static byte[] readRemainder(ByteReader reader) {
    return reader.readRaw(
        (int) requireAtMost("sizeBytes", reader.getRemaining(), MAX_SYMBOL_BYTES));
  }
}
