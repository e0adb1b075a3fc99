package io.kestrel.core.api.admission;

import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.NavigableSet;
import java.util.SequencedSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The requests that wait for admission. The banks get shares of the cost that leaves in proportion
 * to their weights (Golestani, "A Self-Clocked Fair Queueing Scheme", 1994).
 */
final class FairQueue {
  private final NavigableSet<BankFlow> schedule =
      new TreeSet<>(
          Comparator.<BankFlow>comparingDouble(bank -> bank.finishTime)
              .thenComparingLong(bank -> bank.sequence));
  private final SequencedSet<Ticket> ticketsByArrival = new LinkedHashSet<>();
  private double virtualTime;
  private long nextSequence;
  private long cost;

  int getSize() {
    return ticketsByArrival.size();
  }

  int getBankCount() {
    return schedule.size();
  }

  long getCost() {
    return cost;
  }

  @Nullable Ticket findOldestTicket() {
    return ticketsByArrival.isEmpty() ? null : ticketsByArrival.getFirst();
  }

  void addTicket(Ticket ticket) {
    ticketsByArrival.add(ticket);
    cost += ticket.cost;
    ticket.bank.queuedCost += ticket.cost;
    ticket.bank.queuedTickets.add(ticket);
    if (ticket.bank.queuedTickets.size() == 1) {
      scheduleBank(ticket.bank);
    }
  }

  /** Removes the next ticket of the banks that meet {@code condition}, or returns null. */
  @Nullable Ticket removeNextTicket(Predicate<BankFlow> condition) {
    BankFlow bank = schedule.stream().filter(condition).findFirst().orElse(null);
    if (bank == null) {
      return null;
    }
    virtualTime = Math.max(virtualTime, bank.finishTime);
    Ticket ticket = bank.queuedTickets.getFirst();
    var _ = removeTicket(ticket);
    if (!bank.queuedTickets.isEmpty()) {
      schedule.remove(bank);
      scheduleBank(bank);
    }
    return ticket;
  }

  /** Returns whether {@code ticket} was queued. Its bank keeps its turn. */
  boolean removeTicket(Ticket ticket) {
    if (!ticketsByArrival.remove(ticket)) {
      return false;
    }
    cost -= ticket.cost;
    ticket.bank.queuedCost -= ticket.cost;
    ticket.bank.queuedTickets.remove(ticket);
    if (ticket.bank.queuedTickets.isEmpty()) {
      schedule.remove(ticket.bank);
      ticket.bank.isIgnoringShare = false;
    }
    return true;
  }

  private void scheduleBank(BankFlow bank) {
    bank.finishTime = virtualTime + bank.queuedTickets.getFirst().cost / bank.getWeight();
    bank.sequence = nextSequence++;
    schedule.add(bank);
  }
}
