package io.kestrel.client;

import java.util.Optional;

/**
 * The state of a reservation, with the receipts that prove it.
 *
 * @param end the commit, rejection or expiry; empty while the reservation is open
 */
public record ReservationStatus(TransferReceipt reservation, Optional<TransferReceipt> end) {
  /** Every state but {@code OPEN} is final. */
  public enum State {
    OPEN,
    COMMITTED,
    REJECTED,
    EXPIRED
  }

  public State getState() {
    if (end.isEmpty()) {
      return State.OPEN;
    }
    return switch (end.get().getResult()) {
      case OK -> State.COMMITTED;
      case REJECTED -> State.REJECTED;
      default -> State.EXPIRED;
    };
  }

  /** Returns the amount that was paid, which is 0 unless the reservation is committed. */
  public long getPaidAmount() {
    return end.map(receipt -> receipt.getEntry().getBalanceChanges().movedAmount()).orElse(0L);
  }
}
