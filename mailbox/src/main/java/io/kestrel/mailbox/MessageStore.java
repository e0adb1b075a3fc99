package io.kestrel.mailbox;

import com.google.protobuf.UnsafeByteOperations;
import com.zaxxer.hikari.HikariConfig;
import com.zaxxer.hikari.HikariDataSource;
import com.zaxxer.hikari.pool.HikariPool;
import io.kestrel.protocol.api.MessageAddress;
import io.kestrel.protocol.api.SealedMessage;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.crypto.Sha256;
import io.kestrel.protocol.file.PrivateFiles;
import io.kestrel.support.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;

/**
 * The messages in a database that several instances share. Each address has two slots, for its
 * first message and its latest, so that a resend can replace an unreadable message and a fetch is
 * bounded. Calls block. Thread-safe.
 */
final class MessageStore implements AutoCloseable {
  /** A stored message. {@code rowId} is random, and tells it from a later one in its slot. */
  record Row(UUID addressHash, long rowId, SealedMessage message) {
    static Row create(SealedMessage message) {
      return new Row(
          hashAddress(message.getRecipientBankId(), message.getAddress()),
          ThreadLocalRandom.current().nextLong(),
          message);
    }
  }

  /** Referenced, so that its level lasts. */
  private static final java.util.logging.Logger POOL_LOGGER =
      java.util.logging.Logger.getLogger("com.zaxxer.hikari");

  private static final int SCHEMA_LOCK_ID = 0x6b6d6278;
  private static final int MAX_CONNECTION_COUNT = 16;
  private static final long CONNECTION_TIMEOUT_MILLIS = 4_000;
  private static final long START_TIMEOUT_MILLIS = 15_000;
  private static final String SELECT_ROWS =
      "SELECT address_hash, row_id, sender, recipient, message_key, is_pending, envelope FROM"
          + " mailbox_messages WHERE ";

  private final HikariDataSource pool;
  private final boolean isEmbedded;

  private MessageStore(HikariConfig configuration, boolean isEmbedded) throws SQLException {
    POOL_LOGGER.setLevel(java.util.logging.Level.WARNING);
    configuration.setMaximumPoolSize(MAX_CONNECTION_COUNT);
    configuration.setMinimumIdle(2);
    configuration.setConnectionTimeout(CONNECTION_TIMEOUT_MILLIS);
    configuration.setValidationTimeout(CONNECTION_TIMEOUT_MILLIS / 4);
    configuration.setInitializationFailTimeout(START_TIMEOUT_MILLIS);
    this.isEmbedded = isEmbedded;
    try {
      pool = new HikariDataSource(configuration);
    } catch (HikariPool.PoolInitializationException exception) {
      throw new SQLException(exception.getCause());
    }
    try {
      createTables();
    } catch (SQLException exception) {
      pool.close();
      throw exception;
    }
  }

  static MessageStore openEmbedded(Path directory) throws IOException, SQLException {
    Files.createDirectories(directory, PrivateFiles.DIRECTORY_PERMISSIONS);
    HikariConfig configuration = new HikariConfig();

    configuration.setJdbcUrl(
        "jdbc:sqlite:" + directory.toAbsolutePath().resolve("messages.db").toUri());
    configuration.addDataSourceProperty("journal_mode", "WAL");
    configuration.addDataSourceProperty("synchronous", "FULL");
    // A transaction that began with a read could not wait for the lock of its first write.
    configuration.addDataSourceProperty("transaction_mode", "IMMEDIATE");
    configuration.addDataSourceProperty("busy_timeout", Long.toString(CONNECTION_TIMEOUT_MILLIS));
    return new MessageStore(configuration, /* isEmbedded= */ true);
  }

  static MessageStore openPostgres(String url) throws SQLException {
    HikariConfig configuration = new HikariConfig();
    configuration.setJdbcUrl(url);
    configuration.addDataSourceProperty("reWriteBatchedInserts", "true");
    configuration.addDataSourceProperty("socketTimeout", "30");
    // The plan of a prepared statement outlasts the small table for which a scan was cheapest.
    configuration.setConnectionInitSql(
        "SET enable_seqscan = off; SET enable_bitmapscan = off; SET jit = off");
    return new MessageStore(configuration, /* isEmbedded= */ false);
  }

  /** Returns how many calls of {@link #insertRows} should run at a time. */
  int getWriterCount() {
    return isEmbedded ? 1 : 4;
  }

