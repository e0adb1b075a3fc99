package io.kestrel.core.pool;

import io.kestrel.core.admission.FairQuota;
import io.kestrel.core.deadline.RequestDeadlines;
import io.kestrel.core.deduplication.RecentTransferIds;
import io.kestrel.core.store.TransferIdIndex;
import io.kestrel.core.verification.CheckCost;
import io.kestrel.core.verification.RelayBudgets;
import io.kestrel.core.verification.RequestCheck;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.transfer.Request;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A request in the pool. It has three independent states: its check's, its {@link Origin} and its
 * {@link Forwarding}. Used on the ordering stage.
 */
public final class PendingRequest extends RequestCheck {
  /**
   * The strongest reason for which this replica holds the request. It only moves down this list.
   */
  enum Origin {
    /**
     * It was spread to this voter to be checked ahead of its proposal. The leader may never have
     * admitted it, so its omission counts against nobody.
     */
    PREFETCH,
    /** A peer forwarded or proposed it. */
    PEER,
    /** A client gave it to this replica, which then sees to its inclusion. */
    CLIENT
  }

  /** How far this replica has passed the request on. It only moves down this list. */
  enum Forwarding {
    NOT_SENT,
    /** Sent before its check; see {@link DeferredChecks}. */
    SENT_UNCHECKED,
    /** Sent unchecked and not proposed in time. Its check will show whose fault that is. */
    OMITTED,
    SENT,
    /** Sent to every voter for being overdue. */
    BROADCAST
  }

  final long arrivalNanos;
  final int returnCount;
  final RequestQuota.Usage usage;

  /** The own chain's executed height before the look-up; later batches are checked in memory. */
  final long lookupHeight;

  final List<SubmissionListener> listeners = new ArrayList<>(0);

  /** Whether keys may have executed after the look-up, and before a listener began to wait. */
  boolean hasLateListener;

  private Origin origin;
  private Forwarding forwarding = Forwarding.NOT_SENT;

  /** The leader that is known to hold the request. */
  private @Nullable PublicKey informedLeader;

  /**
   * Who pays if the check is wasted; null once a proposal or a client needs it. Set by the pool.
   */
  RelayBudgets.@Nullable Relay relay;

  /**
   * Whose quota it uses; null outside the pool. Set by {@link PendingRequestTable}. A request from
   * a peer is charged to that peer until it proves valid and new. Otherwise a lying peer could
   * exhaust a bank's quota with forged or replayed requests.
   */
  FairQuota.@Nullable Owner owner;

  /** When it arrived, or {@link OverdueRequests} last sent it to the leader again. */
  long forwardNanos;

  /** Set by {@link DeadlineGate}; {@link Long#MAX_VALUE} while that defers the request. */
  long deadlineReleaseNanos;

  /** When {@link DeadlineGate} last sent it to every voter, as the leader. */
  long announcementNanos = Long.MIN_VALUE;

  /** Set by {@link ReadBudget}; negative until then. */
  int oldKeyCount = -1;

  private @Nullable RequestDeadlines deadlines;

  PendingRequest(
      Request request,
      PublicKey bankKey,
      PublicKey sender,
      Origin origin,
      long arrivalNanos,
      long lookupHeight,
      boolean lookupComplete) {
    super(request, bankKey, sender, lookupComplete);
    this.origin = origin;
    this.returnCount = CheckCost.countReturns(request);
    this.usage = RequestQuota.Usage.measure(request);
    this.informedLeader = origin == Origin.CLIENT ? null : sender;
    this.arrivalNanos = arrivalNanos;
    this.forwardNanos = arrivalNanos;
    this.deadlineReleaseNanos = arrivalNanos;
    this.lookupHeight = lookupHeight;
  }

  /** Returns whether the pool still tracks every batch since this request's look-up. */
  public boolean isPooled() {
    return owner != null;
  }

  @Override
  protected boolean isResultNeeded() {
    return isPooled() || !listeners.isEmpty();
  }

  /** Returns whether the own chain has recorded the key at {@code index}. Requires a check. */
  boolean isRecorded(int index, RecentTransferIds recentIds) {
    return TransferIdIndex.isRecorded(getPositions()[index])
        || recentIds.contains(getKeys().get(index));
  }

  RequestDeadlines getDeadlines() {
    if (deadlines == null) {
      deadlines = new RequestDeadlines(request);
    }
    return deadlines;
  }

  boolean isDeferredForDeadline() {
    return deadlineReleaseNanos == Long.MAX_VALUE;
  }

  boolean isPrefetched() {
    return origin == Origin.PREFETCH;
  }

  boolean isSubmittedHere() {
    return origin == Origin.CLIENT;
  }

  void advanceOrigin(Origin next) {
    origin = next.compareTo(origin) > 0 ? next : origin;
  }

  Forwarding getForwarding() {
    return forwarding;
  }

  /** Returns false, and changes nothing, if the request has reached {@code next} already. */
  boolean advanceForwarding(Forwarding next) {
    boolean advances = next.compareTo(forwarding) > 0;
    forwarding = advances ? next : forwarding;
    return advances;
  }

  boolean isHeldBy(PublicKey leader) {
    return leader.equals(informedLeader);
  }

  /** Records which leader holds the request; null if none is known to. */
  void setInformedLeader(@Nullable PublicKey leader) {
    informedLeader = leader;
  }
}
