package io.kestrel.paymentfiles;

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
    /** A batch of which version 0.1.0 has paid the first rows. */
    FIRST_RELEASE_BATCH,
    SECOND_RELEASE_BATCH,
    PACS008,
    /** A message of which version 0.1.0 has paid the first transactions. */
    FIRST_RELEASE_PACS008,
    SECOND_RELEASE_PACS008,
    /** Messages of one transaction each, of a bank that reuses its TxIds. */
    SHARED_TXIDS;

    boolean isBatch() {
      return this == BATCH || isLegacyBatch();
    }

    boolean isLegacyBatch() {
      return this == FIRST_RELEASE_BATCH || this == SECOND_RELEASE_BATCH;
    }

    boolean isMessage() {
      return this == PACS008 || this == SHARED_TXIDS || isLegacyMessage();
    }

    boolean isLegacyMessage() {
      return this == FIRST_RELEASE_PACS008 || this == SECOND_RELEASE_PACS008;
    }
  }

  /**
   * One form of a payment.
   *
   * @param transactionNumber 0 if the row has no TxId
   * @param hasUetr in CSV, whether the UUID has its hyphens
   * @param isRewritten whether the date in its details has another format
   */
  record Row(int payment, int transactionNumber, boolean hasUetr, boolean isRewritten, int amount) {
    boolean hasEqualCells(Row other) {
      return payment == other.payment && isRewritten == other.isRewritten && amount == other.amount;
    }

    boolean sharesId(Row other) {
      return (hasUetr && other.hasUetr)
          || (transactionNumber != 0 && transactionNumber == other.transactionNumber);
    }
  }

  /**
   * {@code mayConflict} says that a row was removed or changed, in this version or an earlier one.
   */
  record Version(List<Row> rows, String text, boolean mayConflict, boolean hasLostZeros) {}

  private final Kind kind;
  private final Random random;
  private final boolean allowsConflicts;
  private final int referenceInterval;

  /** Whether the details of some payments differ only in trailing zeros, which saving keeps. */
  private final boolean hasPeriods;

  private final List<Row> rows = new ArrayList<>();
  private final Set<Row> submittedRows = new HashSet<>();
  private final Set<Row> finalRows = new HashSet<>();
  private int paymentCount;
  private boolean isResaved;
  private boolean hasLostZeros;
  private boolean mayConflict;

  ModelFile(Kind kind, Random random) {
    this.kind = kind;
    this.random = random;
    allowsConflicts = kind != Kind.SHARED_TXIDS && random.nextBoolean();
    hasPeriods = kind.isBatch() && random.nextBoolean();
    referenceInterval = List.of(1, 3, Integer.MAX_VALUE).get(random.nextInt(3));
    for (int count = random.nextInt(1, 7); count > 0; count--) {
      insertRow();
    }
  }

  boolean differsOnlyInZeros(Row row, Row other) {
    return hasPeriods
        && !row.isRewritten
        && !other.isRewritten
        && row.payment != other.payment
        && row.payment / 4 == other.payment / 4;
  }

  void addFinalRow(Row row) {
    finalRows.add(row);
  }

  Version createNextVersion() {
    for (int count = random.nextInt(4); count > 0; count--) {
      applyEdit();
    }
    List<Row> fileRows =
        kind == Kind.SHARED_TXIDS
            ? List.of(rows.get(random.nextInt(Math.min(rows.size(), 3))))
            : List.copyOf(rows);
    submittedRows.addAll(fileRows);
    return new Version(fileRows, formatFile(fileRows), mayConflict, hasLostZeros);
  }

  private void applyEdit() {
    if (kind == Kind.SHARED_TXIDS) {
      rows.replaceAll(this::changeIds);
      return;
    }
    switch (random.nextInt(allowsConflicts ? 11 : 6)) {
      case 0 -> {
        mayConflict |= kind.isBatch();
        insertRow();
      }
      case 1, 2 -> Collections.shuffle(rows, random);
      case 3 -> {
        isResaved = !isResaved;
        hasLostZeros = !hasPeriods;
      }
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
                    kind.isMessage() ? row.amount : random.nextInt(5, 7)));
      }
      case 8, 9 -> moveAmountToNewRow();
      default -> {
        mayConflict = true;
        if (rows.size() > 1) {
          rows.remove(random.nextInt(rows.size()));
        }
      }
    }
  }

  private void moveAmountToNewRow() {
    if (kind.isMessage()) {
      return;
    }
    mayConflict = true;
    int index = random.nextInt(rows.size());
    Row row = rows.get(index);
    rows.set(index, new Row(row.payment, 1, row.hasUetr, row.isRewritten, row.amount + 1));
    rows.add(
        random.nextInt(rows.size() + 1),
        new Row(++paymentCount, 1, row.hasUetr, row.isRewritten, row.amount));
  }

  private void insertRow() {
    rows.add(
        random.nextInt(rows.size() + 1),
        new Row(++paymentCount, 1, drawHasUetr(), false, random.nextInt(5, 7)));
  }

  /** A resend keeps an ID of a form that has a final status, or one of every earlier form. */
  private Row changeIds(Row row) {
    boolean hasUetr = drawHasUetr();
    int transactionNumber = kind.isMessage() ? random.nextInt(hasUetr ? 0 : 1, 4) : 1;
    Row resend = new Row(row.payment, transactionNumber, hasUetr, row.isRewritten, row.amount);
    Predicate<Row> isSamePayment = other -> other.payment == row.payment;
    return finalRows.stream().filter(isSamePayment).anyMatch(resend::sharesId)
            || submittedRows.stream().filter(isSamePayment).allMatch(resend::sharesId)
        ? resend
        : row;
  }

  private String formatFile(List<Row> fileRows) {
    List<String> lines = fileRows.stream().map(this::formatRow).toList();
    if (kind.isMessage()) {
      return SimulatedRun.formatMessage(lines);
    }
    String text =
        (kind == Kind.IDS ? "id," : "")
            + "from,to,amount,currency,ledger_reference,note,rate\n"
            + String.join("", lines);
    return isResaved
        ? "\uFEFF"
            + text.replace(',', ';')
                .replace(".00", "")
                .replace("0.5", "0,5")
                .replace("Name", "NAME")
                .replace("\n", "\r\n")
        : text;
  }

  private String formatRow(Row row) {
    long payeeAccount = row.payment % 5 == 0 ? SimulatedLedger.UNKNOWN_ACCOUNT : 3;
    int amount = row.amount;
    String note =
        hasPeriods && !row.isRewritten
            ? (2027 + row.payment / 4) + ".1" + "0".repeat(row.payment % 4)
            : "Name %d on %s".formatted(row.payment, row.isRewritten ? "07.01.2027" : "2027-01-07");
    String uuid = "af2b8c1e-5d4a-4b6f-9a7c-%012d".formatted(row.payment);
    String cells =
        "1,%d,%d.00,EUR,%s,%s,%s\n"
            .formatted(
                payeeAccount,
                amount,
                row.payment % referenceInterval == 0 ? "INV-" + row.payment / 4 : "",
                note,
                hasLostZeros ? "0.5" : "0.50");
    return switch (kind) {
      case IDS -> (row.hasUetr ? uuid : uuid.replace("-", "")) + "," + cells;
      case BATCH, FIRST_RELEASE_BATCH, SECOND_RELEASE_BATCH -> cells;
      case PACS008, FIRST_RELEASE_PACS008, SECOND_RELEASE_PACS008, SHARED_TXIDS ->
          SimulatedRun.formatTransaction(
              row.transactionNumber == 0
                  ? null
                  : "M%d-%d"
                      .formatted(
                          row.transactionNumber, kind != Kind.SHARED_TXIDS ? row.payment : 0),
              row.hasUetr ? UUID.fromString(uuid) : null,
              payeeAccount,
              amount,
              note);
    };
  }

  private boolean drawHasUetr() {
    return random.nextBoolean() || kind == Kind.SHARED_TXIDS;
  }
}
