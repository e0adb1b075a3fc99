package io.kestrel.core.api.call;

import io.kestrel.protocol.api.ClientFrame;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.Failure;
import io.kestrel.protocol.api.ServerFrame;
import io.kestrel.protocol.runtime.Diagnostics;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.function.BooleanSupplier;

/** The sending side of one session, and the owner of its closed state. */
public final class Outbox {
  /** Small answers ignore back-pressure, so a client that never reads is cut off by their count. */
  static final int MAX_UNREAD_FRAME_COUNT = 16_384;

  static final int MAX_UNWRITABLE_TICKS = 120;

  /** The limit of a session whose principals are all suspended or revoked, or that has none. */
  static final int MAX_INACTIVE_UNWRITABLE_TICKS = 12;

  private static final int MAX_DEFERRED_FRAME_COUNT = 4;

  private final FrameSink sink;
  private final Diagnostics diagnostics;
  private final Queue<ServerFrame> deferredFrames = new ArrayDeque<>(1);
  private final List<Runnable> writableListeners = new ArrayList<>(0);
  private int failureCount;
  private int unreadFrameCount;
  private int unwritableTicks;
  private boolean closed;

  public Outbox(FrameSink sink, Diagnostics diagnostics) {
    this.sink = sink;
    this.diagnostics = diagnostics;
  }

  public boolean isClosed() {
    return closed;
  }

  public boolean isWritable() {
    return !closed && sink.isWritable();
  }

  public void send(ServerFrame.Builder frame) {
    send(frame, /* sendsDeferredFrames= */ true);
  }

  public void send(ServerFrame.Builder frame, boolean sendsDeferredFrames) {
    if (closed) {
      return;
    }
    unreadFrameCount = sink.isWritable() ? 0 : unreadFrameCount + 1;
    if (unreadFrameCount > MAX_UNREAD_FRAME_COUNT) {
      closeSlowConsumer();
    } else {
      while (sendsDeferredFrames && !deferredFrames.isEmpty()) {
        sink.send(deferredFrames.remove());
      }
      sink.send(frame.build());
    }
  }

  /**
   * Sends {@code frame} ahead of the next one. Beyond a limit, the oldest such frame is dropped.
   */
  public void sendDeferred(ServerFrame frame) {
    if (deferredFrames.size() == MAX_DEFERRED_FRAME_COUNT) {
      deferredFrames.remove();
    }
    deferredFrames.add(frame);
  }

  public void sendFailure(long callId, Failure failure) {
    if (closed) {
      return;
    }
    failureCount++;
    diagnostics.countEvent("call_failed");
    send(ServerFrame.newBuilder().setCallId(callId).setFailure(failure));
  }

  void recordDefect(ClientFrame.CallCase callCase, RuntimeException exception) {
    diagnostics.recordRejection(
        "call_defect",
        "call=%s: %s at %s",
        callCase,
        exception,
        Arrays.asList(exception.getStackTrace()));
  }

  /** Returns how many calls have failed since the last call of this method. */
  public int takeFailureCount() {
    int count = failureCount;
    failureCount = 0;
    return count;
  }

  /** Runs {@code listener} once the backlog is read, and never if the session closes first. */
  void awaitWritable(Runnable listener) {
    if (!closed) {
      writableListeners.add(listener);
    }
  }

  public void onWritable() {
    unwritableTicks = 0;
    List<Runnable> listeners = List.copyOf(writableListeners);
    writableListeners.clear();
    listeners.forEach(Runnable::run);
  }

  public void onTicks(int tickCount, BooleanSupplier hasActivePrincipal) {
    unwritableTicks = sink.isWritable() ? 0 : unwritableTicks + tickCount;
    if (unwritableTicks > MAX_UNWRITABLE_TICKS
        || (unwritableTicks > MAX_INACTIVE_UNWRITABLE_TICKS
            && !hasActivePrincipal.getAsBoolean())) {
      closeSlowConsumer();
    }
  }

  public void closeSlowConsumer() {
    closeWithFailure(ErrorCode.OVERLOADED, "the client does not read its frames; reconnect");
  }

  public void closeWithFailure(ErrorCode code, String message) {
    if (!closed) {
      closed = true;
      diagnostics.recordRejection("session_closed", "code=%s: %s", code, message);
      sink.send(ServerFrame.newBuilder().setFailure(Failures.create(code, message)).build());
      sink.close();
    }
  }

  /** Reports that the transport has ended the stream. */
  public void markClosed() {
    closed = true;
  }
}
