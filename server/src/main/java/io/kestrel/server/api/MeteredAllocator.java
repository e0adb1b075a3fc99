package io.kestrel.server.api;

import io.netty.buffer.AbstractByteBufAllocator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.UnpooledDirectByteBuf;
import io.netty.util.internal.CleanableDirectBuffer;
import java.nio.ByteBuffer;
import java.util.function.LongConsumer;

/**
 * Takes one connection's buffers from a shared pool, and reports their size. With {@link
 * InputMeter}, that covers what TLS, HTTP/2 and gRPC hold for the connection, in both directions;
 * none of them reports its own.
 */
final class MeteredAllocator extends AbstractByteBufAllocator {
  /** Stands for the heap objects that accompany a queued buffer. */
  private static final int BUFFER_OVERHEAD_BYTES = 256;

  private static final ByteBuffer EMPTY = ByteBuffer.allocateDirect(0);

  private final ByteBufAllocator pool;
  private final LongConsumer addUsedBytes;

  /** Creates an allocator that calls {@code addUsedBytes} on any thread, negative for a release. */
  MeteredAllocator(ByteBufAllocator pool, LongConsumer addUsedBytes) {
    super(/* preferDirect= */ true);
    this.pool = pool;
    this.addUsedBytes = addUsedBytes;
  }

  @Override
  public boolean isDirectBufferPooled() {
    return true;
  }

  @Override
  protected ByteBuf newHeapBuffer(int initialCapacity, int maxCapacity) {
    return pool.heapBuffer(initialCapacity, maxCapacity);
  }

  @Override
  protected ByteBuf newDirectBuffer(int initialCapacity, int maxCapacity) {
    // Netty calls allocateDirectBuffer when a buffer is resized, but not from its constructor.
    return new UnpooledDirectByteBuf(this, EMPTY, maxCapacity) {
      @Override
      protected CleanableDirectBuffer allocateDirectBuffer(int capacity) {
        return new PooledMemory(pool.directBuffer(capacity, capacity));
      }
    }.capacity(initialCapacity);
  }

  private final class PooledMemory implements CleanableDirectBuffer {
    private final ByteBuf memory;
    private final ByteBuffer view;

    PooledMemory(ByteBuf memory) {
      this.memory = memory;
      this.view = memory.nioBuffer(0, memory.capacity());
      addUsedBytes.accept((long) memory.capacity() + BUFFER_OVERHEAD_BYTES);
    }

    @Override
    public ByteBuffer buffer() {
      return view;
    }

    @Override
    public boolean hasMemoryAddress() {
      return memory.hasMemoryAddress();
    }

    @Override
    public long memoryAddress() {
      return memory.memoryAddress();
    }

    @Override
    public void clean() {
      addUsedBytes.accept(-((long) memory.capacity() + BUFFER_OVERHEAD_BYTES));
      memory.release();
    }
  }
}
