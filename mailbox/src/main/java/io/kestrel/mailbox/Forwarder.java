package io.kestrel.mailbox;

import io.kestrel.client.Contacts;
import io.kestrel.client.internal.session.Failures;
import io.kestrel.client.mailbox.MailboxConnections;
import io.kestrel.client.mailbox.WriteBatcher;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.directory.BankContact;
import io.kestrel.protocol.directory.MailboxEntry;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;

/**
 * Moves each message to the mailbox of its recipient, and deletes it once it is durable there. A
 * new message leaves from memory. A scan of the database repeats those that failed, those of a
 * stopped instance, and those of a bank that has moved. Thread-safe.
 */
final class Forwarder implements AutoCloseable {
  private static final System.Logger LOGGER = System.getLogger(Forwarder.class.getName());

  /** A younger message is probably on its way. */
  private static final long RETRY_AGE_MILLIS = 1_000;

  private static final int SCAN_ROW_COUNT = 512;

  private final PublicKey identityKey;
  private final MessageStore store;
  private final MailboxConnections connections;
  private final MailboxMetrics metrics;
  private final Executor executor;
  private final WriteBatcher<MessageStore.Row> deletions;
  private final Map<Long, CompletableFuture<Void>> openForwardsByRowId = new ConcurrentHashMap<>();
  private final Set<Integer> scannedClusterIds = ConcurrentHashMap.newKeySet();
  private final Set<MailboxEntry> connectedMailboxes = ConcurrentHashMap.newKeySet();

  Forwarder(
      PublicKey identityKey,
      MessageStore store,
      MailboxConnections connections,
      MailboxMetrics metrics,
      Executor executor) {
    this.identityKey = identityKey;
    this.store = store;
    this.connections = connections;
    this.metrics = metrics;
    this.executor = executor;
    this.deletions =
        new WriteBatcher<>(
            1, rows -> DatabaseTask.runAsync(() -> store.deleteRows(rows), executor));
  }

  /** Does not wait, and leaves a failure to the next scan. */
  @SuppressWarnings("FutureReturnValueIgnored")
  void forwardNewRows(Contacts contacts, List<MessageStore.Row> rows) {
    for (MessageStore.Row row : rows) {
      findDestination(contacts, row.message().getRecipientBankId())
          .ifPresent(destination -> forwardRow(destination, row));
    }
  }

  private Optional<MailboxEntry> findDestination(Contacts contacts, int bankId) {
    return contacts
        .findMailbox(bankId)
        .filter(mailbox -> !mailbox.identityKey().equals(identityKey));
  }

  /** A scan joins a forward that is still open, so a slow destination gets no copies. */
  @SuppressWarnings("FutureReturnValueIgnored")
  private CompletableFuture<Void> forwardRow(MailboxEntry destination, MessageStore.Row row) {
    CompletableFuture<Void> open = openForwardsByRowId.get(row.rowId());
    if (open != null) {
      return open;
    }
    CompletableFuture<Void> forward = storeAndDeleteRow(destination, row);
    openForwardsByRowId.put(row.rowId(), forward);
    forward.whenComplete((_, _) -> openForwardsByRowId.remove(row.rowId(), forward));
    return forward;
  }

  private CompletableFuture<Void> storeAndDeleteRow(
      MailboxEntry destination, MessageStore.Row row) {
    return connections
        .getConnection(destination)
        .storeMessage(row.message())
        .thenCompose(
            _ -> {
              metrics.countMessages(MailboxMetrics.Event.FORWARDED, 1);
              return deletions.addWrite(row, row.message().getSerializedSize());
            });
  }

  /** Starts a scan for each destination that has none, so that one's outage delays no other. */
  void startScans(Contacts contacts) {
    Map<MailboxEntry, List<Integer>> bankIdsByDestination = new HashMap<>();
    for (BankContact bank : contacts.listContacts()) {
      findDestination(contacts, bank.bankId())
          .ifPresent(
              destination ->
                  bankIdsByDestination
                      .computeIfAbsent(destination, _ -> new ArrayList<>())
                      .add(bank.bankId()));
    }
    bankIdsByDestination.forEach(
        (destination, bankIds) -> {
          if (connectedMailboxes.add(destination)) {
            // The first message then waits for no handshake.
            var _ =
                connections
                    .getConnection(destination)
                    .storeMessages(List.of())
                    .handle(
                        (_, failure) -> failure != null && connectedMailboxes.remove(destination));
          }
          if (scannedClusterIds.add(destination.clusterId())) {
            executor.execute(() -> scanRows(destination, bankIds));
          }
        });
  }

  private void scanRows(MailboxEntry destination, List<Integer> bankIds) {
    try {
      // A fixed end lets the next scan see a bank's move.
      long endMillis = System.currentTimeMillis() - RETRY_AGE_MILLIS;
      List<MessageStore.Row> rows;
      do {
        rows = store.listRows(bankIds, endMillis, SCAN_ROW_COUNT);
        rows.stream()
            .map(row -> forwardRow(destination, row))
            .toList()
            .forEach(CompletableFuture::join);
      } while (rows.size() == SCAN_ROW_COUNT);
      if (metrics.setForwardingFailed(destination.clusterId(), false)) {
        LOGGER.log(
            System.Logger.Level.INFO,
            "forwarding to clusterId=%d has resumed".formatted(destination.clusterId()));
      }
    } catch (SQLException | CompletionException exception) {
      if (metrics.setForwardingFailed(destination.clusterId(), true)) {
        LOGGER.log(
            System.Logger.Level.WARNING,
            "forwarding to clusterId=%d has failed, and is retried: %s"
                .formatted(destination.clusterId(), Failures.describeCause(exception)));
      }
    } finally {
      scannedClusterIds.remove(destination.clusterId());
    }
  }

  @Override
  public void close() {
    connections.close();
  }
}
