package io.kestrel.server.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.kestrel.server.RecordingDiagnostics;
import io.kestrel.server.local.PortReservations;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.nio.NioIoHandle;
import io.netty.channel.nio.NioIoHandler;
import java.lang.reflect.Proxy;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.ByteBuffer;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DatagramPortTest {
  private static final int TIMEOUT_SECONDS = 60;

  private final RecordingDiagnostics diagnostics = new RecordingDiagnostics();
  private final BlockingQueue<byte[]> receivedDatagrams = new LinkedBlockingQueue<>();

  private final class BoundPort implements AutoCloseable {
    final PortReservations ports = new PortReservations();
    final URI uri = URI.create("udp://" + ports.reserveAddress());
    final InetSocketAddress address = new InetSocketAddress(uri.getHost(), uri.getPort());
    final IoEventLoopGroup group;
    final IoEventLoop loop;
    final DatagramPort port;

    BoundPort(IoHandlerFactory handlers, DatagramPort.SocketFactory sockets) {
      group = new MultiThreadIoEventLoopGroup(1, handlers);
      loop = group.next();
      port = new DatagramPort(loop, sockets, diagnostics, receivedDatagrams::add);
      port.bind(address);
    }

    void stopLoop() {
      group
          .shutdownGracefully(0, TIMEOUT_SECONDS, TimeUnit.SECONDS)
          .awaitUninterruptibly(TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }

    @Override
    public void close() {
      stopLoop();
      ports.close();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void exchangesDatagramsAndReleasesItsAddressWithItsLoop(boolean usesEpoll) throws Exception {
    assumeTrue(!usesEpoll || Epoll.isAvailable());
    DatagramPort.SocketFactory sockets = usesEpoll ? EpollUdpSocket::new : NioUdpSocket::new;
    try (BoundPort bound =
            new BoundPort(
                usesEpoll ? EpollIoHandler.newFactory() : NioIoHandler.newFactory(), sockets);
        DatagramSocket peer = new DatagramSocket(0, bound.address.getAddress())) {
      for (int length : new int[] {0, 1_400, 5_000, 1}) {
        peer.send(new DatagramPacket(new byte[length], length, bound.address));
        assertThat(receivedDatagrams.poll(TIMEOUT_SECONDS, TimeUnit.SECONDS))
            .hasSize(Math.min(length, 2_048));
      }
      byte[] datagram = {1, 2, 3};
      bound.loop.execute(() -> bound.port.sendDatagram(datagram, bound.address));
      assertThat(receivedDatagrams.poll(TIMEOUT_SECONDS, TimeUnit.SECONDS)).isEqualTo(datagram);

      new DatagramPort(bound.loop, sockets, diagnostics, _ -> {}).bind(bound.address);
      assertThat(diagnostics.hasEvent("datagram_bind_failed")).isTrue();

      bound.stopLoop();
      try (DatagramSocket successor = new DatagramSocket(bound.address)) {
        assertThat(successor.isBound()).isTrue();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void socketReportsTheGrantedBufferSize(boolean usesEpoll) throws Exception {
    assumeTrue(!usesEpoll || Epoll.isAvailable());
    UdpSocket socket = usesEpoll ? new EpollUdpSocket(() -> {}) : new NioUdpSocket(() -> {});
    try (socket) {
      socket.bindAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 65_536);

      assertThat(socket.getBufferBytes()).isEqualTo(65_536);
    }
  }

  @ParameterizedTest
  @CsvSource({"212992,true", "4194304,false"})
  void reportsABufferThatTheKernelHasLowered(int grantedBytes, boolean isReported)
      throws Exception {
    try (var _ =
        new BoundPort(
            NioIoHandler.newFactory(), replaceSocketMethod("getBufferBytes", _ -> grantedBytes))) {
      assertThat(diagnostics.hasEvent("datagram_buffer_too_small")).isEqualTo(isReported);
    }
  }

  private static DatagramPort.SocketFactory replaceSocketMethod(
      String name, Function<Object[], Object> replacement) {
    return onReadable -> {
      UdpSocket socket = new NioUdpSocket(onReadable);
      return (UdpSocket)
          Proxy.newProxyInstance(
              UdpSocket.class.getClassLoader(),
              new Class<?>[] {UdpSocket.class, NioIoHandle.class},
              (_, method, arguments) ->
                  method.getName().equals(name)
                      ? replacement.apply(arguments)
                      : method.invoke(socket, arguments));
    };
  }

  @Test
  void keepsABoundedBacklogInOrderWhileTheSendBufferIsFull() throws Exception {
    AtomicBoolean isFull = new AtomicBoolean(true);
    BlockingQueue<Integer> sentNumbers = new LinkedBlockingQueue<>();
    DatagramPort.SocketFactory sockets =
        replaceSocketMethod(
            "trySendDatagram",
            arguments -> !isFull.get() && sentNumbers.add(((ByteBuffer) arguments[0]).getInt()));
    try (BoundPort bound = new BoundPort(NioIoHandler.newFactory(), sockets)) {
      bound.loop.execute(
          () -> {
            for (int number = 0; number <= DatagramPort.MAX_UNSENT_DATAGRAM_COUNT; number++) {
              bound.port.sendDatagram(
                  ByteBuffer.allocate(Integer.BYTES).putInt(number).array(), bound.address);
              isFull.set(false);
            }
          });
      for (int number = 0; number < DatagramPort.MAX_UNSENT_DATAGRAM_COUNT; number++) {
        assertThat(sentNumbers.poll(TIMEOUT_SECONDS, TimeUnit.SECONDS)).isEqualTo(number);
      }
      assertThat(diagnostics.getCount("peer_send_queue_full")).isEqualTo(1);
    }
  }
}
