package io.kestrel.core.verification;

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
   * A check takes one of these paths. {@link RequestChecker} makes every transition.
   *
   * <pre>
   * DEFERRED ─▶ QUEUED ───────────────────────────────▶ VERIFYING ─▶ VALID or INVALID
   *     └─────▶ AWAITING_ATTESTATIONS ─▶ UNATTESTED ────────┘
   *                      └───────────────────┴────────▶ ATTESTED ──▶ VALID
   * </pre>
   *
   * <p>RESOLVING precedes VALID if the look-up needs its second stage.
   */
  public enum State {
    /** Nothing on this replica needs the result yet. */
    DEFERRED,
    /** Waits for a worker. */
    QUEUED,
    /** Other voters are verifying the signature. */
    AWAITING_ATTESTATIONS,
    /** The attestations are late, negative or of an ended epoch, so it waits for a worker too. */
    UNATTESTED,
    /** A worker is verifying the signature and looking up the IDs. */
    VERIFYING,
    /** Follows {@link #VERIFYING} for a validly signed request with returns. */
    CHECKING_RETURNS,
    /** f + 1 voters have verified the signature, and a worker is looking up the IDs. */
    ATTESTED,
    /** The signature is valid, and the look-up waits for blocks of ID runs. */
    RESOLVING,
    VALID,
    INVALID
  }

  public final Request request;

  /**
   * The keys to look up: the {@link #submittedKeyCount} of the transfers, then their first UETR
   * links.
   */
  public final List<TransferKey> keys;

  public final int submittedKeyCount;
  final PublicKey bankKey;

  /** The replica that gave this one the request; this replica itself for a client's. */
  final PublicKey sender;

  State state = State.DEFERRED;

  /** Whether this replica has itself found the signature valid. */
  boolean verifiedLocally;

  /** The links that the look-up needed besides {@link #keys}. Their positions come last. */
  List<TransferKey> laterLinkKeys = List.of();

  long @Nullable [] positions;

  @Nullable String returnMismatch;

  /** Whether an absent position shows that the ID had not executed before the check's creation. */
  boolean lookupComplete;

  protected RequestCheck(
      Request request, PublicKey bankKey, PublicKey sender, boolean lookupComplete) {
    this.lookupComplete = lookupComplete;
    this.request = request;
    this.bankKey = bankKey;
    this.sender = sender;
    this.keys = RequestKeys.listKeys(request);
    this.submittedKeyCount = keys.size();
    RequestKeys.addUetrLinkKeys(request, keys);
  }

  /** Returns false once nothing will read the result, so that a queued check can be skipped. */
  protected abstract boolean isResultNeeded();

  public final State getState() {
    return state;
  }

  public final boolean isComplete() {
    return state == State.VALID || state == State.INVALID;
  }

  /**
   * Returns the look-up's position for each key of a complete check. The caller must not change it.
   */
  public final long[] getPositions() {
    return Objects.requireNonNull(positions);
  }

  /** Returns the UETR links that the look-up of a complete check has found. */
  public final Set<TransferKey> listIndexedLinkKeys() {
    Set<TransferKey> linkKeys = new HashSet<>();
    for (int index = submittedKeyCount; index < getPositions().length; index++) {
      if (getPositions()[index] >= 0) {
        linkKeys.add(
            index < keys.size() ? keys.get(index) : laterLinkKeys.get(index - keys.size()));
      }
    }
    return linkKeys;
  }

  /** Returns why an invalid request is invalid, or null if a signature is. */
  public final @Nullable String findReturnMismatch() {
    return returnMismatch;
  }

  public final boolean isLookupComplete() {
    return lookupComplete;
  }

  public final int getBankId() {
    return request.getHeader().bankId();
  }

  final boolean acceptsAttestations() {
    return state == State.AWAITING_ATTESTATIONS || state == State.UNATTESTED;
  }
}
