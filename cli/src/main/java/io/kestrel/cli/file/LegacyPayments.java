package io.kestrel.cli.file;

import io.kestrel.cli.file.VariantIndex.Precision;
import java.io.IOException;
import java.util.EnumSet;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Finds the payments of a batch for which an earlier version recorded too little: those that match
 * an unpaid row as well as the row that they are assigned to.
 */
final class LegacyPayments {
  private final TransferIdMap precisionCodes = new TransferIdMap();
  private final TransferIdMap ambiguousIds = new TransferIdMap();
  private final Set<Precision> precisions = EnumSet.noneOf(Precision.class);

  /** Takes every payment of the batch. {@code precision} is null if its row is certain. */
  void addPayment(UUID id, @Nullable Precision precision) {
    precisionCodes.putValue(id, encodePrecision(precision));
    if (precision != null) {
      precisions.add(precision);
    }
  }

  /** Returns whether a payment is ambiguous. {@code assignment} gives each row its ID. */
  boolean findAmbiguousIds(InstructionSpool spool, Function<Instruction, UUID> assignment)
      throws IOException {
    boolean isFound = false;
    for (Precision precision : precisions) {
      VariantIndex unpaidRows = new VariantIndex(precision);
      spool.startReading();
      while (spool.hasUnreadInstructions()) {
        Instruction row = spool.readInstruction();
        if (precisionCodes.getValue(assignment.apply(row)) == TransferIdMap.ABSENT) {
          unpaidRows.addRow(row);
        }
      }
      spool.startReading();
      while (spool.hasUnreadInstructions()) {
        Instruction row = spool.readInstruction();
        UUID id = assignment.apply(row);
        if (precisionCodes.getValue(id) == encodePrecision(precision)
            && unpaidRows.hasVariant(row)) {
          ambiguousIds.putValue(id, 1);
          isFound = true;
        }
      }
    }
    return isFound;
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
