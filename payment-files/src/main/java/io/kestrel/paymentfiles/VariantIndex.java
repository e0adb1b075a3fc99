package io.kestrel.paymentfiles;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.UUID;

/**
 * Finds variants among batch rows: rows that differ in their details, but are equal at a {@link
 * Precision}. Accounts and amounts do not count, since an edit may have changed them.
 */
final class VariantIndex {
  /** How much of a row is compared. */
  enum Precision {
    /** What version 0.1.0 recorded. */
    REFERENCE,
    /** The reference, and the details without trailing zeros: what version 0.2.0 recorded. */
    NORMALIZED_DETAILS
  }

  private final Precision precision;
  private final TransferIdMap rowCounts = new TransferIdMap();

  VariantIndex(Precision precision) {
    this.precision = precision;
  }

  void addRow(Instruction row) {
    rowCounts.incrementValue(computePartialKey(row));
    rowCounts.incrementValue(computeExactKey(row));
  }

  /** Returns whether a variant of {@code row} has been added. */
  boolean hasVariant(Instruction row) {
    return rowCounts.getValue(computePartialKey(row)) > rowCounts.getValue(computeExactKey(row));
  }

  private UUID computePartialKey(Instruction row) {
    return computeKey(
        "partial", row, precision == Precision.REFERENCE ? 0 : row.details().unsaltedHash(), 0);
  }

  private static UUID computeExactKey(Instruction row) {
    return computeKey("exact", row, row.details().unsaltedHash(), row.details().fractionsHash());
  }

  private static UUID computeKey(
      String kind, Instruction row, long detailsHash, long fractionsHash) {
    return TransferIds.deriveId(
        kind,
        detailsHash + "," + fractionsHash + "," + new String(row.transfer().reference(), US_ASCII));
  }
}
