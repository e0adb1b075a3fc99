package io.kestrel.paymentfiles;

import io.kestrel.client.PaymentKeys;
import io.kestrel.client.TransferReceipt;
import io.kestrel.protocol.transfer.ReservationRef;
import io.kestrel.protocol.transfer.Transfer;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * No key leads from a reservation to a late or failed commit or rejection of it, which only the
 * payee's feed has. A marker is a cancellation whose key depends only on that reservation.
 */
public final class FailedAnswers {
  private FailedAnswers() {}

  /** Returns the marker for an entry of the payee, or null unless that is a failed answer. */
  public static @Nullable Transfer createMarker(TransferReceipt entry) {
    Transfer transfer = entry.getTransfer();
    ReservationRef reservation = transfer.findReservation();
    return reservation != null
            && transfer.getKind().isSubmittedByPayee()
            && !entry.getResult().isSuccess()
        ? Transfer.createCancellation(
            deriveMarkerKey(reservation.position(), reservation.id()), null)
        : null;
  }

  static UUID deriveMarkerKey(long reservationPosition, UUID reservationId) {
    return PaymentKeys.deriveKey("failed-answer", reservationPosition + "," + reservationId);
  }
}
