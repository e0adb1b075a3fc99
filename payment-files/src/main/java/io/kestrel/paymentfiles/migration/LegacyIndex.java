package io.kestrel.paymentfiles.migration;

import io.kestrel.client.internal.legacy.ResendIndex;
import io.kestrel.command.CommandFailure;
import io.kestrel.paymentfiles.TransferIds;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.transfer.Transfer;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.UUID;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.FlushOptions;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.WriteOptions;

/**
 * What a look-up by ID cannot find among a bank's entries from before its migration. It is a
 * RocksDB database that {@link FeedIndexer} derives from the feed, and that never changes once it
 * is whole.
 */
final class LegacyIndex implements AutoCloseable {
  /** How a payment may be a row of a {@code --batch}. The order is part of the format. */
  enum RowKind {
    /** It has a tag, so its name has a claim. */
    TAGGED,
    /** It has no tag, and an ID that only a hash gives. */
    HASH_ID,
    /** It has no tag, and an ID that a UUID generator gives, and so does one hash in 13. */
    GENERATED_ID
  }

  /**
   * A pacs.008 payment.
   *
   * @param detailsHash {@link LegacyFormat#NO_DETAILS} for release 0.1.0
   * @param hasUetr whether a claim shows that {@code id} is a UETR, and not the hash of a TxId
   */
  record Transaction(
      UUID id, UUID endToEndHash, long detailsHash, boolean hasUetr, boolean isSettled) {}

  /** The first byte of a key. The order is part of the format. */
  private enum Table {
    NEXT_POSITION,
    /** The ID to which an alias claim leads, and the claim's ID. */
    CLAIMS_BY_TARGET,
    /** The ID of a claim, and the ID to which it leads, if any. */
    CLAIMS,
    /** A content and a position, and the {@link Transaction}. */
    TRANSACTIONS,
    /** The ID of a payment that may be a row of a batch. */
    ROW_IDS,
    /** A {@link RowKind}, a content, and the last byte of the ID of such a payment. */
    ROW_CONTENTS,
    /**
     * A record of the {@link ResendIndex}, for each {@link Transaction} without {@code hasUetr}.
     */
    RESEND_RECORDS
  }

  private static final byte[] NO_VALUE = new byte[0];
  private static final int MAX_CONTENT_BYTES = 80;
  private static final int FILTER_BITS_PER_KEY = 10;

  static {
    RocksDB.loadLibrary();
  }

  private final Path directory;
  private final BloomFilter filter = new BloomFilter(FILTER_BITS_PER_KEY);
  private final Options options =
      new Options()
          .setCreateIfMissing(true)
          .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
          .setTableFormatConfig(new BlockBasedTableConfig().setFilterPolicy(filter));

  /** Memtables reach the disk in order, so a crash leaves a prefix of the writes. */
  private final WriteOptions writeOptions = new WriteOptions().setDisableWAL(true);

  private final RocksDB database;

  LegacyIndex(Path directory, boolean isWritable) {
    this.directory = directory;
    try {
      database =
          isWritable
              ? RocksDB.open(options, directory.toString())
              : RocksDB.openReadOnly(options, directory.toString());
    } catch (RocksDBException exception) {
      closeOptions();
      throw createFailure(exception);
    }
  }

  long getNextPosition() {
    byte[] value = getValue(createKey(Table.NEXT_POSITION));
    return value == null ? 0 : new ByteReader(value).readLong();
  }

  void putNextPosition(long position) {
    putValue(createKey(Table.NEXT_POSITION), new ByteWriter().writeLong(position).toByteArray());
  }

  void putClaim(UUID id, @Nullable UUID target) {
    putValue(
        createKey(Table.CLAIMS, id),
        target == null ? NO_VALUE : writeId(new ByteWriter(), target).toByteArray());
    if (target != null) {
      putValue(writeId(createKey(Table.CLAIMS_BY_TARGET, target), id), NO_VALUE);
    }
  }

  boolean hasClaim(UUID id) {
    return getValue(createKey(Table.CLAIMS, id)) != null;
  }

  /**
   * Returns the keys that claims tie to {@code paymentId}. That of its TxId is among them, if any
   * is.
   */
  List<UUID> listAliases(UUID paymentId) {
    List<UUID> aliases = new ArrayList<>();
    scanPrefix(createKey(Table.CLAIMS_BY_TARGET, paymentId), (key, _) -> aliases.add(readId(key)));
    // Each interrupted form of the transaction with another TxId added a claim to this chain.
    UUID claimId = paymentId;
    while (true) {
      claimId = LegacyFormat.deriveSharedTxIdClaimId(claimId);
      byte[] target = getValue(createKey(Table.CLAIMS, claimId));
      if (target == null || target.length == 0) {
        return aliases;
      }
      aliases.add(readId(new ByteReader(target)));
    }
  }

  /** A resumed scan repeats entries whose later claims it has indexed, so the first value stays. */
  void putTransactionIfAbsent(Transfer payment, long position, Transaction transaction) {
    String content = TransferIds.formatContent(payment);
    if (findTransaction(content, position) != null) {
      return;
    }
    if (!transaction.hasUetr) {
      putValue(
          createKey(Table.RESEND_RECORDS).writeRaw(ResendIndex.encodeRecord(payment, position)),
          NO_VALUE);
    }
    putValue(
        createKey(Table.TRANSACTIONS).writeString(content).writeLong(position),
        writeId(writeId(new ByteWriter(), transaction.id), transaction.endToEndHash)
            .writeLong(transaction.detailsHash)
            .writeBoolean(transaction.hasUetr)
            .writeBoolean(transaction.isSettled)
            .toByteArray());
  }

