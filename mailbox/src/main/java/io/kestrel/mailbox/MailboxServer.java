package io.kestrel.mailbox;

import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;

import io.grpc.Server;
import io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.NettyServerBuilder;
import io.kestrel.client.Contacts;
import io.kestrel.client.RegionConnection;
import io.kestrel.client.Signer;
import io.kestrel.client.internal.session.Failures;
import io.kestrel.client.mailbox.ContactCache;
import io.kestrel.client.mailbox.MailboxConnections;
import io.kestrel.client.mailbox.MailboxLogin;
import io.kestrel.client.mailbox.WriteBatcher;
import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.crypto.Ed25519;
import io.kestrel.protocol.crypto.PrivateKey;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.directory.BankContact;
import io.kestrel.protocol.directory.MailboxEntry;
import io.kestrel.protocol.tls.TlsIdentity;
import io.kestrel.support.ListenAddress;
import io.kestrel.support.MetricsPage;
import io.kestrel.support.PageServer;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** One instance of a mailbox: its endpoint, and its periodic work. */
public final class MailboxServer implements AutoCloseable {
  private static final System.Logger LOGGER = System.getLogger(MailboxServer.class.getName());
  private static final long TASK_INTERVAL_MILLIS = 1_000;
  private static final int EXPIRY_ROW_COUNT = 1024;
  private static final int MAX_CALLS_PER_CONNECTION = 32;
  private static final int MAX_IDLE_MINUTES = 10;
  private static final int HANDSHAKE_TIMEOUT_SECONDS = 20;
  private static final int DRAIN_TIMEOUT_SECONDS = 5;

  /**
   * An instance's configuration.
   *
   * @param databaseUrl a JDBC URL of PostgreSQL, or null for the embedded database
   * @param dataDirectory that of the embedded database
   */
  public record Settings(
      ListenAddress address,
      @Nullable String databaseUrl,
      Path dataDirectory,
      Duration retention,
      long dailyQuotaBytes) {}

  private final PublicKey identityKey;
  private final Duration retention;
  private final MessageStore store;
  private final ContactCache contacts;
  private final SenderQuota quota;
  private final Forwarder forwarder;
  private final Server server;
  private final MailboxMetrics metrics = new MailboxMetrics();
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private volatile boolean isClosed;

  /** Starts an instance that reads the contacts through {@code connection}. */
  public MailboxServer(RegionConnection connection, PrivateKey key, Settings settings)
      throws IOException, SQLException {
    SigningContext signing = new SigningContext(Ed25519.INSTANCE, connection.getNetworkId());
    identityKey = Ed25519.INSTANCE.derivePublicKey(key);
    retention = settings.retention();
    store =
        settings.databaseUrl() == null
            ? MessageStore.openEmbedded(settings.dataDirectory())
            : MessageStore.openPostgres(settings.databaseUrl());
    contacts = new ContactCache(connection.openMailbox(Signer.create(key)));
    quota = new SenderQuota(settings.dailyQuotaBytes());
    forwarder =
        new Forwarder(
            identityKey,
            store,
            new MailboxConnections(
                signing,
                mailboxKey ->
                    MailboxLogin.create(
                        /* isMailbox= */ true,
                        findOwnEntry().map(MailboxEntry::clusterId).orElse(Integer.MAX_VALUE),
                        0,
                        mailboxKey,
                        message -> signing.sign(key, Domain.MAILBOX_LOGIN, message))),
            metrics,
            executor);
    try {
      quota.saveUsage(store);
      server = settings.address().bindSocket(address -> startServer(address, signing, key));
    } catch (IOException | SQLException exception) {
      store.close();
      throw exception;
    }
    repeatTask("forwarding", () -> forwarder.startScans(contacts.getContacts().join()));
    repeatTask("the quotas' update", () -> quota.saveUsage(store));
    repeatTask("the deletion of expired messages", this::deleteExpiredMessages);
  }

