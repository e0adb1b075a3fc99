package io.kestrel.command;

import io.kestrel.client.BankClient;
import io.kestrel.client.PaymentKeys;
import io.kestrel.protocol.genesis.Rules;
import io.kestrel.protocol.transfer.Transfer;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the payments of release 0.1.0 whose CSV row had a UUID without hyphens, which it hashed as
 * a name. That takes a read before a submission, so only a network that began under its rules does
 * it. Thread-safe.
 */
public final class LegacyIdResolver {
  private final BankClient bank;
  private final CallAwaiter awaiter;
  private final int genesisRulesVersion;

  public LegacyIdResolver(BankClient bank, CallAwaiter awaiter, int genesisRulesVersion) {
    this.bank = bank;
    this.awaiter = awaiter;
    this.genesisRulesVersion = genesisRulesVersion;
  }

  /** Returns the key that release 0.1.0 derived from {@code id} without hyphens, if it took it. */
  static @Nullable UUID findLegacyKey(UUID id) {
    String digits = id.toString().replace("-", "");
    return Character.isLetter(digits.charAt(0)) ? PaymentKeys.parseId(digits).alternateId() : null;
  }

  /** Replaces each unrecorded ID whose legacy key is recorded by that key. */
  public List<Transfer> resolveIds(List<Transfer> transfers) {
    if (genesisRulesVersion != Rules.V1) {
      return transfers;
    }
    List<UUID> keys =
        transfers.stream()
            .map(Transfer::id)
            .flatMap(id -> Stream.ofNullable(findLegacyKey(id)).flatMap(key -> Stream.of(id, key)))
            .distinct()
            .toList();
    Set<UUID> recordedKeys = new HashSet<>();
    for (int start = 0; start < keys.size(); start += BankClient.MAX_LOOKUP_COUNT) {
      int end = Math.min(keys.size(), start + BankClient.MAX_LOOKUP_COUNT);
      recordedKeys.addAll(
          awaiter.awaitCall(bank.findOutcomes(keys.subList(start, end))).value().keySet());
    }
    return transfers.stream().map(transfer -> resolveId(transfer, recordedKeys)).toList();
  }

  private static Transfer resolveId(Transfer transfer, Set<UUID> recordedKeys) {
    UUID key = findLegacyKey(transfer.id());
    if (key == null
        || key.equals(transfer.alternateId())
        || !recordedKeys.contains(key)
        || recordedKeys.contains(transfer.id())) {
      return transfer;
    }
    return new Transfer(
        key,
        transfer.payerAccount(),
        transfer.payeeAccount(),
        transfer.amount(),
        transfer.currency(),
        transfer.reference(),
        transfer.alternateId(),
        transfer.detailsHash(),
        transfer.fileHash(),
        transfer.hasDerivedId(),
        transfer.action());
  }
}
