package io.kestrel.gateway;

import static java.net.HttpURLConnection.HTTP_BAD_METHOD;
import static java.net.HttpURLConnection.HTTP_INTERNAL_ERROR;
import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_UNAUTHORIZED;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;
import static java.util.Objects.requireNonNull;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.kestrel.client.BankClient;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.regex.Matcher;

/**
 * The HTTP server: limits, authentication and routing. Each call runs on its own virtual thread.
 */
final class Gateway implements AutoCloseable {
  private static final System.Logger LOGGER = System.getLogger(Gateway.class.getName());
  private static final String DESCRIPTION_PATH = "/openapi.json";

  /**
   * A connection takes up to 85 KB before its token is checked, so all take a third of the heap.
   */
  private static final int MAX_CONNECTION_COUNT =
      Math.clamp(Runtime.getRuntime().maxMemory() / (256 << 10), 1, 8192);

  private static final int MAX_HEADER_BYTES = 8192;
  private static final int REQUEST_TIMEOUT_SECONDS = 30;
  private static final int DRAIN_TIMEOUT_SECONDS = 10;

  private final AccessToken token;
  private final BankClient bank;
  private final GatewayMetrics metrics = new GatewayMetrics();
  private final List<Route> routes = new ArrayList<>();
  private final byte[] description = readDescription();
  private final ResponseWriter responseWriter = new ResponseWriter();
  private final HttpServer server;

  /** Starts listening on {@code address}. */
  Gateway(InetSocketAddress address, AccessToken token, BankClient bank) throws IOException {
    this.token = token;
    this.bank = bank;
    routes.addAll(new SubmissionRoutes(bank, metrics, responseWriter).listRoutes());
    routes.addAll(new ReadRoutes(bank).listRoutes());
    configureServerLimits(bank.getTimeout());
    server = HttpServer.create(address, MAX_CONNECTION_COUNT, "/", this::handleExchange);
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.start();
  }

  /** The JDK's server reads these properties once, when the process creates its first server. */
  private static void configureServerLimits(Duration callTimeout) {
    // A feed's call may wait for entries, for the lock and for the replicas, and then be read
    // slowly.
    long responseTimeoutSeconds = 2 * (callTimeout.toSeconds() + REQUEST_TIMEOUT_SECONDS);
    Map.of(
            "jdk.httpserver.maxConnections", MAX_CONNECTION_COUNT,
            "sun.net.httpserver.maxIdleConnections", MAX_CONNECTION_COUNT,
            "sun.net.httpserver.maxReqHeaderSize", MAX_HEADER_BYTES,
            "sun.net.httpserver.maxReqTime", REQUEST_TIMEOUT_SECONDS,
            "sun.net.httpserver.maxRspTime", responseTimeoutSeconds,
            // Closing with unread input resets the connection, and the caller never sees the error.
            "sun.net.httpserver.drainAmount", 4 * HttpCall.MAX_BODY_BYTES,
            "sun.net.httpserver.nodelay", true)
        .forEach((name, value) -> System.setProperty(name, value.toString()));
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
    try (exchange) {
      Response response = createResponse(exchange);
      boolean isApiCall = exchange.getRequestURI().getRawPath().startsWith("/v1/");
      if (isApiCall) {
        metrics.countResponse(response.status());
      }
      exchange.getRequestBody().close();
      exchange.getResponseHeaders().set("Content-Type", response.contentType());
      exchange.getResponseHeaders().set("Cache-Control", "no-store");
      if (response.status() == HttpError.HTTP_TOO_MANY_REQUESTS
          || response.status() == HTTP_UNAVAILABLE) {
        exchange.getResponseHeaders().set("Retry-After", "1");
      }
      if (exchange.getRequestMethod().equals("HEAD")) {
        exchange.sendResponseHeaders(response.status(), -1);
        return;
      }
      exchange.sendResponseHeaders(response.status(), response.body().length);
      responseWriter.writeBody(response.body(), isApiCall, exchange.getResponseBody());
    }
  }

  private Response createResponse(HttpExchange exchange) throws IOException {
    try {
      return routeExchange(exchange);
    } catch (HttpError error) {
      return error.toResponse();
    } catch (InterruptedException | RuntimeException exception) {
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
    String path = exchange.getRequestURI().getRawPath();
    if (path.equals(DESCRIPTION_PATH)) {
      return new Response(HTTP_OK, Response.JSON_TYPE, description);
    }
    if (path.equals("/readyz")) {
      boolean isReady = checkReadiness();
      return Response.createJson(isReady ? HTTP_OK : HTTP_UNAVAILABLE, Map.of("ready", isReady));
    }
    if (!token.matchesHeader(exchange.getRequestHeaders().getFirst("Authorization"))) {
      exchange.getResponseHeaders().set("WWW-Authenticate", "Bearer");
      throw new HttpError(
          HTTP_UNAUTHORIZED,
          "invalid_token",
          "expected the header 'Authorization: Bearer TOKEN' with the content of the gateway's"
              + " token file");
    }
    if (path.equals("/metrics")) {
      return metrics.createResponse(checkReadiness());
    }
    for (Route route : routes) {
      Matcher pathMatch = route.pathPattern().matcher(path);
      if (!pathMatch.matches()) {
        continue;
      }
      if (!route.method().equals(exchange.getRequestMethod())) {
        exchange.getResponseHeaders().set("Allow", route.method());
        throw new HttpError(
            HTTP_BAD_METHOD,
            "wrong_method",
            "method=%s, expected %s".formatted(exchange.getRequestMethod(), route.method()));
      }
      responseWriter.requireCapacity();
      HttpCall call = new HttpCall(exchange, route, pathMatch);
      if (!route.method().equals("GET")) {
        return route.handler().handleCall(call);
      }
      // Otherwise the response would wait for the body without being counted.
      exchange.getRequestBody().close();
      return responseWriter.admitReadResponse(route.handler().handleCall(call));
    }
    throw new HttpError(
        HTTP_NOT_FOUND,
        "unknown_path",
        "path=%s, expected one of %s"
            .formatted(path, routes.stream().map(Route::template).toList()));
  }

  private boolean checkReadiness() {
    return bank.checkWritable().handle((_, failure) -> failure == null).join();
  }

  @Override
  public void close() {
    server.stop(DRAIN_TIMEOUT_SECONDS);
  }
}
