package io.kestrel.core.api.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.kestrel.core.api.call.CallException;
import io.kestrel.core.api.call.ExecutedState;
import io.kestrel.core.api.call.Failures;
import io.kestrel.core.api.session.ClientSession;
import io.kestrel.core.runtime.Environment;
import io.kestrel.core.runtime.ShareMechanism;
import io.kestrel.core.stage.AdmissionStatus;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.batch.Payload;
import io.kestrel.protocol.runtime.Diagnostics;
import io.kestrel.protocol.runtime.Scheduler;
import io.kestrel.protocol.transfer.Request;
import io.kestrel.protocol.transfer.RequestCost;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Admits the requests of this replica's clients to ordering, before any signature is checked.
 *
 * <ol>
 *   <li>A request that fits the {@link AdmissionWindows} passes at once.
 *   <li>Any other waits in the {@link FairQueue}, where no peer has seen it.
 *   <li>While that queue is long, the {@link SharePolicy} sets a share, which keeps the excess at
 *       the clients. They can still merge or refuse what they have not signed.
 *   <li>The session of a bank that ignores the share is not read.
 * </ol>
 *
 * <p>Used on the API stage. It has no timer while nothing waits. See journal/admission.md.
 */
public final class AdmissionGate {
  private static final long UPDATE_INTERVAL_NANOS = MILLISECONDS.toNanos(50);

  /** The queue that the share aims at. It covers the time in which clients react. */
  private static final double TARGET_QUEUE_SECONDS = 0.1;

  /** A queue this far beyond twice the target gets a share without waiting for the next update. */
  private static final long MIN_URGENT_QUEUE_COST = 128 * RequestCost.SIGNATURE_COST;

  /** The share ends once no bank has been near it, and nothing has waited, for this long. */
  private static final long SHARE_RETENTION_NANOS = MILLISECONDS.toNanos(500);

  private static final long LASTING_OVERLOAD_NANOS = MILLISECONDS.toNanos(2_000);

  /** Longer than a change of leader, and than the burst that precedes the first share. */
  private static final long QUEUE_TIMEOUT_NANOS = MILLISECONDS.toNanos(3_000);

  /** A bank with fewer waiting requests harms no other, whatever its share. */
  private static final int MIN_EXCESS_REQUEST_COUNT = 4;

  /** More than a transport reads before a pause, or a client resends when it leaves a voter. */
  private static final int MIN_REFUSED_REQUEST_COUNT = 32;

  /** A pause lasts until half of the bank's queue has left, and at most this long. */
  private static final long MAX_PAUSE_NANOS = MILLISECONDS.toNanos(2_000);

  private final ExecutedState state;
  private final Scheduler scheduler;
  private final Diagnostics diagnostics;
  private final SharePolicy policy;
  private final ShareAnnouncer announcer;
  private final AdmissionWindows windows;
  private final FairQueue queue = new FairQueue();

  /** The banks with open calls, and those that have had some during the current overload. */
  private final Map<BankFlow.Key, BankFlow> banks = new LinkedHashMap<>();

  private int openBankCount;

  /** In the unit of {@link #policy}; 0 while there is no limit. */
  private long share;

  private long shareStartNanos;
  private long lastUpdateNanos;
  private long lastNeededNanos;
  private boolean isOldestNext;
  private boolean isUpdateScheduled;
  private boolean isDequeueScheduled;

  private AdmissionStatus status = AdmissionStatus.IDLE;
  private long statusNanos;
  private long settledCount;
  private double utilizationSum;
  private int utilizationSampleCount;

  public AdmissionGate(ExecutedState state, ShareMechanism mechanism, Environment environment) {
    this.state = state;
    this.scheduler = environment.scheduler();
    this.diagnostics = environment.diagnostics();
    this.policy = SharePolicy.create(mechanism);
    this.announcer = new ShareAnnouncer(policy);
    this.windows = new AdmissionWindows(state);
    this.statusNanos = scheduler.getMonotonicNanos();
  }

  /** Returns whether a share has been in force for longer than a stall's backlog explains. */
  public boolean isOverloaded() {
    return share > 0 && scheduler.getMonotonicNanos() - shareStartNanos >= LASTING_OVERLOAD_NANOS;
  }

