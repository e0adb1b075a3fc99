package io.kestrel.ledger;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.command.ArchiveLocation;
import io.kestrel.protocol.command.ArchivedRange;
import io.kestrel.protocol.crypto.Hash;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A store and its recorded ranges, which cover a prefix of the ledger in ascending order. */
public record Archive(ArchiveLocation location, List<ArchivedRange> ranges) implements Encodable {
  static Archive decode(ByteReader reader) {
    return new Archive(
        ArchiveLocation.decode(reader), reader.readList(Integer.MAX_VALUE, ArchivedRange::decode));
  }

  public @Nullable ArchivedRange findRange(long position) {
    if (position < 0 || ranges.isEmpty() || position >= ranges.getLast().end()) {
      return null;
    }
    int index =
        Collections.binarySearch(
            ranges,
            new ArchivedRange(position, position + 1, Hash.ZERO),
            Comparator.comparingLong(ArchivedRange::start));
    return ranges.get(index >= 0 ? index : -index - 2);
  }

  /** Appends {@code range}, or replaces the range with the same positions. */
  Archive withRange(ArchivedRange range) {
    List<ArchivedRange> result = new ArrayList<>(ranges);
    ArchivedRange replaced = findRange(range.start());
    if (replaced == null) {
      result.add(range);
    } else {
      result.set(result.indexOf(replaced), range);
    }
    return new Archive(location, List.copyOf(result));
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.write(location).writeList(ranges);
  }
}
