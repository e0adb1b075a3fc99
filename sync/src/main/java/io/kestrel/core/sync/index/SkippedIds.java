package io.kestrel.core.sync.index;

import io.kestrel.core.store.PositionRange;
import io.kestrel.core.store.RangeSet;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.transfer.TransferKey;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The IDs that the own chain recorded in the {@code positions} that installed snapshots skipped.
 * Nothing modifies its components. docs/durability.md has the argument.
 */
record SkippedIds(RangeSet positions, Set<TransferKey> keys) implements Encodable {
  /** Above what a cluster certifies before it refuses writes; about 40 MB. */
  static final int MAX_KEY_COUNT = 500_000;

  static final SkippedIds NONE = new SkippedIds(new RangeSet(), Set.of());

  static SkippedIds decode(ByteReader reader) {
    return new SkippedIds(
        RangeSet.decode(reader),
        new HashSet<>(reader.readList(MAX_KEY_COUNT, TransferKey::decode)));
  }

  /** Returns these IDs and those of {@code range}, or only these if the sum is too large. */
  SkippedIds addRange(PositionRange range, Collection<TransferKey> rangeKeys) {
    if (keys.size() + rangeKeys.size() > MAX_KEY_COUNT) {
      return this;
    }
    SkippedIds union = new SkippedIds(positions.copy(), new HashSet<>(keys));
    union.positions.add(range);
    union.keys.addAll(rangeKeys);
    return union;
  }

  /** Returns whether another cluster may have recorded a moved bank's IDs in the positions. */
  boolean precedesMove(long movedPosition) {
    return movedPosition != Entry.NO_POSITION
        && positions.overlapsRange(new PositionRange(0, movedPosition + 1));
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.write(positions).writeList(List.copyOf(keys));
  }
}
