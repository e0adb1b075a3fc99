package io.kestrel.client.internal.submission;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.BankClient;
import io.kestrel.client.Outcome;
import io.kestrel.client.PaymentKeys;
import io.kestrel.client.PaymentResolver;
import io.kestrel.client.TransferReceipt;
import io.kestrel.client.internal.legacy.ResendCheck;
import io.kestrel.client.internal.lookup.FormerKeys;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.Failure;
import io.kestrel.protocol.transfer.Action;
import io.kestrel.protocol.transfer.KeyPolicy;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.protocol.transfer.TransferKey;
import io.kestrel.protocol.transfer.TransferKind;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One call of {@link BankClient#submit}. After the inbox, only the connection's thread uses it. */
final class Submission {
  /** The ID, its name key, and the alternate ID, its alias target or the reused {@code TxId}. */
  static final int MAX_LOOKUP_KEY_COUNT = 3;

  private final BankQueue bank;
  private Transfer transfer;

  /** What the outcome describes: {@link #transfer}, or the payment that it cancels. */
  private final Transfer payment;

  private final List<UUID> ids;
  private final @Nullable UUID reusedTxIdKey;
  private final ResendCheck resendCheck;
  private final long deadlineNanos;
  private final OutcomeReporter reporter;
  private final CompletableFuture<Outcome> future = new CompletableFuture<>();
  private long startNanos;
  private List<Long> waitCounters = List.of();
  private Map<UUID, TransferReceipt> entries = Map.of();
  private @Nullable Failure waitFailure;
  private @Nullable FormerKeys formerKeys;
  private @Nullable UUID aliasTargetId;
  private volatile List<UUID> recordableIds;
  private BooleanSupplier sendCondition = () -> true;
  private long refusalSequence;
  private int readGapCount;
  private boolean renewsBaseline;
  private boolean isWithdrawn;
  private boolean isHistoryChecked;
  private boolean isSent;
  private boolean isResubmission;
  private boolean isFinished;

  Submission(
      BankQueue bank,
      Transfer transfer,
      Transfer payment,
      KeyPolicy keyPolicy,
      ResendCheck resendCheck,
      long deadlineNanos,
      boolean isResubmission,
      OutcomeReporter reporter) {
    this.bank = bank;
    this.reusedTxIdKey = FormerKeys.findReusedTxIdKey(transfer, keyPolicy);
    this.transfer = reusedTxIdKey == null ? transfer : transfer.withAlternateId(null);
    this.payment = reusedTxIdKey == null ? payment : payment.withAlternateId(null);
    this.ids = new PaymentKeys(transfer.id(), this.transfer.alternateId()).toList();
    this.recordableIds = ids;
    this.resendCheck = resendCheck;
    this.deadlineNanos = deadlineNanos;
    this.isResubmission = isResubmission;
    this.reporter = reporter;
  }

  BankQueue getBank() {
    return bank;
  }

  Transfer getTransfer() {
    return transfer;
  }

  int getBankId() {
    return bank.getBankId();
  }

  /** Returns the ID, and the alternate ID if there is one. */
  List<UUID> getIds() {
    return ids;
  }

  /** Returns the keys under which an earlier request may still record the payment. Thread-safe. */
  List<UUID> getRecordableIds() {
    return recordableIds;
  }

  void setRecordableIds(List<UUID> keys) {
    recordableIds = keys;
  }

  /** Returns those of {@link #getIds} whose entries have not arrived. */
  List<UUID> listOpenIds() {
    return entries.isEmpty() ? ids : ids.stream().filter(id -> !entries.containsKey(id)).toList();
  }

  TransferKey createKey(UUID id) {
    return TransferKey.create(getBankId(), id);
  }

  List<TransferKey> listKeys() {
    return ids.stream().map(this::createKey).toList();
  }

  boolean isCancellation() {
    return transfer.getKind() == TransferKind.CANCELLATION;
  }

  boolean needsMigratedBank() {
    return !transfer.isPlain() && transfer.getKind() != TransferKind.MIGRATION;
  }

  boolean isHistoryChecked() {
    return isHistoryChecked || isSent;
  }

  void markHistoryChecked() {
    isHistoryChecked = true;
  }

  FormerKeys getFormerKeys() {
    if (!bank.mayHaveHistory()) {
      return FormerKeys.NONE;
    }
    if (formerKeys == null) {
      formerKeys = FormerKeys.create(payment, reusedTxIdKey);
    }
    return formerKeys;
  }

  /** Returns the keys that {@link HistoryCheck} decides. A sole key needs no look-up. */
  List<UUID> listHistoryKeys() {
    List<UUID> keys = aliasTargetId == null ? ids : List.of(ids.get(0), aliasTargetId);
    return keys.size() == 1 && getFormerKeys().isEmpty()
        ? List.of()
        : Stream.concat(keys.stream(), getFormerKeys().toList().stream()).toList();
  }

  /** Returns the ID that the alternate ID's claim names, if {@link HistoryCheck} needs it. */
  @Nullable UUID getAliasTargetId() {
    return aliasTargetId;
  }

  void setAliasTargetId(UUID targetId) {
    aliasTargetId = targetId;
  }

  /** Applies the {@link ResendCheck} if the caller passed a UETR and a {@code TxId}. */
  @Nullable String findResendRefusal() {
    boolean hasTxId = reusedTxIdKey != null || FormerKeys.findTxIdKey(payment) != null;
    return hasTxId ? resendCheck.findRefusal(payment) : null;
  }

  /** In an outage, a submission can get the entries of its own keys before its history check. */
  List<UUID> listUncheckedFormerKeys() {
    return isHistoryChecked()
        ? List.of()
        : getFormerKeys().toList().stream().filter(key -> !entries.containsKey(key)).toList();
  }

  /** Returns the keys whose entries the outcome needs, if they have any. */
  List<UUID> listMissingKeys() {
    return Stream.concat(
            resolvePayment().listMissingKeys().stream(), listUncheckedFormerKeys().stream())
        .toList();
  }

  Outcome checkFormerKeys(Outcome outcome) {
    return entries.isEmpty() ? outcome : getFormerKeys().checkOutcome(outcome, entries);
  }

  /** Makes a request record the alternate ID as a duplicate of the name key's entry. */
  void replaceIdByNameKey() {
    transfer = transfer.withId(requireNonNull(getFormerKeys().nameKey())).withDerivedId(true);
  }

  /** Omits the alternate ID from requests. Its entry must have been added. */
  void omitAlternateId() {
    transfer = transfer.withDerivedId(false).withAlternateId(null);
  }

  void addEntry(UUID id, TransferReceipt entry) {
    if (entries.isEmpty()) {
      entries = new HashMap<>();
    }
    entries.put(id, entry);
  }

  PaymentResolver resolvePayment() {
    PaymentResolver resolver =
        PaymentResolver.resolveTransfer(payment, entries::get, bank.mayHaveHistory());
    // The caller of createReservation holds only the payment, and cancels with that.
    if (isCancellation()
        && payment.getKind() == TransferKind.PAYMENT
        && resolver.findOutcome() instanceof Outcome.Conflict conflict
        && conflict.receipt().getTransfer().action() instanceof Action.Reservation reservation) {
      return PaymentResolver.resolveTransfer(
          payment.withAction(reservation), entries::get, bank.mayHaveHistory());
    }
    return resolver;
  }

  /** Returns whether another client may have submitted the ID. */
  boolean isResubmission() {
    return isResubmission;
  }

  void markResubmission() {
    isResubmission = true;
  }

  /** Call it before the submission enters the inbox. */
  void setSendCondition(BooleanSupplier condition) {
    sendCondition = condition;
  }

  /** Returns whether a new request may carry the transfer now. */
  boolean meetsSendCondition() {
    return sendCondition.getAsBoolean();
  }

  boolean isSent() {
    return isSent;
  }

  void markSent() {
    isSent = true;
  }

  long getRefusalSequence() {
    return refusalSequence;
  }

  int getReadGapCount() {
    return readGapCount;
  }

  void setBaseline(SentIdRecorder.Baseline baseline) {
    refusalSequence = baseline.refusalSequence();
    readGapCount = baseline.readGapCount();
    waitFailure = baseline.lockFailure();
  }

  /** Returns whether its call may submit the IDs again after this submission's refusal. */
  boolean renewsBaseline() {
    return renewsBaseline;
  }

  void setRenewsBaseline(boolean renews) {
    renewsBaseline = renews;
  }

  /** Returns whether {@link OutcomeReporter#withdrawSubmission} has run. */
  boolean isWithdrawn() {
    return isWithdrawn;
  }

  void markWithdrawn() {
    isWithdrawn = true;
  }

  /** Returns the value that {@link SentIdRecorder#recordWaiting} has set for each ID, if any. */
  List<Long> getWaitCounters() {
    return waitCounters;
  }

  void setWaitCounters(List<Long> counters) {
    waitCounters = counters;
  }

  void setWaitFailure(Failure failure) {
    waitFailure = failure;
  }

  /**
   * Nothing is first sent after its deadline. Another process may have refused the ID of a
   * submission that lacked its lock or record.
   */
  void refuseIfUnsendable(long nowNanos) {
    if (waitFailure != null) {
      refuse(waitFailure);
    } else if (!isSent && getRemainingNanos(nowNanos) <= 0) {
      finish(createDeadlineRefusal("the steps before its request took the whole timeout"));
    }
  }

  static Outcome createDeadlineRefusal(String cause) {
    return new Outcome.Refused(
        ErrorCode.DEADLINE_EXCEEDED, "not sent before its deadline: " + cause);
  }

  CompletableFuture<Outcome> getFuture() {
    return future;
  }

  long getTimeoutNanos() {
    return deadlineNanos - startNanos;
  }

  void startTimeout(long nowNanos) {
    startNanos = nowNanos;
  }

  long getAgeNanos(long nowNanos) {
    return nowNanos - startNanos;
  }

  long getRemainingNanos(long nowNanos) {
    return deadlineNanos - nowNanos;
  }

  long getDeadlineNanos() {
    return deadlineNanos;
  }

  /** Returns whether the transfer needs no further request. Its outcome may still be open. */
  boolean isFinished() {
    return isFinished;
  }

  void refuse(Failure failure) {
    finish(new Outcome.Refused(failure.getCode(), failure.getMessage()));
  }

  /** Finishes the submission. The caller must call {@link #reportOutcome} once. */
  void markFinished() {
    isFinished = true;
  }

  void reportOutcome(Outcome outcome) {
    reporter.reportOutcome(this, outcome);
  }

  /** Reports the outcome, unless the submission is finished. */
  void finish(Outcome outcome) {
    if (!isFinished) {
      markFinished();
      reportOutcome(outcome);
    }
  }
}
