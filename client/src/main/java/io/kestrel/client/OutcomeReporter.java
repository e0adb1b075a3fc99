package io.kestrel.client;

import io.kestrel.client.session.CallFailedException;
import io.kestrel.client.state.SentIds;
import io.kestrel.client.state.TrustedState;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.runtime.Diagnostics;
import java.io.IOException;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;

/**
 * The one path by which an outcome reaches the application. It refuses no ID that an earlier
 * submission may record, and returns no receipt that a restart of the client would forget. Refusals
 * may be reported on any thread, and all else on the connection's.
 */
final class OutcomeReporter {
  private final TrustedState trustedState;
  private final SentIds sentIds;
  private final Diagnostics diagnostics;
  private final AtomicInteger outstandingCount = new AtomicInteger();
  private final AtomicReference<String> lastLoggedFailure = new AtomicReference<>("");

  OutcomeReporter(TrustedState trustedState, SentIds sentIds, Diagnostics diagnostics) {
    this.trustedState = trustedState;
    this.sentIds = sentIds;
    this.diagnostics = diagnostics;
  }

  static Outcome createUnknown(String cause) {
    return new Outcome.Unknown(cause + "; submit the transfer again with the same ID");
  }

  /** Counts a new submission, and returns how many await an outcome. */
  int addOutstanding() {
    return outstandingCount.incrementAndGet();
  }

  /**
   * Notes that submissions of one bank are about to be sent.
   *
   * @throws CallFailedException if that cannot be stored, in which case they must not be sent
   */
  void recordSending(List<Submission> submissions, long expiryMillis) {
    List<UUID> ids = submissions.stream().map(Submission::getId).toList();
    try {
      sentIds.recordSent(submissions.get(0).getBankId(), ids, expiryMillis);
    } catch (IOException exception) {
      throw new CallFailedException(
          ErrorCode.STATE_NOT_SAVED, "the client state could not be saved: " + exception);
    }
    submissions.forEach(submission -> submission.extendExpiry(expiryMillis));
  }

  /**
   * Returns the latest expiry of a request that may have recorded the ID, or 0 if there is none.
   */
  long findOpenExpiryMillis(Submission submission) {
    try {
      return sentIds.findOpenExpiryMillis(submission.getBankId(), submission.getId());
    } catch (IOException unreadable) {
      return SentIds.UNKNOWN_EXPIRY_MILLIS;
    }
  }

  /** Returns whether any submission of the ID that this client knows of may be recorded. */
  boolean mayBeRecorded(Submission submission) {
    return submission.isResubmission() || findOpenExpiryMillis(submission) > 0;
  }

  /** Notes a proof that no request that expires before {@code beforeMillis} records the ID. */
  void recordAbsence(Submission submission, long beforeMillis) {
    try {
      sentIds.recordAbsent(submission.getBankId(), List.of(submission.getId()), beforeMillis);
    } catch (IOException exception) {
      logSaveFailure(exception);
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  void reportOutcome(Submission submission, Outcome outcome) {
    if (outcome instanceof Outcome.Refused refused) {
      if (submission.isResubmission()) {
        recordUnknown(submission);
      }
      completeFuture(submission, checkRefusal(submission, refused));
      return;
    }
    // An ID that this client has not sent, and yet cannot refuse, is another client's.
    if (outcome instanceof Outcome.Unknown || submission.getExpiryMillis() == 0) {
      recordUnknown(submission);
      trustedState.markUnsaved();
    }
    trustedState
        .save()
        .whenComplete(
            (ignored, failure) -> {
              completeFuture(
                  submission, failure == null ? outcome : handleSaveFailure(outcome, failure));
            });
  }

  /** A receipt is released only if the log of sent IDs keeps its size instead. */
  private Outcome handleSaveFailure(Outcome outcome, Throwable failure) {
    logSaveFailure(failure);
    try {
      if (outcome instanceof Outcome.Unknown
          || sentIds.recordUnsavedSize(trustedState.getVerifiedSize())) {
        return outcome;
      }
    } catch (IOException exception) {
      return createWithheldOutcome(exception);
    }
    return createWithheldOutcome(failure);
  }

  private static Outcome createWithheldOutcome(Throwable failure) {
    return createUnknown(
        "the ID is recorded, but its receipt is withheld until the client state can be saved: "
            + failure);
  }

  private Outcome checkRefusal(Submission submission, Outcome.Refused refused) {
    if (!mayBeRecorded(submission)) {
      return refused;
    }
    return createUnknown(
        "another submission of this ID may be recorded, and this one failed with %s: %s"
            .formatted(refused.code(), refused.detail()));
  }

  private void recordUnknown(Submission submission) {
    long expiryMillis =
        submission.getExpiryMillis() > 0
            ? submission.getExpiryMillis()
            : findOpenExpiryMillis(submission);
    if (expiryMillis == 0 || submission.isResubmission()) {
      expiryMillis = SentIds.UNKNOWN_EXPIRY_MILLIS;
    }
    try {
      sentIds.recordSent(submission.getBankId(), List.of(submission.getId()), expiryMillis);
    } catch (IOException exception) {
      logSaveFailure(exception);
    }
  }

  private void completeFuture(Submission submission, Outcome outcome) {
    outstandingCount.decrementAndGet();
    submission.getFuture().complete(outcome);
  }

  private void logSaveFailure(Throwable failure) {
    if (!failure.toString().equals(lastLoggedFailure.getAndSet(failure.toString()))) {
      diagnostics.recordRejection("state_not_saved", "%s", failure);
    }
  }
}
