package io.kestrel.server.monitoring;

import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;

import com.sun.net.httpserver.HttpExchange;
import io.kestrel.core.replica.ReplicaStatus;
import io.kestrel.support.Json;
import io.kestrel.support.MetricsPage;
import io.kestrel.support.PageServer;
import io.kestrel.support.PageServer.Page;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Serves metrics, health checks and the status over plain HTTP. They hold no bank's data. Liveness
 * asks only that each stage's thread answers, since a restart cannot bring back a lost quorum.
 */
public final class MonitoringEndpoint implements AutoCloseable {
  private static final int STATUS_TIMEOUT_SECONDS = 5;

  private final Supplier<CompletableFuture<ReplicaStatus>> statusSource;
  private final Map<String, Function<ReplicaStatus, Page>> routes;
  private final PageServer server;

  /** Starts listening on {@code address}. */
  public MonitoringEndpoint(
      InetSocketAddress address,
      Supplier<CompletableFuture<ReplicaStatus>> statusSource,
      ReplicaMetrics metrics)
      throws IOException {
    this.statusSource = statusSource;
    routes =
        Map.of(
            "/livez", _ -> Page.createText(HTTP_OK, "ok"),
            "/servingz", status -> createProbePage(status.findServingProblem()),
            "/readyz", status -> createProbePage(status.findReadinessProblem()),
            "/status", status -> new Page(HTTP_OK, "application/json", Json.format(status)),
            "/metrics",
                status -> new Page(HTTP_OK, MetricsPage.CONTENT_TYPE, metrics.format(status)));
    server = new PageServer(address, this::createPage);
  }

  private static Page createProbePage(@Nullable String problem) {
    return problem == null
        ? Page.createText(HTTP_OK, "ok")
        : Page.createText(HTTP_UNAVAILABLE, problem);
  }

  private Page createPage(HttpExchange exchange) {
    Function<ReplicaStatus, Page> route = routes.get(exchange.getRequestURI().getPath());
    if (route == null) {
      return Page.createText(
          HTTP_NOT_FOUND, "expected /livez, /servingz, /readyz, /status or /metrics");
    }
    try {
      return route.apply(
          statusSource.get().orTimeout(STATUS_TIMEOUT_SECONDS, TimeUnit.SECONDS).join());
    } catch (CompletionException _) {
      return Page.createText(
          HTTP_UNAVAILABLE, "a stage did not answer in " + STATUS_TIMEOUT_SECONDS + " s");
    }
  }

  @Override
  public void close() {
    server.close();
  }
}
