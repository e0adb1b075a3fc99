package io.kestrel.paymentfiles;

import io.kestrel.paymentfiles.VariantIndex.Precision;
import java.io.IOException;
import java.util.UUID;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Finds the payments of a batch for which an earlier version recorded too little: those whose
 * details it cannot confirm, while an unpaid row with other details has the same reference.
 */
final class LegacyPayments {
  private static final int UNPAID = 4;

  private final TransferIdMap precisionCodes = new TransferIdMap();
  private final TransferIdMap ambiguousIds = new TransferIdMap();
  private boolean hasIncompletePayment;

  /** Takes every payment of the batch. {@code precision} is null if its row is certain. */
  void addPayment(UUID id, @Nullable Precision precision) {
    precisionCodes.putValue(id, encodePrecision(precision));
    hasIncompletePayment |= precision != null;
  }

  /** States that a payment under {@code id} is not that of the row with this ID. */
  void markUnpaid(UUID id) {
    precisionCodes.putValue(id, UNPAID);
  }

  /** Returns whether a payment is ambiguous. {@code assignment} gives each row its ID. */
  boolean findAmbiguousIds(InstructionSpool spool, Function<Instruction, UUID> assignment)
      throws IOException {
    if (!hasIncompletePayment) {
      return false;
    }
    VariantIndex unpaidRows = new VariantIndex(Precision.REFERENCE);
    spool.startReading();
    while (spool.hasUnreadInstructions()) {
      Instruction row = spool.readInstruction();
      int code = precisionCodes.getValue(assignment.apply(row));
      if (code == TransferIdMap.ABSENT || code == UNPAID) {
        unpaidRows.addRow(row);
      }
    }
    boolean isFound = false;
    spool.startReading();
    while (spool.hasUnreadInstructions()) {
      Instruction row = spool.readInstruction();
      UUID id = assignment.apply(row);
      if (lacksDetails(id, row) && unpaidRows.hasVariant(row)) {
        ambiguousIds.putValue(id, 1);
        isFound = true;
      }
    }
    return isFound;
  }

  private boolean lacksDetails(UUID paymentId, Instruction row) {
    int code = precisionCodes.getValue(paymentId);
    return code == encodePrecision(Precision.REFERENCE)
        || (code == encodePrecision(Precision.NORMALIZED_DETAILS)
            && row.details().fractionsHash() != 0);
  }

  boolean isAmbiguous(UUID id) {
    return ambiguousIds.getValue(id) != TransferIdMap.ABSENT;
  }

  private static int encodePrecision(@Nullable Precision precision) {
    return switch (precision) {
      case null -> 1;
      case REFERENCE -> 2;
      case NORMALIZED_DETAILS -> 3;
    };
  }
}