  /**
   * Tells a session that submits {@code request} its share, or enforces it.
   *
   * @throws CallException if the bank is far beyond the share
   */
  public void checkShare(ClientSession session, Request request, boolean acceptsShare) {
    if (share == 0) {
      return;
    }
    long nowNanos = scheduler.getMonotonicNanos();
    BankFlow bank = banks.get(BankFlow.Key.create(request));
    if (acceptsShare) {
      boolean isNearShare = !windows.hasCapacity() || (bank != null && isNearShare(bank));
      announcer.announceOnSubmit(session.outbox, share, isNearShare, nowNanos);
    }
    if (bank == null
        || bank.queuedTickets.size()
            < (acceptsShare ? MIN_REFUSED_REQUEST_COUNT : MIN_EXCESS_REQUEST_COUNT)
        || getUsage(bank) <= 2
        // The first share may follow from one burst, before any of it could complete.
        || nowNanos - shareStartNanos < UPDATE_INTERVAL_NANOS
        || (acceptsShare && !announcer.hasHadTimeToReact(session.outbox, nowNanos))) {
      return;
    }
    bank.isIgnoringShare = true;
    // A pause would also stop the session's other banks.
    if (session.getPermissions().banks().size() == 1) {
      double drainNanos =
          1e9 * bank.queuedCost * queue.getBankCount() / windows.estimateCostPerSecond();
      session.pauseReadingUntil(nowNanos + Math.min((long) (drainNanos / 2), MAX_PAUSE_NANOS));
    }
    if (bank.queuedTickets.size() >= MIN_REFUSED_REQUEST_COUNT
        && bank.queuedCost > bank.getWeight() * policy.computeMaxOpenCost(share)) {
      diagnostics.countEvent("request_not_admitted");
      throw new CallException(
          ErrorCode.OVERLOADED,
          "bankId="
              + bank.key.bankId()
              + " exceeds its share of an overloaded region; send fewer and larger requests");
    }
  }

  private double getUsage(BankFlow bank) {
    return bank.getUsage(policy.computeMaxOpenCost(share));
  }

  private boolean isNearShare(BankFlow bank) {
    return getUsage(bank) >= 0.5;
  }

  /** Admits or queues a request. The caller must pass the result to {@link #closeTicket}. */
  public Ticket offer(Request request, Ticket.Listener listener) {
    long nowNanos = scheduler.getMonotonicNanos();
    BankFlow bank = banks.computeIfAbsent(BankFlow.Key.create(request), BankFlow::new);
    Ticket ticket = new Ticket(request, listener, bank, nowNanos);
    bank.recentArrivalCost += ticket.cost;
    openBankCount += bank.getOpenCost() == 0 ? 1 : 0;
    windows.applyTimeouts(nowNanos);
    if ((queue.getSize() == 0 && hasCapacityFor(bank)) || isWithinReserve(ticket)) {
      admitTicket(ticket, nowNanos);
    } else {
      queue.addTicket(ticket);
      scheduleUpdate();
      if (share == 0 && queue.getCost() > MIN_URGENT_QUEUE_COST + 2 * computeTargetQueuedCost()) {
        updateShare();
      }
    }
    return ticket;
  }

  /** A bank that uses little of the windows does not wait for the few that have filled them. */
  private boolean isWithinReserve(Ticket ticket) {
    return ticket.bank.queuedCost == 0 && windows.isWithinFraction(ticket, 0.5 / openBankCount);
  }

  /** Records the end of a call. If its request still waits, it is never admitted. */
  public void closeTicket(Ticket ticket, boolean hasExecuted) {
    if (!queue.removeTicket(ticket) && ticket.executionSlot != null) {
      ticket.bank.admittedCost -= ticket.cost;
      settledCount += hasExecuted ? ticket.request.getTransferCount() : 0;
      windows.removeTicket(ticket, hasExecuted, scheduler.getMonotonicNanos());
      scheduleDequeue();
    }
    if (ticket.bank.getOpenCost() == 0) {
      openBankCount--;
      if (share == 0) {
        banks.remove(ticket.bank.key);
      }
    }
  }

  public void onOwnBatchCertified(long height, Payload payload) {
    windows.recordCertified(height, payload, scheduler.getMonotonicNanos());
    finishCompletions();
  }

  /** Ends a batch or a cut, whose completions make one measurement. */
  public void finishCompletions() {
    windows.resizeLimits(/* isFull= */ share > 0, scheduler.getMonotonicNanos());
    admitQueuedTickets();
  }

  /** Ordering refuses each request with the reason while the replica takes no writes. */
  private boolean hasCapacityFor(BankFlow bank) {
    return windows.hasCapacity()
        || (bank.overdueCount == 0 && windows.hasTimelyCapacity())
        || state.getWriteStatus().refusal() != null;
  }

  private void admitTicket(Ticket ticket, long nowNanos) {
    ticket.bank.admittedCost += ticket.cost;
    windows.addTicket(ticket, nowNanos);
    ticket.listener.onAdmitted();
  }

  private void admitQueuedTickets() {
    long nowNanos = scheduler.getMonotonicNanos();
    windows.applyTimeouts(nowNanos);
    Ticket next;
    while (queue.getSize() > 0
        && (windows.hasTimelyCapacity() || state.getWriteStatus().refusal() != null)
        && (next = removeNextTicket()) != null) {
      admitTicket(next, nowNanos);
    }
  }

