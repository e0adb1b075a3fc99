package io.kestrel.testkit.forwarding;

import io.kestrel.core.api.Session;
import io.kestrel.protocol.api.ClientFrame;

/** Passes every call on to another {@link Session}. */
public abstract class ForwardingSession implements Session {
  private final Session delegate;

  protected ForwardingSession(Session delegate) {
    this.delegate = delegate;
  }

  @Override
  public void onFrame(ClientFrame frame) {
    delegate.onFrame(frame);
  }

  @Override
  public String getHolderName() {
    return delegate.getHolderName();
  }

  @Override
  public long getPauseNanos() {
    return delegate.getPauseNanos();
  }

  @Override
  public void onWritable() {
    delegate.onWritable();
  }

  @Override
  public void close() {
    delegate.close();
  }
}
