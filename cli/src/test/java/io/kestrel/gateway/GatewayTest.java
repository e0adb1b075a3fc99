package io.kestrel.gateway;

import static io.kestrel.cli.CommandResult.runCommand;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.kestrel.cli.BankNetwork;
import io.kestrel.cli.CommandResult;
import io.kestrel.client.AuditorClient;
import io.kestrel.client.BankClient;
import io.kestrel.client.ClientSettings;
import io.kestrel.client.KestrelException;
import io.kestrel.client.RegionConnection;
import io.kestrel.command.profile.ClientProfile;
import io.kestrel.gateway.GatewayProcess.Reply;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.command.RegionOperation;
import io.kestrel.protocol.command.RegistryOperation;
import io.kestrel.protocol.crypto.PrivateKey;
import io.kestrel.protocol.receipt.ReceiptFile;
import io.kestrel.server.local.Polling;
import io.kestrel.support.Json;
import io.kestrel.testkit.fixture.KestrelProcess;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junit.platform.commons.support.ReflectionSupport;
import tools.jackson.databind.JsonNode;

/**
 * The gateway against two regions of real processes, and what a bank may read through it, the CLI
 * and the SDK. Most tests use bank 1's gateway; banks 2 and 3 have the data that it must not see.
 */
class GatewayTest extends GatewayTestBase {
  private static final String REGION = BankNetwork.FIRST_REGION;
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final UUID FOREIGN_ID = new UUID(2, 2);

  private long foreignPosition;

  GatewayTest() {
    super(List.of(REGION, REGION, REGION, "lagos", REGION));
  }

  @BeforeAll
  void payBetweenOtherBanks() {
    CommandResult payment =
        network.runAsBank(
            2,
            "transfer",
            "submit",
            "--json",
            "--id",
            FOREIGN_ID,
            "--from=200",
            "--to=300",
            "--amount=7",
            "--currency=EUR");
    foreignPosition = Json.parseLeniently(payment.output()).at("/transfer/position").longValue();
  }

  @Test
  void settlesTransferOnceAndProvesIt() throws IOException {
    UUID id = UUID.randomUUID();
    assertReply(gateway.sendGet("/v1/transfers/" + id), 404, "\"status\":\"not_recorded\"");

    Reply saved = gateway.sendPost("/v1/transfers", formatTransfer(id, 100, "12.50"));

    assertReply(saved, 200, "\"result\":\"ok\"");
    assertThat(gateway.sendPost("/v1/transfers", formatTransfer(id, 100, "12.5"))).isEqualTo(saved);
    assertReply(
        gateway.sendPost("/v1/transfers", formatTransfer(id, 100, "13")),
        409,
        "\"status\":\"conflict\"");
    assertReply(
        gateway.sendPost("/v1/transfers", formatTransfer(UUID.randomUUID(), 100, "5000")),
        422,
        "insufficient_funds");
    JsonNode transfer = saved.getJson().path("transfer");
    long position = transfer.path("position").longValue();
    for (String path : List.of("/v1/transfers/" + id, "/v1/entries/" + position)) {
      assertThat(gateway.sendGet(path).getJson().path("transfer")).isEqualTo(transfer);
      Path receipt =
          gateway.downloadFile(path + "/receipt", Files.createTempFile(directory, "receipt", null));
      assertThat(
              runCommand("receipt", "verify", receipt, "--genesis", network.getGenesisFile())
                  .output())
          .contains("Valid", id.toString());
    }
    JsonNode statement =
        gateway.sendGet("/v1/accounts/100/statement?count=1&before=" + (position + 1)).getJson();
    assertThat(statement.at("/entries/0")).isEqualTo(transfer);
    assertThat(
            gateway
                .sendGet("/v1/accounts/100/balance?before=" + position)
                .getJson()
                .path("balance"))
        .isEqualTo(statement.path("opening_balance"));
  }

