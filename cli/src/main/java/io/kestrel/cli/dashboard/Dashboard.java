package io.kestrel.cli.dashboard;

import static java.net.HttpURLConnection.HTTP_FORBIDDEN;
import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.sun.net.httpserver.HttpExchange;
import io.kestrel.client.OperatorClient;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.membership.HostPort;
import io.kestrel.support.Json;
import io.kestrel.support.PageServer;
import io.kestrel.support.PageServer.Page;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.util.function.Function;
import java.util.regex.Pattern;

/** Serves the page and its data. It takes no input, and makes only an operator's read calls. */
public final class Dashboard implements Closeable {
  private static final Pattern LOOPBACK_HOST =
      Pattern.compile("(localhost|127(\\.[0-9]+){3}|\\[[0:]+1])(:[0-9]+)?");

  private final NetworkMonitor monitor;
  private final boolean requiresLoopbackHost;
  private final PageServer server;

  /**
   * Starts listening on {@code address}.
   *
   * @param operators returns the client of a region, the same one at each call
   * @param isBehindProxy whether a proxy may forward any {@code Host} header
   */
  public Dashboard(
      InetSocketAddress address,
      Genesis genesis,
      String firstRegion,
      Function<String, OperatorClient> operators,
      boolean isBehindProxy)
      throws IOException {
    monitor = new NetworkMonitor(genesis, firstRegion, operators);
    requiresLoopbackHost =
        !isBehindProxy && !address.isUnresolved() && address.getAddress().isLoopbackAddress();
    server = new PageServer(address, this::createPage);
  }

  public String getUrl() {
    InetSocketAddress address = server.getAddress();
    return "http://" + new HostPort(address.getAddress().getHostAddress(), address.getPort()) + "/";
  }

  private Page createPage(HttpExchange exchange) throws IOException {
    // Another site could otherwise read the page by pointing its own DNS name at loopback.
    String host = String.valueOf(exchange.getRequestHeaders().getFirst("Host"));
    if (requiresLoopbackHost && !LOOPBACK_HOST.matcher(host).matches()) {
      return Page.createText(
          HTTP_FORBIDDEN, "expected localhost or a loopback address in the Host header");
    }
    return switch (exchange.getRequestURI().getPath()) {
      case "/" -> readResource("index.html", "text/html");
      case "/dashboard.css" -> readResource("dashboard.css", "text/css");
      case "/dashboard.js" -> readResource("dashboard.js", "text/javascript");
      case "/icon.svg" -> readResource("icon.svg", "image/svg+xml");
      case "/network.json" -> new Page(HTTP_OK, "application/json", Json.format(monitor.getView()));
      default -> Page.createText(HTTP_NOT_FOUND, "expected / or /network.json");
    };
  }

  private static Page readResource(String name, String mediaType) throws IOException {
    try (InputStream input = requireNonNull(Dashboard.class.getResourceAsStream(name), name)) {
      return new Page(
          HTTP_OK, mediaType + "; charset=utf-8", new String(input.readAllBytes(), UTF_8));
    }
  }

  @Override
  public void close() {
    server.close();
  }
}
