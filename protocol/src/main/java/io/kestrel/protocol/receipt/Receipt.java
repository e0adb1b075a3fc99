package io.kestrel.protocol.receipt;

import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.entry.TopologyEntry;
import io.kestrel.protocol.membership.Configuration;
import java.util.Optional;
import java.util.stream.Stream;

/** Proves that entries are in the ledger at their positions, for ever. */
public record Receipt(Certified<Checkpoint> checkpoint, ProvenRange range) implements Encodable {
  public static Receipt decode(ByteReader reader) {
    return new Receipt(Checkpoint.decodeCertified(reader), ProvenRange.decode(reader));
  }

  /**
   * Checks the receipt against the verified configuration of its checkpoint's cluster and epoch.
   *
   * @throws VerificationException if a signature or the proof is invalid
   */
  public void verify(SigningContext signing, Configuration configuration) {
    range.verify(checkpoint.statement());
    checkpoint.verify(signing, configuration);
  }

  /** Returns the addition of {@code clusterId}, if one of the entries records it. */
  public Optional<TopologyEntry.Addition> findAddition(int clusterId) {
    return range.entries().stream()
        .map(Entry::fromBytes)
        .flatMap(
            entry ->
                entry instanceof TopologyEntry topology
                    ? topology.additions().stream()
                    : Stream.empty())
        .filter(addition -> addition.configuration().clusterId() == clusterId)
        .findFirst();
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.write(checkpoint).write(range);
  }
}
