package io.kestrel.core.pool;

import io.kestrel.core.admission.FairQuota;
import io.kestrel.core.pool.RequestQuota.Usage;
import io.kestrel.protocol.transfer.Request;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The clients' requests that wait for admission. Each bank has a queue, and the banks get equal
 * shares of the cost that leaves (Golestani, "A Self-Clocked Fair Queueing Scheme", 1994).
 */
final class AdmissionQueue {
  record Entry(Request request, SubmissionListener listener, int costMicros, long arrivalNanos) {}

  private static final class BankQueue {
    final int bankId;
    final Deque<Entry> entries = new ArrayDeque<>(2);

    /** The virtual time at which the oldest entry is due. */
    long finishMicros;

    /** Orders the banks with equal times. */
    long sequence;

    BankQueue(int bankId) {
      this.bankId = bankId;
    }
  }

  private final Map<Integer, BankQueue> queuesByBankId = new HashMap<>();
  private final NavigableSet<BankQueue> schedule =
      new TreeSet<>(
          Comparator.<BankQueue>comparingLong(queue -> queue.finishMicros)
              .thenComparingLong(queue -> queue.sequence));
  private final RequestQuota quota;
  private long virtualMicros;
  private long nextSequence;
  private int size;
  private long costMicros;

  /** Charges the entries to {@code quota}, which the caller enforces. */
  AdmissionQueue(RequestQuota quota) {
    this.quota = quota;
  }

  int getSize() {
    return size;
  }

  long getCostMicros() {
    return costMicros;
  }

  @Nullable Entry findOldestEntry(int bankId) {
    BankQueue queue = queuesByBankId.get(bankId);
    return queue == null ? null : queue.entries.getFirst();
  }

  void addEntry(Entry entry) {
    BankQueue queue =
        queuesByBankId.computeIfAbsent(entry.request().getHeader().bankId(), BankQueue::new);
    queue.entries.add(entry);
    size++;
    quota.addUsage(new FairQuota.BankOwner(queue.bankId), Usage.measure(entry.request()));
    costMicros += entry.costMicros();
    if (queue.entries.size() == 1) {
      scheduleBank(queue);
    }
  }

  /** Removes the entry whose turn it is. Requires a queue that is not empty. */
  Entry removeNextEntry() {
    BankQueue queue = schedule.removeFirst();
    virtualMicros = queue.finishMicros;
    Entry entry = removeOldestEntry(queue);
    if (queue.entries.isEmpty()) {
      queuesByBankId.remove(queue.bankId);
    } else {
      scheduleBank(queue);
    }
    return entry;
  }

  List<Entry> removeEntriesBefore(long arrivalNanos) {
    List<Entry> removed = new ArrayList<>();
    for (BankQueue queue : List.copyOf(schedule)) {
      while (!queue.entries.isEmpty() && queue.entries.getFirst().arrivalNanos() < arrivalNanos) {
        removed.add(removeOldestEntry(queue));
      }
      if (queue.entries.isEmpty()) {
        schedule.remove(queue);
        queuesByBankId.remove(queue.bankId);
      }
    }
    return removed;
  }

  private Entry removeOldestEntry(BankQueue queue) {
    Entry entry = queue.entries.removeFirst();
    size--;
    quota.removeUsage(new FairQuota.BankOwner(queue.bankId), Usage.measure(entry.request()));
    costMicros -= entry.costMicros();
    return entry;
  }

  private void scheduleBank(BankQueue queue) {
    queue.finishMicros = virtualMicros + queue.entries.getFirst().costMicros();
    queue.sequence = nextSequence++;
    schedule.add(queue);
  }
}
