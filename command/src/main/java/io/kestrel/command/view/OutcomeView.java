package io.kestrel.command.view;

import io.kestrel.client.Outcome;
import io.kestrel.client.TransferReceipt;
import io.kestrel.protocol.api.ErrorCode;
import java.util.Locale;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * An outcome as JSON shows it. {@code transfer} is present for saved and conflict, {@code code} for
 * refused.
 */
public record OutcomeView(
    String status,
    UUID transferId,
    @Nullable TransferView transfer,
    @Nullable String code,
    @Nullable String detail) {
  private static final String CONFLICT_DETAIL =
      "the shown transfer has one of these IDs, and differs; if it is this payment, its result is"
          + " the outcome, and only another payment needs new IDs";

  public static OutcomeView create(UUID transferId, Outcome outcome) {
    return createView(
        transferId,
        outcome,
        "; this covers only the submissions of this state file, and another gateway or machine may"
            + " still pay the ID, so cancel it before paying in another way",
        "");
  }

  public static OutcomeView createForCancellation(UUID transferId, Outcome outcome) {
    String advice = "; the payment may still be paid, so repeat the cancellation";
    return createView(transferId, outcome, advice, advice);
  }

  private static OutcomeView createView(
      UUID transferId, Outcome outcome, String refusedAdvice, String unknownAdvice) {
    return switch (outcome) {
      case Outcome.Saved(TransferReceipt receipt) ->
          new OutcomeView("saved", transferId, TransferView.create(receipt), null, null);
      case Outcome.Conflict(TransferReceipt receipt) ->
          new OutcomeView(
              "conflict", transferId, TransferView.create(receipt), null, CONFLICT_DETAIL);
      case Outcome.Refused(ErrorCode code, String detail) ->
          new OutcomeView(
              "refused",
              transferId,
              null,
              code.name().toLowerCase(Locale.ROOT),
              needsOtherIds(code) ? detail : detail + refusedAdvice);
      case Outcome.Unknown(String detail) ->
          new OutcomeView("unknown", transferId, null, null, detail + unknownAdvice);
    };
  }

  /** Returns whether a refusal with {@code code} repeats for as long as the IDs stay the same. */
  public static boolean needsOtherIds(ErrorCode code) {
    return code == ErrorCode.ID_UNUSABLE || code == ErrorCode.ID_AMBIGUOUS;
  }
}
