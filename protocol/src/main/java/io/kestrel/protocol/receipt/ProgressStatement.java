package io.kestrel.protocol.receipt;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.membership.Configuration;

/**
 * States how far the signer had executed after it saw {@code nonce}. A ledger includes every cut
 * that had committed before the nonce was drawn, if it reaches the sizes of n - f drained
 * statements (docs/api.md).
 *
 * @param isDrained whether {@code ledgerSize} covers a batch of the cluster above all that the
 *     signer held, or had voted to commit, when it saw the nonce
 * @param isMonotonic set only by replicas before 0.4.0, and ignored
 */
public record ProgressStatement(
    int clusterId, long epoch, Hash nonce, long ledgerSize, boolean isDrained, boolean isMonotonic)
    implements Statement {
  public static final int VERSION = 1;

  public static ProgressStatement decode(ByteReader reader) {
    reader.expectVersion("progress statement", VERSION);
    return new ProgressStatement(
        reader.readShort(),
        reader.readNonNegativeLong("epoch"),
        Hash.decode(reader),
        reader.readNonNegativeLong("ledgerSize"),
        reader.readBoolean(),
        reader.readBoolean());
  }

  @Override
  public Domain getDomain() {
    return Domain.PROGRESS_STATEMENT;
  }

  /** A receipt may have a single correct signer, which only all the voters are sure to include. */
  @Override
  public int getThreshold(Configuration configuration) {
    return isDrained ? configuration.getQuorumSize() : configuration.voters().size();
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeByte(VERSION).writeShort(clusterId).writeLong(epoch).write(nonce);
    writer.writeLong(ledgerSize).writeBoolean(isDrained).writeBoolean(isMonotonic);
  }
}
