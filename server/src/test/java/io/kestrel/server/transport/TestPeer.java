package io.kestrel.server.transport;

import io.kestrel.core.runtime.DeliveryMode;
import io.kestrel.core.runtime.NetworkListener;
import io.kestrel.core.runtime.Topic;
import io.kestrel.protocol.crypto.Ed25519;
import io.kestrel.protocol.crypto.PrivateKey;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.server.RecordingDiagnostics;
import io.kestrel.server.runtime.EventLoops;
import io.kestrel.server.runtime.ReplicaThread;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;

/** A transport on a loopback port, with a listener that records its events. */
final class TestPeer implements NetworkListener, AutoCloseable {
  record Received(PublicKey sender, Topic topic, byte[] message) {}

  final PrivateKey privateKey;
  final PublicKey key;
  final int port;
  final EventLoops loops = new EventLoops();
  final ReplicaThread thread = new ReplicaThread(loops.getReplicaLoop());
  final RecordingDiagnostics diagnostics = new RecordingDiagnostics();
  final NettyNetwork network;
  final Map<PublicKey, String> addresses = new ConcurrentHashMap<>();
  final BlockingQueue<Received> received = new LinkedBlockingQueue<>();
  final BlockingQueue<PublicKey> connected = new LinkedBlockingQueue<>();
  final BlockingQueue<PublicKey> disconnected = new LinkedBlockingQueue<>();

  volatile DeliveryMode exchangeMode = DeliveryMode.ORDERED;
  volatile Runnable messageListener = () -> {};

  TestPeer(SigningContext signing, PrivateKey privateKey, int port, TransportLimits limits)
      throws IOException {
    this.privateKey = privateKey;
    key = Ed25519.INSTANCE.derivePublicKey(privateKey);
    network =
        new NettyNetwork(loops, thread, new TlsContexts(signing, privateKey), diagnostics, limits);
    this.port = network.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
    thread.execute(() -> network.start(this));
  }

  String getAddress() {
    return "localhost:" + port;
  }

  void addAddressOf(TestPeer peer) {
    addresses.put(peer.key, peer.getAddress());
  }

  void send(TestPeer receiver, Topic topic, byte... message) {
    thread.execute(() -> network.send(receiver.key, topic, message));
  }

  @Override
  public void onMessage(PublicKey peer, Topic topic, byte[] message) {
    received.add(new Received(peer, topic, message));
    messageListener.run();
  }

  @Override
  public void onConnected(PublicKey peer) {
    connected.add(peer);
  }

  @Override
  public void onDisconnected(PublicKey peer) {
    disconnected.add(peer);
  }

  @Override
  public String findAddress(PublicKey peer) {
    return addresses.get(peer);
  }

  @Override
  public DeliveryMode selectDeliveryMode(PublicKey peer, Topic topic, byte[] message) {
    return topic == Topic.EXCHANGE ? exchangeMode : DeliveryMode.ORDERED;
  }

  @Override
  public void close() {
    thread.stop();
    loops.close();
  }
}
