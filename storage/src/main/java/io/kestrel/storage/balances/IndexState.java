package io.kestrel.storage.balances;

import io.kestrel.core.store.EntryStore;
import io.kestrel.ledger.RowTable;
import io.kestrel.ledger.TableImage;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.merkle.MerkleFrontier;
import io.kestrel.protocol.merkle.MissingNodeException;
import io.kestrel.storage.disk.Directory;
import io.kestrel.storage.disk.DiskFile;
import io.kestrel.storage.disk.FileReplacement;
import io.kestrel.storage.disk.Frames;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link FileBalanceIndex} needs to resume after a restart.
 *
 * @param frontier identifies the indexed entries, which the repair of a divergence may replace
 */
record IndexState(
    MerkleFrontier frontier, long sampleCount, TableImage accounts, TableImage heldAmounts)
    implements Encodable {
  /** A state of version 1 is discarded, because it may hold the sums of refuted entries. */
  private static final int VERSION = 2;

  static final int HELD_COLUMN_COUNT = 2;

  static final String FILE_NAME = "state";
  private static final String TEMPORARY_FILE_NAME = "state.tmp";

  /**
   * Returns the saved state, or null if it is absent, damaged or not of a prefix of {@code
   * entries}.
   */
  static @Nullable IndexState readFile(Directory directory, EntryStore entries, int columnCount) {
    return decodeFile(directory.readFile(FILE_NAME), entries, columnCount);
  }

  /** Does the same for the content of a file. */
  static @Nullable IndexState decodeFile(
      byte @Nullable [] content, EntryStore entries, int columnCount) {
    ByteReader body = content == null ? null : Frames.decode(content, 0, 0);
    if (body == null || body.readByte() != VERSION) {
      return null;
    }
    MerkleFrontier frontier = MerkleFrontier.decode(body);
    try {
      return MerkleFrontier.load(entries, frontier.getSize()).getRoot().equals(frontier.getRoot())
          ? new IndexState(
              frontier,
              body.readLong(),
              TableImage.decode(body, columnCount),
              decodeHeldAmounts(body))
          : null;
    } catch (MissingNodeException _) {
      return null;
    }
  }

  /** A state from before reservations ends without this table. */
  private static TableImage decodeHeldAmounts(ByteReader body) {
    return body.getRemaining() == 0
        ? new RowTable(HELD_COLUMN_COUNT).capture()
        : TableImage.decode(body, HELD_COLUMN_COUNT);
  }

  static void deleteFile(Directory directory) {
    directory.delete(FILE_NAME);
    directory.sync();
  }

  void writeFile(Directory directory) {
    ByteWriter frame = Frames.encode(0, this);
    FileReplacement.replaceFile(
        directory,
        FILE_NAME,
        TEMPORARY_FILE_NAME,
        file -> {
          for (int offset = 0; offset < frame.getSize(); offset += DiskFile.WRITEBACK_BYTES) {
            int end = Math.min(frame.getSize(), offset + DiskFile.WRITEBACK_BYTES);
            file.write(offset, Arrays.copyOfRange(frame.getBuffer(), offset, end), end - offset);
            file.startWriteback();
          }
        });
  }

  @Override
  public void encode(ByteWriter writer) {
    writer
        .writeByte(VERSION)
        .write(frontier)
        .writeLong(sampleCount)
        .write(accounts)
        .write(heldAmounts);
  }
}
