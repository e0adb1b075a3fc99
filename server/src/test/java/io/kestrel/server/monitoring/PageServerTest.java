package io.kestrel.server.monitoring;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.support.OpenFileLimit;
import io.kestrel.support.PageServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PageServerTest {
  private static final int READ_TIMEOUT_MILLIS = 30_000;

  @Test
  void answersWhileOtherClientsStallInsideTheirRequests() throws IOException {
    InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    List<Socket> sockets = new ArrayList<>();
    try (PageServer server = new PageServer(address, _ -> PageServer.Page.createText(200, "ok"))) {
      while (sockets.size() < 16) {
        sockets.add(sendText(server, "GET /liv"));
      }

      sockets.add(sendText(server, "GET /livez HTTP/1.0\r\n\r\n"));

      assertThat(new String(sockets.getLast().getInputStream().readAllBytes(), US_ASCII))
          .startsWith("HTTP/1.1 200")
          .endsWith("ok\n");
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void releasesTheConnectionsOfCallersThatLeaveBeforeTheResponse(boolean hasTruncatedBody)
      throws Exception {
    String requestEnd = hasTruncatedBody ? "Content-Length: 4\r\n\r\nab" : "\r\n";
    Semaphore requests = new Semaphore(0);
    Semaphore resets = new Semaphore(0);
    try (PageServer server =
        new PageServer(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            _ -> {
              requests.release();
              resets.acquireUninterruptibly();
              return PageServer.Page.createText(200, "ok");
            })) {
      for (int index = 0; index < 2 * OpenFileLimit.computePageConnectionLimit(); index++) {
        try (Socket socket = sendText(server, "GET /livez HTTP/1.1\r\nHost: a\r\n" + requestEnd)) {
          socket.setSoLinger(true, 0);
          assertThat(requests.tryAcquire(READ_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS))
              .as("request at index=%d is handled", index)
              .isTrue();
          if (hasTruncatedBody) {
            socket.shutdownOutput();
            resets.release();
            socket.getInputStream().readAllBytes();
            continue;
          }
        }
        resets.release();
      }
    }
  }

  private static Socket sendText(PageServer server, String text) throws IOException {
    Socket socket = new Socket(server.getAddress().getAddress(), server.getAddress().getPort());
    socket.setSoTimeout(READ_TIMEOUT_MILLIS);
    socket.getOutputStream().write(text.getBytes(US_ASCII));
    return socket;
  }
}
