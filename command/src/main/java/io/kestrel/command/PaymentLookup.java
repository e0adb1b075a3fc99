package io.kestrel.command;

import io.kestrel.client.AccountReader;
import io.kestrel.client.AuditorClient;
import io.kestrel.client.BankClient;
import io.kestrel.client.BankIdentity;
import io.kestrel.client.Outcome;
import io.kestrel.client.TransferReceipt;
import io.kestrel.client.Verified;
import io.kestrel.protocol.transfer.KeyPolicy;
import io.kestrel.support.InputException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the ledger has under a user's identifier.
 *
 * @param receipt the payment's first entry, or null if no key leads to one
 * @param isConflict whether {@code receipt} may belong to another payment than the user's
 * @param detail explains an absence or a conflict
 */
public record PaymentLookup(
    @Nullable TransferReceipt receipt, boolean isConflict, @Nullable String detail) {
  public static PaymentLookup createSaved(TransferReceipt receipt) {
    return new PaymentLookup(receipt, false, null);
  }

  /**
   * Looks up every key that {@code identifier} can mean, among those that {@code bankId} submitted.
   *
   * @throws InputException if nothing is found, and the bank never records such an identifier
   */
  public static Verified<PaymentLookup> findPayment(
      AccountReader reader, int bankId, PaymentIdentifier identifier, CallAwaiter awaiter) {
    List<UUID> otherSpellings =
        identifier.listSpellings(/* isUetrOnly= */ false).stream()
            .flatMap(spellings -> spellings.otherKeys().stream())
            .toList();
    List<UUID> keys =
        Stream.concat(identifier.possibleKeys().stream(), otherSpellings.stream())
            .distinct()
            .toList();
    Verified<Map<UUID, Outcome>> answer =
        awaiter.awaitCall(
            switch (reader) {
              case BankClient bank -> bank.findOutcomes(keys);
              case AuditorClient auditor -> auditor.findOutcomes(bankId, keys);
            });
    // As in a submission, another spelling counts only if the user's own is not recorded.
    for (List<UUID> candidates : List.of(identifier.possibleKeys(), otherSpellings)) {
      List<Outcome> outcomes =
          candidates.stream().map(answer.value()::get).filter(Objects::nonNull).toList();
      if (!outcomes.isEmpty()) {
        return answer.withValue(combineOutcomes(outcomes));
      }
    }
    String detail =
        "this covers only the IDs that bank %d submitted; payments to it are in its feed"
            .formatted(bankId);
    if (!identifier.hasUuid()) {
      BankIdentity identity =
          awaiter
              .awaitCall(
                  switch (reader) {
                    case BankClient bank -> bank.getIdentity();
                    case AuditorClient auditor -> auditor.getIdentity(bankId);
                  })
              .value();
      String gap = identifier.findCoverageGap(identity);
      if (gap != null) {
        if (identity.keyPolicy() == KeyPolicy.UETR_ONLY) {
          throw identifier.createCoverageError(gap);
        }
        detail += "; " + gap + ", so look up that too";
      }
    }
    return answer.withValue(new PaymentLookup(null, false, detail));
  }

  /** Returns the entry that has each of any number of {@code keys}. */
  public static Map<UUID, TransferReceipt> findEntries(
      BankClient bank, List<UUID> keys, CallAwaiter awaiter) {
    Map<UUID, TransferReceipt> entries = new HashMap<>();
    keys.stream()
        .gather(Gatherers.windowFixed(BankClient.MAX_LOOKUP_COUNT))
        .forEach(page -> entries.putAll(awaiter.awaitCall(bank.findEntries(page)).value()));
    return entries;
  }

  private static PaymentLookup combineOutcomes(List<Outcome> outcomes) {
    List<TransferReceipt> receipts = outcomes.stream().map(PaymentLookup::getReceipt).toList();
    List<Long> positions = receipts.stream().map(TransferReceipt::getPosition).distinct().toList();
    if (positions.size() > 1) {
      return new PaymentLookup(
          receipts.getFirst(),
          true,
          "the text can name different payments, at positions " + positions);
    }
    if (outcomes.stream().anyMatch(Outcome.Conflict.class::isInstance)) {
      return new PaymentLookup(
          receipts.getFirst(),
          true,
          "a submission with this ID moved no money, because it shares a key with the shown"
              + " transfer and differs from it");
    }
    return createSaved(receipts.getFirst());
  }

  static TransferReceipt getReceipt(Outcome outcome) {
    return outcome instanceof Outcome.Saved saved
        ? saved.receipt()
        : ((Outcome.Conflict) outcome).receipt();
  }
}
