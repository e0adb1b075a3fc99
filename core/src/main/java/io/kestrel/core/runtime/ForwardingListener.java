package io.kestrel.core.runtime;

import io.kestrel.protocol.crypto.PublicKey;
import org.jspecify.annotations.Nullable;

/** Passes every call on to another {@link NetworkListener}. */
public abstract class ForwardingListener implements NetworkListener {
  private final NetworkListener delegate;

  protected ForwardingListener(NetworkListener delegate) {
    this.delegate = delegate;
  }

  @Override
  public void onMessage(PublicKey peer, Topic topic, byte[] message) {
    delegate.onMessage(peer, topic, message);
  }

  @Override
  public boolean isLocalPeer(PublicKey peer) {
    return delegate.isLocalPeer(peer);
  }

  @Override
  public boolean isLeader(PublicKey peer) {
    return delegate.isLeader(peer);
  }

  @Override
  public void onConnected(PublicKey peer) {
    delegate.onConnected(peer);
  }

  @Override
  public void onDisconnected(PublicKey peer) {
    delegate.onDisconnected(peer);
  }

  @Override
  public @Nullable String findAddress(PublicKey peer) {
    return delegate.findAddress(peer);
  }

  @Override
  public DeliveryMode selectDeliveryMode(PublicKey peer, Topic topic, byte[] message) {
    return delegate.selectDeliveryMode(peer, topic, message);
  }
}
