package io.kestrel.command;

import io.kestrel.client.BankIdentity;
import io.kestrel.client.PaymentKeys;
import io.kestrel.client.UuidSpellings;
import io.kestrel.protocol.transfer.KeyPolicy;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.support.InputException;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A payment as a user of the command line or the gateway names it.
 *
 * @param keys those of a submission under the default {@link KeyPolicy}
 * @param possibleKeys every key that the user's text can mean; the first is {@code keys.id()}
 * @param hasUuid whether the user gave a UUID, under which any release has recorded the payment
 * @param transactionId the text that the user gave as an ISO 20022 {@code TxId}, or null
 * @param uuids the UUIDs among the user's identifiers, other than {@code transactionId}
 * @param isConfirmedNew whether to skip the comparison with the bank's resend index
 */
public record PaymentIdentifier(
    PaymentKeys keys,
    List<UUID> possibleKeys,
    boolean hasUuid,
    @Nullable String transactionId,
    List<UUID> uuids,
    boolean isConfirmedNew) {
  /** Returns a new random UUID, which has no other spelling in the ledger. */
  public static PaymentIdentifier createRandom() {
    UUID id = UUID.randomUUID();
    return new PaymentIdentifier(
        new PaymentKeys(id, null), List.of(id), true, null, List.of(), false);
  }

  public boolean hasTransactionId() {
    return transactionId != null;
  }

  /** Returns this identifier with the user's confirmation, if {@code isConfirmed}. */
  public PaymentIdentifier withConfirmation(boolean isConfirmed) {
    return isConfirmed
        ? new PaymentIdentifier(keys, possibleKeys, hasUuid, transactionId, uuids, true)
        : this;
  }

  /**
   * Parses the identifiers of a submission or a cancellation, or throws IllegalArgumentException.
   */
  public static PaymentIdentifier parseFields(
      @Nullable String id, @Nullable String alternateId, @Nullable String transactionId) {
    if (transactionId != null) {
      if (alternateId != null) {
        throw new IllegalArgumentException(
            "the payment has an alternate ID and a TxId, expected at most one of them");
      }
      UUID uetr = id == null ? null : parseUuid("the ID beside a TxId", id);
      PaymentKeys keys = PaymentKeys.createForTransaction(uetr, transactionId);
      return uetr == null
          ? new PaymentIdentifier(keys, List.of(keys.id()), false, transactionId, List.of(), false)
          : new PaymentIdentifier(keys, keys.toList(), true, transactionId, List.of(uetr), false);
    }
    if (id == null) {
      throw new IllegalArgumentException("the payment has no ID and no TxId, expected either");
    }
    if (alternateId != null) {
      PaymentKeys keys =
          new PaymentKeys(
              parseUuid("the ID beside an alternate ID", id),
              parseUuid("alternate ID", alternateId));
      if (keys.id().equals(keys.alternateId())) {
        throw FieldParser.createError("alternate ID", alternateId, "another UUID than the ID");
      }
      return new PaymentIdentifier(keys, keys.toList(), true, null, keys.toList(), false);
    }
    // A name's keys are no pair of a UETR and a TxId, which the resend index is for.
    List<UUID> uuids = listUuids(id);
    return new PaymentIdentifier(
        PaymentKeys.parseId(id),
        PaymentKeys.listKeys(id),
        !uuids.isEmpty(),
        null,
        uuids,
        uuids.isEmpty());
  }

  private static List<UUID> listUuids(String text) {
    return Optional.ofNullable(PaymentKeys.findUuid(text)).stream().toList();
  }

  /** Returns the spellings that are linked before a submission. */
  List<UuidSpellings> listSpellings(boolean isUetrOnly) {
    return Stream.concat(
            uuids.stream().map(UuidSpellings::createForUuid),
            UuidSpellings.listForTransactionId(isUetrOnly ? null : transactionId).stream())
        .toList();
  }

  /** Returns the spellings that are linked after a submission, which has no key for them. */
  List<UuidSpellings> listOmittedUuids(boolean isUetrOnly) {
    return UuidSpellings.listOmittedUuids(keys.toList(), isUetrOnly ? null : transactionId);
  }

  /** Returns whether the user gave only a UUID without hyphens, which can be a {@code TxId} too. */
  boolean isAmbiguousUuid() {
    return hasUuid && keys.hasDerivedId();
  }

  /** Returns this identifier for a call that must cover each reading of its text. */
  PaymentIdentifier withEveryReading() {
    return isAmbiguousUuid()
        ? new PaymentIdentifier(keys, possibleKeys, false, null, uuids, true)
        : this;
  }

  /** Parses any one identifier of a payment, for a look-up, or throws IllegalArgumentException. */
  public static PaymentIdentifier parseAnyId(String text) {
    List<UUID> keys = PaymentKeys.listKeys(text.strip());
    // A replacement character stands for bytes that were not UTF-8.
    if (keys.isEmpty() || text.contains("\uFFFD")) {
      throw FieldParser.createError("id", text, "a UUID, the id of a CSV row, or a TxId, in UTF-8");
    }
    return new PaymentIdentifier(
        new PaymentKeys(keys.getFirst(), null),
        keys,
        isOnlyUuid(text.strip()),
        null,
        listUuids(text.strip()),
        false);
  }

  private static boolean isOnlyUuid(String text) {
    return PaymentKeys.findUuid(text) != null && PaymentKeys.listKeys(text).size() == 1;
  }

  private static UUID parseUuid(String name, String text) {
    UUID uuid = PaymentKeys.findUuid(text);
    if (uuid == null) {
      throw FieldParser.createError(name, text, "a UUID");
    }
    return uuid;
  }

  /** Returns a payment with these keys. */
  public Transfer createTransfer(
      long payerAccount, long payeeAccount, long amount, String currency, byte[] reference) {
    return new Transfer(keys.id(), payerAccount, payeeAccount, amount, currency, reference)
        .withAlternateId(keys.alternateId())
        .withDerivedId(keys.hasDerivedId());
  }

  /** Returns why a payment with this identifier may be recorded under none of its keys, or null. */
  @Nullable String findCoverageGap(BankIdentity identity) {
    if (hasUuid) {
      return null;
    }
    if (identity.keyPolicy() == KeyPolicy.UETR_ONLY) {
      return "this bank's payments are not recorded under their TxIds";
    }
    return identity.migrationPosition() == 0
        ? null
        : "releases before 0.4.0 did not record every TxId of a payment that has a UETR";
  }

  InputException createCoverageError(String gap) {
    return new InputException(
        "%s, so pass the payment's UETR; if it never had one, pass the ID %s%s"
            .formatted(
                gap,
                keys.id(),
                possibleKeys.size() == 1
                    ? ""
                    : " for a UUID, a CSV id or a name, or %s for a TxId"
                        .formatted(possibleKeys.getLast())));
  }
}