  private void createTables() throws SQLException {
    try (Connection connection = pool.getConnection();
        Statement statement = connection.createStatement()) {
      connection.setAutoCommit(false);
      if (!isEmbedded) {
        statement.execute("SELECT pg_advisory_xact_lock(" + SCHEMA_LOCK_ID + ")");
      }
      try (ResultSet tables =
          connection.getMetaData().getTables(null, connection.getSchema(), "mailbox_usage", null)) {
        if (tables.next()) {
          return;
        }
      }
      // Ciphertext does not compress, and a row of up to a page needs no second table.
      statement.execute(
          """
          CREATE TABLE IF NOT EXISTS mailbox_messages (
            address_hash UUID NOT NULL, slot SMALLINT NOT NULL, row_id BIGINT NOT NULL,
            sender INT NOT NULL, recipient INT NOT NULL, message_key UUID NOT NULL,
            is_pending BOOLEAN NOT NULL, stored_millis BIGINT NOT NULL, envelope BYTEA NOT NULL,
            PRIMARY KEY (address_hash, slot))
          """
              + (isEmbedded
                  ? ""
                  : "WITH (toast_tuple_target = 8160); ALTER TABLE mailbox_messages ALTER envelope"
                      + " SET STORAGE EXTERNAL"));
      statement.execute(
          "CREATE INDEX IF NOT EXISTS mailbox_ages ON mailbox_messages (recipient, stored_millis)");
      statement.execute(
          "CREATE INDEX IF NOT EXISTS mailbox_notices ON mailbox_messages (recipient,"
              + " stored_millis) WHERE is_pending");
      statement.execute(
          "CREATE TABLE mailbox_usage (epoch_day BIGINT, sender INT, used_bytes BIGINT NOT NULL,"
              + " PRIMARY KEY (epoch_day, sender))");
      connection.commit();
    }
  }

  static UUID hashAddress(int recipientBankId, MessageAddress address) {
    ByteWriter input =
        new ByteWriter(24)
            .writeInt(recipientBankId)
            .writeInt(address.getSenderBankId())
            .writeLong(address.getKeyHigh())
            .writeLong(address.getKeyLow());
    return new ByteReader(Sha256.getThreadDigest().digest(input.takeBytes())).readUuid();
  }

  /** Returns once the rows are durable. Of concurrent messages for one slot, it keeps one. */
  void insertRows(List<Row> rows) throws SQLException {
    try (Connection connection = pool.getConnection()) {
      connection.setAutoCommit(false);
      Set<UUID> usedAddresses =
          new HashSet<>(
              runQuery(
                  connection,
                  "SELECT address_hash FROM mailbox_messages WHERE address_hash = ANY(?) AND slot ="
                      + " 0",
                  result -> UUID.fromString(result.getString(1)),
                  createArray(rows.stream().map(Row::addressHash))));
      if (!usedAddresses.isEmpty()) {
        runUpdate(
            connection,
            "DELETE FROM mailbox_messages WHERE address_hash = ANY(?) AND slot = 1",
            createArray(usedAddresses.stream()));
      }
      try (PreparedStatement insert =
          connection.prepareStatement(
              "INSERT INTO mailbox_messages VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?) ON CONFLICT DO"
                  + " NOTHING")) {
        long nowMillis = System.currentTimeMillis();
        // Transactions that lock addresses in one order cannot deadlock.
        for (Row row : rows.stream().sorted(Comparator.comparing(Row::addressHash)).toList()) {
          MessageAddress address = row.message.getAddress();
          setParameters(
              insert,
              row.addressHash,
              (short) (usedAddresses.add(row.addressHash) ? 0 : 1),
              row.rowId,
              address.getSenderBankId(),
              row.message.getRecipientBankId(),
              new UUID(address.getKeyHigh(), address.getKeyLow()),
              row.message.getIsNotice(),
              nowMillis,
              row.message.getEnvelope().toByteArray());
          insert.addBatch();
        }
        insert.executeBatch();
      }
      connection.commit();
    }
  }

  List<Row> fetchRows(int recipientBankId, List<MessageAddress> addresses) throws SQLException {
    return selectRows("address_hash = ANY(?)", hashAddresses(recipientBankId, addresses));
  }

  List<Row> listNotices(int recipientBankId, int skipCount, int maxCount) throws SQLException {
    return selectRows(
        "recipient = ? AND is_pending ORDER BY stored_millis, row_id LIMIT ? OFFSET ?",
        recipientBankId,
        maxCount,
        skipCount);
  }

  void acknowledgeNotices(int recipientBankId, List<MessageAddress> addresses) throws SQLException {
    try (Connection connection = pool.getConnection()) {
      runUpdate(
          connection,
          "UPDATE mailbox_messages SET is_pending = FALSE WHERE address_hash = ANY(?) AND"
              + " is_pending",
          hashAddresses(recipientBankId, addresses));
    }
  }

  /** Returns some of the messages to {@code bankIds} that were stored before {@code endMillis}. */
  List<Row> listRows(List<Integer> bankIds, long endMillis, int maxCount) throws SQLException {
    return selectRows(
        "recipient = ANY(?) AND stored_millis < ? LIMIT ?",
        bankIds.toArray(Integer[]::new),
        endMillis,
        maxCount);
  }

