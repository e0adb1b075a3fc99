package io.kestrel.command;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.Outcome;
import io.kestrel.client.PaymentKeys;
import io.kestrel.client.TransferReceipt;
import io.kestrel.protocol.transfer.KeyPolicy;
import io.kestrel.protocol.transfer.Transfer;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A {@code TxId} of 32 hexadecimal digits is also a UUID without hyphens. This class records what
 * keeps one text from being paid under both readings, where the payments' own keys do not.
 */
public final class HexadecimalTxIds {
  private HexadecimalTxIds() {}

  /**
   * Makes each of {@code transactionIds} lead to the payment that 0.4.0 made under its text as an
   * ID, if there is one: that lacks the key of the {@code TxId}. Blocks, and returns false if one
   * such entry has no final outcome.
   */
  public static boolean linkTransactionIds(
      Collection<String> transactionIds,
      Function<List<UUID>, Map<UUID, TransferReceipt>> findEntries,
      Function<Transfer, CompletableFuture<Outcome>> submit) {
    Map<String, PaymentKeys> keysByText = new HashMap<>();
    transactionIds.forEach(
        text -> keysByText.computeIfAbsent(text, PaymentKeys::findFourthReleaseKeys));
    if (keysByText.isEmpty()) {
      return true;
    }
    Map<UUID, TransferReceipt> entries =
        findEntries.apply(
            keysByText.values().stream()
                .map(keys -> requireNonNull(keys.alternateId()))
                .distinct()
                .toList());
    // The ID is recorded, so each cancellation becomes a duplicate entry of its payment.
    List<CompletableFuture<Outcome>> outcomes =
        keysByText.entrySet().stream()
            .filter(pair -> isRecordedTogether(pair.getValue(), entries))
            .map(
                pair ->
                    Transfer.createCancellation(
                            pair.getValue().id(),
                            PaymentKeys.deriveFromTransactionId(pair.getKey()))
                        .withDerivedId(true))
            .map(submit)
            .toList();
    return findOpenOutcome(outcomes) == null;
  }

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
    return findOpenOutcome(cancellations.distinct().map(submit).toList());
  }

  private static @Nullable Outcome findOpenOutcome(List<CompletableFuture<Outcome>> outcomes) {
    return outcomes.stream()
        .map(CompletableFuture::join)
        .filter(outcome -> outcome instanceof Outcome.Refused || outcome instanceof Outcome.Unknown)
        .findFirst()
        .orElse(null);
  }

  private static boolean isRecordedTogether(PaymentKeys keys, Map<UUID, TransferReceipt> entries) {
    TransferReceipt entry = entries.get(requireNonNull(keys.alternateId()));
    return entry != null && entry.getTransfer().id().equals(keys.id());
  }
}
