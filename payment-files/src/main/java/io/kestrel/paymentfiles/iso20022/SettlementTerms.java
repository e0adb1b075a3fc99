package io.kestrel.paymentfiles.iso20022;

import io.kestrel.command.FieldParser;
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
 * Checks that a message orders what the ledger does: to settle now, without a deadline, directly
 * between the two agents' accounts. Errors are IllegalArgumentExceptions. The reason for each
 * element is in journal/pacs008-terms.md.
 */
public final class SettlementTerms {
  /** With COVE and INGA the money moves outside the receiver of the message. */
  private static final Set<String> SETTLEMENT_METHODS = Set.of("CLRG", "INDA");

  private static final List<String> DEADLINE_NAMES = List.of("CLSTm", "TillTm", "RjctTm");

  private final Clock clock;

  public SettlementTerms(Clock clock) {
    this.clock = clock;
  }

  /** Checks a field of the business application header. */
  public void validateHeaderField(MessageElement field) {
    String text = field.getText();
    switch (field.getName()) {
      case "CpyDplct" ->
          throw new IllegalArgumentException(
              "AppHdr/CpyDplct marks the message as a copy or duplicate that is only for"
                  + " information, expected the original; a resend has PssblDplct instead");
      case "BizPrcgDt" -> requirePastTime("AppHdr/BizPrcgDt", text);
      default -> {}
    }
  }

  /** Checks the header of a message that moves money. */
  public void validateGroupHeader(MessageElement header) {
    rejectDeadline(header, "XpryDtTm");
    if (Set.of("true", "1").contains(header.getText("GrpRtr"))) {
      throw FieldParser.createError(
          "GrpRtr",
          header.getText("GrpRtr"),
          "false and one TxInf per payment, since the ledger stores no MsgId");
    }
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

  /**
   * Checks the times of a transaction that moves money. {@link RouteParser} checks its agents and
   * accounts.
   */
  public void validateTransaction(MessageElement header, MessageElement transaction) {
    validateDate(transaction.getText("IntrBkSttlmDt"));
    validateTimes(transaction, findDate(header, transaction));
    rejectChildren(
        transaction.findElement("SttlmTmIndctn"),
        "DtTm",
        "it reports a settlement that has already occurred");
  }

  /** Checks the deadline that release 0.4.0 ignored, and {@link #validateTransaction} omits. */
  public static void validateExpiry(MessageElement transaction) {
    rejectDeadline(transaction, "XpryDtTm");
  }

  /** Returns the transaction's settlement date, or else the group's, or null. */
  public static @Nullable LocalDate findDate(MessageElement header, MessageElement transaction) {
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
          "no future date, since the ledger settles at once; submit the message on that date (today is %s in the time zone %s, which TZ sets)"
              .formatted(LocalDate.now(clock), clock.getZone()));
    }
  }

  private void validateTimes(MessageElement transaction, @Nullable LocalDate date) {
    DEADLINE_NAMES.forEach(name -> rejectDeadline(transaction, "SttlmTmReq", name));

    rejectDeadline(transaction, "AddtlDtTm", "XpryDtTm");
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
          "no future time, since the ledger settles at once; submit the message from %s on (it is now %s)"
              .formatted(time, clock.instant().truncatedTo(ChronoUnit.SECONDS)));
    }
  }

  private static void rejectDeadline(MessageElement parent, String... path) {
    String deadline = parent.getText(path);
    if (!deadline.isEmpty()) {
      throw FieldParser.createError(
          String.join("/", path),
          deadline,
          "no deadline, since an outage can delay a submitted transfer past any time; remove the"
              + " element if the payment may settle later");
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