  /** Deletes up to {@code maxCount} such messages, and returns their number. */
  int deleteExpiredRows(List<Integer> bankIds, long endMillis, int maxCount) throws SQLException {
    List<Row> rows;
    try (Connection connection = pool.getConnection()) {
      rows =
          runQuery(
              connection,
              "SELECT address_hash, row_id FROM mailbox_messages WHERE recipient = ANY(?) AND"
                  + " stored_millis < ? LIMIT ?",
              result ->
                  new Row(
                      UUID.fromString(result.getString(1)),
                      result.getLong(2),
                      SealedMessage.getDefaultInstance()),
              bankIds.toArray(Integer[]::new),
              endMillis,
              maxCount);
    }
    deleteRows(rows);
    return rows.size();
  }

  void deleteRows(List<Row> rows) throws SQLException {
    if (rows.isEmpty()) {
      return;
    }
    try (Connection connection = pool.getConnection()) {
      runUpdate(
          connection,
          "DELETE FROM mailbox_messages WHERE address_hash = ANY(?) AND row_id = ANY(?)",
          createArray(rows.stream().map(Row::addressHash)),
          rows.stream().map(Row::rowId).toArray(Long[]::new));
    }
  }

  /** Adds to the senders' usage of a day, and returns that of all instances by sender. */
  Map<Integer, Long> addUsage(long epochDay, SortedMap<Integer, Long> bytesBySender)
      throws SQLException {
    try (Connection connection = pool.getConnection()) {
      connection.setAutoCommit(false);
      runUpdate(connection, "DELETE FROM mailbox_usage WHERE epoch_day < ?", epochDay - 1);
      for (Map.Entry<Integer, Long> usage : bytesBySender.entrySet()) {
        runUpdate(
            connection,
            "INSERT INTO mailbox_usage VALUES (?, ?, 0) ON CONFLICT DO NOTHING",
            epochDay,
            usage.getKey());
        runUpdate(
            connection,
            "UPDATE mailbox_usage SET used_bytes = used_bytes + ? WHERE epoch_day = ? AND sender ="
                + " ?",
            usage.getValue(),
            epochDay,
            usage.getKey());
      }
      Map<Integer, Long> totals = new HashMap<>();
      runQuery(
              connection,
              "SELECT sender, used_bytes FROM mailbox_usage WHERE epoch_day = ?",
              result -> Map.entry(result.getInt(1), result.getLong(2)),
              epochDay)
          .forEach(total -> totals.put(total.getKey(), total.getValue()));
      connection.commit();
      return totals;
    }
  }

  boolean isAvailable() {
    try (Connection connection = pool.getConnection()) {
      return connection.isValid(1);
    } catch (SQLException _) {
      return false;
    }
  }

  private static Object hashAddresses(int recipientBankId, List<MessageAddress> addresses) {
    return createArray(addresses.stream().map(address -> hashAddress(recipientBankId, address)));
  }

  private static Object createArray(Stream<UUID> values) {
    return values.toArray(UUID[]::new);
  }

  private List<Row> selectRows(String condition, Object... parameters) throws SQLException {
    try (Connection connection = pool.getConnection()) {
      return runQuery(connection, SELECT_ROWS + condition, MessageStore::readRow, parameters);
    }
  }

  private static Row readRow(ResultSet result) throws SQLException {
    UUID key = UUID.fromString(result.getString(5));
    return new Row(
        UUID.fromString(result.getString(1)),
        result.getLong(2),
        SealedMessage.newBuilder()
            .setAddress(
                MessageAddress.newBuilder()
                    .setSenderBankId(result.getInt(3))
                    .setKeyHigh(key.getMostSignificantBits())
                    .setKeyLow(key.getLeastSignificantBits()))
            .setRecipientBankId(result.getInt(4))
            .setIsNotice(result.getBoolean(6))
            .setEnvelope(UnsafeByteOperations.unsafeWrap(result.getBytes(7)))
            .build());
  }

  private interface RowReader<T> {
    T readRow(ResultSet result) throws SQLException;
  }

  private <T> List<T> runQuery(
      Connection connection, String sql, RowReader<T> reader, Object... parameters)
      throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(translateSql(sql))) {
      setParameters(statement, parameters);
      try (ResultSet result = statement.executeQuery()) {
        List<T> values = new ArrayList<>();
        while (result.next()) {
          values.add(reader.readRow(result));
        }
        return values;
      }
    }
  }

  private void runUpdate(Connection connection, String sql, Object... parameters)
      throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(translateSql(sql))) {
      setParameters(statement, parameters);
      statement.execute();
    }
  }

  /** SQLite has no arrays, and gets them as JSON. */
  private String translateSql(String sql) {
    return isEmbedded ? sql.replace("= ANY(?)", "IN (SELECT value FROM json_each(?))") : sql;
  }

  private void setParameters(PreparedStatement statement, Object... parameters)
      throws SQLException {
    for (int index = 0; index < parameters.length; index++) {
      if (isEmbedded && parameters[index] instanceof Object[] values) {
        statement.setString(index + 1, Json.format(values));
      } else if (parameters[index] instanceof UUID[] values) {
        statement.setArray(index + 1, statement.getConnection().createArrayOf("uuid", values));
      } else {
        statement.setObject(index + 1, parameters[index]);
      }
    }
  }

  @Override
  public void close() {
    pool.close();
  }
}
