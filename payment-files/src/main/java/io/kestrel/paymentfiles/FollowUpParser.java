package io.kestrel.paymentfiles;

import static java.util.Objects.requireNonNullElse;

import io.kestrel.command.FieldParser;
import io.kestrel.paymentfiles.iso20022.MessageElement;
import io.kestrel.paymentfiles.iso20022.MessageKind;
import io.kestrel.paymentfiles.iso20022.RouteParser;
import io.kestrel.protocol.entry.Entry;
import java.util.List;
import java.util.regex.Pattern;
import org.apache.commons.lang3.StringUtils;
import org.jspecify.annotations.Nullable;

/** Reads the {@link FollowUp}s of one message. Errors are IllegalArgumentExceptions. */
final class FollowUpParser {
  /** Schemes differ in the code by which a payee accepts. */
  private static final List<String> ACCEPTANCE_CODES =
      List.of("ACCC", "ACCP", "ACSC", "ACSP", "ACTC", "ACWP");

  private static final Pattern POSITION = Pattern.compile("0|[1-9][0-9]{0,17}");

  /**
   * A return or a recall has its payment's UETR, so a status of either must not be applied to that
   * payment. An account report only shows a payment.
   */
  private static final Pattern OTHER_MESSAGE_NAME =
      Pattern.compile(
          "(?!pacs\\.00[89]|camt\\.05[234])[a-z]{4}\\.[0-9]{3}", Pattern.CASE_INSENSITIVE);

  /** Null before the first original group. */
  private @Nullable String groupStatus;

  private String groupReasonCode = "";

  /** Takes a message-level {@code OrgnlGrpInf} or {@code OrgnlGrpInfAndSts}. */
  void addOriginalGroup(MessageElement group) {
    validateOriginalName(group.getText("OrgnlMsgNmId"));
    String status = group.getText("GrpSts");
    if (groupStatus != null && !groupStatus.equals(status)) {
      throw FieldParser.createError("GrpSts", status, "the same in every OrgnlGrpInfAndSts");
    }
    groupStatus = status;
    groupReasonCode = group.getText("RtrRsnInf", "Rsn", "Cd");
  }

  FollowUp parseTransaction(
      MessageKind kind, MessageElement header, MessageElement transaction, String timeError) {
    validateOriginalName(transaction.getText("OrgnlGrpInf", "OrgnlMsgNmId"));
    Identifiers.Transaction ids =
        new Identifiers.Transaction(
            transaction.getText("OrgnlInstrId"),
            transaction.getText("OrgnlEndToEndId"),
            transaction.getText("OrgnlTxId"),
            transaction.getText("OrgnlUETR"));
    String positionName = kind == MessageKind.RETURN ? "OrgnlClrSysRef" : "ClrSysRef";
    String positionText = transaction.getText(positionName);
    long position =
        POSITION.matcher(positionText).matches() ? Long.parseLong(positionText) : Entry.NO_POSITION;
    if (ids.listKeys().isEmpty()
        && (position == Entry.NO_POSITION || kind == MessageKind.STATUS_REQUEST)) {
      throw FieldParser.createError(
          "OrgnlUETR",
          "",
          "a UETR or an OrgnlTxId"
              + (kind == MessageKind.STATUS_REQUEST
                  ? ""
                  : ", or a ledger position in plain digits in " + positionName));
    }
    FollowUp.Amount originalAmount = parseAmount(transaction.findElement("OrgnlIntrBkSttlmAmt"));
    FollowUp.Amount returnedAmount = parseAmount(transaction.findElement("RtrdIntrBkSttlmAmt"));
    return new FollowUp(
        ids,
        position,
        returnedAmount == null
            ? new RouteParser(header, transaction, "").parseReplyRoute()
            : new RouteParser(header, transaction, returnedAmount.currency()).parseReturnRoute(),
        originalAmount == null
            ? parseAmount(transaction.findElement("OrgnlTxRef", "IntrBkSttlmAmt"))
            : originalAmount,
        returnedAmount,
        transaction.getText("RtrId"),
        kind == MessageKind.STATUS_REPORT
            ? parseStatus(transaction)
            : transaction.findElement("RtrRsnInf") == null
                ? groupReasonCode
                : transaction.getText("RtrRsnInf", "Rsn", "Cd"),
        timeError,
        DocumentSpool.NO_DOCUMENT);
  }

  private String parseStatus(MessageElement transaction) {
    String commonStatus = requireNonNullElse(groupStatus, "");
    String status = StringUtils.defaultIfEmpty(transaction.getText("TxSts"), commonStatus);
    boolean isRejection = status.equals(FollowUp.REJECTION_CODE);
    if (!isRejection && !ACCEPTANCE_CODES.contains(status)) {
      throw FieldParser.createError(
          "TxSts",
          status,
          "RJCT to reject a reservation, or one of %s to commit it".formatted(ACCEPTANCE_CODES));
    }
    if (isRejection
        ? ACCEPTANCE_CODES.contains(commonStatus)
        : commonStatus.equals(FollowUp.REJECTION_CODE)) {
      throw FieldParser.createError(
          "TxSts", status, "a status that agrees with GrpSts=" + commonStatus);
    }
    return status;
  }

  private static void validateOriginalName(String name) {
    if (OTHER_MESSAGE_NAME.matcher(name).find()) {
      throw FieldParser.createError(
          "OrgnlMsgNmId",
          name,
          "pacs.008 or pacs.009; for the status of a return, send its pacs.004 again");
    }
  }

  private static FollowUp.@Nullable Amount parseAmount(@Nullable MessageElement amount) {
    return amount == null ? null : new FollowUp.Amount(amount.parseAmount(), amount.getCurrency());
  }
}
