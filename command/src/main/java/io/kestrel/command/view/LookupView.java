package io.kestrel.command.view;

import io.kestrel.client.TransferReceipt;
import io.kestrel.client.Verified;
import io.kestrel.protocol.crypto.Hash;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The answer to a look-up as JSON shows it: {@code saved}, a certified {@code not_recorded}, or
 * {@code unknown} if a stale ledger lacks the ID.
 */
public record LookupView(
    String status,
    @Nullable TransferView transfer,
    long ledgerSize,
    Hash ledgerRoot,
    boolean stale,
    long ageMs) {
  public static LookupView create(Verified<Optional<TransferReceipt>> answer) {
    String absentStatus = answer.freshness().isStale() ? "unknown" : "not_recorded";
    return new LookupView(
        answer.value().isPresent() ? "saved" : absentStatus,
        answer.value().map(TransferView::create).orElse(null),
        answer.checkpoint().size(),
        answer.checkpoint().root(),
        answer.freshness().isStale(),
        answer.freshness().age().toMillis());
  }
}
