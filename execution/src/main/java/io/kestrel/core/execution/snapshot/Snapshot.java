package io.kestrel.core.execution.snapshot;

import io.kestrel.core.stage.ExecutionPoint;
import io.kestrel.ledger.EntryReplayer;
import io.kestrel.ledger.LedgerSnapshot;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.crypto.SignatureScheme;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.genesis.Rules;
import io.kestrel.protocol.merkle.MerkleFrontier;
import java.util.stream.Collectors;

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

  /** The sequence of a snapshot from {@link #removeChainPositions}. */
  public static final long BACKUP_SEQUENCE = 0;

  /**
   * Version 1 has no history of terms or days, and is written until the term history starts.
   * Version 3 adds the network time, and may lack the chain positions. Version 4 adds the clock
   * leads.
   */
  private static final int VERSION = 4;

  public static Snapshot fromBytes(byte[] bytes) {
    return ByteReader.decode(bytes, Snapshot::decode);
  }

  /** Throws a {@code DecodeException} if one of the two leading versions is unknown. */
  static void requireKnownFormat(byte[] bytes) {
    ByteReader reader = new ByteReader(bytes);
    reader.readVersion("snapshot", VERSION);
    LedgerSnapshot.readFormatVersion(reader);
  }

  private static Snapshot decode(ByteReader reader) {
    int version = reader.readVersion("snapshot", VERSION);
    LedgerSnapshot ledgerState = LedgerSnapshot.decode(reader);
    return new Snapshot(
        reader.readNonNegativeLong("sequence"),
        reader.readNonNegativeLong("timestampMillis"),
        ExecutionPoint.decode(reader, version),
        MerkleFrontier.decode(reader),
        ledgerState);
  }

  /** Returns only what an audit of the entries verifies. No replica can continue from it. */
  public Snapshot removeChainPositions() {
    return createWithoutChains(timestampMillis, frontier, ledgerState);
  }

  public static Snapshot createWithoutChains(
      long timestampMillis, MerkleFrontier frontier, LedgerSnapshot ledgerState) {
    return new Snapshot(
        BACKUP_SEQUENCE, timestampMillis, ExecutionPoint.EMPTY, frontier, ledgerState);
  }

  /** The ledger state comes first, so that its offsets, and its unchanged chunks, stay the same. */
  @Override
  public void encode(ByteWriter writer) {
    int version = selectVersion();
    writer.writeByte(version).write(ledgerState);
    writer.writeLong(sequence).writeLong(timestampMillis);
    point.encode(writer, version);
    writer.write(frontier);
  }

  private int selectVersion() {
    if (ledgerState.getRulesVersion() >= Rules.V4) {
      return VERSION;
    }
    if (sequence == BACKUP_SEQUENCE || ledgerState.getRulesVersion() >= Rules.V3) {
      return 3;
    }
    return ledgerState.getRulesVersion() >= Rules.V2 || !point.termHistory().isEmpty() ? 2 : 1;
  }

  /** Returns a replayer of the entries that follow this snapshot. */
  public EntryReplayer createReplayer(Genesis genesis, SignatureScheme scheme) {
    return EntryReplayer.startFromState(
        genesis,
        scheme,
        ledgerState,
        point.networkTimeMillis(),
        point.chains().stream()
            .collect(
                Collectors.toMap(
                    chain -> chain.header().clusterId(),
                    chain -> chain.header().timestampMillis())));
  }
}
