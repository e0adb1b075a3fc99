package io.kestrel.core.api.admission;

import io.kestrel.protocol.transfer.Request;
import io.kestrel.protocol.transfer.RequestCost;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/** One bank's unanswered requests of one priority, in units of {@link RequestCost}. */
final class BankFlow {
  record Key(int bankId, int shareCount) {
    static Key create(Request request) {
      return new Key(
          request.getHeader().bankId(),
          RequestCost.answersReservations(request) ? RequestCost.ANSWER_SHARE_COUNT : 1);
    }
  }

  /** Such a bank may use all 3f + 1 voters, where the others use f + 1. */
  private static final double IGNORING_WEIGHT = 1.0 / 3;

  final Key key;
  long admittedCost;
  long uncertifiedCost;

  /** Its overdue slots in the {@link DelayWindow}s. */
  int overdueCount;

  /** The cost of the arrivals, which {@link RatePolicy} lets decay. */
  double recentArrivalCost;

  /** Whether it has ignored its share since its queue was last empty. */
  boolean isIgnoringShare;

  // Written only by the FairQueue.
  final SequencedSet<Ticket> queuedTickets = new LinkedHashSet<>(0);
  long queuedCost;

  /** The virtual time at which the oldest queued ticket is due. */
  double finishTime;

  /** Orders the banks with equal times. */
  long sequence;

  BankFlow(Key key) {
    this.key = key;
  }

  /** Returns its weight in the {@link FairQueue}, which is also a factor of its share. */
  double getWeight() {
    return key.shareCount() * (isIgnoringShare ? IGNORING_WEIGHT : 1);
  }

  long getOpenCost() {
    return admittedCost + queuedCost;
  }

  /** Returns the fraction that the bank uses of a share that allows {@code maxOpenCost}. */
  double getUsage(long maxOpenCost) {
    return getOpenCost() / (getWeight() * maxOpenCost);
  }

  /** Returns the part of the queued cost that such a share would have allowed. */
  long getQueuedCostWithin(long maxOpenCost) {
    return Math.clamp((long) (getWeight() * maxOpenCost) - admittedCost, 0, queuedCost);
  }
}
