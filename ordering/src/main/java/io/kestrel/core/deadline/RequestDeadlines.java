package io.kestrel.core.deadline;

import io.kestrel.core.chain.ViewHolder;
import io.kestrel.protocol.transfer.Action;
import io.kestrel.protocol.transfer.Group;
import io.kestrel.protocol.transfer.Request;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.stream.IntStream;

/** The deadlines of one request's transfers, decoded once. */
public final class RequestDeadlines {
  public static final long NO_DEADLINE = Long.MAX_VALUE;

  private static final long NO_POSITION = -1;

  /** Applies only while the reservation at {@code reservationPosition}, if any, is open. */
  private record Deadline(long timeMillis, long reservationPosition) {}

  private final Queue<Deadline> deadlines =
      new PriorityQueue<>(1, Comparator.comparingLong(Deadline::timeMillis));

  /** The named reservations whose deadlines have not been read from the ledger. */
  private final Queue<Long> unreadPositions = new PriorityQueue<>(1);

  public RequestDeadlines(Request request) {
    for (int index = 0; index < request.getTransferCount(); index++) {
      if (request.getKind(index).usesNetworkTime()) {
        switch (request.getTransfer(index).action()) {
          case Action.Reservation(long deadlineMillis) ->
              deadlines.add(new Deadline(deadlineMillis, NO_POSITION));
          case Group group -> deadlines.add(new Deadline(group.expiryMillis(), NO_POSITION));
          case Action.ReservationEnd end -> unreadPositions.add(end.reservation().position());
          default -> {}
        }
      }
    }
  }

  public static boolean hasDeadlines(Request request) {
    return IntStream.range(0, request.getTransferCount())
        .anyMatch(index -> request.getKind(index).usesNetworkTime());
  }

  public boolean isEmpty() {
    return deadlines.isEmpty() && unreadPositions.isEmpty();
  }

  /**
   * Returns the earliest deadline from {@code minMillis} on, or {@link #NO_DEADLINE}. A reservation
   * that has not executed here may have any deadline.
   *
   * @param minMillis must not decrease between calls
   */
  public long findEarliestMillis(ViewHolder views, long minMillis) {
    while (!unreadPositions.isEmpty()) {
      if (unreadPositions.element() >= views.getLedger().getSize()) {
        return minMillis;
      }
      long position = unreadPositions.remove();
      deadlines.add(new Deadline(views.findDeadlineMillis(position), position));
    }
    while (!deadlines.isEmpty()) {
      Deadline earliest = deadlines.element();
      if (earliest.timeMillis() >= minMillis
          && (earliest.reservationPosition() == NO_POSITION
              || views.findDeadlineMillis(earliest.reservationPosition()) >= minMillis)) {
        return earliest.timeMillis();
      }
      deadlines.remove();
    }
    return NO_DEADLINE;
  }
}
