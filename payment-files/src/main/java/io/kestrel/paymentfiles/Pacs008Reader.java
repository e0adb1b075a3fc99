package io.kestrel.paymentfiles;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.PaymentKeys;
import io.kestrel.command.Amounts;
import io.kestrel.command.FieldParser;
import io.kestrel.protocol.transfer.Transfer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.time.Clock;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.xml.sax.SAXException;

/**
 * Reads an FI-to-FI customer credit transfer, one transaction at a time. The ledger settles between
 * the agents' accounts, so the customers, their accounts and the remittance text are only hashed.
 */
final class Pacs008Reader implements Pacs008Parser.Listener {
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
          "RmtInf");

  private final RecordLimitInputStream input;
  private final InstructionSpool spool;
  private final SettlementTerms terms;

  /** Null until it is read, or if it violates the schema. */
  private @Nullable MessageElement groupHeader;

  Pacs008Reader(RecordLimitInputStream input, InstructionSpool spool, Clock clock) {
    this.input = input;
    this.spool = spool;
    this.terms = new SettlementTerms(clock);
  }

  ResultWriter.Factory readInstructions() throws IOException {
    Pacs008Parser parser = new Pacs008Parser(input, this);
    try {
      parser.parseFile();
    } catch (SAXException | IOException exception) {
      throw spool.createFailure(parser.getLine(), exception.getMessage());
    } catch (UncheckedIOException spoolFailure) {
      throw requireNonNull(spoolFailure.getCause());
    }
    spool.requireNoErrors();
    MessageElement header = requireNonNull(groupHeader);
    spool.runCheck(header.getLine(), () -> validateTotals(header));
    return output -> new Pacs002Writer(output, header.getText("MsgId"));
  }

  @Override
  public void reportViolation(int line, String message) {
    spool.runCheck(
        line,
        () -> {
          throw new IllegalArgumentException(message);
        });
  }

  @Override
  public void acceptRecord(MessageElement record) {
    switch (record.getName()) {
      case "GrpHdr" -> {
        groupHeader = record;
        spool.runCheck(record.getLine(), () -> requireText(record, "MsgId"));
        spool.runCheck(record.getLine(), () -> terms.validateGroupHeader(record));
      }
      case "CdtTrfTxInf" -> addTransaction(record);
      default -> spool.runCheck(record.getLine(), () -> terms.validateHeaderField(record));
    }
  }

  private void addTransaction(MessageElement transaction) {
    MessageElement header = groupHeader;
    if (header == null) {
      return;
    }
    try {
      spool.addInstruction(transaction.getLine(), () -> createInstruction(header, transaction));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private Instruction createInstruction(MessageElement header, MessageElement transaction) {
    String instructionId = transaction.getText("PmtId", "InstrId");
    String endToEndId = requireText(transaction, "PmtId", "EndToEndId");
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
    Transfer transfer =
        new Transfer(
            keys.id(),
            parseAccount(transaction, "DbtrAgtAcct"),
            parseAccount(transaction, "CdtrAgtAcct"),
            Amounts.parse(amount.getCanonicalText(), amount.getCurrency()),
            amount.getCurrency(),
            new byte[0]);
    terms.validateTransaction(header, transaction, transfer);
    LocalDate date = SettlementTerms.findDate(header, transaction);
    RowDetails details =
        RowDetails.createForPacs008(
            listDetails(transaction, date, MessageElement::getCanonicalText),
            listDetails(transaction, date, MessageElement::getText));
    long earliestMillis =
        date == null ? 0 : date.atStartOfDay().toInstant(EARLIEST_TIME_ZONE).toEpochMilli();
    return new Instruction(transaction.getLine(), transfer, identifiers, details, earliestMillis)
        .withKeys(keys.id(), keys.alternateId());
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

  private static long parseAccount(MessageElement transaction, String name) {
    return FieldParser.parseAccount(
        name + "/Id/Othr/Id", transaction.getText(name, "Id", "Othr", "Id"));
  }

  /** The schema admits an identifier that has only white space. */
  private static String requireText(MessageElement element, String... path) {
    String text = element.getText(path);
    if (text.isEmpty()) {
      throw FieldParser.createError(String.join("/", path), text, "text other than white space");
    }
    return text;
  }

  private void validateTotals(MessageElement header) {
    String countText = header.getText("NbOfTxs");
    if (Long.parseLong(countText) != spool.getInstructionCount()) {
      throw FieldParser.createError(
          "NbOfTxs",
          countText,
          "the number of CdtTrfTxInf elements, " + spool.getInstructionCount());
    }
    validateSum(header.findElement("CtrlSum"));
    MessageElement total = header.findElement("TtlIntrBkSttlmAmt");
    if (total != null && !spool.getTotals().keySet().equals(Set.of(total.getCurrency()))) {
      throw FieldParser.createError(
          "TtlIntrBkSttlmAmt/@Ccy",
          total.getCurrency(),
          "the currency of every transaction; they have " + spool.getTotals().keySet());
    }
    validateSum(total);
  }

  private void validateSum(@Nullable MessageElement statedSum) {
    BigDecimal amountSum = spool.computeControlTotal();
    if (statedSum != null && new BigDecimal(statedSum.getText()).compareTo(amountSum) != 0) {
      throw FieldParser.createError(
          statedSum.getName(),
          statedSum.getText(),
          "the sum of the amounts, " + amountSum.toPlainString());
    }
  }
}
