package io.kestrel.gateway;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.http.UriCompliance;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.server.Connector;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.server.SslConnectionFactory;
import org.eclipse.jetty.server.handler.ErrorHandler;
import org.eclipse.jetty.server.handler.GracefulHandler;
import org.eclipse.jetty.util.Callback;
import org.eclipse.jetty.util.component.LifeCycle;
import org.eclipse.jetty.util.ssl.SslContextFactory;
import org.jspecify.annotations.Nullable;

/**
 * Jetty, with limits on the number of connections and on each one's time. Each request runs on its
 * own virtual thread.
 */
final class HttpServer implements AutoCloseable {
  interface ExchangeHandler {
    /** An exception closes the connection. */
    void handleExchange(HttpExchange exchange) throws IOException;
  }

  /** The field keeps the logger, and so its level, from being collected. */
  private static final Logger LOGGER = Logger.getLogger("org.eclipse.jetty");

  /** A connection holds buffers, a request's headers and a thread before its token is checked. */
  private static final int MAX_CONNECTION_COUNT =
      Math.clamp(Runtime.getRuntime().maxMemory() / (256 << 10), 1, 8192);

  /** Such a call holds its headers and a thread, but no connection. */
  private static final int MAX_ABANDONED_CALL_COUNT = Math.ceilDiv(MAX_CONNECTION_COUNT, 2);

  private static final int MAX_HEADER_BYTES = 8192;
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration CONNECTION_CHECK_INTERVAL = Duration.ofMillis(250);

  private final Server server = new Server();
  private final GracefulHandler openRequests = new GracefulHandler();
  private final ExchangeHandler handler;
  private final Duration requestTimeout;
  private final Duration responseTimeout;

  /** Jetty has only an idle timeout, which a caller that sends single bytes never reaches. */
  private final Map<EndPoint, Long> deadlineNanosByConnection = new ConcurrentHashMap<>();

  private final Set<DisconnectWatch> watches = ConcurrentHashMap.newKeySet();

  /** The handlers that still ran at the last check, although their caller had disconnected. */
  private volatile long abandonedCallCount;

  private volatile @Nullable ClientCertificateCheck clientCheck;

  /**
   * @param requestTimeout for the next request's headers, and again for its body
   * @param responseTimeout from the end of a request to the end of its response
   */
  HttpServer(ExchangeHandler handler, Duration requestTimeout, Duration responseTimeout) {
    this.handler = handler;
    this.requestTimeout = requestTimeout;
    this.responseTimeout = responseTimeout;
    // Jetty warns of invalid requests, with which a caller without the token could fill the log.
    LOGGER.setLevel(Level.SEVERE);
  }

  /** Starts listening on {@code address}, with plain HTTP if {@code tls} is null. */
  void startListening(InetSocketAddress address, TlsOptions.@Nullable Settings tls)
      throws IOException {
    clientCheck = tls == null ? null : tls.clientCheck();
    ServerConnector connector = createConnector(tls);
    // A second look-up of the name could give an address that the caller has not checked.
    connector.setHost(address.getAddress().getHostAddress());
    connector.setPort(address.getPort());
    connector.setAcceptQueueSize(MAX_CONNECTION_COUNT);
    connector.setIdleTimeout(0);
    connector.open();
    server.addConnector(connector);
    server.setErrorHandler(HttpServer::writeError);
    openRequests.setHandler(
        new Handler.Abstract.NonBlocking() {
          @Override
          public boolean handle(Request request, Response response, Callback callback) {
            Thread.startVirtualThread(() -> serveRequest(request, response, callback));
            return true;
          }
        });
    server.setHandler(openRequests);
    try {
      server.start();
    } catch (Exception exception) {
      throw new IOException("cannot start the HTTP server", exception);
    }
    checkConnections();
  }

