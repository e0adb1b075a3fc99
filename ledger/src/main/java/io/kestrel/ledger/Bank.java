package io.kestrel.ledger;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.genesis.Names;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A bank's registration.
 *
 * @param movedPosition the topology entry that last changed its home, or {@link Entry#NO_POSITION}
 * @param keys indexed by key ID; append-only
 */
public record Bank(
    int bankId,
    String name,
    int homeClusterId,
    long movedPosition,
    boolean suspended,
    List<BankKey> keys)
    implements Encodable {
  public static final int MAX_KEY_COUNT = 1024;

  public Bank {
    keys = List.copyOf(keys);
  }

  static Bank decode(ByteReader reader) {
    return new Bank(
        reader.readNonNegativeInt("bankId"),
        reader.readString(Names.MAX_NAME_BYTES),
        reader.readShort(),
        reader.readLong(),
        reader.readBoolean(),
        reader.readList(MAX_KEY_COUNT, BankKey::decode));
  }

  /** Returns the key with {@code keyId}, revoked or not, or null. */
  public @Nullable PublicKey findKey(int keyId) {
    return keyId >= 0 && keyId < keys.size() ? keys.get(keyId).publicKey() : null;
  }

  /** Returns whether the key with {@code keyId}, which must exist, is revoked. */
  public boolean isKeyRevoked(int keyId) {
    return keys.get(keyId).revoked();
  }

  Bank withHome(int clusterId, long position) {
    return new Bank(bankId, name, clusterId, position, suspended, keys);
  }

  Bank withSuspended(boolean isSuspended) {
    return new Bank(bankId, name, homeClusterId, movedPosition, isSuspended, keys);
  }

  Bank withKeys(List<BankKey> newKeys) {
    return new Bank(bankId, name, homeClusterId, movedPosition, suspended, newKeys);
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeInt(bankId).writeString(name).writeShort(homeClusterId);
    writer.writeLong(movedPosition).writeBoolean(suspended).writeList(keys);
  }
}
