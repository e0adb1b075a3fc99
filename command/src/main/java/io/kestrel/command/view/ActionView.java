package io.kestrel.command.view;

import io.kestrel.client.TransferReceipt;
import io.kestrel.command.Amounts;
import io.kestrel.protocol.entry.TransferEntry;
import io.kestrel.protocol.transfer.Action;
import io.kestrel.protocol.transfer.Group;
import io.kestrel.protocol.transfer.Transfer;
import java.time.Instant;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The fields of a recorded transfer that only its kind has. */
public sealed interface ActionView {
  /** Returns the fields of {@code receipt}, or null if its kind has none. */
  static @Nullable ActionView create(TransferReceipt receipt) {
    TransferEntry entry = receipt.getEntry();
    Transfer transfer = entry.transfer();
    return switch (transfer.action()) {
      case Action.Reservation(long deadlineMillis) ->
          new Reservation(Instant.ofEpochMilli(deadlineMillis).toString());
      case Action.ReservationEnd end ->
          new ReservationEnd(
              end.reservation().position(),
              end.reservation().id(),
              Amounts.format(end.reservation().amount(), transfer.currency()));
      case Action.Return action -> new Return(action.originalPosition());
      case Group group ->
          new GroupEntry(
              Instant.ofEpochMilli(group.expiryMillis()).toString(),
              group.legs().size(),
              entry.failedLegIndex() == TransferEntry.NO_LEG ? null : entry.failedLegIndex());
      case Action.Leg leg ->
          new Leg(
              entry.getEffectivePosition(receipt.getPosition()),
              leg.submitterBankId(),
              leg.groupId(),
              leg.legIndex(),
              leg.legCount());
      default -> null;
    };
  }

  /** Returns a clause for a line of text. */
  String formatClause();

  /** The fields of a reservation. */
  record Reservation(String deadline) implements ActionView {
    @Override
    public String formatClause() {
      return "deadline " + deadline;
    }
  }

  /** The fields of a commit, a rejection or an expiry. */
  record ReservationEnd(long reservationPosition, UUID reservationId, String reservedAmount)
      implements ActionView {
    @Override
    public String formatClause() {
      return "for the reservation of %s at position %d"
          .formatted(reservedAmount, reservationPosition);
    }
  }

  /** The fields of a return. */
  record Return(long originalPosition) implements ActionView {
    @Override
    public String formatClause() {
      return "return of position " + originalPosition;
    }
  }

  /** The fields of a group's own entry. */
  record GroupEntry(String expiresAt, int legCount, @Nullable Integer failedLegIndex)
      implements ActionView {
    @Override
    public String formatClause() {
      return legCount
          + " legs"
          + (failedLegIndex == null ? "" : ", failed at leg " + failedLegIndex);
    }
  }

  /** The fields of a leg. */
  record Leg(long groupPosition, int submitterBankId, UUID groupId, int legIndex, int legCount)
      implements ActionView {
    @Override
    public String formatClause() {
      return "leg %d of group %s of bank %d".formatted(legIndex, groupId, submitterBankId);
    }
  }
}
