package io.kestrel.core.sync.index;

import io.kestrel.core.store.IdStore;
import io.kestrel.core.store.RangeSet;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;

/**
 * What a {@link HistoryIndexer} keeps across a restart, besides the runs.
 *
 * @param ledgerSize the size up to which {@code unverifiedPositions} is known
 * @param unverifiedPositions the stored entries that this replica has neither executed nor fetched
 *     with a proof, such as those of a backup
 */
public record IndexState(long ledgerSize, RangeSet unverifiedPositions, SkippedIds skippedIds)
    implements Encodable {
  private static final int VERSION = 1;

  /** Returns the state of a replica that has executed exactly {@code ledgerSize} entries. */
  public static IndexState createVerified(long ledgerSize) {
    return new IndexState(ledgerSize, new RangeSet(), SkippedIds.NONE);
  }

  /**
   * Durably discards what {@code store} has derived from the entries from {@code ledgerSize} on.
   */
  public static void truncateIndex(IdStore store, long ledgerSize) {
    IndexState state = readState(store);
    store.reset(ledgerSize);
    store.replaceState(
        new IndexState(
                Math.min(state.ledgerSize, ledgerSize), state.unverifiedPositions, SkippedIds.NONE)
            .toBytes());
  }

  static IndexState readState(IdStore store) {
    ByteReader reader = new ByteReader(store.readState());
    if (reader.getRemaining() == 0) {
      return createVerified(0);
    }
    reader.expectVersion("ID index state", VERSION);
    long ledgerSize = reader.readLong();
    RangeSet unverifiedPositions = RangeSet.decode(reader);
    var _ = SkippedIds.decode(reader);
    return new IndexState(
        ledgerSize,
        unverifiedPositions,
        reader.getRemaining() == 0 ? SkippedIds.NONE : SkippedIds.decode(reader));
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeByte(VERSION).writeLong(ledgerSize).write(unverifiedPositions);
    // Releases up to 0.4.0 read and write the first field, and their skipped IDs can be wrong.
    writer.write(SkippedIds.NONE).write(skippedIds);
  }
}