  private ServerConnector createConnector(TlsOptions.@Nullable Settings tls) {
    HttpConfiguration configuration = new HttpConfiguration();
    configuration.setRequestHeaderSize(MAX_HEADER_BYTES);
    configuration.setHeaderCacheSize(0);
    configuration.setSendServerVersion(false);
    // Routes match the undecoded path, and an identifier in it may have any escaped character.
    configuration.setUriCompliance(UriCompliance.UNSAFE);
    ServerConnector connector =
        new ServerConnector(server, new BoundedConnectionFactory(configuration)) {
          @Override
          protected void onEndPointOpened(EndPoint connection) {
            super.onEndPointOpened(connection);
            deadlineNanosByConnection.put(connection, System.nanoTime() + requestTimeout.toNanos());
            if (deadlineNanosByConnection.size() > MAX_CONNECTION_COUNT) {
              connection.close();
            }
          }

          @Override
          protected void onEndPointClosed(EndPoint connection) {
            deadlineNanosByConnection.remove(connection);
            super.onEndPointClosed(connection);
          }
        };
    if (tls != null) {
      SslContextFactory.Server contextFactory = new SslContextFactory.Server();
      contextFactory.setSslContext(tls.context());
      contextFactory.setNeedClientAuth(tls.clientCheck() != null);
      SslConnectionFactory factory = new SslConnectionFactory(contextFactory, "http/1.1");
      factory.setEnsureSecureRequestCustomizer(false);
      connector.addFirstConnectionFactory(factory);
    }
    return connector;
  }

  /** Answers a request that Jetty rejects, in the form of the API's errors. */
  private static boolean writeError(Request request, Response response, Callback callback) {
    int status = response.getStatus();
    var error =
        new HttpError(
                status,
                HttpStatus.isClientError(status) ? "malformed" : "unavailable",
                String.valueOf(request.getAttribute(ErrorHandler.ERROR_MESSAGE)))
            .toResponse();
    response.getHeaders().put("Content-Type", error.contentType());
    response.write(true, ByteBuffer.wrap(error.body()), callback);
    return true;
  }

  private void serveRequest(Request request, Response response, Callback callback) {
    EndPoint stream = request.getConnectionMetaData().getConnection().getEndPoint();
    EndPoint connection = getSocket(stream);
    DisconnectWatch watch = new DisconnectWatch(stream);
    watches.add(watch);
    setDeadline(connection, requestTimeout);
    try {
      requireValidCertificate(stream);
      handler.handleExchange(
          new HttpExchange(
              request, response, watch, () -> setDeadline(connection, responseTimeout)));
      setDeadline(connection, requestTimeout);
      callback.succeeded();
    } catch (IOException | RuntimeException exception) {
      if (exception instanceof RuntimeException) {
        LOGGER.log(Level.SEVERE, "a response failed", exception);
      }
      connection.close();
      callback.failed(new Request.Handler.AbortException(exception));
    } finally {
      watches.remove(watch);
    }
  }

  /** Returns {@code stream} without its TLS layer. */
  static EndPoint getSocket(EndPoint stream) {
    return stream instanceof EndPoint.Wrapper tls ? tls.unwrap() : stream;
  }

  /** Refuses a call that could not be cancelled, while too many such calls have no caller. */
  void requireAbandonedCallCapacity() {
    if (abandonedCallCount >= MAX_ABANDONED_CALL_COUNT) {
      throw HttpError.createOverloaded(
          "the gateway is at its limit of %d open submissions whose callers have disconnected"
              .formatted(MAX_ABANDONED_CALL_COUNT));
    }
  }

  private void requireValidCertificate(EndPoint stream) throws IOException {
    ClientCertificateCheck check = clientCheck;
    if (check == null) {
      return;
    }
    try {
      check.checkChain(List.of(stream.getSslSessionData().peerCertificates()));
    } catch (GeneralSecurityException exception) {
      System.getLogger(HttpServer.class.getName())
          .log(System.Logger.Level.WARNING, "rejected a client certificate", exception);
      throw new IOException(exception);
    }
  }

  private void setDeadline(EndPoint connection, Duration timeout) {
    deadlineNanosByConnection.replace(connection, System.nanoTime() + timeout.toNanos());
  }

  private void checkConnections() {
    server.getScheduler().schedule(this::checkConnections, CONNECTION_CHECK_INTERVAL);
    long nowNanos = System.nanoTime();
    deadlineNanosByConnection.forEach(
        (connection, deadlineNanos) -> {
          if (nowNanos - deadlineNanos > 0) {
            connection.close();
          }
        });
    watches.forEach(DisconnectWatch::probeConnection);
    abandonedCallCount = watches.stream().filter(DisconnectWatch::isDisconnected).count();
  }

  /** Stops accepting, and gives open requests {@link #DRAIN_TIMEOUT} to finish. */
  @Override
  public void close() {
    for (Connector connector : server.getConnectors()) {
      ((ServerConnector) connector).close();
    }
    // Jetty's own stop timeout would also wait for idle connections.
    openRequests
        .shutdown()
        .completeOnTimeout(null, DRAIN_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .join();
    LifeCycle.stop(server);
    ClientCertificateCheck check = clientCheck;
    if (check != null) {
      check.close();
    }
  }
}
