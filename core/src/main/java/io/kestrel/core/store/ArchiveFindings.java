package io.kestrel.core.store;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.command.ArchivedRange;
import java.util.List;

/**
 * What a replica has found by reading its region's archive.
 *
 * @param verifiedLedgerSize the ledger's size when the last full read-back that succeeded began
 */
public record ArchiveFindings(List<ArchivedRange> damagedRanges, long verifiedLedgerSize)
    implements Encodable {
  public static final ArchiveFindings NONE = new ArchiveFindings(List.of(), 0);

  public static ArchiveFindings decode(ByteReader reader) {
    return new ArchiveFindings(
        reader.readList(Integer.MAX_VALUE, ArchivedRange::decode), reader.readLong());
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeList(damagedRanges).writeLong(verifiedLedgerSize);
  }
}
