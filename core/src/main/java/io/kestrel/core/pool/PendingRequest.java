package io.kestrel.core.pool;

import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.transfer.Request;
import io.kestrel.protocol.transfer.TransferKey;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A request in the pool. A worker checks it once; all else happens on the replica thread. */
public final class PendingRequest {
  /** The progress of the signature check and the ID look-up. */
  public enum State {
    CHECKING,
    VALID,
    INVALID
  }

  final Request request;
  final List<TransferKey> keys;
  final PublicKey bankKey;
  final long arrivalNanos;

  /** The own chain's executed height before the look-up; later batches are checked in memory. */
  final long lookupHeight;

  /** Whether the index held all the bank's IDs up to {@link #lookupHeight}. */
  final boolean lookupComplete;

  final List<SubmissionListener> listeners = new ArrayList<>(0);
  State state = State.CHECKING;
  long[] positions = new long[0];

  /** Whether a client gave the request to this replica, which then sees to its inclusion. */
  boolean submittedHere;

  /** The leader that is known to hold the request. */
  @Nullable PublicKey informedLeader;

  /** Who pays if the check is wasted; null once a proposal or a client needs it. */
  RelayBudgets.@Nullable Relay relay;

  /** Whether the check has not been queued; see {@link DeferredChecks}. */
  boolean deferred;

  /** Whether a deferred request is checked nevertheless, because a vote will need the result. */
  boolean checkedAhead;

  /** Whether the check was deferred, and started because no leader proposed the request. */
  boolean omittedUnchecked;

  /**
   * A request from a peer is charged to that peer until it proves valid and new. Otherwise a lying
   * peer could exhaust a bank's quota with forged or replayed requests.
   */
  FairQuota.Owner owner;

  /** When it arrived, or was last sent to the leader again for being overdue. */
  long forwardNanos;

  /**
   * Whether it was spread to this voter only to be checked ahead of its proposal. The leader may
   * never have admitted it, so its omission counts against nobody.
   */
  boolean prefetched;

  /** Whether this replica has sent it to a leader before. */
  boolean forwarded;

  boolean broadcast;
  boolean pooled;

  PendingRequest(
      Request request,
      PublicKey bankKey,
      FairQuota.Owner owner,
      long arrivalNanos,
      long lookupHeight,
      boolean lookupComplete) {
    this.request = request;
    this.bankKey = bankKey;
    this.owner = owner;
    this.arrivalNanos = arrivalNanos;
    this.forwardNanos = arrivalNanos;
    this.lookupHeight = lookupHeight;
    this.lookupComplete = lookupComplete;
    this.keys = new ArrayList<>(request.getTransferCount());
    for (int index = 0; index < request.getTransferCount(); index++) {
      keys.add(request.getTransferKey(index));
    }
  }

  int getBankId() {
    return request.getHeader().bankId();
  }

  public State getState() {
    return state;
  }

  /** Returns whether the pool still tracks every batch since this request's look-up. */
  public boolean isPooled() {
    return pooled;
  }

  public boolean isLookupComplete() {
    return lookupComplete;
  }
}
