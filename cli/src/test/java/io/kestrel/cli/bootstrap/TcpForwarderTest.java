package io.kestrel.cli.bootstrap;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.server.local.PortReservations;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class TcpForwarderTest {
  private static final InetAddress LOOPBACK = InetAddress.ofLiteral("127.0.0.1");

  @Test
  void skipsADeadTargetAndClosesTheOldestConnectionAtItsLimit() throws IOException {
    List<Socket> sockets = new ArrayList<>();
    try (PortReservations ports = new PortReservations();
        ServerSocket target = new ServerSocket(0, 1, LOOPBACK)) {
      List<String> addresses =
          List.of(ports.reserveAddress(), "127.0.0.1:" + target.getLocalPort());
      try (TcpForwarder forwarder =
          new TcpForwarder(new InetSocketAddress(LOOPBACK, 0), () -> addresses)) {
        for (int index = 0; index <= TcpForwarder.MAX_CONNECTION_COUNT; index++) {
          Socket client = new Socket(LOOPBACK, forwarder.getPort());
          sockets.add(client);
          sockets.add(target.accept());
          client.getOutputStream().write(7);
          sockets.getLast().getOutputStream().write(sockets.getLast().getInputStream().read() + 1);
          assertThat(client.getInputStream().read()).isEqualTo(8);
        }

        assertThat(sockets.getFirst().getInputStream().read()).isEqualTo(-1);
      }
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  @Test
  void reachesATargetAtTheSecondAddressOfItsName() throws Exception {
    InetAddress[] ipAddresses = {InetAddress.ofLiteral("127.0.0.2"), LOOPBACK};
    try (ServerSocket listener = new ServerSocket(0, 1, LOOPBACK);
        Socket client = new Socket(LOOPBACK, listener.getLocalPort());
        Socket accepted = listener.accept()) {
      listener.setSoTimeout(20_000);
      client.getOutputStream().write(1);
      List<String> names = List.of("replica.test:" + listener.getLocalPort());
      FutureTask<Socket> connection =
          new FutureTask<>(
              () -> TargetConnector.connectToTarget(accepted, names, _ -> ipAddresses));
      Thread.startVirtualThread(connection);

      try (Socket target = listener.accept()) {
        target.getOutputStream().write(2);

        assertThat(target.getInputStream().read()).isEqualTo(1);
        connection.get().close();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void triesAnotherTargetIfOneEndsTheConnectionWithoutAnAnswer(boolean isReset) throws IOException {
    try (ServerSocket target = new ServerSocket(0, 2, LOOPBACK);
        TcpForwarder forwarder =
            new TcpForwarder(
                new InetSocketAddress(LOOPBACK, 0),
                () -> Collections.nCopies(2, "127.0.0.1:" + target.getLocalPort()));
        Socket client = new Socket(LOOPBACK, forwarder.getPort())) {
      client.getOutputStream().write(1);
      try (Socket broken = target.accept()) {
        assertThat(broken.getInputStream().read()).isEqualTo(1);
        broken.setSoLinger(isReset, 0);
      }
      Thread.startVirtualThread(() -> echoConnections(target));

      assertThat(client.getInputStream().read()).isEqualTo(1);
    }
  }

  private static void echoConnections(ServerSocket listener) {
    while (!listener.isClosed()) {
      try (Socket connection = listener.accept()) {
        connection.getInputStream().transferTo(connection.getOutputStream());
      } catch (IOException _) {
        // The forwarder's attempt has timed out, or the test has ended.
      }
    }
  }

  @Test
  void repeatsTheFirstBytesToAnotherTargetIfOneAcceptsAndStaysSilent() throws IOException {
    try (ServerSocket target = new ServerSocket(0, 2, LOOPBACK);
        TcpForwarder forwarder =
            new TcpForwarder(
                new InetSocketAddress(LOOPBACK, 0),
                () -> Collections.nCopies(2, "127.0.0.1:" + target.getLocalPort()));
        Socket client = new Socket(LOOPBACK, forwarder.getPort());
        Socket silent = target.accept()) {
      target.setSoTimeout(20_000);
      client.getOutputStream().write(1);
      assertThat(silent.getInputStream().read()).isEqualTo(1);
      client.getOutputStream().write(2);

      // Only the third attempt has no response timeout that a slow test could miss.
      try (Socket secondSilent = target.accept();
          Socket responsive = target.accept()) {
        assertThat(secondSilent.getInputStream().read()).isEqualTo(1);
        assertThat(responsive.getInputStream().readNBytes(2)).containsExactly(1, 2);
        responsive.getOutputStream().write(new byte[] {3, 4});

        assertThat(client.getInputStream().readNBytes(2)).containsExactly(3, 4);
      }
    }
  }
}
