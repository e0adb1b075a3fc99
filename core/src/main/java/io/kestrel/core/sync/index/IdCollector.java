package io.kestrel.core.sync.index;

import io.kestrel.core.store.PositionRange;
import io.kestrel.core.store.TransferIdIndex;
import io.kestrel.ledger.EntrySink;
import io.kestrel.protocol.entry.EntryKeys;
import io.kestrel.protocol.entry.EntryKind;
import io.kestrel.protocol.entry.EntryLayout;
import io.kestrel.protocol.transfer.TransferKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** Collects the IDs that some clusters recorded in a range, from its entries in order. */
final class IdCollector implements EntrySink {
  private final BitSet sourceClusterIds = new BitSet();
  private final List<TransferKey> keys = new ArrayList<>();
  private final long[] positions;
  private long position;

  IdCollector(PositionRange range, List<Integer> sourceClusterIds) {
    sourceClusterIds.forEach(this.sourceClusterIds::set);
    positions = new long[EntryKeys.MAX_KEY_COUNT * (int) (range.end() - range.start())];
    position = range.start();
  }

  /** Returns the position of the next entry. */
  long getPosition() {
    return position;
  }

  @Override
  public void append(byte[] buffer, int offset, int length) {
    if (EntryLayout.getKind(buffer, offset) == EntryKind.TRANSFER
        && sourceClusterIds.get(EntryLayout.getClusterId(buffer, offset))) {
      EntryKeys.forEachKey(
          buffer,
          offset,
          (bankId, idHigh, idLow) -> {
            positions[keys.size()] = position;
            keys.add(new TransferKey(bankId, idHigh, idLow));
          });
    }
    position++;
  }

  void insertInto(TransferIdIndex index) {
    index.insertAll(keys, Arrays.copyOf(positions, keys.size()));
  }
}
