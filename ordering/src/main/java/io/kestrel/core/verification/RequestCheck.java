package io.kestrel.core.verification;

import io.kestrel.core.store.TransferIdIndex;
import io.kestrel.protocol.batch.MarkedRequest;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.transfer.Request;
import io.kestrel.protocol.transfer.TransferKey;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A request with the progress of its signature check and ID look-up, which only this package
 * changes.
 */
public abstract class RequestCheck {
  /**
   * A check passes these in order, and skips some. {@link RequestChecker} makes every transition.
   */
  public enum State {
    /** Nothing on this replica needs the result yet. */
    DEFERRED,
    /** Waits for a worker. */
    QUEUED,
    /** A worker is verifying the signature and looking up the IDs. */
    VERIFYING,
    /** Follows {@link #VERIFYING} for a validly signed request with returns. */
    CHECKING_RETURNS,
    /** The signature is valid, and the look-up waits for blocks of ID runs. */
    RESOLVING,
    VALID,
    /** Every correct voter finds the same defect. */
    INVALID,
    /** The signature is valid, but this replica lacks an entry that a return names. */
    UNDECIDED
  }

  public final Request request;

  public final int submittedKeyCount;
  final PublicKey bankKey;

  /** The replica that gave this one the request; this replica itself for a client's. */
  final PublicKey sender;

  State state = State.DEFERRED;

  /** The marks of a request that was certified before its check, which then covers only those. */
  @Nullable MarkedRequest certifiedMarks;

  /** A worker lists them, so a request that is not checked here costs nothing per transfer. */
  List<TransferKey> keys = List.of();

  long @Nullable [] positions;

  ReturnChecker.@Nullable Mismatch returnMismatch;

  private final boolean hasIndexGap;

  /** Whether an absent position shows that the ID had not executed before the check's creation. */
  boolean lookupComplete;

  protected RequestCheck(
      Request request, PublicKey bankKey, PublicKey sender, boolean lookupComplete) {
    this.lookupComplete = lookupComplete;
    this.hasIndexGap = !lookupComplete;
    this.request = request;
    this.bankKey = bankKey;
    this.sender = sender;
    this.submittedKeyCount = request.getKeyCount();
  }

  /** Returns false once nothing will read the result, so that a queued check can be skipped. */
  protected abstract boolean isResultNeeded();

  public final State getState() {
    return state;
  }

  public final boolean isComplete() {
    return state == State.VALID || state == State.INVALID || state == State.UNDECIDED;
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
    return state == State.VALID && hasIndexGap;
  }

  public final boolean isLookupComplete() {
    return lookupComplete;
  }

  public final int getBankId() {
    return request.getHeader().bankId();
  }

  /** Returns whether the look-up began after the request's certification. */
  public final boolean isCertifiedLookup() {
    return certifiedMarks != null;
  }

  /**
   * Returns the {@link #submittedKeyCount} keys of a complete check, then the UETR links that it
   * needed.
   */
  public final List<TransferKey> getKeys() {
    return keys;
  }
}
