package io.kestrel.core.api.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.kestrel.core.api.call.ExecutedState;
import io.kestrel.core.stage.OrderingToApi.WriteStatus;
import io.kestrel.protocol.batch.MarkedRequest;
import io.kestrel.protocol.batch.Payload;
import io.kestrel.protocol.transfer.Request;
import io.kestrel.protocol.transfer.RequestCost;
import java.util.HashMap;
import java.util.Map;

/**
 * Measures the two delays of admitted requests. That to the certificate shows the region's own
 * queues, of which signatures are most of the cost. That to the execution shows the links between
 * the regions and the ledger, whose cost grows with the bytes.
 */
final class AdmissionWindows {
  private static final DelayWindow.Bounds CERTIFICATION_BOUNDS =
      new DelayWindow.Bounds(
          /* minLimit= */ 8 * RequestCost.SIGNATURE_COST,
          /* initialLimit= */ 64 * RequestCost.SIGNATURE_COST,
          /* maxLimit= */ 4_096 * RequestCost.SIGNATURE_COST,
          /* minTargetNanos= */ MILLISECONDS.toNanos(200),
          /* maxTargetNanos= */ MILLISECONDS.toNanos(1_000));

  private static final DelayWindow.Bounds EXECUTION_BOUNDS =
      new DelayWindow.Bounds(
          /* minLimit= */ 32 << 10,
          /* initialLimit= */ 1 << 20,
          /* maxLimit= */ 24 << 20,
          /* minTargetNanos= */ MILLISECONDS.toNanos(600),
          /* maxTargetNanos= */ MILLISECONDS.toNanos(4_000));

  /** A request that waits in no queue is certified within this many batches, however slow. */
  private static final int EXCUSED_BATCH_COUNT = 5;

  private static final int BATCH_SMOOTHING_COUNT = 8;

  /** A larger window makes batches slower too, so they excuse only this much. */
  private static final long MAX_EXCUSED_BATCH_NANOS = MILLISECONDS.toNanos(500);

  /** A window of this size is too small to cause a shortage of CPU. */
  private static final long MAX_STARVED_LIMIT = 512 * RequestCost.SIGNATURE_COST;

  private final ExecutedState state;
  private final DelayWindow certification = new DelayWindow(CERTIFICATION_BOUNDS);
  private final DelayWindow execution = new DelayWindow(EXECUTION_BOUNDS);
  private final Map<Request, Ticket> uncertifiedTickets = new HashMap<>();
  private long certifiedHeight;
  private long certifiedNanos;

  /** The moving average of the time between batches. */
  private long batchNanos;

  /** Moving sums, whose ratio converts the execution window's bytes into cost. */
  private double recentCost = 1;

  private double recentBytes = 1;

  AdmissionWindows(ExecutedState state) {
    this.state = state;
  }

  void applyTimeouts(long nowNanos) {
    certification.applyTimeouts(nowNanos);
    execution.applyTimeouts(nowNanos);
  }

  /** Returns whether a request of any bank fits. */
  boolean hasCapacity() {
    return certification.getFreeCost() > 0 && execution.getFreeCost() > 0;
  }

  /** Returns whether a request fits if its bank has none that is overdue. */
  boolean hasTimelyCapacity() {
    return certification.hasTimelyCapacity() && execution.hasTimelyCapacity();
  }

  /** Returns whether the ticket's bank would use at most {@code fraction} of each window. */
  boolean isWithinFraction(Ticket ticket, double fraction) {
    return ticket.bank.uncertifiedCost + ticket.cost <= fraction * certification.getLimit()
        && ticket.bank.admittedCost + ticket.cost <= fraction * toCost(execution.getLimit());
  }

  long getFreeCost() {
    return Math.max(0, Math.min(certification.getFreeCost(), toCost(execution.getFreeCost())));
  }

  /** Returns the rate at which the windows admit while they are full. */
  double estimateCostPerSecond() {
    return 1e9
        * Math.min(
            (double) certification.getLimit() / certification.getTargetNanos(),
            (double) toCost(execution.getLimit()) / execution.getTargetNanos());
  }