  private Server startServer(InetSocketAddress address, SigningContext signing, PrivateKey key)
      throws IOException {
    TlsIdentity identity = TlsIdentity.generate(signing, key);
    return NettyServerBuilder.forAddress(address)
        .sslContext(
            GrpcSslContexts.configure(
                    SslContextBuilder.forServer(identity.privateKey(), identity.certificate()))
                .protocols("TLSv1.3")
                .build())
        .executor(executor)
        .maxInboundMessageSize(2 * WriteBatcher.MAX_BATCH_BYTES)
        .maxConcurrentCallsPerConnection(MAX_CALLS_PER_CONNECTION)
        .maxConnectionIdle(MAX_IDLE_MINUTES, TimeUnit.MINUTES)
        .handshakeTimeout(HANDSHAKE_TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .addService(new MailboxService(store, contacts, quota, forwarder, metrics, executor))
        .intercept(new LoginCheck(signing, identityKey, contacts))
        .build()
        .start();
  }

  /** Logs only the first of consecutive failures. */
  private void repeatTask(String name, DatabaseTask task) {
    executor.execute(
        () -> {
          boolean hasFailed = false;
          while (!isClosed) {
            try {
              task.run();
              hasFailed = false;
            } catch (SQLException | RuntimeException exception) {
              if (!hasFailed && !isClosed) {
                LOGGER.log(
                    System.Logger.Level.WARNING,
                    name + " has failed, and is retried: " + Failures.describeCause(exception));
              }
              hasFailed = true;
            }
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(TASK_INTERVAL_MILLIS));
          }
        });
  }

  private void deleteExpiredMessages() throws SQLException {
    List<Integer> bankIds =
        contacts.getContacts().join().listContacts().stream().map(BankContact::bankId).toList();
    int deletedCount;
    do {
      deletedCount =
          store.deleteExpiredRows(
              bankIds, System.currentTimeMillis() - retention.toMillis(), EXPIRY_ROW_COUNT);
      metrics.countMessages(MailboxMetrics.Event.EXPIRED, deletedCount);
    } while (deletedCount == EXPIRY_ROW_COUNT && !isClosed);
  }

  private Optional<MailboxEntry> findOwnEntry() {
    return contacts
        .getContacts()
        .exceptionally(_ -> Contacts.EMPTY)
        .getNow(Contacts.EMPTY)
        .listMailboxes()
        .stream()
        .filter(mailbox -> mailbox.identityKey().equals(identityKey))
        .findFirst();
  }

  /** Returns why this instance cannot take messages, or null. */
  public @Nullable String findUnreadyReason() {
    if (findOwnEntry().isEmpty()) {
      return "the ledger is unreachable, or lists no mailbox with key=%s; see 'kestrel directory set-mailbox'"
          .formatted(identityKey);
    }
    return store.isAvailable() ? null : "the database is unavailable";
  }

  /** Answers {@code /livez}, {@code /readyz} and {@code /metrics}. */
  public PageServer.Page createPage(String path) {
    return switch (path) {
      case "/livez" -> PageServer.Page.createText(HTTP_OK, "ok");
      case "/readyz" -> {
        String reason = findUnreadyReason();
        yield reason == null
            ? PageServer.Page.createText(HTTP_OK, "ready")
            : PageServer.Page.createText(HTTP_UNAVAILABLE, reason);
      }
      case "/metrics" ->
          new PageServer.Page(
              HTTP_OK, MetricsPage.CONTENT_TYPE, metrics.formatText(findUnreadyReason() == null));
      default -> PageServer.Page.createText(HTTP_NOT_FOUND, "expected /livez, /readyz or /metrics");
    };
  }

  /** Lets the open calls finish. */
  @Override
  public void close() {
    isClosed = true;
    try {
      server.shutdown().awaitTermination(DRAIN_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    server.shutdownNow();
    contacts.close();
    forwarder.close();
    store.close();
  }
}
