package io.kestrel.server.api;

import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.Status;
import io.kestrel.core.api.FrameSink;
import io.kestrel.core.api.Session;
import io.kestrel.core.api.SessionAcceptor;
import io.kestrel.protocol.api.ClientFrame;
import io.kestrel.protocol.api.ServerFrame;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Connects one gRPC stream to its session. gRPC calls the listener on the connection's thread, and
 * all else runs on the replica thread. Calls are read only while the client reads its answers;
 * otherwise the HTTP/2 window fills and stops the client.
 */
final class SessionStream extends ServerCall.Listener<ClientFrame> implements FrameSink {
  private static final int MAX_UNSENT_BYTES = 1 << 20;
  private static final int FRAMES_PER_REQUEST = 16;

  private final ServerCall<ClientFrame, ServerFrame> call;
  private final SessionEventQueue events;
  private final ConnectionLimiter limiter;
  private @Nullable Session session;
  private boolean authenticated;
  private int requestedFrameCount;
  private boolean ended;

  private SessionStream(
      ServerCall<ClientFrame, ServerFrame> call,
      SessionEventQueue events,
      ConnectionLimiter limiter) {
    this.limiter = limiter;
    this.call = call;
    this.events = events;
  }

  static SessionStream open(
      ServerCall<ClientFrame, ServerFrame> call,
      SessionAcceptor acceptor,
      SessionEventQueue events,
      ConnectionLimiter limiter) {
    SessionStream stream = new SessionStream(call, events, limiter);
    call.setOnReadyThreshold(MAX_UNSENT_BYTES);
    call.sendHeaders(new Metadata());
    events.submitEvent(
        0,
        () -> {
          stream.session = acceptor.openSession(stream);
          stream.requestFrames();
        });
    return stream;
  }

  @Override
  public void onMessage(ClientFrame frame) {
    events.submitEvent(
        frame.getSerializedSize(),
        () -> {
          requestedFrameCount--;
          if (!ended) {
            notifySession(target -> deliverFrame(target, frame));
            requestFrames();
          }
        });
  }

  @Override
  public void onReady() {
    events.submitEvent(
        0,
        () -> {
          if (!ended) {
            notifySession(Session::onWritable);
            requestFrames();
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
    events.submitEvent(
        0,
        () -> {
          ended = true;
          notifySession(Session::close);
        });
  }

  @Override
  public void send(ServerFrame frame) {
    if (!ended) {
      call.sendMessage(frame);
    }
  }

  @Override
  public boolean isWritable() {
    return !ended && call.isReady();
  }

  @Override
  public void close() {
    if (!ended) {
      ended = true;
      call.close(Status.OK, new Metadata());
    }
  }

  private void deliverFrame(Session target, ClientFrame frame) {
    target.onFrame(frame);
    if (!authenticated && target.isAuthenticated()) {
      authenticated = true;
      limiter.markAuthenticated(call.getAttributes().get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR));
    }
  }

  private void requestFrames() {
    if (requestedFrameCount == 0 && isWritable()) {
      requestedFrameCount = FRAMES_PER_REQUEST;
      call.request(FRAMES_PER_REQUEST);
    }
  }

  private void notifySession(Consumer<Session> event) {
    if (session != null) {
      event.accept(session);
    }
  }
}
