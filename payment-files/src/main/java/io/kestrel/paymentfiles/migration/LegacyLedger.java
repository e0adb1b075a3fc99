package io.kestrel.paymentfiles.migration;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.TransferReceipt;
import io.kestrel.paymentfiles.LedgerClient;
import io.kestrel.protocol.transfer.LegacyClaims;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Looks up a bank's entries from before its migration, which no request can add to any more. */
final class LegacyLedger {
  /** A TxId leads to a UETR, and that to the TxId under which the payment was made. */
  private static final int MAX_CLAIM_COUNT = 2;

  /**
   * Where a key leads.
   *
   * @param key the end of its chain of claims
   * @param entry null if that is not recorded, as after a run that stopped behind its claim
   */
  record Target(UUID key, @Nullable TransferReceipt entry) {}

  private final LedgerClient bank;
  private final long migrationPosition;

  LegacyLedger(LedgerClient bank, long migrationPosition) {
    this.bank = bank;
    this.migrationPosition = migrationPosition;
  }

  boolean isLegacyEntry(TransferReceipt entry) {
    return entry.getPosition() < migrationPosition;
  }

  Map<UUID, TransferReceipt> findLegacyEntries(List<UUID> ids) {
    Map<UUID, TransferReceipt> entries = new HashMap<>(bank.findEntries(ids));
    entries.values().removeIf(entry -> !isLegacyEntry(entry));
    return entries;
  }

  /** Finds the entries that follow the migration and are not from a file, as a cancellation is. */
  Map<UUID, TransferReceipt> findLaterSingleEntries(List<UUID> ids) {
    Map<UUID, TransferReceipt> entries = new HashMap<>(bank.findEntries(ids));
    entries
        .values()
        .removeIf(entry -> isLegacyEntry(entry) || entry.getTransfer().fileHash() != null);
    return entries;
  }

  TransferReceipt getLegacyEntry(UUID id) {
    return requireNonNull(
        findLegacyEntries(List.of(id)).get(id),
        () -> "the index has id=" + id + ", and the ledger does not");
  }

  /** Returns the target of each of {@code keys}. Its entry may follow the migration. */
  Map<UUID, Target> followClaims(List<UUID> keys) {
    Map<UUID, Target> targets = new HashMap<>();
    Map<UUID, UUID> nextKeys = new HashMap<>();
    keys.forEach(key -> nextKeys.put(key, key));
    for (int claimCount = 0; claimCount <= MAX_CLAIM_COUNT; claimCount++) {
      Map<UUID, TransferReceipt> entries = bank.findEntries(List.copyOf(nextKeys.values()));
      Map.copyOf(nextKeys)
          .forEach(
              (key, nextKey) -> {
                TransferReceipt entry = entries.get(nextKey);
                targets.put(key, new Target(nextKey, entry));
                nextKeys.compute(
                    key,
                    (_, _) ->
                        entry != null && LegacyClaims.isClaim(entry.getTransfer())
                            ? LegacyClaims.findTargetId(entry.getTransfer())
                            : null);
              });
    }
    return targets;
  }

  /**
   * Returns the tags that claims hold for {@code payments}, by a payment's ID. A later claim is not
   * its own.
   */
  Map<UUID, LegacyFormat.Tag> readClaimedTags(Collection<TransferReceipt> payments) {
    Map<UUID, TransferReceipt> paymentsByClaimId = new HashMap<>();
    for (TransferReceipt payment : payments) {
      if (payment.getTransfer().reference().length > 0) {
        paymentsByClaimId.put(LegacyFormat.deriveRowClaimId(payment.getTransfer().id()), payment);
      }
    }
    Map<UUID, LegacyFormat.Tag> tags = new HashMap<>();
    bank.findEntries(List.copyOf(paymentsByClaimId.keySet()))
        .forEach(
            (claimId, claim) -> {
              TransferReceipt payment = requireNonNull(paymentsByClaimId.get(claimId));
              LegacyFormat.Tag tag = LegacyFormat.findTag(claim.getTransfer());
              if (tag != null && claim.getPosition() < payment.getPosition()) {
                tags.put(payment.getTransfer().id(), tag);
              }
            });
    return tags;
  }
}
