package io.kestrel.ledger;

import io.kestrel.protocol.transfer.ReservationRef;
import java.util.UUID;

/**
 * An open reservation.
 *
 * @param position the position of its entry
 * @param id its ID at the payer's bank
 */
public record Reservation(
    long position,
    UUID id,
    int payerBankId,
    int payeeBankId,
    long payerAccount,
    long payeeAccount,
    long amount,
    String currency,
    long deadlineMillis) {
  /** The most reservations that can be open in a network. */
  public static final int MAX_COUNT = 1 << 20;

  /** The most open reservations that one bank can have made. */
  public static final int MAX_COUNT_PER_BANK = 1 << 18;

  public ReservationRef getRef() {
    return new ReservationRef(position, id, amount);
  }
}
