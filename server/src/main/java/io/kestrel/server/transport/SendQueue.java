package io.kestrel.server.transport;

import io.kestrel.core.runtime.Topic;
import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import java.util.Set;

/**
 * One peer's unsent messages. They stay in the sender's arrays, which all receivers of a broadcast
 * share, until the socket has room. A slow peer therefore holds almost no memory of its own.
 */
final class SendQueue {
  private static final int MAX_MESSAGE_COUNT = 32_768;
  private static final int FRAME_OVERHEAD_BYTES = 48;

  private record Frame(Topic topic, byte[] message) {}

  private final ArrayDeque<Frame> frames = new ArrayDeque<>();

  private int sizeBytes;

  /** The bytes of the first frame that earlier chunks took: 0, or at least its header. */
  private int firstFrameOffset;

  /** Appends a message, or returns false if the queue would take over {@code maxMemoryBytes}. */
  boolean offer(Topic topic, byte[] message, int maxMemoryBytes) {
    int frameBytes = FrameFormat.HEADER_BYTES + message.length;
    if (frames.size() == MAX_MESSAGE_COUNT || getMemoryBytes() + frameBytes > maxMemoryBytes) {
      return false;
    }
    frames.add(new Frame(topic, message));
    sizeBytes += frameBytes;
    return true;
  }

  /**
   * Moves the next bytes of the stream to {@code chunk}, and returns it. It can end inside a
   * message.
   */
  ByteBuf takeChunk(ByteBuf chunk) {
    while (!frames.isEmpty()
        && chunk.isWritable(firstFrameOffset == 0 ? FrameFormat.HEADER_BYTES : 1)) {
      Frame frame = frames.getFirst();
      byte[] message = frame.message();
      if (firstFrameOffset == 0) {
        chunk.writeInt(FrameFormat.encodeHeader(frame.topic(), message.length));
        firstFrameOffset = FrameFormat.HEADER_BYTES;
      }
      int messageOffset = firstFrameOffset - FrameFormat.HEADER_BYTES;
      int length = Math.min(message.length - messageOffset, chunk.writableBytes());
      chunk.writeBytes(message, messageOffset, length);
      firstFrameOffset += length;
      if (messageOffset + length == message.length) {
        frames.removeFirst();
        sizeBytes -= firstFrameOffset;
        firstFrameOffset = 0;
      }
    }
    return chunk;
  }

  /** Starts the next chunk at a frame boundary, as another connection needs. */
  void rewindFirstFrame() {
    firstFrameOffset = 0;
  }

  void clear() {
    frames.clear();
    sizeBytes = 0;
    firstFrameOffset = 0;
  }

  boolean isEmpty() {
    return frames.isEmpty();
  }

  int getMemoryBytes() {
    return sizeBytes + frames.size() * FRAME_OVERHEAD_BYTES;
  }

  /**
   * Returns the memory apart from the arrays in {@code countedMessages}, and adds the others to it.
   */
  long measureUnsharedBytes(Set<byte[]> countedMessages) {
    long unsharedBytes = 0;
    for (Frame frame : frames) {
      unsharedBytes +=
          FRAME_OVERHEAD_BYTES
              + (countedMessages.add(frame.message()) ? frame.message().length : 0);
    }
    return unsharedBytes;
  }
}
