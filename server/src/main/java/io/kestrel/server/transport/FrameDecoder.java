package io.kestrel.server.transport;

import io.kestrel.core.runtime.Topic;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.CorruptedFrameException;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Splits a byte stream into messages, copying each byte once, into its message's array. */
final class FrameDecoder {
  private static final Topic[] TOPICS = Topic.values();

  private final TrafficClass trafficClass;
  private final BiConsumer<Topic, byte[]> consumer;

  private int header;
  private int headerOffset;
  private byte @Nullable [] message;
  private int messageOffset;

  FrameDecoder(TrafficClass trafficClass, BiConsumer<Topic, byte[]> consumer) {
    this.trafficClass = trafficClass;
    this.consumer = consumer;
  }

  /**
   * Consumes all of {@code input}, and returns the number of headers in it, with keepalives.
   *
   * @throws CorruptedFrameException if a header is invalid; the stream is then unusable
   */
  int decode(ByteBuf input, int maxMessageBytes) {
    int headerCount = 0;
    while (input.isReadable()) {
      if (message == null) {
        readHeaderByte(input.readUnsignedByte(), maxMessageBytes);
        headerCount += headerOffset == 0 ? 1 : 0;
      }
      if (message != null) {
        readMessageBytes(input, message);
      }
    }
    return headerCount;
  }

  private void readHeaderByte(int value, int maxMessageBytes) {
    header = header << Byte.SIZE | value;
    headerOffset = (headerOffset + 1) % FrameFormat.HEADER_BYTES;
    if (headerOffset != 0 || header == FrameFormat.KEEPALIVE_HEADER) {
      return;
    }
    int topicCode = FrameFormat.getTopicCode(header);
    if (topicCode >= TOPICS.length || !trafficClass.carriesTopic(TOPICS[topicCode])) {
      throw new CorruptedFrameException(
          "topic=%d, expected a topic of %s".formatted(topicCode, trafficClass.getProtocolName()));
    }
    int messageBytes = FrameFormat.getMessageBytes(header);
    if (messageBytes > maxMessageBytes) {
      throw new CorruptedFrameException(
          "messageBytes=%d, expected at most %d".formatted(messageBytes, maxMessageBytes));
    }
    message = new byte[messageBytes];
    messageOffset = 0;
  }

  private void readMessageBytes(ByteBuf input, byte[] destination) {
    int length = Math.min(input.readableBytes(), destination.length - messageOffset);
    input.readBytes(destination, messageOffset, length);
    messageOffset += length;
    if (messageOffset == destination.length) {
      message = null;
      consumer.accept(TOPICS[FrameFormat.getTopicCode(header)], destination);
    }
  }
}
