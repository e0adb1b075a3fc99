package io.kestrel.command;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.BankCall;
import io.kestrel.client.BankClient;
import io.kestrel.client.BankIdentity;
import io.kestrel.client.KestrelException;
import io.kestrel.client.Outcome;
import io.kestrel.client.TransferReceipt;
import io.kestrel.client.UuidSpellings;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.transfer.KeyPolicy;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.support.InputException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Applies a bank's key policy to users' identifiers, and cancels payments by them. Thread-safe. */
public final class PaymentKeySelector {
  private static final Outcome.Refused UNMARKED_OUTCOME =
      new Outcome.Refused(
          ErrorCode.DEADLINE_EXCEEDED,
          "not sent: a hexadecimal TxId needs an entry before its payment, and that has no"
              + " receipt");

  /**
   * One payment of a call.
   *
   * @param submit gets the client that applies the bank's key policy
   * @param mapOutcome gives the payment's result, also if the call ends before {@code submit}
   */
  public record Payment<T>(
      PaymentIdentifier identifier,
      Function<BankClient, CompletableFuture<Outcome>> submit,
      Function<Outcome, T> mapOutcome) {}

  private final BankClient bank;
  private final CallAwaiter awaiter;
  private final LookupBatcher spellingLookups = new LookupBatcher(this::readSpellings);
  private final LookupBatcher currentLookups = new LookupBatcher(this::readCurrentEntries);

  /** Set by the first current read, after which a look-up covers what earlier releases paid. */
  private volatile boolean hasReadCurrentLedger;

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
   * Begins a call, reads what the keys of {@code identifier} depend on, and passes {@code submit}
   * the client that applies the bank's key policy.
   *
   * @throws InputException if the keys may miss an earlier submission of the payment
   */
  public CompletableFuture<Outcome> submitPayment(
      PaymentIdentifier identifier, Function<BankClient, CompletableFuture<Outcome>> submit) {
    return submitPayments(List.of(new Payment<>(identifier, submit, outcome -> outcome)))
        .thenApply(List::getFirst);
  }

  /**
   * Does the same for several payments. An invalid identifier fails the call before any payment is
   * submitted.
   */
  public <T> CompletableFuture<List<T>> submitPayments(List<Payment<T>> payments) {
    List<PaymentIdentifier> identifiers = payments.stream().map(Payment::identifier).toList();
    List<UUID> keys =
        identifiers.stream().flatMap(identifier -> identifier.keys().toList().stream()).toList();
    Function<Outcome, List<T>> mapUnsent =
        outcome -> payments.stream().map(payment -> payment.mapOutcome().apply(outcome)).toList();
    BankCall call = bank.beginCall(keys);
    return call.runSteps(
        client -> {
          boolean isUetrOnly = isUetrOnly(client, identifiers);
          if (isUetrOnly) {
            rejectFormerTransactionIds(client, identifiers);
            Outcome outcome = recordMarkers(client, identifiers);
            if (outcome != null) {
              return call.refuseUnsent(
                      outcome instanceof Outcome.Refused refused ? refused : UNMARKED_OUTCOME)
                  .thenApply(mapUnsent);
            }
          }
          List<UuidSpellings> spellings =
              identifiers.stream()
                  .flatMap(identifier -> identifier.listSpellings(isUetrOnly).stream())
                  .toList();
          // No shared key stops such a payment, so an outdated absence would let it pay again.
          boolean mustBeCurrent =
              identifiers.stream()
                  .anyMatch(identifier -> !identifier.listOmittedUuids(isUetrOnly).isEmpty());
          return recordLinks(client, spellings, mustBeCurrent ? currentLookups : spellingLookups)
              .exceptionallyCompose(failure -> refuseAfterFailedLookup(call, failure))
              .thenCompose(
                  unsent ->
                      unsent.isPresent()
                          ? CompletableFuture.completedFuture(mapUnsent.apply(unsent.get()))
                          : startPayments(client, payments, isUetrOnly));
        },
        mapUnsent);
  }

