package io.kestrel.command.view;

import io.kestrel.client.ReservationStatus;
import io.kestrel.client.Verified;
import io.kestrel.command.Amounts;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The state of a reservation as commands print it. {@code end} is null while it is open. */
public record ReservationView(
    String state,
    String paidAmount,
    TransferView reservation,
    @Nullable TransferView end,
    long ledgerSize,
    boolean stale,
    long ageMs) {
  public static ReservationView create(Verified<ReservationStatus> answer) {
    ReservationStatus status = answer.value();
    TransferView reservation = TransferView.create(status.reservation());
    return new ReservationView(
        status.getState().name().toLowerCase(Locale.ROOT),
        Amounts.format(status.getPaidAmount(), reservation.currency()),
        reservation,
        status.end().map(TransferView::create).orElse(null),
        answer.checkpoint().size(),
        answer.freshness().isStale(),
        answer.freshness().age().toMillis());
  }

  public String formatText() {
    return "The reservation is %s: %s of %s %s paid\n  %s%s"
        .formatted(
            state,
            paidAmount,
            reservation.amount(),
            reservation.currency(),
            reservation.formatLine(),
            end == null ? "" : "\n  " + end.formatLine());
  }
}
