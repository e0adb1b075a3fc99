package io.kestrel.gateway;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.BankNetwork;
import io.kestrel.gateway.GatewayProcess.Reply;
import io.kestrel.server.local.Polling;
import io.kestrel.testkit.network.LocalReplica;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import javax.net.SocketFactory;
import org.junit.jupiter.api.Test;

/** Calls that wait, and callers that disconnect meanwhile. */
class WaitingCallTest extends GatewayTestBase {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  /** Permits 128 open reads, 512 connections and 256 submissions without a caller. */
  private static final String SMALL_HEAP = "-Xmx128m";

  WaitingCallTest() {
    super(List.of(BankNetwork.FIRST_REGION, BankNetwork.FIRST_REGION, BankNetwork.FIRST_REGION));
  }

  @Test
  void longPollsBlockNoOtherCallAndAllGetTheNextEntry() throws Exception {
    try (GatewayProcess server =
        new GatewayProcess(network.getProfileFile(2), List.of("--timeout=10s"), SMALL_HEAP)) {
      server.waitUntilReady();
      Reply first = server.sendPost("/v1/transfers", formatTransfer(UUID.randomUUID(), 200));
      assertThat(first.status()).isEqualTo(200);
      long endPosition =
          server.sendGet("/v1/feed?wait_seconds=30").getJson().path("next_position").longValue();
      List<Socket> polls = new ArrayList<>();
      while (polls.size() < 127) {
        polls.add(sendPoll(server, SocketFactory.getDefault(), endPosition));
      }

      // If the polls read the feed in turn, each round of them outlasts the gateway's timeout.
      for (int count = 0; count < 3; count++) {
        assertThat(server.sendGet("/v1/feed").getJson().path("entries")).hasSize(1);
        assertThat(server.sendGet("/v1/feed?from=" + endPosition).status()).isEqualTo(200);
      }
      polls.add(sendPoll(server, SocketFactory.getDefault(), endPosition));
      assertThat(server.sendGet("/v1/accounts/200/balance").status()).isEqualTo(200);

      UUID id = UUID.randomUUID();
      assertThat(server.sendPost("/v1/transfers", formatTransfer(id, 200)).status()).isEqualTo(200);
      for (Socket poll : polls) {
        try (poll) {
          assertThat(poll.getInputStream()).asString(US_ASCII).containsOnlyOnce(id.toString());
        }
      }
    }
  }

  @Test
  void cancelsTheLongPollsOfCallersThatHaveClosedTheirTlsConnections() throws Exception {
    SelfSignedIdentity identity = SelfSignedIdentity.createFiles(directory, "gateway");
    SocketFactory sockets =
        ((JdkSslContext)
                SslContextBuilder.forClient()
                    .sslProvider(SslProvider.JDK)
                    .trustManager(identity.certificateFile().toFile())
                    .build())
            .context()
            .getSocketFactory();
    List<String> options =
        List.of(
            "--tls-certificate=" + identity.certificateFile(), "--tls-key=" + identity.keyFile());
    try (GatewayProcess server = new GatewayProcess(network.getProfileFile(3), options)) {
      for (int count = 0; count < 5; count++) {
        sendPoll(server, sockets, 1 << 20).close();
      }

      waitForMetric(server, sockets, "responses_total{status=\"499\"} 5");
    }
  }

  @Test
  void submissionsOfDisconnectedCallersHoldNoConnectionAndArePaidOnce() throws Exception {
    SocketFactory sockets = SocketFactory.getDefault();
    try (GatewayProcess server =
        new GatewayProcess(network.getProfileFile(3), List.of("--timeout=2m"), SMALL_HEAP)) {
      server.waitUntilReady();
      String transfer = formatTransfer(UUID.randomUUID(), 300);
      List<LocalReplica> pausedReplicas = network.getReplicas().subList(0, 2);
      pausedReplicas.forEach(replica -> replica.setSuspended(true));
      try {
        for (int count = 0; count < 300; count++) {
          sendRequest(server, sockets, "POST /v1/transfers", transfer).close();
        }

        // An empty body ends the call with 400 unless the limit refuses it.
        assertThat(
                Polling.waitUntil(
                    () -> fetchText(server, sockets, "POST /v1/transfers").contains("disconnected"),
                    TIMEOUT))
            .isTrue();
        List<Socket> idleSockets = new ArrayList<>();
        while (idleSockets.size() < 300) {
          idleSockets.add(openSocket(server, sockets));
        }
        assertThat(fetchText(server, sockets, "GET /openapi.json")).startsWith("HTTP/1.1 200");
        for (Socket socket : idleSockets) {
          socket.close();
        }
      } finally {
        pausedReplicas.forEach(replica -> replica.setSuspended(false));
      }

      waitForMetric(server, sockets, "open_transfers 0");
      assertThat(server.sendGet("/v1/accounts/300/balance").text()).contains("\"-1.00\"");
    }
  }

  private static void waitForMetric(GatewayProcess server, SocketFactory sockets, String line)
      throws InterruptedException {
    Polling.waitUntil(() -> fetchText(server, sockets, "GET /metrics").contains(line), TIMEOUT);
    assertThat(fetchText(server, sockets, "GET /metrics")).contains(line);
  }

  private static String fetchText(GatewayProcess server, SocketFactory sockets, String target) {
    try (Socket socket = sendRequest(server, sockets, target, "")) {
      return new String(socket.getInputStream().readAllBytes(), US_ASCII);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static Socket sendPoll(GatewayProcess server, SocketFactory sockets, long position)
      throws IOException {
    return sendRequest(server, sockets, "GET /v1/feed?wait_seconds=30&from=" + position, "");
  }

  private static Socket sendRequest(
      GatewayProcess server, SocketFactory sockets, String target, String body) throws IOException {
    String request =
        "%s HTTP/1.1\r\nHost: gateway\r\nAuthorization: Bearer %s\r\nConnection: close\r\nContent-Length: %d\r\n\r\n%s"
            .formatted(
                target, Files.readString(server.getTokenFile()).strip(), body.length(), body);
    Socket socket = openSocket(server, sockets);
    socket.getOutputStream().write(request.getBytes(US_ASCII));
    return socket;
  }

  private static Socket openSocket(GatewayProcess server, SocketFactory sockets)
      throws IOException {
    URI uri = server.createRequest("/").build().uri();
    return sockets.createSocket(uri.getHost(), uri.getPort());
  }

  private static String formatTransfer(UUID id, long payerAccount) {
    return "{\"transfer_id\":\"%s\",\"payer_account\":%d,\"payee_account\":100,\"amount\":\"1\",\"currency\":\"EUR\"}"
        .formatted(id, payerAccount);
  }
}
