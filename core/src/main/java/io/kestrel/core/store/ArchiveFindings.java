package io.kestrel.core.store;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.command.ArchivedRange;
import java.util.List;

/** What a replica has found by reading its region's archive and its own disk back. */
public record ArchiveFindings(List<ArchivedRange> damagedRanges, List<DepartureEvidence> departures)
    implements Encodable {
  public static final ArchiveFindings NONE = new ArchiveFindings(List.of(), List.of());

  public static ArchiveFindings decode(ByteReader reader) {
    return new ArchiveFindings(
        reader.readList(Integer.MAX_VALUE, ArchivedRange::decode),
        reader.readList(Integer.MAX_VALUE, DepartureEvidence::decode));
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeList(damagedRanges).writeList(departures);
  }
}
