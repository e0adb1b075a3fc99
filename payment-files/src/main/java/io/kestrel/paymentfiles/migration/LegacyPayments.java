package io.kestrel.paymentfiles.migration;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.PaymentKeys;
import io.kestrel.client.TransferReceipt;
import io.kestrel.paymentfiles.EarlierPayments;
import io.kestrel.paymentfiles.FileOptions;
import io.kestrel.paymentfiles.Identifiers;
import io.kestrel.paymentfiles.Instruction;
import io.kestrel.paymentfiles.InstructionResult;
import io.kestrel.paymentfiles.InstructionSpool;
import io.kestrel.paymentfiles.LedgerClient;
import io.kestrel.paymentfiles.Match;
import io.kestrel.paymentfiles.NamedBatch;
import io.kestrel.paymentfiles.RowDetails;
import io.kestrel.paymentfiles.RowPlan;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Compares a file's rows with what its bank paid before its migration. */
public final class LegacyPayments implements EarlierPayments {
  private final LegacyLedger ledger;
  private final FileOptions options;
  private final LegacyTransactions transactions;

  /** A CSV file with IDs never opens it. */
  private final LazyIndex index;

  private final boolean ownsIndex;

  public LegacyPayments(
      LedgerClient bank, long migrationPosition, Path indexDirectory, FileOptions options) {
    this(bank, migrationPosition, new LazyIndex(indexDirectory), /* ownsIndex= */ true, options);
  }

  LegacyPayments(
      LedgerClient bank,
      long migrationPosition,
      LazyIndex index,
      boolean ownsIndex,
      FileOptions options) {
    this.index = index;
    this.ownsIndex = ownsIndex;
    this.options = options;
    ledger = new LegacyLedger(bank, migrationPosition);
    transactions = new LegacyTransactions(ledger, index::getIndex, options);
  }

  @Override
  public BatchHistory readBatch(NamedBatch batch, InstructionSpool spool) throws IOException {
    return new LegacyBatch(ledger, index.getIndex(), batch, spool, options).readHistory();
  }

  @Override
  public List<RowPlan> planRows(List<Instruction> rows) {
    if (rows.getFirst().identifiers() instanceof Identifiers.Transaction) {
      return transactions.planRows(rows);
    }
    Map<UUID, LegacyLedger.Target> targets =
        ledger.followClaims(
            rows.stream()
                .map(LegacyPayments::listSpellings)
                .filter(keys -> keys.size() > 1)
                .flatMap(List::stream)
                .toList());
    return rows.stream()
        .<RowPlan>map(row -> new RowPlan.Send(selectSpelling(row, targets)))
        .toList();
  }

  /**
   * Returns the row's ID and, for a UUID that was a name without its hyphens, the ID of that name.
   */
  private static List<UUID> listSpellings(Instruction row) {
    UUID id = PaymentKeys.findUuid(((Identifiers.CsvRow) row.identifiers()).id());
    if (id == null) {
      return List.of(row.transfer().id());
    }
    return new PaymentKeys(id, PaymentKeys.findFirstReleaseKey(id)).toList();
  }

  private Instruction selectSpelling(Instruction row, Map<UUID, LegacyLedger.Target> targets) {
    LegacyLedger.Target own = targets.get(row.transfer().id());
    if (own == null) {
      return row;
    }
    LegacyLedger.Target name = requireNonNull(targets.get(listSpellings(row).getLast()));
    return row.withKeys(own.key(), own.entry() == null && name.entry() != null ? name.key() : null);
  }

  @Override
  public List<InstructionResult> reviseResults(
      List<InstructionResult> results, InstructionSpool spool, @Nullable NamedBatch batch) {
    Map<UUID, LegacyFormat.Tag> claimedTags =
        ledger.readClaimedTags(
            results.stream()
                .filter(
                    result ->
                        needsRevision(result)
                            && result.instruction().transfer().reference().length > 0)
                .map(result -> requireNonNull(result.receipt()))
                .toList());
    List<InstructionResult> revisedResults = new ArrayList<>(results);
    revisedResults.replaceAll(
        result -> {
          if (!needsRevision(result)) {
            return result;
          }
          Instruction row = result.instruction();
          TransferReceipt payment = requireNonNull(result.receipt());
          LegacyFormat.Tag tag =
              row.transfer().reference().length > 0
                  ? claimedTags.get(payment.getTransfer().id())
                  : LegacyFormat.findTag(payment.getTransfer());
          return InstructionResult.createRecorded(
              row,
              payment,
              matchPayment(row, payment, tag, spool.getIdSetHash(), batch),
              /* isEarlier= */ true);
        });
    return revisedResults;
  }

  private boolean needsRevision(InstructionResult result) {
    return result.findOwnReceipt().filter(ledger::isLegacyEntry).isPresent();
  }

  /**
   * Compares a payment that has the accounts, the amount and the user's reference of {@code row}.
   */
  private Match matchPayment(
      Instruction row,
      TransferReceipt payment,
      LegacyFormat.@Nullable Tag tag,
      long idSetHash,
      @Nullable NamedBatch batch) {
    boolean isTransaction = row.identifiers() instanceof Identifiers.Transaction;
    boolean isFromMessage =
        LegacyFormat.findEndToEndHash(payment.getTransfer()) != null
            && row.transfer().reference().length == 0;
    if (isTransaction != isFromMessage) {
      return Match.UNVERIFIED;
    }
    if (isTransaction && transactions.isOtherTransaction(row, payment)) {
      return Match.OTHER_PAYMENT;
    }
    RowDetails details = row.details();
    if (tag == null) {
      return details.canonicalText().isEmpty()
              && Arrays.equals(row.transfer().reference(), payment.getTransfer().reference())
          ? Match.UNTAGGED
          : Match.UNVERIFIED;
    }
    if (details.canonicalText().isEmpty() != (tag.detailsHash() == LegacyFormat.NO_DETAILS)) {
      return Match.UNVERIFIED;
    }
    if (isTransaction && !transactions.hasEqualDetails(row, payment)) {
      if (transactions.hasEqualDetailsBeforeCorrection(row, payment)) {
        return Match.UNVERIFIED;
      }
      return transactions.isSaltKnown(row, payment) ? Match.OTHER_PAYMENT : Match.UNDECIDED;
    }
    if (!isTransaction) {
      UUID salt =
          batch == null ? Collections.min(listSpellings(row)) : batch.deriveId(row.transfer(), 1);
      if (!LegacyFormat.listDetailsHashes(salt, details).contains(tag.detailsHash())) {
        return Match.OTHER_PAYMENT;
      }
    }
    // Release 0.2.0 hashed no fractions, so its row with one may have had other trailing zeros.
    return details.listForms().stream()
            .anyMatch(
                form ->
                    tag.fileHash() == LegacyFormat.truncateHash(idSetHash + form.fractionsHash()))
        ? Match.SAME_FILE
        : Match.OTHER_FILE;
  }

  @Override
  public void close() {
    if (ownsIndex) {
      index.close();
    }
  }
}
