package io.kestrel.gateway;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.protocol.membership.HostPort;
import io.kestrel.server.local.PortReservations;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.regex.Matcher;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The server and the body limits on raw sockets, with a handler that answers a body's length. */
class HttpServerTest {
  private static final Duration LONG_TIMEOUT = Duration.ofMinutes(10);
  private static final String CHUNKED_HEAD =
      "POST / HTTP/1.1\r\nHost: gateway\r\nConnection: close\r\nTransfer-Encoding: chunked\r\n\r\n";

  private final PortReservations ports = new PortReservations();
  private final HostPort address = HostPort.parse(ports.reserveAddress());
  private final List<AutoCloseable> resources = new ArrayList<>(List.of(ports));
  private final BodyReader bodyReader = new BodyReader(LONG_TIMEOUT);
  private final Semaphore startedCalls = new Semaphore(0);
  private final Route route =
      Route.create(
          "POST",
          "/",
          call -> Response.createJson(200, bodyReader.parseBody(call, body -> body.length)));

  HttpServerTest() throws IOException {}

  @AfterEach
  void closeResources() throws Exception {
    for (AutoCloseable resource : resources.reversed()) {
      resource.close();
    }
  }

  @Test
  void readsManySmallChunkedBodiesAtOnce() throws Exception {
    startServer(LONG_TIMEOUT);
    List<Socket> sockets = new ArrayList<>();
    while (sockets.size() < 64) {
      sockets.add(sendText(CHUNKED_HEAD));
    }
    startedCalls.acquire(sockets.size());

    for (Socket socket : sockets) {
      socket.getOutputStream().write("2\r\n{}\r\n0\r\n\r\n".getBytes(US_ASCII));
      assertThat(readText(socket)).startsWith("HTTP/1.1 200").endsWith("\r\n2\n");
    }
  }

  /** More bodies than fit the limit together, so each must release its reservation. */
  @ParameterizedTest
  @CsvSource({"1024,1024", "1025,1025", "2097152,2097152", "2097153,too_large"})
  void readsChunkedBodyUpToTheLimit(int bodyBytes, String expectedText) throws IOException {
    startServer(LONG_TIMEOUT);
    String chunks = "%x\r\n%s\r\n0\r\n\r\n".formatted(bodyBytes, " ".repeat(bodyBytes));

    for (int count = 0; count < 17; count++) {
      assertThat(readText(sendText(CHUNKED_HEAD + chunks)))
          .startsWith(bodyBytes > HttpCall.MAX_BODY_BYTES ? "HTTP/1.1 413" : "HTTP/1.1 200")
          .contains(expectedText);
    }
  }

  @Test
  void parsesNoTruncatedOrInvalidBody() throws IOException {
    startServer(LONG_TIMEOUT);
    for (String request :
        List.of(
            CHUNKED_HEAD + "2\r\n{}\r\n",
            CHUNKED_HEAD + "2\r\n{}\r\nzz\r\n\r\n",
            CHUNKED_HEAD.replace("Transfer-Encoding: chunked", "Content-Length: 3") + "{}")) {
      Socket socket = sendText(request);
      socket.shutdownOutput();

      assertThat(readText(socket)).startsWith("HTTP/1.1 400");
    }
  }

  @Test
  void limitsTheNumberOfHeaderAndTrailerFields() throws IOException {
    startServer(LONG_TIMEOUT);
    String fields = "a:b\r\n".repeat(201);

    assertThat(readText(sendText(CHUNKED_HEAD.replace("Host", fields + "Host") + "0\r\n\r\n")))
        .startsWith("HTTP/1.1 431")
        .contains("\"code\":\"malformed\"", "over 200 header fields");
    assertThat(readText(sendText(CHUNKED_HEAD + "0\r\n" + fields + "\r\n")))
        .startsWith("HTTP/1.1 400");
  }

  @Test
  void closesConnectionWhoseRequestDoesNotEnd() throws IOException {
    startServer(Duration.ofMillis(200));
    List<Socket> sockets = List.of(sendText(""), sendText("POST / HT"), sendText(CHUNKED_HEAD));

    for (Socket socket : sockets) {
      // The end of the stream, or a reset if the server had not read the request.
      assertThatThrownBy(() -> socket.getInputStream().skipNBytes(1))
          .isInstanceOf(IOException.class);
    }
  }

  @Test
  void answersAWaitingCallAndThenClosesIfAProbeHasConsumedThePipelinedRequest() throws Exception {
    String request = "GET / HTTP/1.1\r\nHost: gateway\r\n\r\n";
    Semaphore responsePermits = new Semaphore(0);
    Semaphore interruptedCalls = new Semaphore(0);
    HttpServer server =
        new HttpServer(
            exchange -> {
              exchange.discardBody();
              exchange.interruptOnDisconnect();
              startedCalls.release();
              try {
                responsePermits.acquire();
              } catch (InterruptedException _) {
                interruptedCalls.release();
              }
              exchange.startResponse(200, 0).close();
            },
            LONG_TIMEOUT,
            LONG_TIMEOUT);
    resources.add(server);
    server.startListening(new InetSocketAddress(address.host(), address.port()), null);
    Socket pipelining = sendText(request);
    startedCalls.acquire();
    pipelining.getOutputStream().write(request.getBytes(US_ASCII));

    // Each abandoned call is noticed in a later pass, so a whole pass has probed the first call.
    for (int count = 0; count < 2; count++) {
      sendText(request).close();
      interruptedCalls.acquire();
    }
    responsePermits.release();

    assertThat(readText(pipelining)).containsOnlyOnce("HTTP/1.1 200").contains("Connection: close");
  }

  private void startServer(Duration requestTimeout) throws IOException {
    HttpServer server = new HttpServer(this::handleExchange, requestTimeout, LONG_TIMEOUT);
    resources.add(server);
    server.startListening(new InetSocketAddress(address.host(), address.port()), null);
  }

  private void handleExchange(HttpExchange exchange) throws IOException {
    Matcher pathMatch = route.pathPattern().matcher(exchange.getRawPath());
    startedCalls.release();
    Response response;
    try {
      response = route.handler().handleCall(new HttpCall(exchange, route, pathMatch));
    } catch (HttpError error) {
      response = error.toResponse();
    } catch (InterruptedException exception) {
      throw new IllegalStateException(exception);
    }
    exchange.discardBody();
    try (OutputStream output = exchange.startResponse(response.status(), response.body().length)) {
      output.write(response.body());
    }
  }

  private Socket sendText(String text) throws IOException {
    Socket socket = new Socket(address.host(), address.port());
    resources.add(socket);
    socket.getOutputStream().write(text.getBytes(US_ASCII));
    return socket;
  }

  private static String readText(Socket socket) throws IOException {
    return new String(socket.getInputStream().readAllBytes(), US_ASCII);
  }
}
