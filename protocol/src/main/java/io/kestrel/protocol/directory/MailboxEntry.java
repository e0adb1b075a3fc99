package io.kestrel.protocol.directory;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.membership.HostPort;
import java.util.List;

/** A region's mailbox. All its instances have {@code identityKey}, and share one database. */
public record MailboxEntry(int clusterId, PublicKey identityKey, List<String> addresses)
    implements Encodable {
  public static final int MAX_ADDRESS_COUNT = 16;
  public static final int MAX_MAILBOX_COUNT = 1024;
  private static final int MAX_ADDRESS_BYTES = 300;

  public MailboxEntry {
    addresses = List.copyOf(addresses);
    if (clusterId < 0
        || clusterId > 0xFFFF
        || addresses.isEmpty()
        || addresses.size() > MAX_ADDRESS_COUNT) {
      throw new IllegalArgumentException(
          "clusterId=%d addressCount=%d, expected a cluster and 1 to %d addresses"
              .formatted(clusterId, addresses.size(), MAX_ADDRESS_COUNT));
    }
    addresses.forEach(HostPort::parse);
  }

  public static MailboxEntry decode(ByteReader reader) {
    return reader.readValidated(
        () ->
            new MailboxEntry(
                reader.readShort(),
                PublicKey.decode(reader),
                reader.readList(
                    MAX_ADDRESS_COUNT, source -> source.readString(MAX_ADDRESS_BYTES))));
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeShort(clusterId).write(identityKey).writeInt(addresses.size());
    addresses.forEach(writer::writeString);
  }
}
