package io.kestrel.storage.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.kestrel.core.store.ArchiveUnavailableException;
import io.kestrel.protocol.command.ArchiveLocation;
import io.kestrel.storage.disk.ByteRangeSource;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ProxySelector;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** The requests that reach a mock server on loopback. */
@Isolated("It sets the JVM's proxy.")
class S3BucketTest {
  private static final byte[] CONTENT = new byte[10_000];

  @TempDir Path directory;
  private final List<Headers> requestHeaders = new CopyOnWriteArrayList<>();
  private final AtomicBoolean cutsNextResponse = new AtomicBoolean();
  private HttpServer server;
  private ObjectStore store;

  @BeforeEach
  void startServer() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", this::handleRequest);
    server.start();
    Path credentials =
        Files.writeString(
            directory.resolve("credentials"), TestBuckets.formatCredentials("default", "a", "b"));
    String location = "http://127.0.0.1:" + server.getAddress().getPort() + "/bucket?region=test";
    store = new ObjectStores(credentials).openStore(new ArchiveLocation(location));
  }

  @AfterEach
  void stopServer() {
    server.stop(0);
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      requestHeaders.add(exchange.getRequestHeaders());
      exchange.getRequestBody().readAllBytes();
      if (exchange.getRequestMethod().equals("GET")) {
        exchange.sendResponseHeaders(206, CONTENT.length);
        exchange
            .getResponseBody()
            .write(CONTENT, 0, cutsNextResponse.getAndSet(false) ? 100 : CONTENT.length);
        exchange.getResponseBody().flush();
      } else {
        exchange.sendResponseHeaders(200, -1);
      }
    }
  }

  @Test
  void interruptedResponseIsRequestedAgain() {
    cutsNextResponse.set(true);

    assertThat(store.readRange("object", 0, CONTENT.length)).isEqualTo(CONTENT);
  }

  @Test
  void uploadHasTheChecksumThatObjectLockRequires() {
    store.createObject("object", ByteRangeSource.wrap(new byte[1]));

    assertThat(requestHeaders.getFirst().getFirst("Content-MD5"))
        .isEqualTo("k7iFrf4NoInN9jSQT9WfcQ==");
  }

  @Test
  void proxyOfTheJvmIsNotConsulted() {
    ProxySelector previous = ProxySelector.getDefault();
    ProxySelector.setDefault(
        ProxySelector.of(new InetSocketAddress(InetAddress.getLoopbackAddress(), 1)));
    try {
      assertThat(store.readRange("object", 0, CONTENT.length)).isEqualTo(CONTENT);
    } finally {
      ProxySelector.setDefault(previous);
    }
  }

  @Test
  void missingClassOfTheSdkIsAFailureOfTheStore() {
    var location = new ArchiveLocation("http://127.0.0.1:1/bucket?region=test");
    S3Bucket bucket = new S3Bucket(location.findBucket(), directory.resolve("credentials"));

    assertThatThrownBy(
            () ->
                bucket.sendRequest(
                    _ -> {
                      throw new NoClassDefFoundError("org/slf4j/LoggerFactory");
                    }))
        .isInstanceOf(ArchiveUnavailableException.class)
        .hasMessageContaining("LoggerFactory");
  }
}
