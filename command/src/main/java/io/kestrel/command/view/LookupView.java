package io.kestrel.command.view;

import io.kestrel.client.TransferReceipt;
import io.kestrel.client.Verified;
import io.kestrel.command.PaymentLookup;
import io.kestrel.protocol.crypto.Hash;
import org.jspecify.annotations.Nullable;

/**
 * The answer to a look-up as JSON shows it: {@code saved}, {@code conflict}, a certified {@code
 * not_recorded}, or {@code unknown} if a stale ledger lacks the ID.
 */
public record LookupView(
    String status,
    @Nullable TransferView transfer,
    @Nullable String detail,
    long ledgerSize,
    Hash ledgerRoot,
    boolean stale,
    long ageMs) {
  public static LookupView create(Verified<PaymentLookup> answer) {
    String absentStatus = answer.freshness().isStale() ? "unknown" : "not_recorded";
    String presentStatus = answer.value().isConflict() ? "conflict" : "saved";
    TransferReceipt receipt = answer.value().receipt();
    return new LookupView(
        receipt == null ? absentStatus : presentStatus,
        receipt == null ? null : TransferView.create(receipt),
        answer.value().detail(),
        answer.checkpoint().size(),
        answer.checkpoint().root(),
        answer.freshness().isStale(),
        answer.freshness().age().toMillis());
  }
}
