package io.kestrel.command.view;

import io.kestrel.client.ReturnStatus;
import io.kestrel.client.Verified;
import io.kestrel.command.Amounts;
import org.jspecify.annotations.Nullable;

/** The returns of a transfer as commands print them. */
public record ReturnsView(
    String returnedAmount,
    String returnableAmount,
    TransferView original,
    @Nullable TransferView lastReturn,
    long ledgerSize,
    boolean stale,
    long ageMs) {
  public static ReturnsView create(Verified<ReturnStatus> answer) {
    ReturnStatus status = answer.value();
    TransferView original = TransferView.create(status.original());
    return new ReturnsView(
        Amounts.format(status.getReturnedAmount(), original.currency()),
        Amounts.format(status.getReturnableAmount(), original.currency()),
        original,
        status.lastReturn().map(TransferView::create).orElse(null),
        answer.checkpoint().size(),
        answer.freshness().isStale(),
        answer.freshness().age().toMillis());
  }

  public String formatText() {
    return "%s of %s %s returned, %s returnable\n  %s%s"
        .formatted(
            returnedAmount,
            original.amount(),
            original.currency(),
            returnableAmount,
            original.formatLine(),
            lastReturn == null ? "" : "\n  " + lastReturn.formatLine());
  }
}
