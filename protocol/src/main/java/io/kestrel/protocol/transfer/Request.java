package io.kestrel.protocol.transfer;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.DecodeException;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.Signature;
import io.kestrel.protocol.crypto.SigningContext;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A bank's signed list of transfers: header, transfers, signature. It is an immutable view of the
 * buffer that it was decoded from, and two requests are equal when their bytes are.
 */
public final class Request implements Encodable, Comparable<Request> {
  /** An upper bound of a request's size. The largest group is smaller. */
  public static final int MAX_SIZE_BYTES =
      128 + RequestHeader.MAX_TRANSFER_COUNT * TransferLayout.MAX_SIZE;

  private final byte[] buffer;
  private final int start;
  private final int end;
  private final RequestHeader header;
  private final int[] transferOffsets;
  private final int keyCount;

  private Request(
      byte[] buffer,
      int start,
      int end,
      RequestHeader header,
      int[] transferOffsets,
      int keyCount) {
    this.keyCount = keyCount;
    this.buffer = buffer;
    this.start = start;
    this.end = end;
    this.header = header;
    this.transferOffsets = transferOffsets;
  }

  /**
   * Builds a request of version 2; {@code signer} signs its argument under {@link Domain#REQUEST}.
   */
  public static Request create(
      int clusterId,
      int bankId,
      int keyId,
      long expiryMillis,
      List<Transfer> transfers,
      Function<Encodable, Signature> signer) {
    return create(
        new RequestHeader(
            clusterId, bankId, keyId, expiryMillis, transfers.size(), Generations.INITIAL),
        transfers,
        signer);
  }

  /**
   * Builds a request with {@code header}, or throws {@link DecodeException} if it cannot hold them.
   */
  public static Request create(
      RequestHeader header, List<Transfer> transfers, Function<Encodable, Signature> signer) {
    ByteWriter writer = new ByteWriter(128 + transfers.size() * 80).write(header);
    List<Hash> hashes = new ArrayList<>(transfers.size());
    for (Transfer transfer : transfers) {
      int offset = writer.getSize();
      hashes.add(TransferLayout.computeHash(writer.write(transfer).getBuffer(), offset));
    }
    writer.write(signer.apply(header.createSignedMessage(hashes)));
    return decode(new ByteReader(writer.getBuffer(), 0, writer.getSize()));
  }

  public static Request decode(ByteReader reader) {
    int start = reader.getOffset();
    RequestHeader header = RequestHeader.decode(reader);
    int[] transferOffsets = new int[header.transferCount()];
    int keyCount = transferOffsets.length;
    for (int index = 0; index < transferOffsets.length; index++) {
      transferOffsets[index] = reader.getOffset();
      TransferLayout.skipValidated(reader);
      if (!TransferLayout.isPlain(reader.getBuffer(), transferOffsets[index])) {
        header.validateExtendedTransfer(
            TransferLayout.getKind(reader.getBuffer(), transferOffsets[index]));
        keyCount += TransferLayout.getKeyCount(reader.getBuffer(), transferOffsets[index]) - 1;
      }
    }
    reader.skip(Signature.SIZE);
    return new Request(
        reader.getBuffer(), start, reader.getOffset(), header, transferOffsets, keyCount);
  }

  /** Returns an equal request that retains no other bytes of this one's buffer. */
  public Request trimBuffer() {
    if (getSizeBytes() == buffer.length) {
      return this;
    }
    int[] offsets = new int[transferOffsets.length];
    Arrays.setAll(offsets, index -> transferOffsets[index] - start);
    return new Request(
        Arrays.copyOfRange(buffer, start, end), 0, end - start, header, offsets, keyCount);
  }

  public RequestHeader getHeader() {
    return header;
  }

  public int getTransferCount() {
    return transferOffsets.length;
  }

  public int getSizeBytes() {
    return end - start;
  }

  /** Returns the buffer that the offsets refer to. The caller must not change it. */
  public byte[] getBuffer() {
    return buffer;
  }

  /** Returns the offset of a transfer, for {@link TransferLayout}. */
  public int getTransferOffset(int index) {
    return transferOffsets[index];
  }

  public int getStartOffset() {
    return start;
  }

  public int getSignatureOffset() {
    return end - Signature.SIZE;
  }

  public Transfer getTransfer(int index) {
    return TransferLayout.readTransfer(buffer, transferOffsets[index]);
  }

  public TransferKind getKind(int index) {
    return TransferLayout.getKind(buffer, transferOffsets[index]);
  }

  public boolean isMigration() {
    return getKind(0) == TransferKind.MIGRATION;
  }

  /** Returns the number of signatures that {@link #isSignedBy} verifies. */
  public int countSignatures() {
    return getKind(0) == TransferKind.GROUP
        ? 1 + ((Group) getTransfer(0).action()).coSignatures().size()
        : 1;
  }

  /** Returns the number of legs if the request holds a group, otherwise 0. */
  public int getLegCount() {
    return TransferLayout.getLegCount(buffer, transferOffsets[0]);
  }

  /** Returns the number of keys of all transfers. */
  public int getKeyCount() {
    return keyCount;
  }

  /** Returns the number of keys of the transfer at {@code index}: 1 or 2. */
  public int getKeyCount(int index) {
    return keyCount == transferOffsets.length
        ? 1
        : TransferLayout.getKeyCount(buffer, transferOffsets[index]);
  }

  public TransferKey getTransferKey(int index, int keyIndex) {
    return TransferLayout.getKey(buffer, transferOffsets[index], header.bankId(), keyIndex);
  }

  /** Returns {@link Transfer#hasUetr} of the transfer at {@code index}. */
  public boolean hasUetr(int index) {
    return keyCount > transferOffsets.length
        && TransferLayout.hasUetr(buffer, transferOffsets[index]);
  }

  /** Returns key 0 of the transfer at {@code index}, which is its ID. */
  public TransferKey getTransferKey(int index) {
    int offset = transferOffsets[index];
    return new TransferKey(
        header.bankId(),
        TransferLayout.getIdHigh(buffer, offset),
        TransferLayout.getIdLow(buffer, offset));
  }

  /** Returns whether {@code bankKey} signed the request, and a group's co-signatures are valid. */
  public boolean isSignedBy(SigningContext signing, PublicKey bankKey) {
    byte[] hashes = new byte[transferOffsets.length * Hash.SIZE];
    for (int index = 0; index < transferOffsets.length; index++) {
      int offset = transferOffsets[index];
      Hash.computeInto(
          Domain.TRANSFER,
          buffer,
          offset,
          TransferLayout.getSize(buffer, offset),
          hashes,
          index * Hash.SIZE);
    }
    Signature signature =
        Signature.decode(new ByteReader(buffer, getSignatureOffset(), Signature.SIZE));
    return signing.verify(bankKey, Domain.REQUEST, header.createSignedMessage(hashes), signature)
        && TransferLayout.hasValidCoSignatures(
            signing, buffer, transferOffsets[0], header.bankId());
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeRaw(buffer, start, end - start);
  }

  @Override
  public int compareTo(Request other) {
    return Arrays.compare(buffer, start, end, other.buffer, other.start, other.end);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Request request
        && Arrays.equals(buffer, start, end, request.buffer, request.start, request.end);
  }

  @Override
  public int hashCode() {
    int offset = getSignatureOffset();
    return buffer[offset] << 24
        ^ buffer[offset + 1] << 16
        ^ buffer[offset + 2] << 8
        ^ buffer[offset + 3];
  }
}
