package io.kestrel.paymentfiles.iso20022;

import io.kestrel.client.TransferReceipt;
import io.kestrel.command.Amounts;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.transfer.Action;
import io.kestrel.protocol.transfer.ReservationRef;
import io.kestrel.protocol.transfer.Transfer;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a pacs.002 reports of one transaction.
 *
 * @param reasonCode of ExternalStatusReason1Code, or empty
 * @param receipt the entry that decides the transaction, if any
 * @param notes texts for {@code AddtlInf}
 */
public record TransactionStatus(
    State state, String reasonCode, @Nullable TransferReceipt receipt, List<String> notes) {
  /** The cases that need different next steps, with their {@code TxSts}. */
  public enum State {
    SETTLED("ACSC"),
    /** The payee committed part of a reservation. */
    PARTLY_SETTLED("ACWC"),
    RESERVED("ACSP"),
    /** A reservation ended unpaid, as the payee's pacs.002 requested. */
    RELEASED("RJCT"),
    /** The payee's pacs.002 failed, and left the reservation open. */
    STILL_RESERVED("ACSP"),
    /** The payee's pacs.002 rejects a settled payment. */
    NOT_RELEASED("ACSC"),
    FAILED("RJCT"),
    CANCELLED("RJCT"),
    CONFLICT("RJCT"),
    /** See {@link RefusalException}. */
    REFUSED("RJCT"),
    /** A status request found nothing, but an open submission may still be recorded. */
    NOT_RECORDED("PDNG"),
    /** A match found an open reservation, which may still end unpaid. */
    NOT_CREDITED("PDNG"),
    /** It may resend a payment of a release before 0.4.0. */
    HELD("PDNG"),
    /** The original cannot be looked up, so an earlier message may have taken effect. */
    UNRESOLVED("PDNG"),
    PENDING("PDNG"),

    /** A mailbox has stored a message that moves no money. */
    STORED("ACTC");

    private final String code;

    State(String code) {
      this.code = code;
    }

    public String getCode() {
      return code;
    }

    public boolean isSuccess() {
      return this == SETTLED || this == RELEASED || this == STORED;
    }
  }

  public static TransactionStatus createUnrecorded(State state, String reasonCode, String note) {
    return new TransactionStatus(state, reasonCode, null, List.of(note));
  }

  public static TransactionStatus createConflict(String note) {
    return createUnrecorded(State.CONFLICT, "AM05", note);
  }

  /** Maps any entry that is no duplicate to a status. Every other mapping is derived from it. */
  public static TransactionStatus createRecorded(TransferReceipt receipt) {
    ResultCode result = receipt.getResult();
    Transfer transfer = receipt.getTransfer();
    ReservationRef reservation = transfer.findReservation();
    if (result == ResultCode.OK || result == ResultCode.GROUP_SETTLED) {
      return reservation == null || reservation.amount() == transfer.amount()
          ? new TransactionStatus(State.SETTLED, "", receipt, List.of())
          : new TransactionStatus(
              State.PARTLY_SETTLED,
              "",
              receipt,
              List.of(
                  "the payee committed only %s %s"
                      .formatted(
                          Amounts.format(transfer.amount(), transfer.currency()),
                          transfer.currency())));
    }
    if (result == ResultCode.RESERVED
        && transfer.action() instanceof Action.Reservation(long deadlineMillis)) {
      return new TransactionStatus(
          State.RESERVED,
          "",
          receipt,
          List.of("reserved until " + Instant.ofEpochMilli(deadlineMillis)));
    }
    if (result == ResultCode.MIGRATED || result == ResultCode.KEY_POLICY_SET) {
      return createConflict(
          "the ID is that of the bank's migration, at position=" + receipt.getPosition());
    }
    return new TransactionStatus(
        result == ResultCode.CANCELLED ? State.CANCELLED : State.FAILED,
        getReasonCode(result),
        receipt,
        List.of(result.getName()));
  }

  /** docs/status-reports.md has the codes' names. */
  static String getReasonCode(ResultCode result) {
    return switch (result) {
      case EXPIRED, DEADLINE_PASSED -> "AB03";
      case UNKNOWN_PAYER_ACCOUNT, PAYER_ACCOUNT_NOT_OWNED -> "AC02";
      case UNKNOWN_PAYEE_ACCOUNT, SAME_ACCOUNT -> "AC03";
      case PAYER_ACCOUNT_CLOSED, PAYEE_ACCOUNT_CLOSED -> "AC04";
      case PAYER_ACCOUNT_FROZEN, PAYEE_ACCOUNT_FROZEN -> "AC06";
      case CURRENCY_MISMATCH -> "AM03";
      case INSUFFICIENT_FUNDS -> "AM04";
      case RETURN_EXCEEDS_ORIGINAL -> "AM09";
      case INVALID_AMOUNT -> "AM12";
      case BALANCE_OVERFLOW -> "AM02";
      case TRANSFER_LIMIT_EXCEEDED, DAILY_LIMIT_EXCEEDED -> "AM13";
      case UNKNOWN_BANK, WRONG_REGION, UNKNOWN_KEY, KEY_REVOKED -> "AG08";
      case BANK_SUSPENDED -> "AG10";
      case CANCELLED -> "DS02";
      case REJECTED -> "MS03";
      default -> "NARR";
    };
  }

  public TransactionStatus withState(State newState) {
    return new TransactionStatus(newState, reasonCode, receipt, notes);
  }

  /** Ignores an empty or repeated {@code note}. */
  public TransactionStatus withNote(String note) {
    return note.isEmpty() || notes.contains(note)
        ? this
        : new TransactionStatus(
            state, reasonCode, receipt, Stream.concat(notes.stream(), Stream.of(note)).toList());
  }
}
