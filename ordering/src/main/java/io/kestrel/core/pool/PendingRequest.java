package io.kestrel.core.pool;

import io.kestrel.core.admission.FairQuota;
import io.kestrel.core.deadline.RequestDeadlines;
import io.kestrel.core.deduplication.RecentTransferIds;
import io.kestrel.core.store.TransferIdIndex;
import io.kestrel.core.verification.CheckCost;
import io.kestrel.core.verification.RequestCheck;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.transfer.Request;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A request in the pool. Used on the ordering stage. */
public final class PendingRequest extends RequestCheck {
  /**
   * The strongest reason for which this replica holds the request. It only moves down this list.
   */
  enum Origin {
    /** It is in a bundle or a proposal. */
    HELD,
    /** A follower forwarded it to this replica as its leader. */
    FORWARDED,
    /** A client gave it to this replica, which then sees to its inclusion. */
    CLIENT
  }

  /** How {@link BundleSender} has passed the request on. */
  enum Forwarding {
    NOT_SENT,
    QUEUED,
    /** Sent to the leader alone. */
    FORWARDED,
    /** Proposed by this replica without attestations. */
    PROPOSED,
    BUNDLED
  }

  final long arrivalNanos;
  final int returnCount;

  /** The own chain's executed height before the look-up; later batches are checked in memory. */
  final long lookupHeight;

  final List<SubmissionListener> listeners = new ArrayList<>(0);

  /** Whether keys may have executed after the look-up, and before a listener began to wait. */
  boolean hasLateListener;

  private Origin origin = Origin.HELD;
  Forwarding forwarding = Forwarding.NOT_SENT;

  /** Set by {@link PendingRequestTable}. */
  boolean pooled;

  boolean isCertified;

  /** The bundle whose attestations prove the request. Set by {@link BundleStore}. */
  @Nullable Bundle attestedBundle;

  /** Since when it counts against the leader. Set by {@link ProofExchange}. */
  long dueNanos = Long.MAX_VALUE;

  /** The peer that pays if the check is wasted; null once a proposal or a client needs it. */
  FairQuota.@Nullable PeerOwner payer;

  /**
   * Whose quota it uses; null if only a bundle or a proposal has it. Set by {@link
   * PendingRequestTable}. A forwarded request is charged to its peer until it proves valid and new.
   * Otherwise a lying peer could exhaust a bank's quota with forged or replayed requests.
   */
  FairQuota.@Nullable Owner owner;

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
      long arrivalNanos,
      long lookupHeight,
      boolean lookupComplete) {
    super(request, bankKey, lookupComplete);
    this.returnCount = CheckCost.countReturns(request);
    this.arrivalNanos = arrivalNanos;
    this.deadlineReleaseNanos = arrivalNanos;
    this.lookupHeight = lookupHeight;
  }

  /** Returns whether the pool still tracks every batch since this request's look-up. */
  public boolean isPooled() {
    return pooled;
  }

  @Override
  protected boolean isResultNeeded() {
    return isPooled() || !listeners.isEmpty();
  }

  @Override
  public boolean isAttested() {
    return attestedBundle != null;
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

  Origin getOrigin() {
    return origin;
  }

  void advanceOrigin(Origin next) {
    origin = next.compareTo(origin) > 0 ? next : origin;
  }
}
