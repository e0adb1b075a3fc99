package io.kestrel.command;

import io.kestrel.client.Outcome;
import io.kestrel.client.PaymentKeys;
import io.kestrel.protocol.transfer.KeyPolicy;
import io.kestrel.protocol.transfer.Transfer;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A {@code TxId} of 32 hexadecimal digits is also a UUID without hyphens. A bank with {@link
 * KeyPolicy#UETR_ONLY} records no {@code TxId}, so a marker keeps it from paying that text again as
 * an ID.
 */
public final class HexadecimalTxIds {
  private HexadecimalTxIds() {}

  /**
   * Returns the key that shows that a bank with {@link KeyPolicy#UETR_ONLY} has used the digits of
   * {@code uuid} as a {@code TxId}. No payment has that key, so the bank can reuse the {@code
   * TxId}.
   */
  static UUID deriveMarkerKey(UUID uuid) {
    return PaymentKeys.deriveKey("hexadecimal-txid", uuid.toString());
  }

  /**
   * Returns the cancellation of the {@link #deriveMarkerKey marker} that must be recorded before a
   * transaction, or null if {@code transactionId} cannot be taken for another UUID than {@code
   * uetr}.
   */
  public static @Nullable Transfer createMarker(UUID uetr, String transactionId) {
    UUID uuid = PaymentKeys.findDigitsUuid(transactionId.strip());
    return uuid == null || uuid.equals(uetr)
        ? null
        : Transfer.createCancellation(deriveMarkerKey(uuid), null);
  }

  /** Blocks, and returns the first outcome of {@code cancellations} that is not final, or null. */
  public static @Nullable Outcome recordCancellations(
      Stream<Transfer> cancellations, Function<Transfer, CompletableFuture<Outcome>> submit) {
    List<CompletableFuture<Outcome>> outcomes = cancellations.distinct().map(submit).toList();
    return outcomes.stream()
        .map(CompletableFuture::join)
        .filter(outcome -> outcome instanceof Outcome.Refused || outcome instanceof Outcome.Unknown)
        .findFirst()
        .orElse(null);
  }
}
