package io.kestrel.support;

import static java.net.HttpURLConnection.HTTP_BAD_METHOD;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.Executors;

/**
 * Serves read-only pages over plain HTTP. The JDK's server reads a request on its handler's thread,
 * so each request has a virtual thread: a few stalled clients would otherwise fail a health check.
 */
public final class PageServer implements AutoCloseable {

  private static final int MAX_HEADER_BYTES = 32 << 10;
  private static final int SLICE_BYTES = 4 << 10;
  private static final int TIMEOUT_SECONDS = 60;
  private static final String SECURITY_POLICY = "default-src 'self'; frame-ancestors 'none'";

  /** The answer to a GET request. */
  public record Page(int statusCode, String contentType, String body) {
    public static Page createText(int statusCode, String line) {
      return new Page(statusCode, "text/plain; charset=utf-8", line + "\n");
    }
  }

  /** Answers a GET request, on any thread. */
  public interface PageSource {
    Page createPage(HttpExchange exchange) throws IOException;
  }

  private final HttpServer server;

  /** Starts listening on {@code address}. */
  public PageServer(InetSocketAddress address, PageSource source) throws IOException {
    // The JDK has no default for the timeouts, and reads these when it creates its first server.
    Map.of(
            "jdk.httpserver.maxConnections", OpenFileLimit.computePageConnectionLimit(),
            "sun.net.httpserver.maxReqHeaderSize", MAX_HEADER_BYTES,
            "sun.net.httpserver.maxReqTime", TIMEOUT_SECONDS,
            "sun.net.httpserver.maxRspTime", TIMEOUT_SECONDS)
        .forEach((name, value) -> System.setProperty(name, value.toString()));
    server = HttpServer.create(address, 0, "/", exchange -> sendPage(exchange, source));
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.start();
  }

  public InetSocketAddress getAddress() {
    return server.getAddress();
  }

  private static void sendPage(HttpExchange exchange, PageSource source) throws IOException {
    try (exchange) {
      Page page =
          exchange.getRequestMethod().equals("GET")
              ? source.createPage(exchange)
              : Page.createText(HTTP_BAD_METHOD, "expected method GET");
      byte[] body = page.body().getBytes(UTF_8);
      Headers headers = exchange.getResponseHeaders();
      headers.set("Content-Type", page.contentType());
      headers.set("Content-Security-Policy", SECURITY_POLICY);
      headers.set("X-Content-Type-Options", "nosniff");
      headers.set("Cache-Control", "no-store");
      exchange.sendResponseHeaders(page.statusCode(), body.length);
      writeInSlices(body, exchange.getResponseBody());
      // As in writeInSlices, an error must occur before the exchange closes.
      exchange.getRequestBody().close();
    }
  }

  /**
   * The JDK's server keeps a buffer of twice the longest write for as long as a connection lasts.
   */
  public static void writeInSlices(byte[] body, OutputStream output) throws IOException {
    for (int offset = 0; offset < body.length; offset += SLICE_BYTES) {
      output.write(body, offset, Math.min(SLICE_BYTES, body.length - offset));
    }
    // The JDK's server releases a broken connection only if the error leaves the handler.
    output.flush();
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
