package io.kestrel.protocol.transfer;

import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import java.util.UUID;
import java.util.concurrent.TimeUnit;

/** What a {@link Transfer} does. It encodes the fields that only its kind has. */
public sealed interface Action extends Encodable
    permits Action.Payment,
        Action.Cancellation,
        Action.Migration,
        Action.Reservation,
        Action.ReservationEnd,
        Action.Return,
        Action.Leg,
        Group {
  Action PAYMENT = new Payment();
  Action CANCELLATION = new Cancellation();

  TransferKind getKind();

  /** Moves the amount at once. */
  record Payment() implements Action {
    @Override
    public TransferKind getKind() {
      return TransferKind.PAYMENT;
    }

    @Override
    public void encode(ByteWriter writer) {}
  }

  /** Records the transfer's keys, so that nothing is ever paid under them. */
  record Cancellation() implements Action {
    @Override
    public TransferKind getKind() {
      return TransferKind.CANCELLATION;
    }

    @Override
    public void encode(ByteWriter writer) {}
  }

  /** Ends the bank's use of version-1 requests, and fixes its key policy. It succeeds once. */
  record Migration(KeyPolicy keyPolicy) implements Action {
    @Override
    public TransferKind getKind() {
      return TransferKind.MIGRATION;
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.writeEnum(keyPolicy);
    }
  }

  /** Holds the amount until the payee's bank answers or {@code deadlineMillis} has passed. */
  record Reservation(long deadlineMillis) implements Action {
    /** The longest time from a reservation's execution to its deadline. */
    public static final long MAX_DURATION_MILLIS = TimeUnit.DAYS.toMillis(30);

    @Override
    public TransferKind getKind() {
      return TransferKind.RESERVATION;
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.writeLong(deadlineMillis);
    }
  }

  /** Ends a reservation. The transfer repeats that reservation's accounts and currency. */
  sealed interface ReservationEnd extends Action {
    ReservationRef reservation();

    @Override
    default void encode(ByteWriter writer) {
      writer.write(reservation());
    }
  }

  /** Pays the transfer's amount, and releases the rest of the reservation. */
  record Commit(ReservationRef reservation) implements ReservationEnd {
    @Override
    public TransferKind getKind() {
      return TransferKind.COMMIT;
    }
  }

  /** Releases a reservation that the payee's bank refuses. */
  record Rejection(ReservationRef reservation) implements ReservationEnd {
    @Override
    public TransferKind getKind() {
      return TransferKind.REJECTION;
    }
  }

  /** Releases a reservation whose deadline has passed. Only execution creates it. */
  record Expiry(ReservationRef reservation) implements ReservationEnd {
    @Override
    public TransferKind getKind() {
      return TransferKind.EXPIRY;
    }
  }

  /**
   * Pays back part or all of a settled transfer. The home voters verify these fields.
   *
   * @param returnIndex the number of earlier returns of the original, failed ones included
   * @param previouslyReturnedAmount the total of those that settled
   */
  record Return(
      long originalPosition, long originalAmount, int returnIndex, long previouslyReturnedAmount)
      implements Action {
    static final int SIZE = 28;

    public Return {
      if (originalPosition < 0 || returnIndex < 0) {
        throw new IllegalArgumentException(
            "originalPosition=%d returnIndex=%d, expected at least 0"
                .formatted(originalPosition, returnIndex));
      }
      if (previouslyReturnedAmount < 0 || previouslyReturnedAmount > originalAmount) {
        throw new IllegalArgumentException(
            "previouslyReturnedAmount=%d, expected 0 to originalAmount=%d"
                .formatted(previouslyReturnedAmount, originalAmount));
      }
    }

    /** Returns the largest amount that this return may have. */
    public long getReturnableAmount() {
      return originalAmount - previouslyReturnedAmount;
    }

    @Override
    public TransferKind getKind() {
      return TransferKind.RETURN;
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.writeLong(originalPosition).writeLong(originalAmount);
      writer.writeInt(returnIndex).writeLong(previouslyReturnedAmount);
    }
  }

  /** One leg of the {@link Group} whose entry is {@code legIndex + 1} positions earlier. */
  record Leg(int submitterBankId, UUID groupId, int legIndex, int legCount) implements Action {
    static final int SIZE = 24;

    public Leg {
      if (legIndex < 0 || legIndex >= legCount || legCount > Group.MAX_LEG_COUNT) {
        throw new IllegalArgumentException(
            "legIndex=%d legCount=%d, expected an index below a count of at most %d"
                .formatted(legIndex, legCount, Group.MAX_LEG_COUNT));
      }
    }

    @Override
    public TransferKind getKind() {
      return TransferKind.LEG;
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.writeInt(submitterBankId).writeUuid(groupId).writeShort(legIndex).writeShort(legCount);
    }
  }
}
