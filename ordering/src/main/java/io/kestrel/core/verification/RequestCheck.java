package io.kestrel.core.verification;

import io.kestrel.core.store.TransferIdIndex;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.transfer.Request;
import io.kestrel.protocol.transfer.TransferKey;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A request with the progress of its two independent checks: that of its signatures, and that of
 * its IDs and returns. {@link RequestChecker} makes every transition.
 */
public abstract class RequestCheck {
  /** The check of IDs and returns passes these in order, and skips some. */
  public enum State {
    NEW,
    LOOKING_UP,
    /** The next step reads old entries or remote ID runs, which a forgery must not cause. */
    AWAITING_SIGNATURE,
    CHECKING_RETURNS,
    /** The look-up waits for blocks of ID runs. */
    RESOLVING,
    CHECKED,
    /** Every correct voter finds the same defect in a return. */
    INVALID,
    /** This replica lacks an entry that a return names. */
    UNDECIDED
  }

  /** This replica's own verdict on the signature and the co-signatures. */
  public enum Verdict {
    UNKNOWN,
    /** Waits for a worker, or for its result. */
    PENDING,
    VALID,
    FORGED
  }

  public final Request request;
  public final int submittedKeyCount;
  final PublicKey bankKey;

  State state = State.NEW;
  Verdict verdict = Verdict.UNKNOWN;
  List<TransferKey> keys = List.of();
  long @Nullable [] positions;
  ReturnChecker.@Nullable Mismatch returnMismatch;

  private final boolean hasIndexGap;

  /** Whether an absent position shows that the ID had not executed before the check's creation. */
  boolean lookupComplete;

  protected RequestCheck(Request request, PublicKey bankKey, boolean lookupComplete) {
    this.lookupComplete = lookupComplete;
    this.hasIndexGap = !lookupComplete;
    this.request = request;
    this.bankKey = bankKey;
    this.submittedKeyCount = request.getKeyCount();
  }

  /** Returns false once nothing will read the result, so that a queued check can be skipped. */
  protected abstract boolean isResultNeeded();

  /** Returns whether f + 1 voters of the current epoch have found the signatures valid. */
  public abstract boolean isAttested();

  public final State getState() {
    return state;
  }

  public final Verdict getVerdict() {
    return verdict;
  }

  /** Returns whether the signatures are known to be valid. */
  public final boolean isSigned() {
    return verdict == Verdict.VALID || isAttested();
  }

  public final boolean isValid() {
    return state == State.CHECKED && isSigned();
  }

  /** Returns whether the request is known to be valid, invalid or undecided. */
  public final boolean isComplete() {
    return verdict == Verdict.FORGED
        || isValid()
        || state == State.INVALID
        || state == State.UNDECIDED;
  }

  /** Returns whether a worker or a read will advance the check. */
  public final boolean isInProgress() {
    return verdict == Verdict.PENDING
        || state == State.LOOKING_UP
        || state == State.CHECKING_RETURNS
        || state == State.RESOLVING;
  }

  /**
   * Returns the look-up's position for each key of a valid request. The caller must not change it.
   */
  public final long[] getPositions() {
    return Objects.requireNonNull(positions);
  }

  /** Returns the UETR links that the look-up of a complete check has found. */
  public final Set<TransferKey> listIndexedLinkKeys() {
    Set<TransferKey> linkKeys = new HashSet<>();
    for (int index = submittedKeyCount; index < getPositions().length; index++) {
      if (TransferIdIndex.isRecorded(getPositions()[index])) {
        linkKeys.add(keys.get(index));
      }
    }
    return linkKeys;
  }

  /** Returns why a return is invalid or undecided, or null if none is. */
  public final @Nullable String findReturnMismatch() {
    return returnMismatch == null ? null : returnMismatch.description();
  }

  /** Returns whether the request is undecided because of a gap in this replica's history. */
  public final boolean isBlockedByHistoryGap() {
    return returnMismatch != null && returnMismatch.cause() == ReturnChecker.Cause.HISTORY_GAP;
  }

  /** Returns whether the request is valid, but this replica's ID index had a gap for its bank. */
  public final boolean isBlockedByIndexGap() {
    return hasIndexGap && isValid();
  }

  public final boolean isLookupComplete() {
    return lookupComplete;
  }

  public final int getBankId() {
    return request.getHeader().bankId();
  }

  /**
   * Returns the {@link #submittedKeyCount} keys of a complete check, then the UETR links that it
   * needed.
   */
  public final List<TransferKey> getKeys() {
    return keys;
  }
}
