package io.kestrel.protocol.genesis;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.DecodeException;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.Signature;
import io.kestrel.protocol.merkle.TreeHead;
import java.util.List;
import java.util.function.Function;

/**
 * The part of a genesis that continues a prefix of an earlier network's ledger.
 *
 * @param prefix the entries that the new network keeps; the later ones of {@code previous} are void
 * @param stateHash the hash of the ledger's state after {@code prefix}
 * @param successors indexed by the cluster IDs of {@code previous}
 * @param operators the network's operators after {@code prefix}, who must sign
 * @param provedSize the entries from here on may differ from those that {@code previous} had
 *     committed
 */
public record Recovery(
    TreeHead prefix,
    Genesis previous,
    Hash stateHash,
    List<Successor> successors,
    OperatorSet operators,
    List<OperatorSignature> signatures,
    long provedSize)
    implements Encodable {
  /** The new home of the banks of an earlier region. */
  public record Successor(String regionName, int clusterId) implements Encodable {
    static Successor decode(ByteReader reader) {
      return new Successor(reader.readString(Names.MAX_NAME_BYTES), reader.readShort());
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.writeString(regionName).writeShort(clusterId);
    }
  }

  /** A signature on the new genesis without any signature, under the previous network's ID. */
  public record OperatorSignature(PublicKey key, Signature signature) implements Encodable {
    static OperatorSignature decode(ByteReader reader) {
      return new OperatorSignature(PublicKey.decode(reader), Signature.decode(reader));
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.write(key).write(signature);
    }
  }

  public Recovery {
    successors = List.copyOf(successors);
    signatures = List.copyOf(signatures);
    if (prefix.size() < 1) {
      throw new IllegalArgumentException("the recovered ledger has size=0, expected at least 1");
    }
  }

  public static Recovery decode(ByteReader reader) {
    return reader.readValidated(() -> decode(reader, Genesis::decode));
  }

  static Recovery decode(ByteReader reader, Function<ByteReader, Genesis> genesisDecoder) {
    TreeHead prefix = new TreeHead(reader.readNonNegativeLong("size"), Hash.decode(reader));
    Hash firstNetworkId = Hash.decode(reader);
    Genesis previous = genesisDecoder.apply(reader);
    if (!firstNetworkId.equals(previous.getGenesisAt(0).getNetworkId())) {
      throw new DecodeException(
          "firstNetworkId=%s, expected that of the innermost genesis".formatted(firstNetworkId));
    }
    return new Recovery(
        prefix,
        previous,
        Hash.decode(reader),
        reader.readList(0xffff, Successor::decode),
        OperatorSet.decode(reader),
        reader.readList(OperatorSet.MAX_KEY_COUNT, OperatorSignature::decode),
        reader.readNonNegativeLong("provedSize"));
  }

  public Recovery withSignatures(List<OperatorSignature> newSignatures) {
    return new Recovery(
        prefix, previous, stateHash, successors, operators, newSignatures, provedSize);
  }

  /** A client that verifies no history reads only the first three fields. */
  @Override
  public void encode(ByteWriter writer) {
    writer
        .writeLong(prefix.size())
        .write(prefix.root())
        .write(previous.getGenesisAt(0).getNetworkId());
    writer
        .write(previous)
        .write(stateHash)
        .writeList(successors)
        .write(operators)
        .writeList(signatures)
        .writeLong(provedSize);
  }
}
