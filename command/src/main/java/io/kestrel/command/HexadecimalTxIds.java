package io.kestrel.command;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.Outcome;
import io.kestrel.client.PaymentKeys;
import io.kestrel.client.TransferReceipt;
import io.kestrel.protocol.transfer.Transfer;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Release 0.4.0 paid an ID of 32 hexadecimal digits that starts with a letter without the key of
 * that text as a {@code TxId}. A submission of the {@code TxId} must record that key first.
 */
public final class HexadecimalTxIds {
  private HexadecimalTxIds() {}

  /**
   * Makes each of {@code transactionIds} lead to the payment that 0.4.0 made under its text, if
   * there is one. Blocks, and returns false if one such entry has no final outcome.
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
    return outcomes.stream()
        .map(CompletableFuture::join)
        .allMatch(
            outcome -> outcome instanceof Outcome.Saved || outcome instanceof Outcome.Conflict);
  }

  private static boolean isRecordedTogether(PaymentKeys keys, Map<UUID, TransferReceipt> entries) {
    TransferReceipt entry = entries.get(requireNonNull(keys.alternateId()));
    return entry != null && entry.getTransfer().id().equals(keys.id());
  }
}
