package io.kestrel.paymentfiles;

import io.kestrel.command.FieldParser;
import io.kestrel.protocol.transfer.Transfer;
import java.time.Clock;
import java.time.Instant;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Checks that a pacs.008 message orders what the ledger does: to settle now, without a deadline,
 * directly between the two agents' accounts. Errors are IllegalArgumentExceptions. The reason for
 * each element is in journal/pacs008-terms.md.
 */
final class SettlementTerms {
  /** With COVE and INGA the money moves outside the receiver of the message. */
  private static final Set<String> SETTLEMENT_METHODS = Set.of("CLRG", "INDA");

  private static final List<String> DEADLINE_NAMES = List.of("CLSTm", "TillTm", "RjctTm");

  private final Clock clock;

  SettlementTerms(Clock clock) {
    this.clock = clock;
  }

  /** Checks a field of the business application header. */
  void validateHeaderField(MessageElement field) {
    String text = field.getText();
    switch (field.getName()) {
      case "CpyDplct" ->
          throw new IllegalArgumentException(
              "AppHdr/CpyDplct marks the message as a copy or duplicate that is only for"
                  + " information, expected the original; a resend has PssblDplct instead");
      case "BizPrcgDt" -> requirePastTime("AppHdr/BizPrcgDt", text);
      case "MsgDefIdr" -> {
        if (!text.contains(Pacs008Parser.MESSAGE_NAME)) {
          throw FieldParser.createError("AppHdr/MsgDefIdr", text, Pacs008Parser.MESSAGE_NAME);
        }
      }
      default -> {}
    }
  }

  void validateGroupHeader(MessageElement header) {
    validateDate(header.getText("IntrBkSttlmDt"));
    String method = header.getText("SttlmInf", "SttlmMtd");
    if (!SETTLEMENT_METHODS.contains(method)) {
      throw FieldParser.createError(
          "SttlmInf/SttlmMtd",
          method,
          "CLRG or INDA, since another method settles the payment outside this ledger too");
    }
    rejectChildren(
        header.findElement("SttlmInf"),
        "RmbrsmntAgt",
        "a reimbursement agent settles the payment outside this ledger too");
  }

  /** Checks the transaction that {@code transfer} was read from. */
  void validateTransaction(MessageElement header, MessageElement transaction, Transfer transfer) {
    validateDate(transaction.getText("IntrBkSttlmDt"));
    validateTimes(transaction, findDate(header, transaction));
    rejectChildren(
        transaction, "IntrmyAgt", "the ledger credits CdtrAgtAcct directly, not an intermediary");
    rejectChildren(
        transaction.findElement("SttlmTmIndctn"),
        "DtTm",
        "it reports a settlement that has already occurred");
    for (String account : List.of("DbtrAgtAcct", "CdtrAgtAcct")) {
      validateCurrency(transaction.findElement(account), transfer);
    }
    MessageElement settlementAccount = header.findElement("SttlmInf", "SttlmAcct");
    validateCurrency(settlementAccount, transfer);
    if (settlementAccount != null) {
      String number = settlementAccount.getText("Id", "Othr", "Id");
      if (!number.matches("0*" + transfer.payerAccount())) {
        throw FieldParser.createError(
            "SttlmInf/SttlmAcct/Id/Othr/Id",
            number,
            "the account that the ledger debits, DbtrAgtAcct=" + transfer.payerAccount());
      }
    }
  }

  /** Returns the transaction's settlement date, or else the group's, or null. */
  static @Nullable LocalDate findDate(MessageElement header, MessageElement transaction) {
    String text = transaction.getText("IntrBkSttlmDt");
    return parseDate(text.isEmpty() ? header.getText("IntrBkSttlmDt") : text);
  }

  private static @Nullable LocalDate parseDate(String text) {
    try {
      return text.isEmpty() ? null : LocalDate.parse(text, DateTimeFormatter.ISO_DATE);
    } catch (DateTimeParseException _) {
      throw FieldParser.createError("IntrBkSttlmDt", text, "a date such as 2027-01-31");
    }
  }

  private void validateDate(String text) {
    LocalDate date = parseDate(text);
    if (date != null && date.isAfter(LocalDate.now(clock))) {
      throw FieldParser.createError(
          "IntrBkSttlmDt",
          text,
          "no future date, since the ledger settles at once; submit the file on that date (today is %s in the time zone %s, which TZ sets)"
              .formatted(LocalDate.now(clock), clock.getZone()));
    }
  }

  private void validateTimes(MessageElement transaction, @Nullable LocalDate date) {
    for (String name : DEADLINE_NAMES) {
      String deadline = transaction.getText("SttlmTmReq", name);
      if (!deadline.isEmpty()) {
        throw FieldParser.createError(
            "SttlmTmReq/" + name,
            deadline,
            "no deadline, since an outage can delay a submitted transfer past any time; remove the"
                + " element if the payment may settle later");
      }
    }
    String earliestTime = transaction.getText("SttlmTmReq", "FrTm");
    if (!earliestTime.isEmpty()) {
      if (date == null) {
        throw FieldParser.createError("IntrBkSttlmDt", "", "the date of SttlmTmReq/FrTm");
      }
      requirePastTime("SttlmTmReq/FrTm", date + "T" + earliestTime);
    }
  }

  /** A {@code dateTime} without an offset is in the clock's time zone. */
  private void requirePastTime(String name, String dateTime) {
    Instant time;
    try {
      // The smart resolver accepts 24:00:00, as XML Schema does.
      time =
          DateTimeFormatter.ISO_DATE_TIME
              .withResolverStyle(ResolverStyle.SMART)
              .withZone(clock.getZone())
              .parse(dateTime, Instant::from);
    } catch (DateTimeParseException _) {
      throw FieldParser.createError(name, dateTime, "a time such as 2027-01-31T09:30:00Z");
    }
    if (time.isAfter(clock.instant())) {
      throw FieldParser.createError(
          name,
          dateTime,
          "no future time, since the ledger settles at once; submit the file from %s on (it is now %s)"
              .formatted(time, clock.instant().truncatedTo(ChronoUnit.SECONDS)));
    }
  }

  private static void validateCurrency(@Nullable MessageElement account, Transfer transfer) {
    if (account == null) {
      return;
    }
    String currency = account.getText("Ccy");
    if (!currency.isEmpty() && !currency.equals(transfer.currency())) {
      throw FieldParser.createError(
          account.getName() + "/Ccy",
          currency,
          "the currency of IntrBkSttlmAmt, %s, since the ledger does not convert"
              .formatted(transfer.currency()));
    }
  }

  /** Rejects each child of {@code parent} whose name contains {@code namePart}. */
  private static void rejectChildren(
      @Nullable MessageElement parent, String namePart, String reason) {
    if (parent == null) {
      return;
    }
    for (MessageElement child : parent.getChildren()) {
      if (child.getName().contains(namePart)) {
        throw new IllegalArgumentException(
            "%s has %s, expected none, since %s"
                .formatted(parent.getName(), child.getName(), reason));
      }
    }
  }
}
