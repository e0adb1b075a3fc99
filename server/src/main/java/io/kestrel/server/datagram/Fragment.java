package io.kestrel.server.datagram;

import io.kestrel.core.runtime.Topic;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import java.util.Arrays;

/** The part at {@code index} of a message whose last part is at {@code lastIndex}. */
record Fragment(long messageId, Topic topic, int index, int lastIndex, byte[] content)
    implements Encodable {
  static final int MAX_CONTENT_BYTES = Packet.MAX_SYMBOL_BYTES - 12;
  static final int MAX_COUNT_PER_MESSAGE = 1_600;

  /**
   * Splits {@code message} evenly, since parity is as long as the longest symbol that it covers.
   */
  static Fragment create(long messageId, Topic topic, byte[] message, int index) {
    int count = countFragments(message);
    int start = (int) ((long) message.length * index / count);
    int end = (int) ((long) message.length * (index + 1) / count);
    return new Fragment(
        messageId, topic, index, count - 1, Arrays.copyOfRange(message, start, end));
  }

  static int countFragments(byte[] message) {
    return Math.max(1, Math.ceilDiv(message.length, MAX_CONTENT_BYTES));
  }

  /** Ignores trailing bytes, with which a recovered symbol is padded. */
  static Fragment fromSymbol(byte[] symbol) {
    ByteReader reader = new ByteReader(symbol);
    long messageId = Packet.readCounter(reader, "messageId");
    Topic topic = reader.readEnum(Topic.values());
    int lastIndex = (int) Packet.readAtMost(reader, "lastIndex", MAX_COUNT_PER_MESSAGE - 1);
    int index = (int) Packet.readAtMost(reader, "index", lastIndex);
    int contentBytes = (int) Packet.readAtMost(reader, "contentBytes", MAX_CONTENT_BYTES);
    return new Fragment(messageId, topic, index, lastIndex, reader.readRaw(contentBytes));
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeVarLong(messageId).writeEnum(topic).writeVarLong(lastIndex).writeVarLong(index);
    writer.writeVarLong(content.length).writeRaw(content);
  }
}
