package io.kestrel.gateway;

import static java.net.HttpURLConnection.HTTP_BAD_METHOD;
import static java.net.HttpURLConnection.HTTP_FORBIDDEN;
import static java.net.HttpURLConnection.HTTP_INTERNAL_ERROR;
import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_UNAUTHORIZED;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;
import static java.util.Objects.requireNonNull;

import io.kestrel.client.BankClient;
import io.kestrel.client.Signer;
import io.kestrel.paymentfiles.EarlierPayments;
import io.kestrel.paymentfiles.MessageService;
import io.kestrel.support.InputException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import org.jspecify.annotations.Nullable;

/** Authenticates and routes the calls of the API. */
final class Gateway implements AutoCloseable {
  private static final System.Logger LOGGER = System.getLogger(Gateway.class.getName());
  private static final String DESCRIPTION_PATH = "/openapi.json";

  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);

  private final AccessToken token;
  private final @Nullable AccessToken readToken;

  private final GatewayMetrics metrics = new GatewayMetrics();
  private final List<Route> routes = new ArrayList<>();
  private final byte[] description = readDescription();
  private final ResponseWriter responseWriter = new ResponseWriter();

  /** Has its own limit, so that the read-only token cannot stop payments. */
  private final ResponseWriter readTokenWriter =
      new ResponseWriter(ResponseWriter.MAX_UNREAD_BYTES / 2);

  private final ReadinessCheck readiness;
  private final HttpServer server;
  private final MessageService messages;
  private final InboxRoutes inbox;

  /** {@code token} permits every call, and {@code readToken} those with the method GET. */
  Gateway(
      AccessToken token,
      @Nullable AccessToken readToken,
      BankClient bank,
      EarlierPayments.Factory earlierPayments,
      Signer signer,
      InboxRoutes.ConnectionFactory inboxConnection)
      throws IOException {
    this.token = token;
    this.readToken = readToken;
    readiness = new ReadinessCheck(bank, signer);
    BodyReader bodyReader = new BodyReader(bank.getTimeout());
    SubmissionRoutes submissions = new SubmissionRoutes(bank, metrics, bodyReader, responseWriter);
    ReadRoutes reads = new ReadRoutes(bank);
    routes.addAll(submissions.listRoutes());
    routes.addAll(reads.listRoutes());
    messages = new MessageService(bank, earlierPayments);
    inbox = new InboxRoutes(inboxConnection, messages.getMessenger(), bank.getRecoveryCount());
    routes.addAll(inbox.listRoutes());
    routes.addAll(
        new MessageRoutes(messages, bodyReader, submissions, responseWriter, metrics).listRoutes());
    routes.addAll(
        new SettlementRoutes(bank, bodyReader, submissions, reads, responseWriter).listRoutes());
    // A feed's call may wait for entries, for the lock and for the replicas, and then be read
    // slowly.
    Duration responseTimeout = bank.getTimeout().plus(REQUEST_TIMEOUT).multipliedBy(2);
    server = new HttpServer(this::handleExchange, REQUEST_TIMEOUT, responseTimeout);
  }

  void startListening(InetSocketAddress address, TlsOptions.@Nullable Settings tls)
      throws IOException {
    server.startListening(address, tls);
  }

  private static byte[] readDescription() throws IOException {
    try (InputStream input = requireNonNull(Gateway.class.getResourceAsStream("openapi.json"))) {
      return input.readAllBytes();
    }
  }

  /**
   * Blocks until the thread is interrupted. On a signal, open calls may finish before the JVM ends.
   */
  void serveUntilShutdown() throws InterruptedException {
    Thread hook = new Thread(this::close, "drain-gateway");
    Runtime.getRuntime().addShutdownHook(hook);
    try {
      Thread.currentThread().join();
    } finally {
      Runtime.getRuntime().removeShutdownHook(hook);
    }
  }

  private void handleExchange(HttpExchange exchange) throws IOException {
    Response response = createResponse(exchange);
    boolean isApiCall = exchange.getRawPath().startsWith("/v1/");
    if (isApiCall) {
      metrics.countResponse(response.status());
    }
    exchange.discardBody();
    exchange.setResponseHeader("Content-Type", response.contentType());
    exchange.setResponseHeader("Cache-Control", "no-store");
    if (response.status() == HttpError.HTTP_TOO_MANY_REQUESTS
        || response.status() == HTTP_UNAVAILABLE) {
      exchange.setResponseHeader("Retry-After", "1");
    }
    try (OutputStream output = exchange.startResponse(response.status(), response.body().length)) {
      selectWriter(exchange).writeBody(response.body(), isApiCall, output);
    }
  }

  private Response createResponse(HttpExchange exchange) throws IOException {
    try {
      return routeExchange(exchange);
    } catch (HttpError error) {
      return error.toResponse();
    } catch (InputException exception) {
      return HttpError.createMalformed(String.valueOf(exception.getMessage())).toResponse();
    } catch (InterruptedException _) {
      return HttpError.createDisconnected().toResponse();
    } catch (RuntimeException exception) {
      LOGGER.log(System.Logger.Level.ERROR, "a call failed", exception);
      return new HttpError(
              HTTP_INTERNAL_ERROR,
              "internal",
              "see the gateway's log; a transfer may be recorded, so repeat it with the same"
                  + " transfer_id")
          .toResponse();
    }
  }

  private Response routeExchange(HttpExchange exchange) throws IOException, InterruptedException {
    String path = exchange.getRawPath();
    if (path.equals(DESCRIPTION_PATH)) {
      return new Response(HTTP_OK, Response.JSON_TYPE, description);
    }
    if (path.equals("/readyz")) {
      boolean isReady = readiness.checkReadiness();
      return Response.createJson(isReady ? HTTP_OK : HTTP_UNAVAILABLE, Map.of("ready", isReady));
    }
    requireAuthorization(exchange);
    if (path.equals("/metrics")) {
      return metrics.createResponse(readiness.checkReadiness());
    }
    for (Route route : routes) {
      Matcher pathMatch = route.pathPattern().matcher(path);
      if (!pathMatch.matches()) {
        continue;
      }
      if (!route.method().equals(exchange.getMethod())) {
        exchange.setResponseHeader("Allow", route.method());
        throw new HttpError(
            HTTP_BAD_METHOD,
            "wrong_method",
            "method=%s, expected %s".formatted(exchange.getMethod(), route.method()));
      }
      selectWriter(exchange).requireCapacity();
      HttpCall call = new HttpCall(exchange, route, pathMatch);
      if (!route.method().equals("GET")) {
        // A submission runs to its outcome without its caller, and a repeated call finds that.
        server.requireAbandonedCallCapacity();
        return route.handler().handleCall(call);
      }
      // Otherwise the response would wait for the body without being counted.
      exchange.discardBody();
      exchange.interruptOnDisconnect();
      return selectWriter(exchange).admitReadResponse(route.handler().handleCall(call));
    }
    throw new HttpError(
        HTTP_NOT_FOUND,
        "unknown_path",
        "path=%s, expected one of %s"
            .formatted(path, routes.stream().map(Route::template).toList()));
  }

  private void requireAuthorization(HttpExchange exchange) {
    String header = exchange.findRequestHeader("Authorization");
    if (token.matchesHeader(header)) {
      return;
    }
    if (readToken == null || !readToken.matchesHeader(header)) {
      exchange.setResponseHeader("WWW-Authenticate", "Bearer");
      throw new HttpError(
          HTTP_UNAUTHORIZED,
          "invalid_token",
          "expected the header 'Authorization: Bearer TOKEN' with the content of the gateway's"
              + " token file");
    }
    if (!exchange.getMethod().equals("GET")) {
      throw new HttpError(
          HTTP_FORBIDDEN,
          "read_only_token",
          "method=%s needs the token of --token-file; that of --read-token-file permits only GET"
              .formatted(exchange.getMethod()));
    }
  }

  private ResponseWriter selectWriter(HttpExchange exchange) {
    return readToken != null && readToken.matchesHeader(exchange.findRequestHeader("Authorization"))
        ? readTokenWriter
        : responseWriter;
  }

  @Override
  public void close() {
    server.close();
    inbox.close();
    messages.close();
  }
}
