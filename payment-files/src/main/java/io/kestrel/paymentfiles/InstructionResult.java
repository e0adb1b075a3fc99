package io.kestrel.paymentfiles;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.Outcome;
import io.kestrel.client.TransferReceipt;
import io.kestrel.paymentfiles.iso20022.RefusalException;
import io.kestrel.paymentfiles.iso20022.TransactionStatus;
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
 * @param refusalCode the reason code of a refused transaction, or empty
 */
public record InstructionResult(
    Instruction instruction,
    Status status,
    @Nullable TransferReceipt receipt,
    @Nullable Match match,
    String receiptFileName,
    String detail,
    String refusalCode) {
  private InstructionResult(
      Instruction instruction,
      Status status,
      @Nullable TransferReceipt receipt,
      @Nullable Match match,
      String receiptFileName,
      String detail) {
    this(instruction, status, receipt, match, receiptFileName, detail, "");
  }

  /** Starts the detail of a pending row that a repeat of the command does not send either. */
  static final String HOLD_PREFIX = "held: ";

  /** The status of a row in a CSV result. */
  public enum Status {
    SETTLED,
    /** The money moved before this run. */
    ALREADY_SETTLED,
    /** The payee committed part of the reservation. */
    PARTLY_SETTLED,
    FAILED,
    CANCELLED,
    CONFLICT,
    RESERVED,
    /** The directory does not route the transaction, and its keys are not recorded. */
    REFUSED,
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
  public static InstructionResult createRecorded(
      Instruction instruction, TransferReceipt receipt, Match match, boolean isEarlier) {
    boolean isTransaction = instruction.identifiers() instanceof Identifiers.Transaction;
    if (match == Match.OTHER_PAYMENT) {
      return new InstructionResult(
          instruction,
          Status.CONFLICT,
          receipt,
          match,
          "",
          "%s is recorded with other content at position %d, on %s, as id=%s%s"
              .formatted(
                  isTransaction ? "the UETR or the TxId" : "the ID",
                  receipt.getPosition(),
                  getChainTime(receipt),
                  receipt.getTransfer().id(),
                  isTransaction
                      ? "; if this is another payment, give it both a new TxId and a new UETR"
                      : ""));
    }
    if (match == Match.UNDECIDED) {
      return createUnsent(
          instruction,
          Status.PENDING,
          HOLD_PREFIX
              + "it has the UETR of %s, whose details cannot be compared; remove the transaction if it is that payment, or else give it both a new TxId and a new UETR"
                  .formatted(describeEntry(receipt)));
    }
    TransactionStatus recorded = TransactionStatus.createRecorded(receipt);
    if (recorded.state() == TransactionStatus.State.CANCELLED) {
      return new InstructionResult(
          instruction,
          Status.CANCELLED,
          receipt,
          null,
          "",
          "cancelled on " + getChainTime(receipt));
    }
    if (recorded.state() != TransactionStatus.State.SETTLED) {
      Status status =
          switch (recorded.state()) {
            case RESERVED -> Status.RESERVED;
            case PARTLY_SETTLED -> Status.PARTLY_SETTLED;
            case CONFLICT -> Status.CONFLICT;
            case FAILED -> Status.FAILED;
            default -> throw new IllegalStateException("an entry has state=" + recorded.state());
          };
      return new InstructionResult(
          instruction, status, receipt, match, "", recorded.notes().getFirst());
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

  static InstructionResult createRefused(Instruction instruction, RefusalException refusal) {
    return new InstructionResult(
        instruction, Status.REFUSED, null, null, "", refusal.getDetail(), refusal.getReasonCode());
  }

  static InstructionResult createPending(Instruction instruction, Outcome outcome) {
    return createUnsent(instruction, Status.PENDING, describePending(outcome));
  }

  static String describePending(Outcome outcome) {
    return switch (outcome) {
      case Outcome.Refused refused ->
          "refused (%s): %s"
              .formatted(refused.code().name().toLowerCase(Locale.ROOT), refused.detail());
      case Outcome.Unknown unknown -> "unknown: " + unknown.detail();
      default -> throw new IllegalArgumentException("outcome=" + outcome + " is final");
    };
  }

  /** Names a recorded transfer in a message. */
  public static String describeEntry(TransferReceipt receipt) {
    return "id=%s at position=%d (%s on %s)"
        .formatted(
            receipt.getTransfer().id(),
            receipt.getPosition(),
            receipt.getResult() == ResultCode.OK || receipt.getResult() == ResultCode.GROUP_SETTLED
                ? "settled"
                : "not paid: " + receipt.getResult().getName(),
            getChainTime(receipt));
  }

  InstructionResult withReceiptFileName(String name) {
    return new InstructionResult(instruction, status, receipt, match, name, detail, refusalCode);
  }

  TransactionStatus toTransactionStatus() {
    return switch (status) {
      case CONFLICT -> TransactionStatus.createConflict(detail);
      case CANCELLED ->
          TransactionStatus.createRecorded(requireNonNull(receipt)).withNote(receiptFileName);
      case REFUSED ->
          TransactionStatus.createUnrecorded(TransactionStatus.State.REFUSED, refusalCode, detail);
      case PENDING ->
          TransactionStatus.createUnrecorded(
              detail.startsWith(HOLD_PREFIX)
                  ? TransactionStatus.State.HELD
                  : TransactionStatus.State.PENDING,
              "",
              detail);
      default ->
          TransactionStatus.createRecorded(requireNonNull(receipt))
              .withNote(status == Status.ALREADY_SETTLED ? status.getName() : "")
              .withNote(detail)
              .withNote(receiptFileName);
    };
  }

  /** Returns the receipt if it is that of the instruction's own transfer. */
  public Optional<TransferReceipt> findOwnReceipt() {
    return status == Status.CONFLICT ? Optional.empty() : Optional.ofNullable(receipt);
  }

  /** Returns the ID under which the payment is recorded, which may be another of its keys. */
  UUID getTransferId() {
    return findOwnReceipt().map(TransferReceipt::getTransfer).orElse(instruction.transfer()).id();
  }

  public static Instant getChainTime(TransferReceipt receipt) {
    return Instant.ofEpochMilli(receipt.getEntry().origin().timestampMillis());
  }
}
