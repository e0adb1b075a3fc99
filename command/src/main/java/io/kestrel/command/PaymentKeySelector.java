package io.kestrel.command;

import io.kestrel.client.BankClient;
import io.kestrel.client.BankIdentity;
import io.kestrel.client.Outcome;
import io.kestrel.client.TransferReceipt;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.transfer.KeyPolicy;
import io.kestrel.support.InputException;
import java.util.List;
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
   * Returns the client that submits the keys of {@code identifier} under the bank's key policy.
   *
   * @throws InputException if the keys may miss an earlier submission of the payment
   */
  public BankClient selectClient(PaymentIdentifier identifier) {
    BankClient client = identifier.isConfirmedNew() ? bank.withConfirmedNew() : bank;
    if (identifier.hasTransactionId()) {
      BankIdentity identity = requireCoverage(identifier);
      if (identity.isMigrated() && identity.keyPolicy() == null) {
        // A later choice of another policy would let a resend pay again.
        identity = awaiter.awaitCall(bank.migrateBank(KeyPolicy.UETR_AND_TX_ID)).value();
        finalIdentity = identity;
        requireCoverage(identifier);
      }
      if (identity.keyPolicy() == KeyPolicy.UETR_ONLY) {
        return client.withKeyPolicy(KeyPolicy.UETR_ONLY);
      }
    } else if (!identifier.hasUuid()) {
      requireCoverage(identifier);
    }
    return client;
  }

  /**
   * Cancels the keys that a submission under {@code identifier} records.
   *
   * @throws InputException if the payment may be recorded under none of them
   */
  public Outcome cancelPayment(PaymentIdentifier identifier) {
    return selectClient(identifier).cancelTransfer(identifier.keys()).join();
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
