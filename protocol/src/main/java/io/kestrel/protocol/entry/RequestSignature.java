package io.kestrel.protocol.entry;

import io.kestrel.protocol.batch.MarkedRequest;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.DecodeException;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.Signature;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.transfer.Generations;
import io.kestrel.protocol.transfer.Request;
import io.kestrel.protocol.transfer.RequestHeader;
import io.kestrel.protocol.transfer.TransferLayout;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the first entry of a request adds to its transfer, so that the bank's signature can be
 * verified from the ledger alone. The request's other entries follow at consecutive positions.
 *
 * @param duplicates the request's transfers that have no entry, in ascending order of index
 */
public record RequestSignature(
    RequestHeader header, Signature signature, List<Duplicate> duplicates) implements Encodable {
  /** The byte that stands for this value in every entry but a request's first. */
  public static final int ABSENT = 0;

  /** A transfer that the bank signed and the ledger omits, because its ID was recorded already. */
  public record Duplicate(int index, Hash transferHash) implements Encodable {
    static Duplicate decode(ByteReader reader) {
      return new Duplicate(reader.readShort(), Hash.decode(reader));
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.writeShort(index).write(transferHash);
    }
  }

  public RequestSignature {
    duplicates = List.copyOf(duplicates);
    int previousIndex = -1;
    for (Duplicate duplicate : duplicates) {
      if (duplicate.index() <= previousIndex || duplicate.index() >= header.transferCount()) {
        throw new IllegalArgumentException(
            "duplicate index=%d, expected ascending indexes below transferCount=%d"
                .formatted(duplicate.index(), header.transferCount()));
      }
      previousIndex = duplicate.index();
    }
    if (duplicates.size() == header.transferCount()) {
      throw new IllegalArgumentException(
          "duplicateCount=%d, expected fewer than transferCount".formatted(duplicates.size()));
    }
  }

  /** Reads the version of the request's header, and unless that is {@link #ABSENT} the rest. */
  static @Nullable RequestSignature decodeOptional(ByteReader reader, int clusterId, int bankId) {
    int version = reader.readByte();
    if (version == ABSENT) {
      return null;
    }
    if (version > RequestHeader.VERSION) {
      throw new DecodeException(
          "request version=%d, expected at most %d".formatted(version, RequestHeader.VERSION));
    }
    int keyId = readBounded(reader, "keyId", Integer.MAX_VALUE);
    long expiryMillis = reader.readVarLong();
    int transferCount = readBounded(reader, "transferCount", RequestHeader.MAX_TRANSFER_COUNT);
    Generations generations =
        version == RequestHeader.LEGACY_VERSION
            ? null
            : Generations.create(
                readBounded(reader, "homeGeneration", Integer.MAX_VALUE),
                readBounded(reader, "recoveryGeneration", Integer.MAX_VALUE));
    RequestHeader header =
        new RequestHeader(clusterId, bankId, keyId, expiryMillis, transferCount, generations);
    int duplicateCount = readBounded(reader, "duplicateCount", transferCount);
    Signature signature = Signature.decode(reader);
    List<Duplicate> duplicates = new ArrayList<>(duplicateCount);
    while (duplicates.size() < duplicateCount) {
      duplicates.add(Duplicate.decode(reader));
    }
    return reader.readValidated(() -> new RequestSignature(header, signature, duplicates));
  }

  private static int readBounded(ByteReader reader, String name, int maximum) {
    long value = reader.readVarLong();
    if (value > maximum) {
      throw new DecodeException("%s=%d, expected at most %d".formatted(name, value, maximum));
    }
    return (int) value;
  }

  /** Omits the header's cluster and bank, which the entry holds already. */
  private static void encodeHeader(ByteWriter writer, RequestHeader header, int duplicateCount) {
    writer.writeByte(header.getVersion()).writeVarLong(header.keyId());
    writer.writeVarLong(header.expiryMillis()).writeVarLong(header.transferCount());
    Generations generations = header.generations();
    if (generations != null) {
      writer.writeVarLong(generations.home()).writeVarLong(generations.recovery());
    }
    writer.writeVarLong(duplicateCount);
  }

  /** Encodes the value for {@code marked} without an instance, for the execution path. */
  public static void encode(ByteWriter writer, MarkedRequest marked) {
    Request request = marked.request();
    byte[] buffer = request.getBuffer();
    BitSet duplicates = marked.duplicates();
    encodeHeader(writer, request.getHeader(), duplicates.cardinality());
    writer.writeRaw(buffer, request.getSignatureOffset(), Signature.SIZE);
    for (int index = duplicates.nextSetBit(0);
        index >= 0;
        index = duplicates.nextSetBit(index + 1)) {
      writer.write(
          new Duplicate(
              index, TransferLayout.computeHash(buffer, request.getTransferOffset(index))));
    }
  }

  /** Returns the number of entries of the request, this one included, without a group's legs. */
  public int getEntryCount() {
    return header.transferCount() - duplicates.size();
  }

  /**
   * Returns whether {@code bankKey} signed the request whose entries' transfers have these hashes.
   */
  public boolean isValid(SigningContext signing, PublicKey bankKey, List<Hash> recordedHashes) {
    if (recordedHashes.size() != getEntryCount()) {
      return false;
    }
    List<Hash> hashes = new ArrayList<>(recordedHashes);
    for (Duplicate duplicate : duplicates) {
      hashes.add(duplicate.index(), duplicate.transferHash());
    }
    return signing.verify(bankKey, Domain.REQUEST, header.createSignedMessage(hashes), signature);
  }

  @Override
  public void encode(ByteWriter writer) {
    encodeHeader(writer, header, duplicates.size());
    writer.write(signature);
    duplicates.forEach(writer::write);
  }
}
