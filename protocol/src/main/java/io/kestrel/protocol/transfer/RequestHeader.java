package io.kestrel.protocol.transfer;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.DecodeException;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.crypto.Hash;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The fields of a request that precede its signature and its transfers.
 *
 * @param clusterId the only cluster that may order the request, so that the expiry is judged by one
 *     chain's time even if the bank's home changes
 * @param keyId which of the bank's registered keys signs
 * @param expiryMillis the last chain timestamp at which a batch may include the request
 * @param generations null in version 1, which holds only plain transfers of a bank that has not
 *     migrated
 */
public record RequestHeader(
    int clusterId,
    int bankId,
    int keyId,
    long expiryMillis,
    int transferCount,
    @Nullable Generations generations)
    implements Encodable {
  public static final int LEGACY_VERSION = 1;
  public static final int VERSION = 2;
  public static final int MAX_TRANSFER_COUNT = 1024;

  /** Creates a header of version 1. */
  public RequestHeader(int clusterId, int bankId, int keyId, long expiryMillis, int transferCount) {
    this(clusterId, bankId, keyId, expiryMillis, transferCount, null);
  }

  /**
   * Throws {@link DecodeException} unless the request may hold a transfer of {@code kind} that is
   * not plain.
   */
  public void validateExtendedTransfer(TransferKind kind) {
    if (isLegacy()) {
      throw new DecodeException(
          "request version=1 has an extended transfer, expected only plain ones");
    }
    if (!kind.isSubmitted()) {
      throw new DecodeException(
          "transfer kind=" + kind.getName() + ", expected one that banks submit");
    }
    if (kind.requiresOwnRequest() && transferCount > 1) {
      throw new DecodeException(
          "transferCount=%d, expected 1 for kind=%s".formatted(transferCount, kind.getName()));
    }
  }

  public boolean isLegacy() {
    return generations == null;
  }

  public int getHomeGeneration() {
    return generations == null ? 0 : generations.home();
  }

  public int getVersion() {
    return isLegacy() ? LEGACY_VERSION : VERSION;
  }

  public static RequestHeader decode(ByteReader reader) {
    int version = reader.readVersion("request", VERSION);
    RequestHeader header =
        new RequestHeader(
            reader.readShort(),
            reader.readNonNegativeInt("bankId"),
            reader.readNonNegativeInt("keyId"),
            reader.readNonNegativeLong("expiryMillis"),
            reader.readShort(),
            version == LEGACY_VERSION ? null : Generations.decode(reader));
    if (header.transferCount < 1 || header.transferCount > MAX_TRANSFER_COUNT) {
      throw new DecodeException(
          "transferCount=%d, expected 1 to %d".formatted(header.transferCount, MAX_TRANSFER_COUNT));
    }
    return header;
  }

  /**
   * Returns the message that the bank signs under {@link Domain#REQUEST}. It covers each transfer
   * by hash, so the signature stays verifiable from a ledger that omits the request's duplicates.
   */
  public Encodable createSignedMessage(List<Hash> transferHashes) {
    ByteWriter hashes = new ByteWriter(transferHashes.size() * Hash.SIZE);
    for (Hash hash : transferHashes) {
      hashes.write(hash);
    }
    return createSignedMessage(hashes.takeBytes());
  }

  /** Does the same for the concatenated hashes. */
  Encodable createSignedMessage(byte[] transferHashes) {
    Hash listHash = Hash.compute(Domain.TRANSFER_LIST, transferHashes);
    return writer -> writer.write(this).write(listHash);
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeByte(getVersion()).writeShort(clusterId).writeInt(bankId).writeInt(keyId);
    writer.writeLong(expiryMillis).writeShort(transferCount);
    if (generations != null) {
      writer.write(generations);
    }
  }
}
