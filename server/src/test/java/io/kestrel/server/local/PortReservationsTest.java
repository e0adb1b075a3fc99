package io.kestrel.server.local;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.membership.HostPort;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.Collections;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class PortReservationsTest {
  @Test
  void reservedPortStaysFreeWhileAnotherNetworkSearches() throws IOException {
    try (PortReservations owner = new PortReservations()) {
      int port = HostPort.parse(owner.reserveAddress()).port();
      try (PortReservations other = new PortReservations(Collections.nCopies(5_000, port))) {
        CompletableFuture<String> search = CompletableFuture.supplyAsync(other::reserveAddress);

        while (!search.isDone()) {
          new ServerSocket(port, 1, InetAddress.ofLiteral("127.0.0.1")).close();
        }

        assertThat(search.exceptionNow()).isInstanceOf(RunFailure.class);
      }
    }
  }
}
