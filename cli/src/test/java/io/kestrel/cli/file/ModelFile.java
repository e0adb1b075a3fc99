package io.kestrel.cli.file;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;

/** A payment file under random edits. Each row knows which intended payment it states. */
final class ModelFile {
  enum Kind {
    IDS,
    BATCH,
    PACS008
  }

  /**
   * One form of a payment.
   *
   * @param transactionNumber 0 if the row has no TxId
   * @param hasUetr in CSV, whether the UUID has its hyphens
   * @param isRewritten whether the date in its details has another format
   */
  record Row(int payment, int transactionNumber, boolean hasUetr, boolean isRewritten, int amount) {
    boolean sharesId(Row other) {
      return (hasUetr && other.hasUetr)
          || (transactionNumber != 0 && transactionNumber == other.transactionNumber);
    }
  }

  /**
   * {@code mayConflict} says that a row was removed or changed, in this version or an earlier one.
   */
  record Version(List<Row> rows, String text, boolean mayConflict) {}

  private final Kind kind;
  private final Random random;
  private final boolean allowsConflicts;
  private final int referenceInterval;
  private final List<Row> rows = new ArrayList<>();
  private final Set<Row> submittedRows = new HashSet<>();
  private final Set<Row> finalRows = new HashSet<>();
  private int paymentCount;
  private boolean isResaved;
  private boolean mayConflict;

  ModelFile(Kind kind, Random random) {
    this.kind = kind;
    this.random = random;
    allowsConflicts = random.nextInt(3) == 0;
    referenceInterval = List.of(1, 3, Integer.MAX_VALUE).get(random.nextInt(3));
    for (int count = random.nextInt(1, 7); count > 0; count--) {
      insertRow();
    }
  }

  void addFinalRow(Row row) {
    finalRows.add(row);
  }

  Version createNextVersion() {
    for (int count = random.nextInt(4); count > 0; count--) {
      applyEdit();
    }
    submittedRows.addAll(rows);
    return new Version(List.copyOf(rows), formatFile(), mayConflict);
  }

  private void applyEdit() {
    switch (random.nextInt(allowsConflicts ? 9 : 6)) {
      case 0 -> insertRow();
      case 1, 2 -> Collections.shuffle(rows, random);
      case 3 -> isResaved = !isResaved;
      case 4, 5 -> rows.replaceAll(this::changeIds);
      case 6 -> {
        mayConflict = true;
        rows.replaceAll(
            row ->
                new Row(
                    row.payment,
                    row.transactionNumber,
                    row.hasUetr,
                    random.nextBoolean(),
                    row.amount));
      }
      case 7 -> {
        mayConflict = true;
        rows.replaceAll(
            row ->
                new Row(
                    row.payment,
                    row.transactionNumber,
                    row.hasUetr,
                    row.isRewritten,
                    kind == Kind.PACS008 ? row.amount : random.nextInt(5, 7)));
      }
      default -> {
        mayConflict = true;
        if (rows.size() > 1) {
          rows.remove(random.nextInt(rows.size()));
        }
      }
    }
  }

  private void insertRow() {
    rows.add(
        random.nextInt(rows.size() + 1),
        new Row(++paymentCount, 1, random.nextBoolean(), false, random.nextInt(5, 7)));
  }

  /** A resend keeps an ID of a form that has a final status, or one of every earlier form. */
  private Row changeIds(Row row) {
    boolean hasUetr = random.nextBoolean();
    int transactionNumber = kind == Kind.PACS008 ? random.nextInt(hasUetr ? 0 : 1, 4) : 1;
    Row resend = new Row(row.payment, transactionNumber, hasUetr, row.isRewritten, row.amount);
    Predicate<Row> isSamePayment = other -> other.payment == row.payment;
    return finalRows.stream().filter(isSamePayment).anyMatch(resend::sharesId)
            || submittedRows.stream().filter(isSamePayment).allMatch(resend::sharesId)
        ? resend
        : row;
  }

  private String formatFile() {
    List<String> lines = rows.stream().map(this::formatRow).toList();
    if (kind == Kind.PACS008) {
      return SimulatedRun.formatMessage(lines);
    }
    String text =
        (kind == Kind.IDS ? "id," : "")
            + "from,to,amount,currency,ledger_reference,note\n"
            + String.join("", lines);
    return isResaved
        ? "\uFEFF"
            + text.replace(',', ';')
                .replace(".00", "")
                .replace("Name", "NAME")
                .replace("\n", "\r\n")
        : text;
  }

  private String formatRow(Row row) {
    long payeeAccount = row.payment % 5 == 0 ? SimulatedLedger.UNKNOWN_ACCOUNT : 3;
    int amount = row.amount;
    String note =
        "Name %d on %s".formatted(row.payment, row.isRewritten ? "07.01.2027" : "2027-01-07");
    String uuid = "af2b8c1e-5d4a-4b6f-9a7c-%012d".formatted(row.payment);
    String cells =
        "1,%d,%d.00,EUR,%s,%s\n"
            .formatted(
                payeeAccount,
                amount,
                row.payment % referenceInterval == 0 ? "INV-" + row.payment / 4 : "",
                note);
    return switch (kind) {
      case IDS -> (row.hasUetr ? uuid : uuid.replace("-", "")) + "," + cells;
      case BATCH -> cells;
      case PACS008 ->
          SimulatedRun.formatTransaction(
              row.transactionNumber == 0
                  ? null
                  : "M%d-%d".formatted(row.transactionNumber, row.payment),
              row.hasUetr ? UUID.fromString(uuid) : null,
              payeeAccount,
              amount,
              note);
    };
  }
}