  @Test
  void resumesFeedWithoutGapOrRepeat() throws IOException {
    long start = gateway.sendGet("/v1/checkpoint").getJson().path("ledger_size").longValue();
    List<UUID> ids = Stream.generate(UUID::randomUUID).limit(250).toList();
    assertReply(gateway.sendPost("/v1/batches", formatBatch(ids)), 200, "\"settled_count\":250");

    List<UUID> fromStart = readFeed(gateway, start, ids.size());

    assertThat(fromStart).containsExactlyInAnyOrderElementsOf(ids);
    assertThat(readFeed(gateway, start, ids.size())).isEqualTo(fromStart);
    assertReply(
        gateway.sendGet("/v1/feed?from=1000000"),
        200,
        "{\"entries\":[],\"next_position\":1000000,\"recovery_count\":0}");
    assertThat(readFeed(gateway, start, ids.size())).isEqualTo(fromStart);
  }

  @Test
  void requiresTheTokenOfPrivateFile() throws IOException {
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(gateway.getTokenFile())))
        .isEqualTo("rw-------");
    for (String header :
        List.of(
            "",
            "Bearer ",
            "Bearer " + "0".repeat(64),
            Files.readString(gateway.getTokenFile()).strip())) {
      assertReply(
          gateway.sendRequest(
              gateway.createRequest("/v1/accounts/100/balance").setHeader("Authorization", header)),
          401,
          "invalid_token");
    }
  }

  @Test
  void readTokenCannotPay() throws IOException, InterruptedException {
    UUID id = UUID.randomUUID();
    Path tokenFile = directory.resolve("read.token");
    try (GatewayProcess server =
        new GatewayProcess(network.getProfileFile(3), List.of("--read-token-file=" + tokenFile))) {
      server.waitUntilReady();
      String header = "Bearer " + Files.readString(tokenFile).strip();
      HttpRequest.Builder payment =
          server
              .createRequest("/v1/transfers")
              .POST(BodyPublishers.ofString(formatTransfer(id, 300, "1")));
      HttpRequest.Builder lookup = server.createRequest("/v1/transfers/" + id);

      assertReply(
          server.sendRequest(payment.setHeader("Authorization", header)), 403, "read_only_token");
      assertReply(
          server.sendRequest(lookup.setHeader("Authorization", header)), 404, "not_recorded");
    }
  }

  @Test
  void servesHttpsOnlyToTrustedClientCertificate() throws Exception {
    SelfSignedIdentity identity = SelfSignedIdentity.createFiles(directory, "gateway");
    SelfSignedIdentity caller = SelfSignedIdentity.createFiles(directory, "caller");
    List<String> options =
        List.of(
            "--tls-certificate=" + identity.certificateFile(),
            "--tls-key=" + identity.keyFile(),
            "--tls-client-ca=" + caller.certificateFile());
    try (GatewayProcess server = new GatewayProcess(network.getProfileFile(3), options)) {
      HttpRequest request = server.createRequest("/metrics").build();
      SslContextBuilder context = createTlsClient(identity);

      assertThatThrownBy(() -> sendHttps(context, request)).isInstanceOf(IOException.class);
      context.keyManager(identity.certificateFile().toFile(), identity.keyFile().toFile());
      assertThatThrownBy(() -> sendHttps(context, request)).isInstanceOf(IOException.class);
      context.keyManager(caller.certificateFile().toFile(), caller.keyFile().toFile());
      assertThat(sendHttps(context, request)).contains("kestrel_gateway_ready");
    }
  }

  @Test
  void rejectsAClientCertificateThatItsAuthorityHasRevoked() throws Exception {
    SelfSignedIdentity identity = SelfSignedIdentity.createFiles(directory, "server");
    try (CertificateAuthority authority = new CertificateAuthority(directory)) {
      SelfSignedIdentity valid = authority.issueCertificate("valid");
      SelfSignedIdentity revoked = authority.issueCertificate("revoked");
      authority.revokeCertificate(revoked);
      List<String> options =
          List.of(
              "--tls-certificate=" + identity.certificateFile(),
              "--tls-key=" + identity.keyFile(),
              "--tls-client-ca=" + authority.getCertificateFile());
      try (GatewayProcess server = new GatewayProcess(network.getProfileFile(3), options)) {
        HttpRequest request = server.createRequest("/metrics").build();
        SslContextBuilder context = createTlsClient(identity);

        context.keyManager(valid.certificateFile().toFile(), valid.keyFile().toFile());
        assertThat(sendHttps(context, request)).contains("kestrel_gateway_ready");
        context.keyManager(revoked.certificateFile().toFile(), revoked.keyFile().toFile());
        assertThatThrownBy(() -> sendHttps(context, request)).isInstanceOf(IOException.class);
      }
    }
  }

  @Test
  void rejectsARevokedCertificateInAResumedSessionAndOnAnOpenConnection() throws Exception {
    Path files = Files.createDirectory(directory.resolve("resumption"));
    SelfSignedIdentity identity = SelfSignedIdentity.createFiles(files, "server");
    try (CertificateAuthority authority = new CertificateAuthority(files)) {
      SelfSignedIdentity caller = authority.issueCertificate("caller");
      List<String> options =
          List.of(
              "--tls-certificate=" + identity.certificateFile(),
              "--tls-key=" + identity.keyFile(),
              "--tls-client-ca=" + authority.getCertificateFile());
      SslContextBuilder builder =
          createTlsClient(identity)
              .keyManager(caller.certificateFile().toFile(), caller.keyFile().toFile());
      SSLContext resumingContext = buildTlsContext(builder);
      try (GatewayProcess server = new GatewayProcess(network.getProfileFile(3), options);
          HttpClient connected =
              HttpClient.newBuilder().sslContext(buildTlsContext(builder)).build()) {
        HttpRequest request = server.createRequest("/openapi.json").build();
        assertThat(isServed(connected, request)).isTrue();
        assertThat(isServedOnNewConnection(resumingContext, request)).isTrue();
        authority.revokeCertificate(caller);

        // The calls keep the connection open, and renew the session's ticket.
        assertThat(
                Polling.waitUntil(
                    () -> {
                      isServed(connected, request);
                      isServedOnNewConnection(resumingContext, request);
                      return !isServedOnNewConnection(buildTlsContext(builder), request);
                    },
                    Duration.ofMinutes(2)))
            .isTrue();

        assertThat(isServedOnNewConnection(resumingContext, request)).as("resumed").isFalse();
        assertThat(isServed(connected, request)).as("open connection").isFalse();
      }
    }
  }

  private static SSLContext buildTlsContext(SslContextBuilder builder) {
    try {
      return ((JdkSslContext) builder.build()).context();
    } catch (SSLException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static boolean isServedOnNewConnection(SSLContext context, HttpRequest request) {
    try (HttpClient client = HttpClient.newBuilder().sslContext(context).build()) {
      return isServed(client, request);
    }
  }

  private static boolean isServed(HttpClient client, HttpRequest request) {
    return client
        .sendAsync(request, BodyHandlers.discarding())
        .handle((_, failure) -> failure == null)
        .join();
  }

  @ParameterizedTest
  @ValueSource(strings = {"RSA", "RSASSA-PSS", "Ed25519"})
  void servesHttpsWithEachKeyAlgorithm(String algorithm) throws Exception {
    SelfSignedIdentity identity = SelfSignedIdentity.createFiles(directory, algorithm, algorithm);
    List<String> options =
        List.of(
            "--tls-certificate=" + identity.certificateFile(), "--tls-key=" + identity.keyFile());
    try (GatewayProcess server = new GatewayProcess(network.getProfileFile(3), options)) {
      assertThat(sendHttps(createTlsClient(identity), server.createRequest("/metrics").build()))
          .contains("kestrel_gateway_ready");
    }
  }

  private static SslContextBuilder createTlsClient(SelfSignedIdentity server) {
    return SslContextBuilder.forClient()
        .sslProvider(SslProvider.JDK)
        .trustManager(server.certificateFile().toFile());
  }

  @Test
  void refusesToStartWithTheKeyOfAnotherCertificate() throws Exception {
    SelfSignedIdentity renewed = SelfSignedIdentity.createFiles(directory, "renewed");
    SelfSignedIdentity former = SelfSignedIdentity.createFiles(directory, "former");

    assertStartFails(
        2,
        "is not the key of",
        "--listen=127.0.0.1:1",
        "--tls-certificate=" + renewed.certificateFile(),
        "--tls-key=" + former.keyFile());
  }

  @Test
  void refusesPlainHttpOnAnAddressThatIsNotLoopback() throws Exception {
    assertStartFails(2, "--behind-proxy", "--listen=192.0.2.1:7400");
    // The address is reserved for documentation, so no machine has it.
    assertStartFails(1, "cannot listen", "--listen=192.0.2.1:7400", "--behind-proxy");
  }

  @Test
  void exitsWithOneWhileItsPortIsInUse() throws Exception {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      assertStartFails(1, "cannot listen", "--listen=127.0.0.1:" + socket.getLocalPort());
    }
  }

  private void assertStartFails(int expectedExitCode, String expectedText, String... options)
      throws Exception {
    List<String> command =
        new ArrayList<>(
            KestrelProcess.createCommand("gateway", "--profile", network.getProfileFile(3)));
    command.addAll(List.of(options));
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    try {
      assertThat(process.waitFor(2, TimeUnit.MINUTES)).isTrue();
      assertThat(process.getInputStream()).asString(US_ASCII).contains(expectedText);
      assertThat(process.exitValue()).isEqualTo(expectedExitCode);
    } finally {
      process.destroyForcibly();
    }
  }

  private static String sendHttps(SslContextBuilder context, HttpRequest request)
      throws IOException, InterruptedException {
    try (HttpClient client =
        HttpClient.newBuilder().sslContext(((JdkSslContext) context.build()).context()).build()) {
      return client.send(request, BodyHandlers.ofString()).body();
    }
  }

  @Test
  void finishesOpenCallAfterSigterm() throws IOException, InterruptedException {
    try (GatewayProcess server = new GatewayProcess(network.getProfileFile(3))) {
      server.waitUntilReady();
      URI address = server.createRequest("/").build().uri();
      String head =
          "POST /v1/batches HTTP/1.1\r\nHost: gateway\r\nAuthorization: Bearer %s\r\nExpect: 100-continue\r\nContent-Length: 2\r\n\r\n"
              .formatted(Files.readString(server.getTokenFile()).strip());
      try (Socket socket = new Socket(address.getHost(), address.getPort())) {
        socket.getOutputStream().write(head.getBytes(US_ASCII));
        assertThat(socket.getInputStream().readNBytes(12))
            .asString(US_ASCII)
            .isEqualTo("HTTP/1.1 100");

        server.requestShutdown();
        Polling.waitUntil(
            () ->
                catchThrowable(() -> new Socket(address.getHost(), address.getPort()).close())
                    != null,
            TIMEOUT);
        socket.getOutputStream().write("{}".getBytes(US_ASCII));

        assertThat(socket.getInputStream().readAllBytes())
            .asString(US_ASCII)
            .contains("the body has 0 transfers");
      }
    }
  }

  @Test
  void namesTheCauseOfInvalidCall() throws IOException {
    UUID id = UUID.randomUUID();
    String valid = formatTransfer(id, 100, "1");

    assertReply(
        gateway.sendPost("/v1/transfers", valid.replace("\"1\"", "1.5")),
        400,
        "amount=1.5, expected a string");
    assertReply(
        gateway.sendPost("/v1/transfers", valid.replace("\"1\"", "\"1.000\"")),
        400,
        "at most 2 decimals");
    assertReply(
        gateway.sendPost("/v1/transfers", valid.replace("{", "{\"amount\":\"2\",")),
        400,
        "Duplicate");
    assertReply(
        gateway.sendPost("/v1/transfers", valid.replace("{", "{\"name\":\"Anna\",")),
        400,
        "unknown key");
    assertReply(gateway.sendPost("/v1/transfers", ""), 400, "transfer_id is missing");
    assertReply(gateway.sendPost("/v1/transfers", "[".repeat(10_000)), 400, "invalid JSON");
    assertReply(
        gateway.sendPost("/v1/transfers", valid + " ".repeat(HttpCall.MAX_BODY_BYTES)),
        413,
        "split it");
    assertReply(gateway.sendPost("/v1/batches", formatBatch(List.of(id, id))), 400, "transfers[1]");
    assertReply(gateway.sendGet("/v1/transfers"), 405, "expected POST");
    assertReply(
        gateway.sendGet("/v1/feed?form=3"), 400, "[from, count, wait_seconds, recovery_count]");
    assertReply(gateway.sendGet("/v1/feed?count=0"), 400, "from 1 to 4096");
    assertReply(gateway.sendGet("/v1/transfers/" + id), 404, "not_recorded");
  }

  @Test
  void describesItsPathsAndReplies() throws IOException {
    JsonNode description = gateway.sendGet("/openapi.json").getJson();
    UUID id = UUID.randomUUID();
    JsonNode batch = gateway.sendPost("/v1/batches", formatBatch(List.of(id))).getJson();
    Map<String, JsonNode> repliesBySchema =
        Map.of(
            "BatchResult", batch,
            "Outcome", batch.at("/outcomes/0"),
            "Transfer", batch.at("/outcomes/0/transfer"),
            "Lookup", gateway.sendGet("/v1/transfers/" + id).getJson(),
            "Balance", gateway.sendGet("/v1/accounts/100/balance").getJson(),
            "Statement", gateway.sendGet("/v1/accounts/100/statement").getJson(),
            "FeedPage", gateway.sendGet("/v1/feed").getJson(),
            "Checkpoint", gateway.sendGet("/v1/checkpoint").getJson(),
            "Error", gateway.sendGet("/").getJson());

    assertReply(
        gateway.sendGet("/"),
        404,
        List.copyOf(description.path("paths").propertyNames()).toString());
    repliesBySchema.forEach(
        (schema, reply) ->
            assertThat(reply.propertyNames())
                .as(schema)
                .containsExactlyInAnyOrderElementsOf(
                    description
                        .at("/components/schemas/" + schema + "/properties")
                        .propertyNames()));
  }

  @Test
  void hidesAnotherBanksData() throws IOException {
    assertDeniedEverywhere(network.getProfileFile(1), gateway, ErrorCode.PERMISSION_DENIED);

    assertReply(gateway.sendGet("/v1/transfers/" + FOREIGN_ID), 404, "not_recorded");
    assertThat(gateway.sendGet("/v1/feed?count=4096").text())
        .contains("entries")
        .doesNotContain(FOREIGN_ID.toString());
    assertThat(network.runAsBank(1, "feed").output()).doesNotContain(FOREIGN_ID.toString());
    assertThat(network.runAsBank(3, "transfer", "get", "--position", foreignPosition).output())
        .contains(FOREIGN_ID.toString());
    ClientProfile profile = ClientProfile.read(network.getProfileFile(1));
    try (RegionConnection connection = profile.openConnection(ClientSettings.DEFAULT)) {
      AuditorClient unregistered = connection.openAuditor(profile.readSigner());
      assertThatThrownBy(() -> unregistered.findTransfer(2, FOREIGN_ID).join())
          .hasMessageContaining("UNKNOWN_KEY");
      assertThatThrownBy(() -> unregistered.openFeed(2, 0).readNext().join())
          .hasMessageContaining("UNKNOWN_KEY");
    }
  }

  @Test
  void showsNothingToUnknownKey() throws IOException {
    Path profile =
        network.writeProfile("unknown", REGION, PrivateKey.fromSeed(new byte[32]), "bank_id = 2");
    try (GatewayProcess unknown = new GatewayProcess(profile)) {
      assertDeniedEverywhere(profile, unknown, ErrorCode.INVALID_SIGNATURE);

      for (String path : List.of("/v1/feed", "/v1/checkpoint", "/v1/transfers/" + FOREIGN_ID)) {
        assertReply(unknown.sendGet(path), 403, "invalid_signature");
      }
      assertReply(
          unknown.sendPost("/v1/transfers", formatTransfer(UUID.randomUUID(), 200, "1")),
          403,
          "\"status\":\"refused\"");
    }
  }

  @Test
  void idleConnectionsRetainNoResponse() throws IOException, InterruptedException {
    List<HttpClient> clients = Stream.generate(HttpClient::newHttpClient).limit(100).toList();
    try (GatewayProcess small =
        new GatewayProcess(network.getProfileFile(3), "-Xmx96m", "-XX:+ExitOnOutOfMemoryError")) {
      String batch = formatBatch(Stream.generate(UUID::randomUUID).limit(4_096).toList());
      small.waitUntilReady();
      assertReply(small.sendPost("/v1/batches", batch), 200, "saved");

      for (HttpClient client : clients) {
        HttpResponse<String> page =
            client.send(
                small.createRequest("/v1/feed?count=4096").build(), BodyHandlers.ofString());
        assertThat(Json.parseLeniently(page.body()).path("entries").size()).isPositive();
        // Once the gateway retains the whole feed, each page is full.
        assertThat(
                small
                    .sendGet(
                        "/v1/feed?from=" + Json.parseLeniently(page.body()).path("next_position"))
                    .status())
            .isEqualTo(200);
      }
    } finally {
      clients.forEach(HttpClient::shutdownNow);
    }
  }

  @Test
  void concurrentStatementsFitASmallHeap() throws Exception {
    try (GatewayProcess small =
            new GatewayProcess(
                network.getProfileFile(3), "-Xmx96m", "-XX:+ExitOnOutOfMemoryError");
        ExecutorService callers = Executors.newVirtualThreadPerTaskExecutor()) {
      String batch =
          formatBatch(Stream.generate(UUID::randomUUID).limit(4_096).toList())
              .replace(":100,", ":300,\"reference\":\"" + "r".repeat(140) + "\",")
              .replace(":500,", ":300,");
      small.waitUntilReady();
      assertReply(small.sendPost("/v1/batches", batch), 200, "saved");

      Callable<Integer> call =
          () -> small.sendGet("/v1/accounts/300/statement?count=4096").status();
      assertThat(callers.invokeAll(Collections.nCopies(96, call)))
          .extracting(Future::get)
          .contains(200)
          .isSubsetOf(200, 429, 504);
      assertThat(small.sendGet("/v1/accounts/300/statement?count=4096").getJson().path("entries"))
          .hasSize(4_096);
    }
  }

  @Test
  void incompleteRequestsWithoutTheTokenFitASmallHeap() throws IOException, InterruptedException {
    byte[] request = ("GET /readyz HTTP/1.1\r\nA: " + "a".repeat(7_500)).getBytes(US_ASCII);
    List<Socket> sockets = new ArrayList<>();
    try (GatewayProcess small =
        new GatewayProcess(network.getProfileFile(3), "-Xmx64m", "-XX:+ExitOnOutOfMemoryError")) {
      HttpRequest.Builder checkpoint = small.createRequest("/v1/checkpoint");
      URI address = checkpoint.build().uri();
      try {
        while (sockets.size() < 2_500) {
          sockets.add(new Socket(address.getHost(), address.getPort()));
          // The gateway closes the connections beyond its limit.
          var _ = catchThrowable(() -> sockets.getLast().getOutputStream().write(request));
        }
      } finally {
        for (Socket socket : sockets) {
          socket.close();
        }
      }

      Polling.waitUntil(() -> catchThrowable(() -> small.sendRequest(checkpoint)) == null, TIMEOUT);
      assertReply(small.sendRequest(checkpoint), 200, "ledger_size");
    }
  }

  @Test
  void parsesAtMostFourLargeBodiesAtOnce() {
    BodyReader reader = new BodyReader(Duration.ofMillis(100));
    AtomicInteger parserCount = new AtomicInteger();

    assertThatThrownBy(() -> startNestedParsers(reader, parserCount))
        .hasMessageContaining("33030144 bytes of bodies being parsed");
    assertThat(parserCount).hasValue(4);
  }

  private static boolean startNestedParsers(BodyReader reader, AtomicInteger parserCount) {
    try {
      return reader.parseWithinLimit(
          new byte[HttpCall.MAX_BODY_BYTES],
          _ -> parserCount.incrementAndGet() == 10 || startNestedParsers(reader, parserCount));
    } catch (InterruptedException exception) {
      throw new IllegalStateException(exception);
    }
  }

  @Test
  @SuppressWarnings("unchecked")
  void dropsTheOldestRetainedFeedEntryAtTheLimit() throws Exception {
    ClientProfile profile = ClientProfile.read(network.getProfileFile(2));
    try (RegionConnection connection = profile.openConnection(ClientSettings.DEFAULT)) {
      BankClient bank = connection.openBank(profile.bankId(), 0, profile.readSigner());
      FeedWindow window = new FeedWindow(bank.getBankId(), -32_768);
      var retained =
          (NavigableMap<Long, ?>)
              ReflectionSupport.tryToReadFieldValue(
                      FeedWindow.class.getDeclaredField("retainedEntries"), window)
                  .get();
      LongStream.range(-32_768, 0).forEach(position -> retained.put(position, null));

      window.appendEntries(
          List.of(bank.openFeed(foreignPosition).readNext(TIMEOUT).join().getFirst()));

      assertThat(retained.firstKey()).isEqualTo(-32_767);
      assertThat(window.coversPosition(-32_767)).isTrue();
      assertThat(window.coversPosition(-32_768)).isFalse();
    }
  }

  @Test
  void refusesABodyWhileOthersFillTheLimit() throws IOException {
    List<Socket> sockets = new ArrayList<>();
    try (GatewayProcess server = new GatewayProcess(network.getProfileFile(3))) {
      URI address = server.createRequest("/").build().uri();
      String head =
          "POST /v1/batches HTTP/1.1\r\nHost: gateway\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n"
              .formatted(Files.readString(server.getTokenFile()).strip(), HttpCall.MAX_BODY_BYTES);
      Reply reply;
      do {
        sockets.add(new Socket(address.getHost(), address.getPort()));
        sockets.getLast().getOutputStream().write(head.getBytes(US_ASCII));
        reply = server.sendPost("/v1/batches", "{}");
      } while (reply.status() == 400 && sockets.size() < 1_000);

      assertReply(reply, 429, "33554432 bytes of bodies being read");
      assertThat(sockets).hasSizeGreaterThanOrEqualTo(16);
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  @Test
  void servesNoRetainedFeedEntryOnceItsKeyIsRevoked() throws IOException, InterruptedException {
    UUID id = UUID.randomUUID();
    try (GatewayProcess revoked = new GatewayProcess(network.getProfileFile(5))) {
      revoked.waitUntilReady();
      revoked.sendPost("/v1/transfers", formatTransfer(id, 500, "1"));
      assertThat(readFeed(revoked, 0, 1)).isNotEmpty();
      Path group = directory.resolve("revoked.group");
      network.runAsBank(2, "group", "create", group, "--leg=500,200,4,EUR", "--expires-in=1h");
      revoked.downloadPostReply(
          "/v1/groups/sign", Files.readAllBytes(group), directory.resolve("signed.group"));

      network.executeCommand(List.of(new RegistryOperation.RevokeBankKey(5, 0)));

      HttpRequest.Builder request = revoked.createRequest("/v1/feed?from=0");
      Polling.waitUntil(() -> revoked.sendRequest(request).status() == 403, Duration.ofSeconds(30));
      assertReply(revoked.sendRequest(request), 403, "key_revoked");
      assertReply(revoked.sendFile("/v1/groups/sign", group), 403, "key_revoked");
    }
  }

  @Test
  void followsItsBankToTheSuccessorRegion() throws IOException, InterruptedException {
    List<UUID> ids = List.of(UUID.randomUUID(), UUID.randomUUID());
    try (GatewayProcess moved = new GatewayProcess(network.getProfileFile(4))) {
      Reply first = submitUntilSaved(moved, formatTransfer(ids.get(0), 400, "1"));
      assertThat(readFeed(moved, 0, 1)).containsExactly(ids.get(0));

      Path oldReceipt =
          moved.downloadFile(
              "/v1/transfers/" + ids.get(0) + "/receipt?self_contained=1",
              directory.resolve("lagos.receipt"));
      network.executeCommand(List.of(new RegionOperation.RetireRegion(1, 0)));

      Reply second = submitUntilSaved(moved, formatTransfer(ids.get(1), 400, "2"));
      assertOnlyGenuineReceiptVerifies(
          oldReceipt, second.getJson().at("/transfer/position").longValue());
      assertThat(submitUntilSaved(moved, formatTransfer(ids.get(0), 400, "1"))).isEqualTo(first);
      assertThat(readFeed(moved, 0, 2)).isEqualTo(ids);
      assertReply(moved.sendGet("/v1/accounts/400/balance"), 200, "\"balance\":\"-3.00\"");
    }
  }

  private void assertOnlyGenuineReceiptVerifies(Path genuine, long laterPosition)
      throws IOException {
    byte[] entry =
        ByteReader.decode(Files.readAllBytes(genuine), ReceiptFile::decode)
            .receipt()
            .range()
            .entries()
            .getFirst();
    Path forged =
        Files.write(
            directory.resolve("forged.receipt"),
            network.forgeReceipt(1, laterPosition, entry).toBytes());

    assertThat(network.runAsBank(4, "receipt", "verify", genuine).output())
        .startsWith("Valid")
        .contains("lagos");
    CommandResult result = network.runAsBank(4, "receipt", "verify", forged);
    assertThat(result.errorOutput()).contains("region=lagos, which is retired", "is not a prefix");
    assertThat(result.exitCode()).isEqualTo(1);
  }

  /** Reads bank 2's account and entry with {@code profileFile} through each interface. */
  private void assertDeniedEverywhere(Path profileFile, GatewayProcess server, ErrorCode expected)
      throws IOException {
    ClientProfile profile = ClientProfile.read(profileFile);
    try (RegionConnection connection = profile.openConnection(ClientSettings.DEFAULT)) {
      BankClient bank = connection.openBank(profile.bankId(), 0, profile.readSigner());
      for (CompletableFuture<?> read :
          List.of(
              bank.getBalance(200),
              bank.getStatement(200, Long.MAX_VALUE, 10),
              bank.getEntry(foreignPosition),
              bank.getEntries(foreignPosition, 10))) {
        assertThatThrownBy(read::join)
            .cause()
            .isInstanceOfSatisfying(
                KestrelException.class,
                exception -> assertThat(exception.getCode()).isEqualTo(expected));
      }
    }
    for (CommandResult result :
        List.of(
            runCommand("account", "balance", 200, "--profile", profileFile),
            runCommand("account", "statement", 200, "--profile", profileFile),
            runCommand(
                "transfer", "get", "--position", foreignPosition, "--profile", profileFile))) {
      assertThat(result.output()).isEmpty();
      assertThat(result.errorOutput()).contains(expected.name());
    }
    for (String path :
        List.of(
            "accounts/200/balance",
            "accounts/200/statement",
            "entries/" + foreignPosition,
            "entries/" + foreignPosition + "/receipt")) {
      assertReply(server.sendGet("/v1/" + path), 403, expected.name().toLowerCase(Locale.ROOT));
    }
  }

  /** Repeats the call, as a bank does while the status says that its region is unavailable. */
  private static Reply submitUntilSaved(GatewayProcess server, String body)
      throws IOException, InterruptedException {
    HttpRequest.Builder request =
        server.createRequest("/v1/transfers").POST(BodyPublishers.ofString(body));
    Polling.waitUntil(() -> server.sendRequest(request).status() < 500, TIMEOUT);
    Reply reply = server.sendRequest(request);
    assertReply(reply, 200, "\"result\":\"ok\"");
    return reply;
  }

  private static List<UUID> readFeed(GatewayProcess server, long firstPosition, int entryCount)
      throws IOException {
    List<UUID> ids = new ArrayList<>();
    long position = firstPosition;
    while (ids.size() < entryCount) {
      JsonNode page = server.sendGet("/v1/feed?wait_seconds=30&from=" + position).getJson();
      assertThat(page.path("entries")).as(page.toString()).isNotEmpty();
      page.path("entries")
          .forEach(entry -> ids.add(UUID.fromString(entry.path("transfer_id").stringValue())));
      position = page.path("next_position").longValue();
    }
    return ids;
  }

  private static String formatBatch(List<UUID> ids) {
    return ids.stream()
        .map(id -> formatTransfer(id, 100, "0.01"))
        .collect(Collectors.joining(",", "{\"transfers\":[", "]}"));
  }

  private static String formatTransfer(UUID id, long payerAccount, String amount) {
    return "{\"transfer_id\":\"%s\",\"payer_account\":%d,\"payee_account\":500,\"amount\":\"%s\",\"currency\":\"EUR\"}"
        .formatted(id, payerAccount, amount);
  }

  private static void assertReply(Reply reply, int expectedStatus, String expectedText) {
    assertThat(reply.text()).contains(expectedText);
    assertThat(reply.status()).as(reply.text()).isEqualTo(expectedStatus);
  }
}
