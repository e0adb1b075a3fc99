package io.kestrel.core.sync;

import io.kestrel.core.ledger.LedgerSnapshot;
import io.kestrel.core.merge.ExecutionPoint;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.genesis.RulesVersions;
import io.kestrel.protocol.merkle.MerkleFrontier;

/**
 * All that a replica needs to continue after a cut. Its encoding is the same on every replica.
 * Nobody changes it after its creation, so a worker may encode it.
 *
 * @param sequence counts the network's snapshots from 1
 * @param timestampMillis the timestamp of the cut
 */
public record Snapshot(
    long sequence,
    long timestampMillis,
    ExecutionPoint point,
    MerkleFrontier frontier,
    LedgerSnapshot ledgerState)
    implements Encodable {

  /** The encoding starts with its own version and that of the ledger state. */
  public static final int FORMAT_PREFIX_BYTES = 2;

  /** Version 1 has no history of terms or days, and is written until the term history starts. */
  private static final int VERSION = 2;

  public static Snapshot fromBytes(byte[] bytes) {
    return ByteReader.decode(bytes, Snapshot::decode);
  }

  private static Snapshot decode(ByteReader reader) {
    int version = reader.readVersion("snapshot", VERSION);
    LedgerSnapshot ledgerState = LedgerSnapshot.decode(reader);
    return new Snapshot(
        reader.readNonNegativeLong("sequence"),
        reader.readNonNegativeLong("timestampMillis"),
        ExecutionPoint.decode(reader, /* hasHistories= */ version >= 2),
        MerkleFrontier.decode(reader),
        ledgerState);
  }

  /** The ledger state comes first, so that its offsets, and its unchanged chunks, stay the same. */
  @Override
  public void encode(ByteWriter writer) {
    boolean hasHistories =
        ledgerState.getRulesVersion() >= RulesVersions.V2 || !point.termHistory().isEmpty();
    writer.writeByte(hasHistories ? VERSION : 1).write(ledgerState);
    writer.writeLong(sequence).writeLong(timestampMillis);
    point.encode(writer, hasHistories);
    writer.write(frontier);
  }
}
