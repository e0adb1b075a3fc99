package io.kestrel.testkit.forwarding;

import io.kestrel.core.api.call.FrameSink;
import io.kestrel.protocol.api.ServerFrame;

/** Passes every call on to another {@link FrameSink}. */
public abstract class ForwardingSink implements FrameSink {
  private final FrameSink delegate;

  protected ForwardingSink(FrameSink delegate) {
    this.delegate = delegate;
  }

  @Override
  public void send(ServerFrame frame) {
    delegate.send(frame);
  }

  @Override
  public boolean isWritable() {
    return delegate.isWritable();
  }

  @Override
  public void close() {
    delegate.close();
  }
}
