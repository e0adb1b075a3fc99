package io.kestrel.paymentfiles;

import io.kestrel.client.Outcome;
import io.kestrel.paymentfiles.iso20022.RefusalException;
import java.util.UUID;

/** What a run does with one row. {@link #row} has the keys under which it is sent. */
public sealed interface RowPlan {
  Instruction row();

  record Send(Instruction row) implements RowPlan {}

  /** Sends the row once all other rows are recorded, with {@code endKey} as its alternate ID. */
  record SendLast(Instruction row, UUID endKey) implements RowPlan {}

  /** The row was sent before all others. */
  record Sent(Instruction row, Outcome outcome) implements RowPlan {}

  /** Reports the row without sending it. */
  record Withhold(Instruction row, InstructionResult.Status status, String detail)
      implements RowPlan {}

  /** The directory does not route the row. An earlier run may have recorded it. */
  record Refuse(Instruction row, RefusalException refusal) implements RowPlan {}

  /** Holds {@code row} until its bank decides whether it is a new payment. */
  static RowPlan createHold(Instruction row, String reason) {
    return new Withhold(
        row, InstructionResult.Status.PENDING, InstructionResult.HOLD_PREFIX + reason);
  }
}
