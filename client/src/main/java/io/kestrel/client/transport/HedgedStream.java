package io.kestrel.client.transport;

import io.kestrel.protocol.api.ClientFrame;
import io.kestrel.protocol.api.ServerFrame;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.runtime.Cancellable;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A stream to a host name. gRPC dials its addresses in turn, and no single timeout suits both a
 * slow link and an address that drops packets. So an unanswered dial gets a hedge with a short
 * timeout, and the first of the two that delivers a frame is kept.
 */
final class HedgedStream implements FrameStream {
  private static final long HEDGE_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final Scheduler scheduler;
  private final FrameListener listener;
  private final Function<FrameListener, FrameStream> dialHedge;
  private Dial primary;
  private @Nullable Dial hedge;
  private @Nullable Cancellable timer;

  HedgedStream(
      Scheduler scheduler,
      FrameListener listener,
      Function<FrameListener, FrameStream> dialPrimary,
      Function<FrameListener, FrameStream> dialHedge) {
    this.scheduler = scheduler;
    this.listener = listener;
    this.dialHedge = dialHedge;
    this.timer = scheduler.schedule(HEDGE_DELAY_NANOS, this::startHedge);
    this.primary = new Dial(dialPrimary);
  }

  private void startHedge() {
    hedge = new Dial(dialHedge);
  }

  private void stopHedging() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
    if (hedge != null) {
      hedge.stream.close();
      hedge = null;
    }
  }

  @Override
  public PublicKey getPeerIdentityKey() {
    return primary.stream.getPeerIdentityKey();
  }

  /** Requires that a frame has arrived. */
  @Override
  public void send(ClientFrame frame) {
    primary.stream.send(frame);
  }

  @Override
  public void close() {
    stopHedging();
    primary.stream.close();
  }

  private final class Dial implements FrameListener {
    private final FrameStream stream;

    Dial(Function<FrameListener, FrameStream> openStream) {
      this.stream = openStream.apply(this);
    }

    @Override
    public void onFrame(ServerFrame frame) {
      if (equals(hedge)) {
        hedge = primary;
        primary = this;
      }
      stopHedging();
      listener.onFrame(frame);
    }

    @Override
    public void onClosed(String reason) {
      if (equals(hedge)) {
        hedge = null;
        timer = scheduler.schedule(HEDGE_DELAY_NANOS, HedgedStream.this::startHedge);
      } else {
        stopHedging();
        listener.onClosed(reason);
      }
    }
  }
}
