package io.kestrel.protocol.transfer;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.Signature;
import io.kestrel.protocol.crypto.SigningContext;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Legs that settle together or not at all. Each debited bank other than the submitter signs them.
 *
 * @param expiryMillis the last time at which the group can settle
 * @param coSignatures in ascending order of bank ID
 */
public record Group(long expiryMillis, List<Group.Leg> legs, List<CoSignature> coSignatures)
    implements Action {
  public static final int MAX_LEG_COUNT = 1024;
  public static final int MAX_SIGNER_COUNT = 256;

  /** One movement of a group. */
  @SuppressWarnings("ArrayRecordComponent") // Copied on construction, and compared by content.
  public record Leg(
      long payerAccount, long payeeAccount, long amount, String currency, byte[] reference)
      implements Encodable {
    public Leg {
      CurrencyCodes.validate(currency);
      reference = Transfer.copyReference(reference);
    }

    static Group.Leg decode(ByteReader reader) {
      return new Group.Leg(
          reader.readLong(),
          reader.readLong(),
          reader.readLong(),
          CurrencyCodes.decode(reader),
          reader.readRaw(reader.readByte()));
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.writeLong(payerAccount).writeLong(payeeAccount).writeLong(amount);
      CurrencyCodes.encode(writer, currency);
      writer.writeByte(reference.length).writeRaw(reference);
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Group.Leg leg && Arrays.equals(toBytes(), leg.toBytes());
    }

    @Override
    public int hashCode() {
      return Objects.hash(payerAccount, payeeAccount, amount);
    }

    @Override
    public String toString() {
      return "Leg[payerAccount=%d, payeeAccount=%d, amount=%d, currency=%s]"
          .formatted(payerAccount, payeeAccount, amount, currency);
    }
  }

  /**
   * A bank's signature of {@link #createSignedMessage}. It carries the key, so that its
   * verification needs no state. Execution checks that the key is the bank's.
   */
  public record CoSignature(int bankId, PublicKey key, Signature signature) implements Encodable {
    public static CoSignature decode(ByteReader reader) {
      return new CoSignature(
          reader.readNonNegativeInt("bankId"), PublicKey.decode(reader), Signature.decode(reader));
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.writeInt(bankId).write(key).write(signature);
    }
  }

  public Group {
    legs = List.copyOf(legs);
    coSignatures = List.copyOf(coSignatures);
    if (legs.isEmpty() || legs.size() > MAX_LEG_COUNT) {
      throw new IllegalArgumentException(
          "legCount=%d, expected 1 to %d".formatted(legs.size(), MAX_LEG_COUNT));
    }
    if (coSignatures.size() > MAX_SIGNER_COUNT) {
      throw new IllegalArgumentException(
          "signerCount=%d, expected at most %d".formatted(coSignatures.size(), MAX_SIGNER_COUNT));
    }
    int previousBankId = -1;
    for (CoSignature coSignature : coSignatures) {
      if (coSignature.bankId() <= previousBankId) {
        throw new IllegalArgumentException(
            "signer bankId=%d, expected distinct bank IDs in ascending order"
                .formatted(coSignature.bankId()));
      }
      previousBankId = coSignature.bankId();
    }
  }

  static Group decode(ByteReader reader) {
    int sizeBytes = reader.readNonNegativeInt("group sizeBytes");
    int start = reader.getOffset();
    reader.skip(sizeBytes);
    ByteReader fields = new ByteReader(reader.getBuffer(), start, sizeBytes);
    Group group =
        new Group(
            fields.readLong(),
            fields.readList(MAX_LEG_COUNT, Group.Leg::decode),
            fields.readList(MAX_SIGNER_COUNT, CoSignature::decode));
    fields.expectEnd();
    return group;
  }

  /** Returns this group with {@code added} instead of any signature of the same bank. */
  public Group withCoSignature(CoSignature added) {
    return new Group(
        expiryMillis,
        legs,
        Stream.concat(
                coSignatures.stream().filter(other -> other.bankId() != added.bankId()),
                Stream.of(added))
            .sorted(Comparator.comparingInt(CoSignature::bankId))
            .toList());
  }

  /** Returns the hash that each debited bank signs under {@link Domain#GROUP}. */
  public Hash createSignedMessage(int submitterBankId, UUID id) {
    ByteWriter terms = new ByteWriter().writeInt(submitterBankId).writeUuid(id);
    terms.writeLong(expiryMillis).writeList(legs);
    return Hash.compute(Domain.GROUP_TERMS, terms.getBuffer(), 0, terms.getSize());
  }

  /** Returns whether every co-signature is valid under the key that it carries. */
  public boolean hasValidSignatures(SigningContext signing, int submitterBankId, UUID id) {
    Hash message = createSignedMessage(submitterBankId, id);
    return coSignatures.stream()
        .allMatch(
            signer -> signing.verify(signer.key(), Domain.GROUP, message, signer.signature()));
  }

  /**
   * Returns the transfer of a leg's entry. Its ID is a hash, so that a submitter cannot put an ID
   * of its choice into another bank's feed.
   */
  public Transfer createLegTransfer(int submitterBankId, UUID id, int legIndex) {
    Action action = new Action.Leg(submitterBankId, id, legIndex, legs.size());
    UUID legId =
        new ByteReader(Hash.compute(Domain.GROUP_LEG, action.toBytes()).toBytes()).readUuid();
    Group.Leg leg = legs.get(legIndex);
    return new Transfer(
            legId,
            leg.payerAccount(),
            leg.payeeAccount(),
            leg.amount(),
            leg.currency(),
            leg.reference())
        .withAction(action);
  }

  @Override
  public TransferKind getKind() {
    return TransferKind.GROUP;
  }

  @Override
  public void encode(ByteWriter writer) {
    ByteWriter fields =
        new ByteWriter().writeLong(expiryMillis).writeList(legs).writeList(coSignatures);
    writer.writeInt(fields.getSize()).writeRaw(fields.getBuffer(), 0, fields.getSize());
  }
}
