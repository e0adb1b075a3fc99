package io.kestrel.paymentfiles;

import io.kestrel.client.Outcome;
import io.kestrel.client.TransferReceipt;
import io.kestrel.protocol.entry.ResultCode;
import java.time.Instant;
import java.util.Locale;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What became of an instruction.
 *
 * @param receipt the entry that has the transfer ID; for a conflict that is the other transfer's
 * @param match what that entry is to the instruction
 * @param receiptFileName empty unless a receipt file was written
 */
record InstructionResult(
    Instruction instruction,
    Status status,
    @Nullable TransferReceipt receipt,
    PaymentMatcher.@Nullable Match match,
    String receiptFileName,
    String detail) {
  enum Status {
    SETTLED,
    /** The money moved before this run. */
    ALREADY_SETTLED,
    FAILED,
    CONFLICT,
    /**
     * No final answer. Even a refusal is one: an earlier run's submission may still be recorded.
     */
    PENDING;

    private final String lowerCaseName = name().toLowerCase(Locale.ROOT);

    String getName() {
      return lowerCaseName;
    }
  }

  /** {@code isEarlier} says that {@code receipt} was not recorded by this run. */
  static InstructionResult createRecorded(
      Instruction instruction,
      TransferReceipt receipt,
      PaymentMatcher.Match match,
      boolean isEarlier) {
    if (match == PaymentMatcher.Match.OTHER_PAYMENT) {
      return new InstructionResult(
          instruction,
          Status.CONFLICT,
          receipt,
          match,
          "",
          "%s at position %d, on %s%s"
              .formatted(
                  RowSubmitter.isConflictClaim(receipt.getTransfer())
                      ? "the ID belongs to a transaction that was rejected for a reused TxId; that"
                          + " rejection is recorded"
                      : "the ID is recorded with other content",
                  receipt.getPosition(),
                  getChainTime(receipt),
                  instruction.lacksUetr() || (!instruction.isCsvRow() && instruction.claimsAlias())
                      ? "; if this is another payment, give it both a new TxId and a new UETR"
                      : ""));
    }
    if (receipt.getResult() != ResultCode.OK) {
      return new InstructionResult(
          instruction, Status.FAILED, receipt, match, "", receipt.getResult().getName());
    }
    if (!isEarlier) {
      return new InstructionResult(instruction, Status.SETTLED, receipt, match, "", "");
    }
    String source =
        switch (match) {
          case OTHER_FILE ->
              instruction.details().fractionsHash() == 0
                  ? "another file"
                  : "another file, or with other trailing zeros in a detail; it may be another"
                      + " payment";
          case UNVERIFIED -> "a file whose details cannot be compared; it may be another payment";
          default -> "an earlier run";
        };
    return new InstructionResult(
        instruction,
        Status.ALREADY_SETTLED,
        receipt,
        match,
        "",
        "paid on " + getChainTime(receipt) + " by " + source);
  }

  static InstructionResult createUnsent(Instruction instruction, Status status, String detail) {
    return new InstructionResult(instruction, status, null, null, "", detail);
  }

  /** {@code outcome} is null if the instruction was not sent. */
  static InstructionResult createPending(Instruction instruction, @Nullable Outcome outcome) {
    String detail =
        switch (outcome) {
          case Outcome.Refused refused ->
              "refused (%s): %s"
                  .formatted(refused.code().name().toLowerCase(Locale.ROOT), refused.detail());
          case Outcome.Unknown unknown -> "unknown: " + unknown.detail();
          case null, default -> "not sent";
        };
    return new InstructionResult(instruction, Status.PENDING, null, null, "", detail);
  }

  InstructionResult withReceiptFileName(String name) {
    return new InstructionResult(instruction, status, receipt, match, name, detail);
  }

  /** Returns the receipt if it is that of the instruction's own transfer. */
  Optional<TransferReceipt> findOwnReceipt() {
    return status == Status.CONFLICT ? Optional.empty() : Optional.ofNullable(receipt);
  }

  /** Returns the ID under which the payment is recorded, which may be the instruction's alias. */
  UUID getTransferId() {
    return findOwnReceipt().map(TransferReceipt::getTransfer).orElse(instruction.transfer()).id();
  }

  static Instant getChainTime(TransferReceipt receipt) {
    return Instant.ofEpochMilli(receipt.getEntry().origin().timestampMillis());
  }
}
