package io.kestrel.client.transport;

import io.kestrel.protocol.api.ClientFrame;
import io.kestrel.protocol.crypto.PublicKey;
import java.util.concurrent.Executor;

/** A stream whose connection could not be attempted. It reports that like a refused connection. */
final class FailedStream implements FrameStream {
  private boolean isClosed;

  private FailedStream() {}

  static FailedStream open(Executor eventLoop, FrameListener listener, String reason) {
    FailedStream stream = new FailedStream();
    eventLoop.execute(
        () -> {
          if (!stream.isClosed) {
            listener.onClosed(reason);
          }
        });
    return stream;
  }

  @Override
  public PublicKey getPeerIdentityKey() {
    throw new IllegalStateException("the stream has no peer");
  }

  @Override
  public void send(ClientFrame frame) {}

  @Override
  public void close() {
    isClosed = true;
  }
}
