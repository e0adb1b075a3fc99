package io.kestrel.core.api;

import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.Failure;
import io.kestrel.protocol.api.ServerFrame;
import io.kestrel.protocol.runtime.Diagnostics;
import java.util.ArrayDeque;
import java.util.Queue;

/** The sending side of one session, and the owner of its closed state. */
final class Outbox {
  /** Small answers ignore back-pressure, so a client that never reads is cut off by their count. */
  static final int MAX_UNREAD_FRAME_COUNT = 16_384;

  static final int MAX_UNWRITABLE_TICKS = 120;

  private final FrameSink sink;
  private final Diagnostics diagnostics;
  private final Queue<ServerFrame> deferredFrames = new ArrayDeque<>(1);
  private int unreadFrameCount;
  private int unwritableTicks;
  private boolean closed;

  Outbox(FrameSink sink, Diagnostics diagnostics) {
    this.sink = sink;
    this.diagnostics = diagnostics;
  }

  boolean isClosed() {
    return closed;
  }

  boolean isWritable() {
    return !closed && sink.isWritable();
  }

  void send(ServerFrame.Builder frame) {
    if (closed) {
      return;
    }
    unreadFrameCount = sink.isWritable() ? 0 : unreadFrameCount + 1;
    if (unreadFrameCount > MAX_UNREAD_FRAME_COUNT) {
      closeSlowConsumer();
    } else {
      while (!deferredFrames.isEmpty()) {
        sink.send(deferredFrames.remove());
      }
      sink.send(frame.build());
    }
  }

  /** Sends {@code frame} ahead of the next one, which is the next periodic state at the latest. */
  void sendDeferred(ServerFrame frame) {
    deferredFrames.add(frame);
  }

  void sendFailure(long callId, Failure failure) {
    diagnostics.countEvent("call_failed");
    send(ServerFrame.newBuilder().setCallId(callId).setFailure(failure));
  }

  void onWritable() {
    unwritableTicks = 0;
  }

  void onTicks(int tickCount) {
    unwritableTicks = sink.isWritable() ? 0 : unwritableTicks + tickCount;
    if (unwritableTicks > MAX_UNWRITABLE_TICKS) {
      closeSlowConsumer();
    }
  }

  void closeSlowConsumer() {
    closeWithFailure(ErrorCode.OVERLOADED, "the client does not read its frames; reconnect");
  }

  void closeWithFailure(ErrorCode code, String message) {
    if (!closed) {
      closed = true;
      diagnostics.recordRejection("session_closed", "code=%s: %s", code, message);
      sink.send(ServerFrame.newBuilder().setFailure(Failures.create(code, message)).build());
      sink.close();
    }
  }

  /** Reports that the transport has ended the stream. */
  void markClosed() {
    closed = true;
  }
}
