package io.kestrel.paymentfiles;

import static java.util.Objects.requireNonNullElse;

import io.kestrel.client.TransferReceipt;
import io.kestrel.protocol.transfer.Transfer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Follows the IDs of one page of rows through the claims of {@link RowSubmitter} to their payments.
 */
final class PaymentLookup {
  /** A TxId leads to a UETR, and that to the TxId under which the payment was made. */
  private static final int MAX_CLAIM_COUNT = 2;

  private final Function<List<UUID>, Optional<Map<UUID, TransferReceipt>>> reader;
  private final Map<UUID, TransferReceipt> entries = new HashMap<>();
  private final Set<UUID> absentIds = new HashSet<>();

  /** {@code reader} returns the entries that have some IDs, or nothing if the look-up fails. */
  PaymentLookup(Function<List<UUID>, Optional<Map<UUID, TransferReceipt>>> reader) {
    this.reader = reader;
  }

  void addEntry(TransferReceipt entry) {
    entries.put(entry.getTransfer().id(), entry);
  }

  void readEntries(Stream<UUID> ids) {
    for (List<UUID> page :
        BankLedger.splitIntoPages(ids.filter(id -> !isKnown(id)).distinct().toList())) {
      reader
          .apply(page)
          .ifPresent(
              found -> {
                entries.putAll(found);
                page.stream().filter(id -> !found.containsKey(id)).forEach(absentIds::add);
              });
    }
  }

  /** Reads what {@link #findPaymentId} needs for {@code rows}, and the payments. */
  void readPayments(List<Instruction> rows) {
    readEntries(
        rows.stream()
            .filter(row -> !isKnown(row.transfer().id()))
            .flatMap(
                row -> Stream.concat(Stream.of(row.transfer()), Stream.ofNullable(row.alias())))
            .map(Transfer::id));
    for (int count = 0; count < MAX_CLAIM_COUNT; count++) {
      readEntries(rows.stream().map(this::findPaymentId));
    }
  }

  /** Returns the ID under which the row is paid, or alone can be. */
  UUID findPaymentId(Instruction row) {
    UUID id = row.transfer().id();
    Transfer alias = row.alias();
    if (row.isCsvRow() && alias != null && !entries.containsKey(id)) {
      TransferReceipt aliasEntry = entries.get(alias.id());
      return aliasEntry != null && RowSubmitter.mayBePaymentOfRow(row, aliasEntry)
          ? alias.id()
          : id;
    }
    for (int count = 0; count < MAX_CLAIM_COUNT; count++) {
      TransferReceipt entry = entries.get(id);
      id = entry == null ? id : requireNonNullElse(RowSubmitter.findClaimantId(entry), id);
    }
    return id;
  }

  @Nullable TransferReceipt findEntry(UUID id) {
    return entries.get(id);
  }

  boolean isAbsent(UUID id) {
    return absentIds.contains(id);
  }

  /** Returns whether {@code id} is known to be either recorded or absent. */
  boolean isKnown(UUID id) {
    return entries.containsKey(id) || absentIds.contains(id);
  }
}
