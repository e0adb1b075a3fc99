package io.kestrel.command;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.BankClient;
import io.kestrel.client.BankIdentity;
import io.kestrel.client.Outcome;
import io.kestrel.client.PaymentKeys;
import io.kestrel.client.TransferReceipt;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.transfer.KeyPolicy;
import io.kestrel.support.InputException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Applies a bank's key policy to users' identifiers, and cancels payments by them. Thread-safe. */
public final class PaymentKeySelector {
  private final BankClient bank;
  private final CallAwaiter awaiter;

  /** Set once the bank has a key policy, after which its identity never changes. */
  private volatile @Nullable BankIdentity finalIdentity;

  public PaymentKeySelector(BankClient bank, CallAwaiter awaiter) {
    this.bank = bank;
    this.awaiter = awaiter;
  }

  /** Returns whether {@code outcome} proves that no money has moved, or ever will. */
  public static boolean isNeverPaid(Outcome outcome) {
    return outcome instanceof Outcome.Saved(TransferReceipt receipt)
        && (receipt.getResult() == ResultCode.CANCELLED || !receipt.getResult().isSuccess());
  }

  /**
   * Returns the alternate ID to submit.
   *
   * @throws InputException if the keys may miss an earlier submission of the payment
   */
  public @Nullable UUID selectAlternateId(PaymentIdentifier identifier) {
    return selectAlternateIds(List.of(identifier)).getFirst();
  }

  /** Does what {@link #selectAlternateId} does for each identifier, with batched look-ups. */
  public List<@Nullable UUID> selectAlternateIds(List<PaymentIdentifier> identifiers) {
    List<@Nullable UUID> alternateIds = new ArrayList<>();
    List<PaymentKeys> keysWithDroppedTxId = new ArrayList<>();
    for (PaymentIdentifier identifier : identifiers) {
      UUID alternateId = applyKeyPolicy(identifier);
      alternateIds.add(alternateId);
      if (alternateId == null && identifier.keys().alternateId() != null) {
        keysWithDroppedTxId.add(identifier.keys());
      }
    }
    if (!keysWithDroppedTxId.isEmpty() && requireNonNull(finalIdentity).migrationPosition() != 0) {
      int batchSize = BankClient.MAX_LOOKUP_COUNT / 2;
      for (int start = 0; start < keysWithDroppedTxId.size(); start += batchSize) {
        int end = Math.min(keysWithDroppedTxId.size(), start + batchSize);
        rejectTxIdResends(keysWithDroppedTxId.subList(start, end));
      }
    }
    return alternateIds;
  }

  /** Throws if a payment is recorded under a TxId alone, which the UETR beside it would miss. */
  private void rejectTxIdResends(List<PaymentKeys> payments) {
    List<UUID> lookupKeys =
        payments.stream().flatMap(keys -> keys.toList().stream()).distinct().toList();
    Map<UUID, Outcome> outcomes = awaiter.awaitCall(bank.findOutcomes(lookupKeys)).value();
    for (PaymentKeys keys : payments) {
      Outcome txIdOutcome = outcomes.get(requireNonNull(keys.alternateId()));
      if (txIdOutcome == null) {
        continue;
      }
      // A recorded UETR cannot pay again, but its failure must not hide the TxId's payment.
      Outcome uetrOutcome = outcomes.get(keys.id());
      if (uetrOutcome != null && (!isNeverPaid(uetrOutcome) || isNeverPaid(txIdOutcome))) {
        continue;
      }
      TransferReceipt receipt = PaymentLookup.getReceipt(txIdOutcome);
      UUID recordedId = receipt.getTransfer().id();
      // Any other recordedId is the UETR of a payment that shares the TxId.
      if (recordedId.equals(keys.alternateId())) {
        throw new InputException(
            "the TxId beside the UETR %s names a payment without a UETR, at position %d with result=%s; for that payment, pass only the ID %s; for a different payment, pass the UETR and omit the TxId"
                .formatted(
                    keys.id(), receipt.getPosition(), receipt.getResult().getName(), recordedId));
      }
    }
  }

  private @Nullable UUID applyKeyPolicy(PaymentIdentifier identifier) {
    if (identifier.hasTransactionId()) {
      BankIdentity identity = requireCoverage(identifier);
      if (identity.isMigrated() && identity.keyPolicy() == null) {
        // A later choice of another policy would let a resend pay again.
        identity = awaiter.awaitCall(bank.migrateBank(KeyPolicy.UETR_AND_TX_ID)).value();
        finalIdentity = identity;
        requireCoverage(identifier);
      }
      if (identity.keyPolicy() == KeyPolicy.UETR_ONLY) {
        return null;
      }
    } else if (!identifier.hasUuid()) {
      requireCoverage(identifier);
    }
    return identifier.keys().alternateId();
  }

  /**
   * Cancels every key that {@code identifier} can mean, and stops at one that may be paid.
   *
   * @throws InputException if the payment may be recorded under none of them
   */
  public Outcome cancelPayment(PaymentIdentifier identifier) {
    PaymentKeys keys = identifier.keys();
    UUID alternateId = selectAlternateId(identifier);
    // A cancellation has two keys, but 32 hexadecimal digits can be a UUID, a name or a TxId.
    List<UUID> furtherKeys = new ArrayList<>(identifier.possibleKeys());
    furtherKeys.removeAll(keys.toList());
    UUID legacyKey = identifier.findLegacyKey();
    if (legacyKey != null && isAnyKeyRecorded(List.of(legacyKey))) {
      furtherKeys.addFirst(legacyKey);
    }
    for (UUID key : furtherKeys) {
      Outcome outcome = bank.cancelTransfer(new PaymentKeys(keys.id(), key, true)).join();
      if (!isNeverPaid(outcome)) {
        return outcome;
      }
    }
    return bank.cancelTransfer(new PaymentKeys(keys.id(), alternateId, keys.hasDerivedId())).join();
  }

  private boolean isAnyKeyRecorded(List<UUID> keys) {
    return !awaiter.awaitCall(bank.findOutcomes(keys)).value().isEmpty();
  }

  private BankIdentity requireCoverage(PaymentIdentifier identifier) {
    BankIdentity identity = finalIdentity;
    if (identity == null) {
      identity = awaiter.awaitCall(bank.getIdentity()).value();
      if (identity.keyPolicy() != null) {
        finalIdentity = identity;
      }
    }
    String gap = identifier.findCoverageGap(identity);
    // A recorded key closes the gap. The TxId's, which is the last, does not if the bank reuses
    // TxIds.
    List<UUID> keys = identifier.possibleKeys();
    if (identity.keyPolicy() == KeyPolicy.UETR_ONLY) {
      keys = keys.subList(0, keys.size() - 1);
    }
    if (gap != null && (keys.isEmpty() || !isAnyKeyRecorded(keys))) {
      throw identifier.createCoverageError(gap);
    }
    return identity;
  }
}
