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
  public static OutcomeView create(UUID transferId, Outcome outcome) {
    return switch (outcome) {
      case Outcome.Saved(TransferReceipt receipt) ->
          new OutcomeView("saved", transferId, TransferView.create(receipt), null, null);
      case Outcome.Conflict(TransferReceipt receipt) ->
          new OutcomeView("conflict", transferId, TransferView.create(receipt), null, null);
      case Outcome.Refused(ErrorCode code, String detail) ->
          new OutcomeView(
              "refused", transferId, null, code.name().toLowerCase(Locale.ROOT), detail);
      case Outcome.Unknown(String detail) ->
          new OutcomeView("unknown", transferId, null, null, detail);
    };
  }
}
