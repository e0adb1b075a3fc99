package io.kestrel.protocol.command;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.crypto.Hash;

/**
 * States that the signer, a voter of one epoch, has read the entries and ID runs of {@code range}
 * back from its region's archive, or stores them durably if the region has none.
 *
 * @param sequence the number of the region's earlier records and settings, which prevents a replay
 * @param root the Merkle root of the ledger's first {@code range.end()} entries
 */
public record HistoryStatement(
    int clusterId, long epoch, long sequence, ArchivedRange range, Hash root)
    implements VoterStatement {
  public static HistoryStatement decode(ByteReader reader) {
    return new HistoryStatement(
        reader.readShort(),
        reader.readNonNegativeLong("epoch"),
        reader.readNonNegativeLong("sequence"),
        ArchivedRange.decode(reader),
        Hash.decode(reader));
  }

  @Override
  public Domain getDomain() {
    return Domain.HISTORY_STATEMENT;
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeShort(clusterId).writeLong(epoch).writeLong(sequence).write(range).write(root);
  }
}
