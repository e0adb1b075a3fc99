package io.kestrel.client.internal.legacy;

import io.kestrel.protocol.transfer.Transfer;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Fails closed for a transfer whose UETR and TxId lead to no payment, but which may resend one of a
 * {@link ResendIndex}.
 *
 * @param isConfirmedNew whether the caller states that its transfers resend no such payment
 */
public record ResendCheck(@Nullable ResendIndex index, boolean isConfirmedNew) {
  public static final ResendCheck WITHOUT_INDEX = new ResendCheck(null, false);

  private static final String CONFIRMATION_STEP =
      "for a new payment, confirm that (--confirm-new, \"confirm_new\": true or"
          + " BankClient.withConfirmedNew)";

  /** Returns why {@code transfer} needs an explicit decision, or null if it can be sent. */
  public @Nullable String findRefusal(Transfer transfer) {
    if (isConfirmedNew) {
      return null;
    }
    if (index == null) {
      return describeMissingIndex("BankClient.withResendIndex was not called");
    }
    try {
      String matches = index.describeMatches(transfer);
      return matches == null
          ? null
          : "the UETR %s may belong to %s, for which a release before 0.4.0 recorded only one identifier; for such a payment, pass only its ID; %s"
              .formatted(transfer.id(), matches, CONFIRMATION_STEP);
    } catch (IOException exception) {
      return describeMissingIndex(exception.toString());
    }
  }

  private static String describeMissingIndex(String cause) {
    return "cannot compare the transfer with the bank's payments from before 0.4.0: %s; run 'kestrel bank migrate' on this machine to write the resend index; or, %s"
        .formatted(cause, CONFIRMATION_STEP);
  }
}
