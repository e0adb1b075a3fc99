package io.kestrel.protocol.transfer;

import static java.util.Objects.requireNonNull;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.crypto.Hash;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A bank's instruction: a payment, or another {@link Action}. It has the same bytes in a request
 * and in a ledger entry; {@link TransferLayout} reads them without allocating.
 *
 * @param id any 128 bits, unique for the submitting bank
 * @param amount in minor units of {@code currency}
 * @param currency three letters A-Z
 * @param reference identifiers or a salted hash of the payment message, never personal data
 * @param alternateId a second ID of the same payment, in the same namespace
 * @param detailsHash a hash of the payment's details that stay off the ledger
 * @param fileHash identifies the file that ordered the payment; it is not part of the payment's
 *     content
 * @param hasDerivedId whether {@code id} is derived from a name, and so is no UETR
 */
public record Transfer(
    UUID id,
    long payerAccount,
    long payeeAccount,
    long amount,
    String currency,
    byte[] reference,
    @Nullable UUID alternateId,
    @Nullable Hash detailsHash,
    @Nullable UUID fileHash,
    boolean hasDerivedId,
    Action action)
    implements Encodable {
  public static final int MAX_REFERENCE_BYTES = 140;

  /** Key 0 is the ID. Key 1 is the alternate ID, or a return's key. */
  public static final int MAX_KEY_COUNT = 2;

  /** Stands for "none" wherever the index of a key is expected. */
  public static final int NO_KEY = -1;

  /** The currency of a kind that has no accounts. */
  public static final String NO_CURRENCY = "XXX";

  public Transfer {
    requireNonNull(id, "id");
    CurrencyCodes.validate(currency);
    reference = copyReference(reference);
    TransferKind kind = action.getKind();
    if (alternateId != null && !kind.allowsAlternateId()) {
      throw new IllegalArgumentException(
          "alternateId=%s, expected none for kind=%s".formatted(alternateId, kind.getName()));
    }
    if (id.equals(alternateId)) {
      throw new IllegalArgumentException("alternateId=" + id + ", expected another value than id");
    }
    if (!kind.hasAccounts()
        && ((payerAccount | payeeAccount | amount) != 0 || !currency.equals(NO_CURRENCY))) {
      throw new IllegalArgumentException(
          "kind=%s has payerAccount=%d payeeAccount=%d amount=%d currency=%s, expected 0, 0, 0 and XXX"
              .formatted(kind.getName(), payerAccount, payeeAccount, amount, currency));
    }
  }

  /** Creates a plain payment. */
  public Transfer(
      UUID id,
      long payerAccount,
      long payeeAccount,
      long amount,
      String currency,
      byte[] reference) {
    this(
        id,
        payerAccount,
        payeeAccount,
        amount,
        currency,
        reference,
        null,
        null,
        null,
        false,
        Action.PAYMENT);
  }

  public static Transfer createCancellation(UUID id, @Nullable UUID alternateId) {
    return createWithoutAccounts(id, Action.CANCELLATION).withAlternateId(alternateId);
  }

  public static Transfer createMigration(UUID id, KeyPolicy keyPolicy) {
    return createWithoutAccounts(id, new Action.Migration(keyPolicy));
  }

  public static Transfer createGroup(UUID id, Group group) {
    return createWithoutAccounts(id, group);
  }

  private static Transfer createWithoutAccounts(UUID id, Action action) {
    return new Transfer(id, 0, 0, 0, NO_CURRENCY, new byte[0]).withAction(action);
  }

  static byte[] copyReference(byte[] reference) {
    if (reference.length > MAX_REFERENCE_BYTES) {
      throw new IllegalArgumentException(
          "reference has %d bytes, expected at most %d"
              .formatted(reference.length, MAX_REFERENCE_BYTES));
    }
    return reference.clone();
  }

  public static Transfer decode(ByteReader reader) {
    int offset = reader.getOffset();
    TransferLayout.skipValidated(reader);
    return TransferLayout.readTransfer(reader.getBuffer(), offset);
  }

  public Transfer withId(UUID newId) {
    return new Transfer(
        newId,
        payerAccount,
        payeeAccount,
        amount,
        currency,
        reference,
        alternateId,
        detailsHash,
        fileHash,
        hasDerivedId,
        action);
  }

  public Transfer withAlternateId(@Nullable UUID newAlternateId) {
    return new Transfer(
        id,
        payerAccount,
        payeeAccount,
        amount,
        currency,
        reference,
        newAlternateId,
        detailsHash,
        fileHash,
        hasDerivedId,
        action);
  }

  public Transfer withDetailsHash(@Nullable Hash newDetailsHash) {
    return new Transfer(
        id,
        payerAccount,
        payeeAccount,
        amount,
        currency,
        reference,
        alternateId,
        newDetailsHash,
        fileHash,
        hasDerivedId,
        action);
  }

  public Transfer withFileHash(@Nullable UUID newFileHash) {
    return new Transfer(
        id,
        payerAccount,
        payeeAccount,
        amount,
        currency,
        reference,
        alternateId,
        detailsHash,
        newFileHash,
        hasDerivedId,
        action);
  }

  public Transfer withDerivedId(boolean isDerived) {
    return new Transfer(
        id,
        payerAccount,
        payeeAccount,
        amount,
        currency,
        reference,
        alternateId,
        detailsHash,
        fileHash,
        isDerived,
        action);
  }

  public Transfer withAction(Action newAction) {
    return new Transfer(
        id,
        payerAccount,
        payeeAccount,
        amount,
        currency,
        reference,
        alternateId,
        detailsHash,
        fileHash,
        hasDerivedId,
        newAction);
  }

  public TransferKind getKind() {
    return action.getKind();
  }

  /**
   * Returns whether this is a payment with no optional field, which a version-1 request can hold.
   */
  public boolean isPlain() {
    return action instanceof Action.Payment && TransferLayout.computeFlags(this) == 0;
  }

  /** Returns whether {@code id} counts as a UETR. A sole ID may be either identifier. */
  public boolean hasUetr() {
    return alternateId != null && !hasDerivedId;
  }

  /** Returns the reservation that this commit, rejection or expiry names; otherwise null. */
  public @Nullable ReservationRef findReservation() {
    return action instanceof Action.ReservationEnd end ? end.reservation() : null;
  }

  /** Returns the keys that the voters mark when {@code bankId} submits this transfer. */
  public List<TransferKey> listKeys(int bankId) {
    byte[] bytes = toBytes();
    return IntStream.range(0, TransferLayout.getKeyCount(bytes, 0))
        .mapToObj(keyIndex -> TransferLayout.getKey(bytes, 0, bankId, keyIndex))
        .toList();
  }

  @Override
  public void encode(ByteWriter writer) {
    TransferLayout.writeTransfer(writer, this);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Transfer transfer
        && id.equals(transfer.id)
        && payerAccount == transfer.payerAccount
        && payeeAccount == transfer.payeeAccount
        && amount == transfer.amount
        && currency.equals(transfer.currency)
        && Arrays.equals(reference, transfer.reference)
        && Objects.equals(alternateId, transfer.alternateId)
        && Objects.equals(detailsHash, transfer.detailsHash)
        && Objects.equals(fileHash, transfer.fileHash)
        && hasDerivedId == transfer.hasDerivedId
        && action.equals(transfer.action);
  }

  @Override
  public int hashCode() {
    return id.hashCode();
  }

  @Override
  public String toString() {
    return "Transfer[id=%s, payerAccount=%d, payeeAccount=%d, amount=%d, currency=%s%s]"
        .formatted(
            id,
            payerAccount,
            payeeAccount,
            amount,
            currency,
            isPlain() ? "" : ", kind=" + getKind().getName() + ", alternateId=" + alternateId);
  }
}
