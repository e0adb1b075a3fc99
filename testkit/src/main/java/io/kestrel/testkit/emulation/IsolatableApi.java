package io.kestrel.testkit.emulation;

import io.kestrel.core.api.Session;
import io.kestrel.core.api.SessionAcceptor;
import io.kestrel.core.api.call.FrameSink;
import io.kestrel.protocol.api.ClientFrame;
import io.kestrel.protocol.api.ServerFrame;
import io.kestrel.testkit.forwarding.ForwardingSession;
import io.kestrel.testkit.forwarding.ForwardingSink;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Cuts a replica's client links. During the isolation its streams stay open and lose every frame.
 * They are closed when it ends, because a stream never skips frames. Used on the replica thread.
 */
public final class IsolatableApi implements SessionAcceptor {
  private final SessionAcceptor api;
  private final Set<FrameSink> openSinks = new LinkedHashSet<>();
  private boolean isIsolated;

  public IsolatableApi(SessionAcceptor api) {
    this.api = api;
  }

  public void setIsolated(boolean isolated) {
    if (isIsolated && !isolated) {
      List.copyOf(openSinks).forEach(FrameSink::close);
    }
    isIsolated = isolated;
  }

  @Override
  public Session openSession(FrameSink sink) {
    openSinks.add(sink);
    Session session = api.openSession(filterSink(sink));
    return new ForwardingSession(session) {
      @Override
      public void onFrame(ClientFrame frame) {
        if (!isIsolated) {
          session.onFrame(frame);
        }
      }

      @Override
      public void close() {
        openSinks.remove(sink);
        session.close();
      }
    };
  }

  private FrameSink filterSink(FrameSink sink) {
    return new ForwardingSink(sink) {
      @Override
      public void send(ServerFrame frame) {
        if (!isIsolated) {
          sink.send(frame);
        }
      }

      @Override
      public void close() {
        openSinks.remove(sink);
        sink.close();
      }
    };
  }
}
