package io.kestrel.ledger;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.DecodeException;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.genesis.OperatorSet;
import io.kestrel.protocol.genesis.Rules;
import io.kestrel.protocol.genesis.Topology;
import java.util.List;

/**
 * The immutable state of a {@link Ledger} after a cut. Equal states have equal bytes. Any thread
 * may encode or decode one, which takes time in proportion to the number of accounts.
 *
 * <p>The rules version determines the format version, because replicas compare the hashes of
 * snapshots that different software versions wrote.
 */
public final class LedgerSnapshot implements Encodable {
  public static final int VERSION = 3;

  private final long size;
  final Governance governance;
  final Registry.Image registry;

  LedgerSnapshot(long size, Governance governance, Registry.Image registry) {
    this.size = size;
    this.governance = governance;
    this.registry = registry;
  }

  /**
   * Decodes bytes whose hash is certified or checksummed; it checks their form, not their sense.
   */
  public static LedgerSnapshot decode(ByteReader reader) {
    int formatVersion = readFormatVersion(reader);
    return new LedgerSnapshot(
        reader.readNonNegativeLong("size"),
        Governance.decode(reader, formatVersion),
        Registry.Image.decode(reader, formatVersion));
  }

  /** Reads the first byte of an encoding, and throws if that version is unknown. */
  public static int readFormatVersion(ByteReader reader) {
    int formatVersion = reader.readByte();
    if (formatVersion < 1 || formatVersion > VERSION) {
      throw new DecodeException(
          "ledger snapshot has version=%d, expected 1 to %d; install a newer version of Kestrel"
              .formatted(formatVersion, VERSION));
    }
    return formatVersion;
  }

  /** Returns the number of entries that produced this state. */
  public long getSize() {
    return size;
  }

  public int getRulesVersion() {
    return governance.getRulesVersion();
  }

  /** Returns every cluster that was ever listed, indexed by cluster ID. */
  public List<ClusterState> getClusters() {
    return governance.getClusters();
  }

  public OperatorSet getNetworkOperators() {
    return governance.requireOperatorState(Scope.NETWORK).operators();
  }

  /** Returns the hash by which a recovery names this state. */
  public Hash computeRecoveryHash() {
    return Hash.compute(Domain.RECOVERED_STATE, toBytes());
  }

  public CertifiedRuns getCertifiedRuns() {
    return governance.getCertifiedRuns();
  }

  @Override
  public void encode(ByteWriter writer) {
    int formatVersion =
        switch (getRulesVersion()) {
          case Rules.V1 -> 1;
          case Rules.V2, Rules.V3 -> 2;
          default -> VERSION;
        };
    writer.writeByte(formatVersion).writeLong(size);
    governance.encode(writer, formatVersion);
    registry.encode(writer, formatVersion);
  }

  public Topology getTopology() {
    return governance.getTopology();
  }
}
