package io.kestrel.client.internal.lookup;

import io.kestrel.client.Outcome;
import io.kestrel.client.PaymentKeys;
import io.kestrel.client.PaymentResolver;
import io.kestrel.client.TransferReceipt;
import io.kestrel.protocol.transfer.KeyPolicy;
import io.kestrel.protocol.transfer.LegacyClaims;
import io.kestrel.protocol.transfer.Transfer;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The keys under which an earlier release may have paid a transfer, and which the transfer does not
 * record. The ledger cannot mark them, so the client looks them up.
 *
 * @param nameKey from {@link PaymentKeys#findFirstReleaseKey}
 * @param reusedTxIdKey the key of the {@code TxId} that {@link KeyPolicy#UETR_ONLY} omits
 */
public record FormerKeys(@Nullable UUID nameKey, @Nullable UUID reusedTxIdKey) {
  public static final FormerKeys NONE = new FormerKeys(null, null);

  public static FormerKeys create(Transfer transfer, @Nullable UUID reusedTxIdKey) {
    // A derived pair of keys may be that of a UUID without hyphens.
    boolean mayBeUuid =
        !transfer.hasDerivedId() || transfer.alternateId() != null || reusedTxIdKey != null;
    UUID nameKey =
        transfer.getKind().allowsAlternateId() && mayBeUuid
            ? PaymentKeys.findFirstReleaseKey(transfer.id())
            : null;
    return new FormerKeys(
        Objects.equals(nameKey, transfer.alternateId()) ? null : nameKey, reusedTxIdKey);
  }

  /** Returns the alternate ID of {@code transfer} if {@code keyPolicy} omits it, or else null. */
  public static @Nullable UUID findReusedTxIdKey(Transfer transfer, KeyPolicy keyPolicy) {
    return keyPolicy == KeyPolicy.UETR_ONLY ? findTxIdKey(transfer) : null;
  }

  /**
   * Returns the alternate ID of {@code transfer} unless it is derived from a name, or else null.
   */
  public static @Nullable UUID findTxIdKey(Transfer transfer) {
    UUID key = transfer.alternateId();
    return key != null
            && (!transfer.hasDerivedId() || PaymentKeys.hasUuidAsTransactionId(transfer))
            && !key.equals(PaymentKeys.findFirstReleaseKey(transfer.id()))
        ? key
        : null;
  }

  public boolean isEmpty() {
    return nameKey == null && reusedTxIdKey == null;
  }

  public List<UUID> toList() {
    return Stream.concat(Stream.ofNullable(nameKey), Stream.ofNullable(reusedTxIdKey)).toList();
  }

  /** Returns the entry of {@code nameKey}, which stands for that of the transfer's ID, or null. */
  public @Nullable TransferReceipt findNameEntry(Map<UUID, TransferReceipt> entries) {
    TransferReceipt entry = nameKey == null ? null : entries.get(nameKey);
    return entry == null || LegacyClaims.isClaim(entry.getTransfer()) ? null : entry;
  }

  /**
   * Returns the payment that has the {@code TxId} and no UETR, or null. A {@code TxId} that leads
   * to another UETR is the reuse that the key policy permits.
   */
  public @Nullable TransferReceipt findTxIdPayment(Map<UUID, TransferReceipt> entries) {
    TransferReceipt entry = reusedTxIdKey == null ? null : entries.get(reusedTxIdKey);
    return entry != null
            && entry.getTransfer().id().equals(reusedTxIdKey)
            && entry.getResult().getDuplicateKeyIndex() == Transfer.NO_KEY
            && !LegacyClaims.isClaim(entry.getTransfer())
        ? entry
        : null;
  }

  /** Turns a failure or a cancellation into a conflict if money moved under a former key. */
  public Outcome checkOutcome(Outcome outcome, Map<UUID, TransferReceipt> entries) {
    if (!(outcome instanceof Outcome.Saved saved)
        || PaymentResolver.hasTakenEffect(saved.receipt())) {
      return outcome;
    }
    return Stream.concat(
            Stream.ofNullable(findNameEntry(entries)), Stream.ofNullable(findTxIdPayment(entries)))
        .filter(PaymentResolver::hasTakenEffect)
        .findFirst()
        .<Outcome>map(Outcome.Conflict::new)
        .orElse(outcome);
  }
}