  private <T> CompletableFuture<List<T>> startPayments(
      BankClient client, List<Payment<T>> payments, boolean isUetrOnly) {
    List<CompletableFuture<T>> results =
        payments.stream().map(payment -> startPayment(client, payment, isUetrOnly)).toList();
    return CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> results.stream().map(CompletableFuture::join).toList());
  }

  private <T> CompletableFuture<T> startPayment(
      BankClient client, Payment<T> payment, boolean isUetrOnly) {
    PaymentIdentifier identifier = payment.identifier();
    return payment
        .submit()
        .apply(selectClient(client, identifier, isUetrOnly))
        .thenCompose(
            outcome ->
                UuidSpellings.linkAfterOutcome(
                    outcome,
                    identifier.listOmittedUuids(isUetrOnly),
                    spellings -> recordLinks(client, spellings, spellingLookups)))
        .thenApply(payment.mapOutcome());
  }

  private static CompletableFuture<Optional<Outcome>> recordLinks(
      BankClient client, List<UuidSpellings> spellings, LookupBatcher lookups) {
    return UuidSpellings.recordLinks(
        spellings, lookups::findEntries, client.withConfirmedNew()::submit);
  }

  private Map<UUID, TransferReceipt> readCurrentEntries(List<UUID> keys) {
    return Retries.awaitRead(() -> bank.findEntries(keys), bank.getTimeout()).value();
  }

  private Map<UUID, TransferReceipt> readSpellings(List<UUID> keys) {
    if (!hasReadCurrentLedger && Retries.awaitRead(bank::refreshLedger, bank.getTimeout())) {
      hasReadCurrentLedger = true;
    }
    return Retries.awaitRead(() -> bank.findEntriesInRegion(keys), bank.getTimeout());
  }

  /** The cause, such as a revoked key, would have refused the submission too. */
  private static CompletableFuture<Optional<Outcome>> refuseAfterFailedLookup(
      BankCall call, Throwable failure) {
    return failure.getCause() instanceof KestrelException cause
        ? call.refuseUnsent(cause).thenApply(Optional::of)
        : CompletableFuture.failedFuture(failure);
  }

  /**
   * Cancels the keys that a submission under {@code identifier} records.
   *
   * @throws InputException if the payment may be recorded under none of them
   */
  public Outcome cancelPayment(PaymentIdentifier identifier) {
    return submitPayment(
            identifier.withEveryReading(), client -> client.cancelTransfer(identifier.keys()))
        .join();
  }

  /** Returns false without a read if no identifier depends on the key policy. */
  private boolean isUetrOnly(BankClient client, List<PaymentIdentifier> identifiers) {
    List<PaymentIdentifier> dependents =
        identifiers.stream()
            .filter(
                identifier ->
                    identifier.hasTransactionId()
                        || !identifier.hasUuid()
                        || identifier.isAmbiguousUuid())
            .toList();
    return !dependents.isEmpty()
        && readCoveringIdentity(client, dependents).keyPolicy() == KeyPolicy.UETR_ONLY;
  }

  private static BankClient selectClient(
      BankClient client, PaymentIdentifier identifier, boolean isUetrOnly) {
    BankClient selected =
        identifier.isConfirmedNew() || (isUetrOnly && identifier.isAmbiguousUuid())
            ? client.withConfirmedNew()
            : client;
    return isUetrOnly && identifier.hasTransactionId()
        ? selected.withKeyPolicy(KeyPolicy.UETR_ONLY)
        : selected;
  }

  /** A recorded UUID cannot pay again, so its retry keeps its outcome. */
  private void rejectFormerTransactionIds(BankClient client, List<PaymentIdentifier> identifiers) {
    List<UUID> ids =
        identifiers.stream()
            .filter(PaymentIdentifier::isAmbiguousUuid)
            .filter(identifier -> !identifier.isConfirmedNew())
            .map(identifier -> identifier.keys().id())
            .toList();
    Map<UUID, TransferReceipt> entries =
        PaymentLookup.findEntries(
            client,
            ids.stream()
                .flatMap(id -> Stream.of(id, HexadecimalTxIds.deriveMarkerKey(id)))
                .distinct()
                .toList(),
            awaiter);
    for (UUID id : ids) {
      if (entries.containsKey(HexadecimalTxIds.deriveMarkerKey(id)) && !entries.containsKey(id)) {
        throw new InputException(
            "the ID was the TxId of a transaction, and this bank's payments are not recorded under"
                + " their TxIds, so pass the payment's UETR; for another payment, pass the ID with"
                + " its hyphens, "
                + id);
      }
    }
  }

  private static @Nullable Outcome recordMarkers(
      BankClient client, List<PaymentIdentifier> identifiers) {
    Stream<Transfer> markers =
        identifiers.stream()
            .filter(PaymentIdentifier::hasTransactionId)
            .flatMap(
                identifier ->
                    Stream.ofNullable(
                        HexadecimalTxIds.createMarker(
                            identifier.keys().id(), requireNonNull(identifier.transactionId()))));
    return HexadecimalTxIds.recordCancellations(markers, client::submit);
  }

  private BankIdentity readCoveringIdentity(
      BankClient client, List<PaymentIdentifier> identifiers) {
    BankIdentity identity = finalIdentity;
    if (identity == null) {
      identity = awaiter.awaitCall(client.getIdentity()).value();
      if (identity.keyPolicy() != null) {
        finalIdentity = identity;
      }
    }
    requireCoverage(client, identity, identifiers);
    if (identity.isMigrated()
        && identity.keyPolicy() == null
        && identifiers.stream().anyMatch(PaymentIdentifier::hasTransactionId)) {
      // A later choice of another policy would let a resend pay again.
      identity = awaiter.awaitCall(client.setDefaultKeyPolicy(KeyPolicy.UETR_AND_TX_ID)).value();
      finalIdentity = identity;
      requireCoverage(client, identity, identifiers);
    }
    return identity;
  }

  private void requireCoverage(
      BankClient client, BankIdentity identity, List<PaymentIdentifier> identifiers) {
    List<PaymentIdentifier> uncovered =
        identifiers.stream()
            .filter(identifier -> identifier.findCoverageGap(identity) != null)
            .toList();
    List<UUID> keys =
        uncovered.stream()
            .flatMap(identifier -> listClosingKeys(identifier, identity).stream())
            .distinct()
            .toList();
    Set<UUID> recordedKeys = new HashSet<>();
    for (int start = 0; start < keys.size(); start += BankClient.MAX_LOOKUP_COUNT) {
      List<UUID> page =
          keys.subList(start, Math.min(keys.size(), start + BankClient.MAX_LOOKUP_COUNT));
      recordedKeys.addAll(awaiter.awaitCall(client.findOutcomes(page)).value().keySet());
    }
    for (PaymentIdentifier identifier : uncovered) {
      if (listClosingKeys(identifier, identity).stream().noneMatch(recordedKeys::contains)) {
        throw identifier.createCoverageError(requireNonNull(identifier.findCoverageGap(identity)));
      }
    }
  }

  /**
   * A recorded key closes a gap. The TxId's, which is the last, does not if the bank reuses TxIds.
   */
  private static List<UUID> listClosingKeys(PaymentIdentifier identifier, BankIdentity identity) {
    List<UUID> keys = identifier.possibleKeys();
    return identity.keyPolicy() == KeyPolicy.UETR_ONLY ? keys.subList(0, keys.size() - 1) : keys;
  }
}
