package io.kestrel.paymentfiles;

import java.io.IOException;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The payments that a bank made before its migration. The defaults are those of a new bank. */
public interface EarlierPayments extends AutoCloseable {
  EarlierPayments NONE = new EarlierPayments() {};

  /**
   * The payments of a {@code --batch} name.
   *
   * @param assignment has the rows that those payments match
   * @param certainAssignment lacks those of them that only an explicit decision confirms
   * @param holdReason says why the other rows may not be sent, or returns null; it may be slow
   */
  record BatchHistory(
      OccurrenceAssignment assignment,
      OccurrenceAssignment certainAssignment,
      Supplier<@Nullable String> holdReason) {}

  /** Opens the earlier payments of a migrated bank. */
  interface Factory {
    EarlierPayments openPayments(LedgerClient bank, long migrationPosition, FileOptions options);

    /** Opens nothing for a bank that started migrated. */
    default EarlierPayments openIfPresent(
        LedgerClient bank, LedgerClient.BankStatus status, FileOptions options) {
      long migrationPosition = status.migrationPosition().orElseThrow();
      return migrationPosition == 0 ? NONE : openPayments(bank, migrationPosition, options);
    }
  }

  default BatchHistory readBatch(NamedBatch batch, InstructionSpool spool) throws IOException {
    OccurrenceAssignment assignment = new OccurrenceAssignment(batch, spool);
    return new BatchHistory(assignment, assignment, () -> null);
  }

  /** Plans one page of a file that is no {@code --batch}. */
  default List<RowPlan> planRows(List<Instruction> rows) {
    return rows.stream().<RowPlan>map(RowPlan.Send::new).toList();
  }

  /** Returns one page of results, with those corrected that name an earlier payment. */
  default List<InstructionResult> reviseResults(
      List<InstructionResult> results, InstructionSpool spool, @Nullable NamedBatch batch) {
    return results;
  }

  @Override
  default void close() {}
}
