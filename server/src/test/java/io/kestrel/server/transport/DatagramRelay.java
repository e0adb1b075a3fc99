package io.kestrel.server.transport;

import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.SocketException;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;

/**
 * A loopback UDP port that passes on to a {@link TestPeer} what its rule makes of each datagram.
 */
final class DatagramRelay implements AutoCloseable {
  final Queue<byte[]> observed = new ConcurrentLinkedQueue<>();
  final AtomicInteger replyCount = new AtomicInteger();
  volatile Function<byte[], List<byte[]>> rule = List::of;

  private final DatagramSocket socket = new DatagramSocket(0, InetAddress.getLoopbackAddress());
  private volatile int targetPort;

  DatagramRelay(TestPeer target) throws SocketException {
    setTarget(target);
    Thread.ofPlatform().daemon().start(this::relayDatagrams);
  }

  void setTarget(TestPeer target) {
    targetPort = target.port;
  }

  String getAddress() {
    return "localhost:" + socket.getLocalPort();
  }

  void sendToTarget(byte[] datagram) throws IOException {
    socket.send(
        new DatagramPacket(datagram, datagram.length, socket.getLocalAddress(), targetPort));
  }

  @Override
  public void close() {
    socket.close();
  }

  private void relayDatagrams() {
    try {
      while (true) {
        DatagramPacket packet = new DatagramPacket(new byte[2_048], 2_048);
        socket.receive(packet);
        if (packet.getPort() == targetPort) {
          replyCount.incrementAndGet();
          continue;
        }
        byte[] datagram = Arrays.copyOf(packet.getData(), packet.getLength());
        observed.add(datagram);
        for (byte[] relayed : rule.apply(datagram)) {
          sendToTarget(relayed);
        }
      }
    } catch (IOException _) {
      // The test has closed the socket.
    }
  }
}
