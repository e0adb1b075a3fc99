package io.kestrel.paymentfiles;

import io.kestrel.protocol.transfer.Transfer;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Derives the IDs of a CSV file that has {@code --batch} instead of an id column. */
final class NamedBatch {
  private static final long SPREADSHEET_NUMBER_LIMIT =
      Math.powExact(10L, TransferIds.MAX_SPREADSHEET_DIGITS);

  /**
   * An interrupted run of 0.1.0 recorded no claim, and may have paid a row but not the equal ones
   * before it. {@link OccurrenceSearch} covers longer gaps.
   */
  private static final int MAX_UNPAID_OCCURRENCE_COUNT = 16;

  private final String name;
  private final Instant lastChangeTime;

  /** How many rows had the content of the row with each first ID. */
  private final TransferIdMap occurrenceCounts = new TransferIdMap();

  NamedBatch(String name) {
    this(name, Instant.MAX);
  }

  /** Payments after {@code lastChangeTime} are known to come from these rows, in this order. */
  NamedBatch(String name, Instant lastChangeTime) {
    this.name = name;
    this.lastChangeTime = lastChangeTime;
  }

  boolean isUnchangedSince(Instant time) {
    return lastChangeTime.isBefore(time);
  }

  String getName() {
    return name;
  }

  /** Numbers identical rows, so each is paid once and their order in the file does not matter. */
  Instruction addRow(int line, Transfer content, Function<UUID, RowDetails> detailsHasher) {
    if (Math.max(content.amount(), Math.max(content.payerAccount(), content.payeeAccount()))
        >= SPREADSHEET_NUMBER_LIMIT) {
      throw new IllegalArgumentException(
          "an account or the amount has over %d digits, which a spreadsheet would round into a new payment; use an id column instead of --batch"
              .formatted(TransferIds.MAX_SPREADSHEET_DIGITS));
    }
    UUID firstId = TransferIds.deriveFromBatch(name, content, 1);
    int occurrence = occurrenceCounts.incrementValue(firstId);

    UUID id = occurrence == 1 ? firstId : TransferIds.deriveFromBatch(name, content, occurrence);
    return new Instruction(
        line,
        TransferIds.replaceId(content, id),
        List.of(""),
        detailsHasher.apply(firstId),
        0,
        null);
  }

  UUID deriveId(Transfer content, int occurrence) {
    return TransferIds.deriveFromBatch(name, content, occurrence);
  }

  /** Returns how many rows have the accounts, amount and currency of {@code content}. */
  int getRowCount(Transfer content) {
    return occurrenceCounts.getValue(deriveId(content, 1));
  }

  /** Returns whether {@code recorded} is a row of this batch name that the file lacks. */
  boolean isRemovedRow(Transfer recorded) {
    int first = getRowCount(recorded) + 1;
    return IntStream.rangeClosed(
            first,
            first + (FileTag.findSoleTag(recorded) == null ? MAX_UNPAID_OCCURRENCE_COUNT : 0))
        .anyMatch(occurrence -> recorded.id().equals(deriveId(recorded, occurrence)));
  }
}
