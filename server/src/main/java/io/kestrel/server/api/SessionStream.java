package io.kestrel.server.api;

import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.Status;
import io.kestrel.core.api.Session;
import io.kestrel.core.api.SessionAcceptor;
import io.kestrel.core.api.call.CallMemory;
import io.kestrel.core.api.call.FrameSink;
import io.kestrel.core.api.session.HolderTable;
import io.kestrel.protocol.api.ClientFrame;
import io.kestrel.protocol.api.ServerFrame;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Connects one gRPC stream to its session. gRPC calls the listener on the connection's thread, and
 * all else runs on the API stage's thread. Calls are read only while the client reads its answers
 * and wastes few calls; otherwise the HTTP/2 window fills and stops the client.
 */
final class SessionStream extends ServerCall.Listener<ClientFrame> implements FrameSink {

  private static final int FRAMES_PER_REQUEST = 16;

  /** The end of a stream queues behind its unread frames. After this time they are dropped. */
  private static final long CLOSE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final CallWriter writer;
  private final SessionEventQueue events;
  private final ConnectionLimiter limiter;
  private final ConnectionLimiter.Connection connection;
  private @Nullable Session session;
  private String holderName = HolderTable.ANONYMOUS;
  private boolean isPaused;
  private volatile boolean isComplete;
  private int requestedFrameCount;
  private boolean ended;

  private SessionStream(
      ServerCall<ClientFrame, ServerFrame> call,
      SessionEventQueue events,
      ConnectionLimiter limiter,
      ConnectionLimiter.Connection connection) {
    this.limiter = limiter;
    this.connection = connection;
    this.events = events;
    this.writer = new CallWriter(call, connection, this::onWritable);
  }

  static ServerCall.Listener<ClientFrame> open(
      ServerCall<ClientFrame, ServerFrame> call,
      SessionAcceptor acceptor,
      SessionEventQueue events,
      ConnectionLimiter limiter) {
    ConnectionLimiter.Connection connection = limiter.findConnection(call.getAttributes());
    if (connection == null) {
      call.close(Status.UNAVAILABLE, new Metadata());
      return new ServerCall.Listener<>() {};
    }
    SessionStream stream = new SessionStream(call, events, limiter, connection);
    events.submitEvent(
        0,
        () -> {
          stream.session = acceptor.openSession(stream);
          // Never paused: a newcomer must not wait for what other anonymous sessions have wasted.
          stream.requestFrames();
        });
    return stream;
  }

  @Override
  public void onMessage(ClientFrame frame) {
    events.submitEvent(
        CallMemory.estimateBytes(frame),
        () -> {
          requestedFrameCount--;
          if (!ended) {
            notifySession(target -> target.onFrame(frame));
            updateHolder();
            resumeReading();
          }
        });
  }

  @Override
  public void onReady() {
    writer.onCallReady();
  }

  private void onWritable() {
    events.submitEvent(
        0,
        () -> {
          if (!ended) {
            notifySession(Session::onWritable);
            resumeReading();
          }
        });
  }

  @Override
  public void onHalfClose() {
    events.submitEvent(0, this::close);
  }

  @Override
  public void onCancel() {
    onComplete();
  }

  @Override
  public void onComplete() {
    isComplete = true;
    events.submitEvent(
        0,
        () -> {
          ended = true;
          notifySession(Session::close);
          setHolder(HolderTable.ANONYMOUS);
        });
  }

  @Override
  public void send(ServerFrame frame) {
    if (!ended) {
      writer.sendFrame(frame);
      // A revocation changes the holder without a call of the client.
      updateHolder();
      limiter.enforceBufferLimit();
    }
  }

  @Override
  public boolean isWritable() {
    return !ended && writer.isWritable();
  }

  @Override
  public void close() {
    if (!ended) {
      ended = true;
      writer.closeCall();
      events.scheduleEvent(
          CLOSE_TIMEOUT_NANOS,
          () -> {
            if (!isComplete) {
              connection.evictConnection("the client does not read the end of a closed session");
            }
          });
    }
  }

  private void updateHolder() {
    if (session != null) {
      setHolder(session.getHolderName());
    }
  }

  private void setHolder(String name) {
    if (!name.equals(holderName)) {
      connection.replaceHolder(holderName, name);
      holderName = name;
    }
  }

  private void resumeReading() {
    if (requestedFrameCount > 0 || isPaused || session == null || !isWritable()) {
      return;
    }
    long pauseNanos = session.getPauseNanos();
    if (pauseNanos == 0) {
      requestFrames();
    } else {
      isPaused = true;
      events.scheduleEvent(pauseNanos, this::requestFrames);
    }
  }

  private void requestFrames() {
    isPaused = false;
    requestedFrameCount = FRAMES_PER_REQUEST;
    writer.requestFrames(FRAMES_PER_REQUEST);
  }

  private void notifySession(Consumer<Session> event) {
    if (session != null) {
      event.accept(session);
    }
  }
}
