package io.kestrel.ledger;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.genesis.Names;
import io.kestrel.protocol.genesis.Rules;
import io.kestrel.protocol.transfer.Generations;
import io.kestrel.protocol.transfer.KeyPolicy;
import io.kestrel.protocol.transfer.RequestHeader;
import io.kestrel.protocol.transfer.TransferKind;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A bank's registration.
 *
 * @param homeGeneration how often a command has moved it; a retirement does not count
 * @param movedPosition the entry that last changed its home, or {@link Entry#NO_POSITION}
 * @param keys indexed by key ID; append-only
 * @param migrationPosition the entry after which its requests have version 2: its migration, or its
 *     admission under rules version 4; otherwise {@link Entry#NO_POSITION}
 * @param keyPolicy null until the bank has chosen one
 * @param keyPolicyPosition the migration entry that chose it, or {@link Entry#NO_POSITION}
 */
public record Bank(
    int bankId,
    String name,
    int homeClusterId,
    int homeGeneration,
    long movedPosition,
    Suspension suspension,
    List<BankKey> keys,
    long migrationPosition,
    @Nullable KeyPolicy keyPolicy,
    long keyPolicyPosition) {
  public static final int MAX_KEY_COUNT = 1024;

  public Bank {
    keys = List.copyOf(keys);
  }

  static Bank decode(ByteReader reader, int formatVersion) {
    boolean hasMigration = formatVersion >= 3;
    return new Bank(
        reader.readNonNegativeInt("bankId"),
        reader.readString(Names.MAX_NAME_BYTES),
        reader.readShort(),
        hasMigration ? reader.readNonNegativeInt("homeGeneration") : 0,
        reader.readLong(),
        reader.readEnum(Suspension.values()),
        reader.readList(MAX_KEY_COUNT, BankKey::decode),
        hasMigration ? reader.readLong() : Entry.NO_POSITION,
        hasMigration ? reader.readOptional(source -> source.readEnum(KeyPolicy.values())) : null,
        hasMigration ? reader.readLong() : Entry.NO_POSITION);
  }

  public boolean suspended() {
    return suspension != Suspension.NONE;
  }

  /** Returns why the bank, which must be suspended, cannot submit. */
  public String describeSuspension() {
    return suspension == Suspension.BY_RECOVERY
        ? "bankId=%d is suspended since the recovery; the operators must run 'kestrel recover resume'"
            .formatted(bankId)
        : "bankId=%d is suspended; an operator must resume it".formatted(bankId);
  }

  /** Returns the key with {@code keyId}, revoked or not, or null. */
  public @Nullable PublicKey findKey(int keyId) {
    return keyId >= 0 && keyId < keys.size() ? keys.get(keyId).publicKey() : null;
  }

  /** Returns whether the key with {@code keyId}, which must exist, is revoked. */
  public boolean isKeyRevoked(int keyId) {
    return keys.get(keyId).revoked();
  }

  public Generations getGenerations() {
    return Generations.create(homeGeneration, 0);
  }

  public boolean isMigrated() {
    return migrationPosition != Entry.NO_POSITION;
  }

  /** Returns whether the bank was migrated from its registration on. */
  public boolean hasStartedMigrated() {
    return isMigrated() && migrationPosition != keyPolicyPosition;
  }

  /**
   * Returns whether a request whose first transfer has {@code firstKind} has this bank's format.
   */
  public boolean acceptsFormat(RequestHeader header, TransferKind firstKind, Rules rules) {
    if (header.isLegacy()) {
      return !isMigrated();
    }
    return rules.hasPaymentIdentity()
        && getGenerations().equals(header.generations())
        && (isMigrated() || firstKind == TransferKind.MIGRATION);
  }

  Bank withKeyPolicy(KeyPolicy newPolicy, long position) {
    return new Bank(
        bankId,
        name,
        homeClusterId,
        homeGeneration,
        movedPosition,
        suspension,
        keys,
        isMigrated() ? migrationPosition : position,
        newPolicy,
        position);
  }

  Bank withHome(int clusterId, int generation, long position) {
    return new Bank(
        bankId,
        name,
        clusterId,
        generation,
        position,
        suspension,
        keys,
        migrationPosition,
        keyPolicy,
        keyPolicyPosition);
  }

  Bank withSuspension(Suspension newSuspension) {
    return new Bank(
        bankId,
        name,
        homeClusterId,
        homeGeneration,
        movedPosition,
        newSuspension,
        keys,
        migrationPosition,
        keyPolicy,
        keyPolicyPosition);
  }

  Bank withKeys(List<BankKey> newKeys) {
    return new Bank(
        bankId,
        name,
        homeClusterId,
        homeGeneration,
        movedPosition,
        suspension,
        newKeys,
        migrationPosition,
        keyPolicy,
        keyPolicyPosition);
  }

  void encode(ByteWriter writer, int formatVersion) {
    writer.writeInt(bankId).writeString(name).writeShort(homeClusterId);
    if (formatVersion >= 3) {
      writer.writeInt(homeGeneration);
    }
    writer.writeLong(movedPosition).writeEnum(suspension).writeList(keys);
    if (formatVersion >= 3) {
      writer.writeLong(migrationPosition).writeBoolean(keyPolicy != null);
      if (keyPolicy != null) {
        writer.writeEnum(keyPolicy);
      }
      writer.writeLong(keyPolicyPosition);
    }
  }
}
