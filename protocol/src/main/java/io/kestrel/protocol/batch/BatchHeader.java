package io.kestrel.protocol.batch;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.membership.Configuration;
import org.jspecify.annotations.Nullable;

/**
 * What a certificate signs: a batch's link in its cluster's chain and its part in the global order.
 *
 * @param height counts batches from 1; height 0 is the chain's origin, which has no certificate
 * @param timestampMillis the chain's time, which never decreases and decides expiry alone
 * @param nextConfigurationHash present only in the last batch of an epoch
 * @param imports the highest height of each other chain that the cluster holds durably
 */
public record BatchHeader(
    Hash networkId,
    int clusterId,
    long epoch,
    Hash configurationHash,
    long height,
    Hash parentHash,
    long timestampMillis,
    Hash payloadHash,
    @Nullable Hash nextConfigurationHash,
    ChainHeights imports,
    MergeFields merge)
    implements Encodable {
  public static final int VERSION = 1;

  /** Returns the header at height 0 of the chain that starts with {@code configuration}. */
  public static BatchHeader createOrigin(Hash networkId, Configuration configuration) {
    return new BatchHeader(
        networkId,
        configuration.clusterId(),
        configuration.epoch(),
        configuration.computeHash(),
        0,
        Hash.ZERO,
        0,
        Hash.ZERO,
        null,
        ChainHeights.EMPTY,
        MergeFields.INITIAL);
  }

  public static BatchHeader decode(ByteReader reader) {
    reader.expectVersion("batch header", VERSION);
    return new BatchHeader(
        Hash.decode(reader),
        reader.readShort(),
        reader.readNonNegativeLong("epoch"),
        Hash.decode(reader),
        reader.readNonNegativeLong("height"),
        Hash.decode(reader),
        reader.readNonNegativeLong("timestampMillis"),
        Hash.decode(reader),
        reader.readOptional(Hash::decode),
        ChainHeights.decode(reader),
        MergeFields.decode(reader));
  }

  public Hash computeHash() {
    return Hash.compute(Domain.BATCH_HEADER, toBytes());
  }

  /** Returns the {@code configurationHash} that the next header of the chain must have. */
  public Hash getChildConfigurationHash() {
    return nextConfigurationHash == null ? configurationHash : nextConfigurationHash;
  }

  /** Returns whether this batch is a cut, in which case {@code merge.acceptedCut} names it. */
  public boolean isCut() {
    return height > 0 && merge.acceptedCut().isBatch(clusterId, height);
  }

  /**
   * Returns whether this header counts toward the commit of its accepted cut. The certificate of a
   * cut that ends an epoch is a configuration proof, which must survive. The coordinator's voters
   * hold it durably only from their next batch on.
   */
  public boolean countsAsAcceptance() {
    return !isCut() || nextConfigurationHash == null;
  }

  /** Returns how far this batch and its imports cover the chain of {@code coveredClusterId}. */
  public long getCoveredHeight(int coveredClusterId) {
    return coveredClusterId == clusterId ? height : imports.getHeight(coveredClusterId);
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeByte(VERSION).write(networkId).writeShort(clusterId).writeLong(epoch);
    writer.write(configurationHash).writeLong(height).write(parentHash).writeLong(timestampMillis);
    writer.write(payloadHash).writeOptional(nextConfigurationHash).write(imports).write(merge);
  }
}
