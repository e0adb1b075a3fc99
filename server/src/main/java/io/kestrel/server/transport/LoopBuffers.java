package io.kestrel.server.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.channel.RecvByteBufAllocator;
import java.nio.ByteBuffer;

/**
 * The buffers that all peer connections of one event loop share. Each holds its content only during
 * one read or write, so it stays in the processor's cache and needs no allocator. A write may occur
 * during a read.
 */
final class LoopBuffers {
  static final int MAX_WRITE_BYTES = 128 << 10;

  private static final int MAX_READ_BYTES = 32 << 10;

  /**
   * Exceeds the headers and tags of the records of one write, and the session tickets before the
   * first.
   */
  private static final int RECORD_OVERHEAD_BYTES = 4 << 10;

  /**
   * With one read per iteration, a loop that is short of CPU would receive less than a peer sends,
   * and fall ever further behind.
   */
  private static final int MAX_READS_PER_ITERATION = 16;

  private static final ThreadLocal<LoopBuffers> INSTANCES =
      ThreadLocal.withInitial(LoopBuffers::new);

  /** Two views of the same direct memory, with independent indexes. */
  record Buffer(ByteBuffer nioView, ByteBuf nettyView) {
    static Buffer allocate(int capacityBytes) {
      ByteBuffer memory = ByteBuffer.allocateDirect(capacityBytes);
      return new Buffer(memory, Unpooled.wrappedBuffer(memory.duplicate()));
    }
  }

  final Buffer inboundCiphertext = Buffer.allocate(MAX_READ_BYTES);
  final Buffer inboundPlaintext = Buffer.allocate(MAX_READ_BYTES);
  final Buffer outboundPlaintext = Buffer.allocate(MAX_WRITE_BYTES);
  final ByteBuffer outboundCiphertext =
      ByteBuffer.allocateDirect(MAX_WRITE_BYTES + RECORD_OVERHEAD_BYTES);

  private LoopBuffers() {}

  static LoopBuffers getForCurrentThread() {
    return INSTANCES.get();
  }

  /** Returns an allocator that makes a channel read into {@link #inboundCiphertext}. */
  static RecvByteBufAllocator createReceiveAllocator() {
    return new DefaultMaxMessagesRecvByteBufAllocator(MAX_READS_PER_ITERATION) {
      @Override
      public ExtendedHandle newHandle() {
        return new MaxMessageHandle() {
          @Override
          public int guess() {
            return MAX_READ_BYTES;
          }

          @Override
          public ByteBuf allocate(ByteBufAllocator allocator) {
            return getForCurrentThread().inboundCiphertext.nettyView().clear().retain();
          }
        };
      }
    };
  }
}
