package io.kestrel.testkit.emulation;

import io.kestrel.core.api.Session;
import io.kestrel.core.api.SessionAcceptor;
import io.kestrel.core.api.call.FrameSink;
import io.kestrel.protocol.api.ClientFrame;
import io.kestrel.protocol.api.ServerFrame;
import io.kestrel.testkit.forwarding.ForwardingSession;
import io.kestrel.testkit.forwarding.ForwardingSink;

/**
 * Cuts a replica's client links. During the isolation its streams stay open and lose every frame.
 * Each is closed at its first frame afterwards, because a stream never skips frames. Sessions run
 * on the API stage, and any one thread may set the isolation.
 */
public final class IsolatableApi implements SessionAcceptor {
  private final SessionAcceptor api;
  private volatile boolean isIsolated;

  public IsolatableApi(SessionAcceptor api) {
    this.api = api;
  }

  public void setIsolated(boolean isolated) {
    isIsolated = isolated;
  }

  @Override
  public Session openSession(FrameSink sink) {
    FilteredSink filtered = new FilteredSink(sink);
    Session session = api.openSession(filtered);
    return new ForwardingSession(session) {
      @Override
      public void onFrame(ClientFrame frame) {
        if (filtered.admitFrame()) {
          session.onFrame(frame);
        }
      }
    };
  }

  private final class FilteredSink extends ForwardingSink {
    private boolean hasLostFrame;

    FilteredSink(FrameSink sink) {
      super(sink);
    }

    @Override
    public void send(ServerFrame frame) {
      if (admitFrame()) {
        super.send(frame);
      }
    }

    boolean admitFrame() {
      if (isIsolated) {
        hasLostFrame = true;
      } else if (hasLostFrame) {
        close();
      }
      return !hasLostFrame;
    }
  }
}