  /**
   * What banks have signed before they knew their share cannot be refused, and a large bank's part
   * would take many turns. So every second turn goes to the oldest of those requests.
   */
  private @Nullable Ticket removeNextTicket() {
    Ticket oldest = queue.findOldestTicket();
    isOldestNext = !isOldestNext;
    return isOldestNext
            && share > 0
            && oldest != null
            && oldest.arrivalNanos - shareStartNanos < ShareAnnouncer.REACTION_NANOS
            && !oldest.bank.isIgnoringShare
            && hasCapacityFor(oldest.bank)
            && queue.removeTicket(oldest)
        ? oldest
        : queue.removeNextTicket(this::hasCapacityFor);
  }

  private void scheduleDequeue() {
    if (queue.getSize() > 0 && !isDequeueScheduled) {
      isDequeueScheduled = true;
      scheduler.schedule(
          0,
          () -> {
            isDequeueScheduled = false;
            admitQueuedTickets();
          });
    }
  }

  private void scheduleUpdate() {
    if (!isUpdateScheduled && (queue.getSize() > 0 || share > 0)) {
      isUpdateScheduled = true;
      lastUpdateNanos = scheduler.getMonotonicNanos();
      scheduler.schedule(
          UPDATE_INTERVAL_NANOS,
          () -> {
            isUpdateScheduled = false;
            admitQueuedTickets();
            refuseOverdueTickets();
            updateShare();
            scheduleUpdate();
          });
    }
  }

  private void refuseOverdueTickets() {
    long minArrivalNanos = scheduler.getMonotonicNanos() - QUEUE_TIMEOUT_NANOS;
    Ticket oldest;
    while ((oldest = queue.findOldestTicket()) != null && oldest.arrivalNanos < minArrivalNanos) {
      diagnostics.countEvent("request_not_admitted");
      oldest.listener.onRefused(
          Failures.create(
              ErrorCode.OVERLOADED,
              "the request was not admitted within timeoutMillis=%d; send fewer and larger requests"
                  .formatted(NANOSECONDS.toMillis(QUEUE_TIMEOUT_NANOS))));
    }
  }

  private long computeTargetQueuedCost() {
    return (long) Math.ceil(TARGET_QUEUE_SECONDS * windows.estimateCostPerSecond());
  }

  private void updateShare() {
    long nowNanos = scheduler.getMonotonicNanos();
    double costPerSecond = windows.estimateCostPerSecond();
    long targetQueuedCost = computeTargetQueuedCost();
    if (share == 0 && queue.getCost() <= targetQueuedCost) {
      return;
    }
    if (queue.getSize() > 0 || banks.values().stream().anyMatch(this::isNearShare)) {
      lastNeededNanos = nowNanos;
    }
    if (nowNanos - lastNeededNanos >= SHARE_RETENTION_NANOS) {
      share = 0;
      announcer.announceEnd();
      banks.values().removeIf(bank -> bank.getOpenCost() == 0);
      return;
    }
    if (share == 0) {
      shareStartNanos = nowNanos;
      diagnostics.countEvent("share_imposed");
    }
    share =
        policy.computeShare(
            share,
            new SharePolicy.Load(
                banks.values(),
                targetQueuedCost,
                windows.getFreeCost(),
                costPerSecond,
                nowNanos - lastUpdateNanos));
    announcer.announceChange(share, nowNanos);
  }

  /** Takes a sample of the utilization, and returns the status of the last complete second. */
  public AdmissionStatus sampleStatus() {
    long nowNanos = scheduler.getMonotonicNanos();
    windows.applyTimeouts(nowNanos);
    utilizationSum += Math.min(windows.getUtilization(), 1);
    utilizationSampleCount++;
    long periodMillis = NANOSECONDS.toMillis(nowNanos - statusNanos);
    if (periodMillis >= 1_000) {
      List<Integer> throttledIds = listThrottledBankIds();
      status =
          new AdmissionStatus(
              1_000 * settledCount / periodMillis,
              utilizationSum / utilizationSampleCount,
              windows.getFullerWindowName(),
              queue.getSize(),
              throttledIds.size(),
              throttledIds.stream().limit(AdmissionStatus.MAX_BANK_ID_COUNT).toList());
      statusNanos = nowNanos;
      settledCount = 0;
      utilizationSum = 0;
      utilizationSampleCount = 0;
    }
    return status;
  }

  private List<Integer> listThrottledBankIds() {
    return banks.values().stream()
        .filter(bank -> share > 0 && getUsage(bank) >= 1)
        .sorted(Comparator.comparingLong(BankFlow::getOpenCost).reversed())
        .map(bank -> bank.key.bankId())
        .distinct()
        .toList();
  }
}
