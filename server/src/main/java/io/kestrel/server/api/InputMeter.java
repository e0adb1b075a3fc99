package io.kestrel.server.api;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http2.Http2Connection;
import io.netty.handler.codec.http2.Http2ConnectionAdapter;
import io.netty.handler.codec.http2.Http2ConnectionDecoder;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameListenerDecorator;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Stream;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntSupplier;
import java.util.function.LongConsumer;

/**
 * Reports the memory of the input that gRPC has received on one connection and not delivered. gRPC
 * copies runs of small DATA frames to the heap, where {@link MeteredAllocator} does not see them.
 * Used on the connection's thread.
 */
final class InputMeter extends ChannelInboundHandlerAdapter {
  /** A gRPC message starts with a compression flag and its length. */
  private static final int PREFIX_BYTES = 1 + Integer.BYTES;

  /** The objects of a DATA frame that gRPC has not merged with its neighbors. */
  private static final int FRAME_OVERHEAD_BYTES = 128;

  private static final int MAX_UNMERGED_FRAME_COUNT = 1_000;
  private static final int HEADER_OVERHEAD_BYTES = 32;

  /** The limit on sessions bounds the usual headers. */
  private static final int MAX_UNCOUNTED_HEADER_BYTES = 768;

  private final LongConsumer addUsedBytes;
  private final Map<Integer, StreamInput> inputByStreamId = new HashMap<>(2);
  private boolean isListening;

  InputMeter(LongConsumer addUsedBytes) {
    this.addUsedBytes = addUsedBytes;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object plaintext) {
    if (!isListening) {
      // gRPC adds its HTTP/2 handler when the TLS handshake ends.
      addListeners(context.pipeline().get(Http2ConnectionHandler.class));
      isListening = true;
    }
    context.fireChannelRead(plaintext);
    measureStreams();
  }

  void measureStreams() {
    inputByStreamId.values().forEach(StreamInput::measureMemory);
  }

  private void addListeners(Http2ConnectionHandler handler) {
    Http2Connection connection = handler.connection();
    connection.addListener(
        new Http2ConnectionAdapter() {
          @Override
          public void onStreamActive(Http2Stream stream) {
            inputByStreamId.put(
                stream.id(),
                new StreamInput(() -> connection.local().flowController().unconsumedBytes(stream)));
          }

          @Override
          public void onStreamClosed(Http2Stream stream) {
            StreamInput input = inputByStreamId.remove(stream.id());
            if (input != null) {
              input.reportSize(0);
            }
          }
        });
    Http2ConnectionDecoder decoder = handler.decoder();
    decoder.frameListener(
        new Http2FrameListenerDecorator(decoder.frameListener()) {
          @Override
          public void onHeadersRead(
              ChannelHandlerContext context,
              int streamId,
              Http2Headers headers,
              int dependency,
              short weight,
              boolean exclusive,
              int padding,
              boolean endOfStream)
              throws Http2Exception {
            countHeaders(streamId, headers);
            super.onHeadersRead(
                context, streamId, headers, dependency, weight, exclusive, padding, endOfStream);
          }

          @Override
          public int onDataRead(
              ChannelHandlerContext context,
              int streamId,
              ByteBuf data,
              int padding,
              boolean endOfStream)
              throws Http2Exception {
            StreamInput input = inputByStreamId.get(streamId);
            if (input != null) {
              input.countFrame(data.duplicate());
            }
            return super.onDataRead(context, streamId, data, padding, endOfStream);
          }
        });
  }

  /** gRPC keeps some headers for as long as the stream lasts. */
  private void countHeaders(int streamId, Http2Headers headers) {
    StreamInput input = inputByStreamId.get(streamId);
    if (input != null) {
      headers.forEach(
          header ->
              input.headerBytes +=
                  header.getKey().length() + header.getValue().length() + HEADER_OVERHEAD_BYTES);
    }
  }

  private final class StreamInput {
    /** The input that waits for the session to request more calls. */
    private final IntSupplier getUnconsumedBytes;

    /** The received part of the newest message, or 0 if that is complete. */
    private long partialMessageBytes;

    private int declaredLength;

    // Since the stream last held nothing: one undelivered byte retains a whole merged array.
    private int peakUnconsumedBytes;
    private int frameCount;

    private long headerBytes;
    private long reportedBytes;

    StreamInput(IntSupplier getUnconsumedBytes) {
      this.getUnconsumedBytes = getUnconsumedBytes;
    }

    void countFrame(ByteBuf data) {
      frameCount = Math.min(frameCount + 1, MAX_UNMERGED_FRAME_COUNT);
      while (data.isReadable()) {
        if (partialMessageBytes < PREFIX_BYTES) {
          declaredLength = declaredLength << Byte.SIZE | data.readUnsignedByte();
          partialMessageBytes++;
        } else {
          int length = (int) Math.min(data.readableBytes(), getMissingBytes());
          data.skipBytes(length);
          partialMessageBytes += length;
        }
        if (getMissingBytes() == 0) {
          partialMessageBytes = 0;
        }
      }
    }

    private long getMissingBytes() {
      return PREFIX_BYTES + Integer.toUnsignedLong(declaredLength) - partialMessageBytes;
    }

    void measureMemory() {
      int unconsumedBytes = getUnconsumedBytes.getAsInt();
      peakUnconsumedBytes = Math.max(peakUnconsumedBytes, unconsumedBytes);
      if (unconsumedBytes == 0 && partialMessageBytes == 0) {
        peakUnconsumedBytes = 0;
        frameCount = 0;
      }
      reportSize(
          partialMessageBytes
              + peakUnconsumedBytes
              + (long) frameCount * FRAME_OVERHEAD_BYTES
              + Math.max(0, headerBytes - MAX_UNCOUNTED_HEADER_BYTES));
    }

    void reportSize(long sizeBytes) {
      addUsedBytes.accept(sizeBytes - reportedBytes);
      reportedBytes = sizeBytes;
    }
  }
}
