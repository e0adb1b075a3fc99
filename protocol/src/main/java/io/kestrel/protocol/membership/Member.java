package io.kestrel.protocol.membership;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.crypto.PublicKey;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A replica.
 *
 * @param name the operator's label, unique in its cluster
 * @param identityKey the long-lived key that identifies the replica on every connection
 * @param peerAddress {@code host:port} for other replicas
 * @param apiAddress {@code host:port} for clients
 */
public record Member(String name, PublicKey identityKey, String peerAddress, String apiAddress)
    implements Encodable {
  public static final int MAX_NAME_BYTES = 64;
  public static final int MAX_ADDRESS_BYTES = 260;

  public static Member decode(ByteReader reader) {
    return new Member(
        reader.readString(MAX_NAME_BYTES),
        PublicKey.decode(reader),
        reader.readString(MAX_ADDRESS_BYTES),
        reader.readString(MAX_ADDRESS_BYTES));
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeString(name).write(identityKey).writeString(peerAddress).writeString(apiAddress);
  }

  /** Describes an address that two of {@code members} have, or returns null. */
  public static @Nullable String findSharedAddress(List<Member> members) {
    Map<String, Member> memberByAddress = new HashMap<>();
    for (Member member : members) {
      for (String address : List.of(member.peerAddress(), member.apiAddress())) {
        Member other = memberByAddress.putIfAbsent(address.toLowerCase(Locale.ROOT), member);
        if (other != null && !other.identityKey().equals(member.identityKey())) {
          return "members %s and %s both have address=%s, expected different addresses"
              .formatted(other.name(), member.name(), address);
        }
      }
    }
    return null;
  }
}