  double getUtilization() {
    return Math.max(certification.getUtilization(), execution.getUtilization());
  }

  String getFullerWindowName() {
    return certification.getUtilization() >= execution.getUtilization()
        ? "certification"
        : "execution";
  }

  private long toCost(long sizeBytes) {
    return (long) (sizeBytes * recentCost / recentBytes);
  }

  void addTicket(Ticket ticket, long nowNanos) {
    int sizeBytes = ticket.request.getSizeBytes();
    recentCost += ticket.cost - recentCost / 64;
    recentBytes += sizeBytes - recentBytes / 64;
    ticket.executionSlot = execution.openSlot(ticket.bank, sizeBytes, nowNanos);
    // The pool keeps one copy of a request, so a second call adds no check.
    if (uncertifiedTickets.putIfAbsent(ticket.request, ticket) == null) {
      ticket.certificationSlot = certification.openSlot(ticket.bank, ticket.cost, nowNanos);
      ticket.bank.uncertifiedCost += ticket.cost;
      ticket.admittedHeight = certifiedHeight;
    }
  }

  void recordCertified(long height, Payload payload, long nowNanos) {
    long maxExcusedNanos = computeMaxExcusedNanos();
    long gapNanos =
        Math.min(
            (nowNanos - certifiedNanos) / Math.max(1, height - certifiedHeight), maxExcusedNanos);
    batchNanos += (gapNanos - batchNanos) / BATCH_SMOOTHING_COUNT;
    certifiedHeight = height;
    certifiedNanos = nowNanos;
    long excusedNanos = Math.min(EXCUSED_BATCH_COUNT * batchNanos, maxExcusedNanos);
    for (MarkedRequest marked : payload.requests()) {
      Ticket ticket =
          uncertifiedTickets.isEmpty() ? null : uncertifiedTickets.remove(marked.request());
      if (ticket != null && ticket.certificationSlot != null) {
        ticket.certificationNanos = nowNanos - ticket.certificationSlot.getStartNanos();
        long batchCount = Math.max(1, height - ticket.admittedHeight);
        certification.completeSlot(
            ticket.certificationSlot,
            excusedNanos,
            /* mayBeStall= */ batchCount <= EXCUSED_BATCH_COUNT,
            nowNanos);
        ticket.bank.uncertifiedCost -= ticket.cost;
        ticket.certificationSlot = null;
      }
    }
  }

  /** While CPU is short, slow batches may be the effect of a large window. */
  private long computeMaxExcusedNanos() {
    WriteStatus status = state.getWriteStatus();
    boolean isShortOfCpu = status.batchIntervalNanos() > 2 * status.baseIntervalNanos();
    return isShortOfCpu && certification.getLimit() > MAX_STARVED_LIMIT
        ? MAX_EXCUSED_BATCH_NANOS / 2
        : MAX_EXCUSED_BATCH_NANOS + status.extraDelayNanos();
  }

  /** Ends an admitted ticket. Only one that was certified here and has executed is a sample. */
  void removeTicket(Ticket ticket, boolean hasExecuted, long nowNanos) {
    if (ticket.certificationSlot != null) {
      uncertifiedTickets.remove(ticket.request);
      ticket.bank.uncertifiedCost -= ticket.cost;
      certification.releaseSlot(ticket.certificationSlot);
    }
    if (ticket.executionSlot != null && hasExecuted && ticket.certificationNanos > 0) {
      long excusedNanos =
          ticket.certificationNanos
              + EXECUTION_BOUNDS.minTargetNanos()
              + 2 * state.getWriteStatus().extraDelayNanos();
      execution.completeSlot(ticket.executionSlot, excusedNanos, /* mayBeStall= */ true, nowNanos);
    } else if (ticket.executionSlot != null) {
      execution.releaseSlot(ticket.executionSlot);
    }
    ticket.certificationSlot = null;
    ticket.executionSlot = null;
  }

  void resizeLimits(boolean isFull, long nowNanos) {
    certification.resizeLimit(isFull, nowNanos);
    execution.resizeLimit(isFull, nowNanos);
  }
}
