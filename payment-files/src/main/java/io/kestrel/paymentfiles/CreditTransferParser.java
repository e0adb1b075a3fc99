package io.kestrel.paymentfiles;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.PaymentKeys;
import io.kestrel.command.FieldParser;
import io.kestrel.paymentfiles.iso20022.MessageElement;
import io.kestrel.paymentfiles.iso20022.Route;
import io.kestrel.paymentfiles.iso20022.RouteParser;
import io.kestrel.paymentfiles.iso20022.SettlementTerms;
import io.kestrel.protocol.transfer.Transfer;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.apache.commons.lang3.StringUtils;
import org.jspecify.annotations.Nullable;

/**
 * Reads a transaction of a pacs.008 or a pacs.009. The ledger settles between the agents' accounts,
 * so the customers, their accounts and the remittance text are only hashed.
 */
final class CreditTransferParser {
  private static final ZoneOffset EARLIEST_TIME_ZONE = ZoneOffset.ofHours(14);

  /** What tells two payments apart, and stays the same in a resend. */
  private static final Set<String> DETAIL_SUBTREES =
      Set.of(
          "UltmtDbtr",
          "InitgPty",
          "Dbtr",
          "DbtrAcct",
          "DbtrAgt",
          "CdtrAgt",
          "Cdtr",
          "CdtrAcct",
          "UltmtCdtr",
          "InstdAmt",
          "Purp",
          "RltdRmtInf",
          "RmtInf",
          "UndrlygAllcn",
          "UndrlygCstmrCdtTrf",
          "UndrlygFICdtTrf");

  private CreditTransferParser() {}

  /**
   * An account that the message leaves to the directory is 0 in the result. Errors are
   * IllegalArgumentExceptions.
   */
  static Instruction parseTransaction(MessageElement header, MessageElement transaction) {
    String instructionId = transaction.getText("PmtId", "InstrId");
    String endToEndId = transaction.requireText("PmtId", "EndToEndId");
    String transactionId = transaction.getText("PmtId", "TxId");
    String uetr = transaction.getText("PmtId", "UETR");
    if (uetr.isEmpty() && transactionId.isEmpty()) {
      throw FieldParser.createError(
          "PmtId/UETR", uetr, "a UUID, or else no UETR and a TxId that is unique for the bank");
    }
    Identifiers.Transaction identifiers =
        new Identifiers.Transaction(instructionId, endToEndId, transactionId, uetr);
    PaymentKeys keys =
        PaymentKeys.createForTransaction(
            identifiers.findUetr(), transactionId.isEmpty() ? null : transactionId);
    MessageElement amount = requireNonNull(transaction.findElement("IntrBkSttlmAmt"));
    RouteParser routeParser = new RouteParser(header, transaction, amount.getCurrency());
    Route route = routeParser.parseTransferRoute();
    Transfer transfer =
        new Transfer(
            keys.id(),
            route.payer().selectAccount(0),
            route.payee().selectAccount(0),
            amount.parseAmount(),
            amount.getCurrency(),
            new byte[0]);
    LocalDate date = SettlementTerms.findDate(header, transaction);
    RowDetails details =
        RowDetails.createForPacs008(
                listDetails(transaction, date, MessageElement::getCanonicalText),
                listDetails(transaction, date, MessageElement::getText))
            .withExactValues(
                listExactValues(
                    transaction, date, endToEndId, routeParser.listOnwardElements(route.payee())));
    long earliestMillis =
        date == null ? 0 : date.atStartOfDay().toInstant(EARLIEST_TIME_ZONE).toEpochMilli();
    return new Instruction(
            transaction.getLine(), transfer, identifiers, details, earliestMillis, route)
        .withKeys(keys.id(), uetr.isEmpty() ? null : keys.alternateId());
  }

  /** Returns whether the details hash covers the transaction's element {@code name}. */
  static boolean isDetail(String name) {
    return DETAIL_SUBTREES.contains(name);
  }

  private static List<Detail> listExactValues(
      MessageElement transaction,
      @Nullable LocalDate date,
      String endToEndId,
      List<MessageElement> onwardElements) {
    List<Detail> values = new ArrayList<>();
    values.add(new Detail("EndToEndId", endToEndId));
    values.add(new Detail("IntrBkSttlmDt", Objects.toString(date, "")));
    for (MessageElement subtree : transaction.getChildren()) {
      if (isDetail(subtree.getName())) {
        addExactValues(subtree, subtree.getName(), values);
      }
    }
    // An intermediary's number depends on whether the payee is one.
    onwardElements.forEach(
        element ->
            addExactValues(
                element, StringUtils.replaceChars(element.getName(), "123", ""), values));
    return values;
  }

  private static void addExactValues(MessageElement element, String path, List<Detail> values) {
    if (element.getChildren().isEmpty() && !element.getText().isEmpty()) {
      values.add(new Detail(path + element.getCurrency(), element.getCanonicalText()));
    }
    for (MessageElement child : element.getChildren()) {
      addExactValues(child, path + "/" + child.getName(), values);
    }
  }

  private static List<Detail> listDetails(
      MessageElement transaction,
      @Nullable LocalDate date,
      Function<MessageElement, String> formatter) {
    List<Detail> details = new ArrayList<>();
    for (MessageElement subtree : transaction.getChildren()) {
      if (DETAIL_SUBTREES.contains(subtree.getName())) {
        subtree.visitValues(
            value -> details.add(new Detail(subtree.getName(), formatter.apply(value))));
      }
    }
    details.add(new Detail("IntrBkSttlmDt", Objects.toString(date, "")));
    return details;
  }
}
