package io.kestrel.client.state;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.crypto.Hash;
import java.util.List;
import java.util.stream.Stream;

/**
 * A client's switch to a recovered network.
 *
 * @param firstVoidPosition the earlier network's entries from here on are void
 * @param verifiedSize the largest ledger of the earlier network that the client had verified
 * @param rewoundBankIds the banks whose feed has since been opened at {@code firstVoidPosition}
 */
public record Adoption(
    Hash earlierNetworkId, long firstVoidPosition, long verifiedSize, List<Integer> rewoundBankIds)
    implements Encodable {
  public Adoption {
    rewoundBankIds = rewoundBankIds.stream().distinct().sorted().toList();
  }

  static Adoption decode(ByteReader reader) {
    return new Adoption(
        Hash.decode(reader),
        reader.readNonNegativeLong("firstVoidPosition"),
        reader.readNonNegativeLong("verifiedSize"),
        reader.readList(Integer.MAX_VALUE, ByteReader::readInt));
  }

  /** Returns whether a feed that resumes at {@code position} may have delivered void entries. */
  public boolean isVoidCursor(int bankId, long position) {
    return position > firstVoidPosition
        && position <= verifiedSize
        && !rewoundBankIds.contains(bankId);
  }

  Adoption withRewoundBank(int bankId) {
    return merge(new Adoption(earlierNetworkId, firstVoidPosition, verifiedSize, List.of(bankId)));
  }

  Adoption merge(Adoption other) {
    return new Adoption(
        earlierNetworkId,
        firstVoidPosition,
        Math.max(verifiedSize, other.verifiedSize),
        Stream.concat(rewoundBankIds.stream(), other.rewoundBankIds.stream()).toList());
  }

  @Override
  public void encode(ByteWriter writer) {
    writer
        .write(earlierNetworkId)
        .writeLong(firstVoidPosition)
        .writeLong(verifiedSize)
        .writeInt(rewoundBankIds.size());
    rewoundBankIds.forEach(writer::writeInt);
  }
}
