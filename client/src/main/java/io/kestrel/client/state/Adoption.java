package io.kestrel.client.state;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.crypto.Hash;

/**
 * A client's switch to a recovered network.
 *
 * @param firstVoidPosition the earlier network's entries from here on are void
 * @param verifiedSize the largest ledger of the earlier network that the client had verified
 */
public record Adoption(Hash earlierNetworkId, long firstVoidPosition, long verifiedSize)
    implements Encodable {
  static Adoption decode(ByteReader reader) {
    return new Adoption(
        Hash.decode(reader),
        reader.readNonNegativeLong("firstVoidPosition"),
        reader.readNonNegativeLong("verifiedSize"));
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.write(earlierNetworkId).writeLong(firstVoidPosition).writeLong(verifiedSize);
  }
}
