package io.kestrel.client.internal.submission;

import io.kestrel.client.Outcome;
import io.kestrel.client.internal.legacy.ResendCheck;
import io.kestrel.protocol.transfer.KeyPolicy;
import io.kestrel.protocol.transfer.Transfer;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/**
 * A call that reads or queues before it submits. From its start, its keys count as open, and its
 * deadline and refusal baseline are fixed. Its submissions take all three over. Thread-safe.
 */
public final class OpenCall {
  private final BankQueue bank;
  private final List<UUID> keys;
  private final long startNanos;
  private final long deadlineNanos;
  private final SentIdRecorder.Baseline baseline;
  private final OutcomeReporter reporter;
  private final Consumer<OpenCall> onClosed;
  private final CompletableFuture<Outcome> unsentOutcome = new CompletableFuture<>();

  private final Map<List<UUID>, SentIdRecorder.Baseline> baselinesByKeys =
      new ConcurrentHashMap<>();

  // Guarded by this.
  private final Set<UUID> heldKeys;
  private boolean hasEndedUnsent;

  /** Whether another client is known to have submitted a key. */
  private volatile boolean isResubmission;

  /** The caller has counted {@code keys}, which are distinct, as open. */
  OpenCall(
      BankQueue bank,
      List<UUID> keys,
      long startNanos,
      long deadlineNanos,
      SentIdRecorder.Baseline baseline,
      OutcomeReporter reporter,
      Consumer<OpenCall> onClosed) {
    this.bank = bank;
    this.keys = keys;
    this.heldKeys = new HashSet<>(keys);
    this.startNanos = startNanos;
    this.deadlineNanos = deadlineNanos;
    this.baseline = baseline;
    this.reporter = reporter;
    this.onClosed = onClosed;
  }

  BankQueue getBank() {
    return bank;
  }

  List<UUID> getKeys() {
    return keys;
  }

  long getStartNanos() {
    return startNanos;
  }

  public long getDeadlineNanos() {
    return deadlineNanos;
  }

  SentIdRecorder.Baseline getBaseline(List<UUID> stepKeys) {
    return baselinesByKeys.getOrDefault(stepKeys, baseline);
  }

  /** Lets the call submit {@code stepKeys} again after its own refusal of them. */
  void renewBaseline(List<UUID> stepKeys, SentIdRecorder.Baseline renewed) {
    baselinesByKeys.put(stepKeys, renewed);
  }

  /** Returns whether the call has keys, without which it never ends unsent. */
  public boolean hasKeys() {
    return !keys.isEmpty();
  }

  /** Completes only if the call ends before it has submitted any of its keys. */
  public CompletableFuture<Outcome> getUnsentOutcome() {
    return unsentOutcome;
  }

  public synchronized boolean hasEndedUnsent() {
    return hasEndedUnsent;
  }

  synchronized boolean holdsAllKeys() {
    return !keys.isEmpty() && heldKeys.size() == keys.size();
  }

  /**
   * Runs {@code countKeys}, by which a step counts {@code stepKeys} as open, and then stops
   * counting them itself. Does neither, and returns false, if the call has ended unsent.
   */
  synchronized boolean tryHandOver(List<UUID> stepKeys, Runnable countKeys) {
    if (hasEndedUnsent) {
      return false;
    }
    countKeys.run();
    releaseKeys(stepKeys);
    return true;
  }

  private synchronized void releaseKeys(List<UUID> releasedKeys) {
    for (UUID key : releasedKeys) {
      if (heldKeys.remove(key)) {
        reporter.releaseKey(bank.getBankId(), key);
      }
    }
  }

  void markResubmission() {
    isResubmission = true;
  }

  /**
   * Returns whether a request, of this client or another, may record one of the keys. Another open
   * call has sent none, and would wait for this one in turn.
   */
  boolean mayBeSent() {
    return keys.stream()
        .map(this::createPlaceholder)
        .anyMatch(placeholder -> reporter.mayBeRecorded(placeholder, id -> Integer.MAX_VALUE));
  }

  /**
   * Ends the call with {@code outcome}, unless it has submitted a key. A refusal is subject to the
   * rules of any other, and may become unknown.
   */
  public void endUnsent(Outcome outcome) {
    finishPlaceholders(replaceKeysByPlaceholders(), outcome);
  }

  /** Ends {@code calls}, which have the same keys, so that none prevents another's refusal. */
  static void refuseTogether(List<OpenCall> calls, Outcome refusal) {
    List<List<Submission>> placeholdersByCall =
        calls.stream().map(OpenCall::replaceKeysByPlaceholders).toList();
    List<Submission> placeholders = placeholdersByCall.stream().flatMap(List::stream).toList();
    int endedCount = (int) placeholdersByCall.stream().filter(list -> !list.isEmpty()).count();
    OutcomeReporter reporter = calls.get(0).reporter;
    if (placeholders.stream().noneMatch(item -> reporter.mayBeRecorded(item, id -> endedCount))) {
      placeholders.forEach(reporter::withdrawSubmission);
    }
    for (int index = 0; index < calls.size(); index++) {
      calls.get(index).finishPlaceholders(placeholdersByCall.get(index), refusal);
    }
  }

  /** Ends the call, and returns a submission for each key. Returns none if it has submitted one. */
  private synchronized List<Submission> replaceKeysByPlaceholders() {
    if (!holdsAllKeys()) {
      return List.of();
    }
    hasEndedUnsent = true;
    List<Submission> placeholders = keys.stream().map(this::createPlaceholder).toList();
    placeholders.forEach(reporter::addOutstanding);
    releaseKeys(keys);
    return placeholders;
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void finishPlaceholders(List<Submission> placeholders, Outcome outcome) {
    if (placeholders.isEmpty()) {
      return;
    }
    placeholders.forEach(placeholder -> placeholder.finish(outcome));
    List<CompletableFuture<Outcome>> results =
        placeholders.stream().map(Submission::getFuture).toList();
    CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new))
        .thenRun(
            () ->
                unsentOutcome.complete(
                    results.stream()
                        .map(CompletableFuture::join)
                        .filter(Outcome.Unknown.class::isInstance)
                        .findFirst()
                        .orElse(outcome)));
  }

  public void endAtDeadline(String cause) {
    endUnsent(Submission.createDeadlineRefusal(cause));
  }

  /** Returns a submission of {@code key} that is never queued. It only carries an outcome. */
  private Submission createPlaceholder(UUID key) {
    Transfer transfer = new Transfer(key, 0, 0, 0, "XXX", new byte[0]);
    return new Submission(
        bank,
        transfer,
        transfer,
        KeyPolicy.UETR_AND_TX_ID,
        new ResendCheck(null, /* isConfirmedNew= */ true),
        deadlineNanos,
        isResubmission,
        reporter);
  }

  /** Releases the keys that the call has not submitted. */
  public void close() {
    releaseKeys(keys);
    onClosed.accept(this);
  }
}
