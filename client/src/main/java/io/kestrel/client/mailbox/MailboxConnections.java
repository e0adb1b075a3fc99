package io.kestrel.client.mailbox;

import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.directory.MailboxEntry;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;

/**
 * Keeps one connection per region's mailbox, and replaces it when the listing changes. Thread-safe.
 */
public final class MailboxConnections implements AutoCloseable {
  private final SigningContext signing;
  private final Function<PublicKey, MailboxLogin> createLogin;
  private final Map<Integer, MailboxConnection> connectionsByClusterId = new HashMap<>();

  public MailboxConnections(SigningContext signing, Function<PublicKey, MailboxLogin> createLogin) {
    this.signing = signing;
    this.createLogin = createLogin;
  }

  public synchronized MailboxConnection getConnection(MailboxEntry mailbox) {
    MailboxConnection connection = connectionsByClusterId.get(mailbox.clusterId());
    if (connection == null || !connection.getMailbox().equals(mailbox)) {
      if (connection != null) {
        connection.close();
      }
      connection = new MailboxConnection(signing, mailbox, createLogin);
      connectionsByClusterId.put(mailbox.clusterId(), connection);
    }
    return connection;
  }

  @Override
  public synchronized void close() {
    connectionsByClusterId.values().forEach(MailboxConnection::close);
  }
}