  void writeResendRecords(OutputStream output) throws IOException {
    byte[] prefix = createKey(Table.RESEND_RECORDS).toByteArray();
    try (RocksIterator iterator = database.newIterator()) {
      iterator.seek(prefix);
      for (ByteReader key = readKeySuffix(iterator, prefix);
          key != null;
          key = readKeySuffix(iterator, prefix)) {
        output.write(key.readRaw(ResendIndex.RECORD_BYTES));
        iterator.next();
      }
    }
  }

  /** Passes the pacs.008 payments with {@code content} to {@code visitor} while it returns true. */
  void scanTransactions(String content, Predicate<Transaction> visitor) {
    scanPrefix(
        createKey(Table.TRANSACTIONS).writeString(content),
        (_, value) -> visitor.test(readTransaction(value)));
  }

  @Nullable Transaction findTransaction(String content, long position) {
    byte[] value = getValue(createKey(Table.TRANSACTIONS).writeString(content).writeLong(position));
    return value == null ? null : readTransaction(new ByteReader(value));
  }

  private static Transaction readTransaction(ByteReader value) {
    return new Transaction(
        readId(value), readId(value), value.readLong(), value.readBoolean(), value.readBoolean());
  }

  void putRow(RowKind kind, String content, UUID id) {
    putValue(createKey(Table.ROW_IDS, id), NO_VALUE);
    putValue(
        createKey(Table.ROW_CONTENTS)
            .writeEnum(kind)
            .writeString(content)
            .writeByte(getLastByte(id)),
        NO_VALUE);
  }

  /** Thread-safe. */
  boolean hasRow(UUID id) {
    return getValue(createKey(Table.ROW_IDS, id)) != null;
  }

  /**
   * Passes each content of the rows of {@code kind} to {@code visitor} while it returns true. The
   * predicate beside it is a faster {@link #hasRow} for IDs with that content.
   */
  void scanRowContents(RowKind kind, BiPredicate<String, Predicate<UUID>> visitor) {
    byte[] prefix = createKey(Table.ROW_CONTENTS).writeEnum(kind).toByteArray();
    try (RocksIterator iterator = database.newIterator()) {
      iterator.seek(prefix);
      ByteReader key = readKeySuffix(iterator, prefix);
      while (key != null) {
        String content = key.readString(MAX_CONTENT_BYTES);
        byte[] contentPrefix = Arrays.copyOf(key.getBuffer(), key.getOffset());
        BitSet lastBytes = new BitSet();
        for (; key != null; key = readKeySuffix(iterator, contentPrefix)) {
          lastBytes.set(key.readByte());
          iterator.next();
        }
        boolean continues =
            visitor.test(content, id -> lastBytes.get(getLastByte(id)) && hasRow(id));
        key = continues ? readKeySuffix(iterator, prefix) : null;
      }
    }
  }

  private static int getLastByte(UUID id) {
    return (int) id.getLeastSignificantBits() & 0xff;
  }

  private void scanPrefix(ByteWriter prefixWriter, BiPredicate<ByteReader, ByteReader> visitor) {
    byte[] prefix = prefixWriter.toByteArray();
    try (RocksIterator iterator = database.newIterator()) {
      iterator.seek(prefix);
      ByteReader key = readKeySuffix(iterator, prefix);
      while (key != null && visitor.test(key, new ByteReader(iterator.value()))) {
        iterator.next();
        key = readKeySuffix(iterator, prefix);
      }
    }
  }

  /** Returns null once {@code iterator} has passed the keys with {@code prefix}. */
  private @Nullable ByteReader readKeySuffix(RocksIterator iterator, byte[] prefix) {
    if (!iterator.isValid()) {
      try {
        iterator.status();
      } catch (RocksDBException exception) {
        throw createFailure(exception);
      }
      return null;
    }
    byte[] key = iterator.key();
    return key.length >= prefix.length
            && Arrays.equals(key, 0, prefix.length, prefix, 0, prefix.length)
        ? new ByteReader(key, prefix.length, key.length - prefix.length)
        : null;
  }

  private byte @Nullable [] getValue(ByteWriter key) {
    try {
      return database.get(key.toByteArray());
    } catch (RocksDBException exception) {
      throw createFailure(exception);
    }
  }

  private void putValue(ByteWriter key, byte[] value) {
    try {
      database.put(writeOptions, key.toByteArray(), value);
    } catch (RocksDBException exception) {
      throw createFailure(exception);
    }
  }

  void flushWrites() {
    try (FlushOptions flushOptions = new FlushOptions().setWaitForFlush(true)) {
      database.flush(flushOptions);
    } catch (RocksDBException exception) {
      throw createFailure(exception);
    }
  }

  private static ByteWriter createKey(Table table) {
    return new ByteWriter().writeEnum(table);
  }

  private static ByteWriter createKey(Table table, UUID id) {
    return writeId(createKey(table), id);
  }

  private static ByteWriter writeId(ByteWriter writer, UUID id) {
    return writer.writeLong(id.getMostSignificantBits()).writeLong(id.getLeastSignificantBits());
  }

  private static UUID readId(ByteReader reader) {
    return new UUID(reader.readLong(), reader.readLong());
  }

  private CommandFailure createFailure(RocksDBException exception) {
    return new CommandFailure(
        "cannot use the index %s: %s; unless another 'kestrel bank migrate' is writing it, delete that directory, and run 'kestrel bank migrate' again"
            .formatted(directory, exception.getMessage()),
        exception);
  }

  private void closeOptions() {
    writeOptions.close();
    options.close();
    filter.close();
  }

  @Override
  public void close() {
    database.close();
    closeOptions();
  }
}
