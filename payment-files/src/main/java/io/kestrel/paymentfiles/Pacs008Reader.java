package io.kestrel.paymentfiles;

import static java.util.Objects.requireNonNullElse;

import com.prowidesoftware.swift.model.mx.dic.ActiveCurrencyAndAmount;
import com.prowidesoftware.swift.model.mx.dic.CashAccount38;
import com.prowidesoftware.swift.model.mx.dic.CreditTransferTransaction39;
import com.prowidesoftware.swift.model.mx.dic.GroupHeader93;
import com.prowidesoftware.swift.model.mx.dic.PaymentIdentification7;
import com.prowidesoftware.swift.model.mx.dic.SettlementMethod1Code;
import io.kestrel.command.Amounts;
import io.kestrel.command.FieldParser;
import io.kestrel.command.TransferIdConverter;
import io.kestrel.protocol.transfer.Transfer;
import jakarta.xml.bind.JAXBContext;
import jakarta.xml.bind.JAXBException;
import jakarta.xml.bind.Unmarshaller;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.Clock;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import javax.xml.stream.XMLStreamException;
import org.jspecify.annotations.Nullable;

/**
 * Reads an FI-to-FI customer credit transfer, one transaction at a time. The ledger settles between
 * the agents' accounts, so the customers, their accounts and the remittance text are only hashed.
 */
final class Pacs008Reader {
  static final String MESSAGE_NAME = "pacs.008.001.08";
  static final String NAMESPACE_PREFIX = "urn:iso:std:iso:20022:tech:xsd:";
  private static final String NAMESPACE = NAMESPACE_PREFIX + MESSAGE_NAME;
  private static final int MAX_IDENTIFIER_LENGTH = 35;
  private static final ZoneOffset EARLIEST_TIME_ZONE = ZoneOffset.ofHours(14);

  /** With COVE and INGA the money moves outside the receiver of the message. */
  private static final Set<SettlementMethod1Code> SETTLEMENT_METHODS =
      Set.of(SettlementMethod1Code.CLRG, SettlementMethod1Code.INDA);

  private final RecordLimitInputStream input;
  private final InstructionSpool spool;
  private final Clock clock;
  private int line = 1;

  Pacs008Reader(RecordLimitInputStream input, InstructionSpool spool, Clock clock) {
    this.clock = clock;
    this.input = input;
    this.spool = spool;
  }

  ResultWriter.Factory readInstructions() throws IOException {
    try {
      Unmarshaller unmarshaller =
          JAXBContext.newInstance(GroupHeader93.class, CreditTransferTransaction39.class)
              .createUnmarshaller();
      // By default an unknown element or an invalid value would be dropped silently.
      unmarshaller.setEventHandler(_ -> false);
      MessageStreamReader reader = new MessageStreamReader(input, NAMESPACE);
      try {
        String messageId = readMessage(reader, unmarshaller);
        return output -> new Pacs002Writer(output, messageId);
      } finally {
        line = Math.max(line, reader.getLocation().getLineNumber());
      }
    } catch (XMLStreamException | JAXBException | IllegalArgumentException exception) {
      throw spool.createFailure(line, describeError(exception));
    }
  }

  private String readMessage(MessageStreamReader reader, Unmarshaller unmarshaller)
      throws XMLStreamException, JAXBException, IOException {
    skipToGroupHeader(reader);
    int headerLine = line;
    GroupHeader93 header = readRecord(reader, unmarshaller, GroupHeader93.class);
    String messageId = parseIdentifier("MsgId", header.getMsgId(), true);
    spool.runCheck(headerLine, () -> validateDate(header.getIntrBkSttlmDt()));
    spool.runCheck(headerLine, () -> validateSettlementMethod(header));
    while (findElement(reader)) {
      if (Set.of("Document", "GrpHdr").contains(reader.getLocalName())) {
        throw new IllegalArgumentException(
            "a second %s starts, expected one message in a file".formatted(reader.getLocalName()));
      }
      if (reader.getLocalName().equals("CdtTrfTxInf")) {
        CreditTransferTransaction39 transaction =
            readRecord(reader, unmarshaller, CreditTransferTransaction39.class);
        spool.addInstruction(
            line, () -> parseTransaction(header, transaction, reader.getDetails()));
      } else {
        reader.next();
      }
    }
    spool.requireNoErrors();
    spool.runCheck(headerLine, () -> validateTotals(header));
    return messageId;
  }

  /** Skips an envelope and a business application header, if the message has them. */
  private void skipToGroupHeader(MessageStreamReader reader) throws XMLStreamException {
    while (findElement(reader) && !reader.getLocalName().equals("Document")) {
      reader.next();
    }
    for (String name : List.of("Document", "FIToFICstmrCdtTrf", "GrpHdr")) {
      if (!name.equals("Document")) {
        reader.next();
      }
      if (!findElement(reader)
          || !reader.getLocalName().equals(name)
          || !reader.isInMessageNamespace()) {
        throw new IllegalArgumentException(
            "found %s, expected the element %s in the namespace %s"
                .formatted(
                    reader.isStartElement() ? reader.getName() : "the end of the file",
                    name,
                    NAMESPACE));
      }
    }
  }

  private boolean findElement(MessageStreamReader reader) throws XMLStreamException {
    boolean isFound = reader.findStartElement();
    input.startRecord();
    line = Math.max(line, reader.getLocation().getLineNumber());
    return isFound;
  }

  private static <T> T readRecord(
      MessageStreamReader reader, Unmarshaller unmarshaller, Class<T> type) throws JAXBException {
    reader.startRecord();
    return unmarshaller.unmarshal(reader, type).getValue();
  }

  private Instruction parseTransaction(
      GroupHeader93 header,
      CreditTransferTransaction39 transaction,
      List<FileTag.Detail> partyDetails) {
    PaymentIdentification7 identification =
        requireNonNullElse(transaction.getPmtId(), new PaymentIdentification7());
    String instructionId = parseIdentifier("PmtId/InstrId", identification.getInstrId(), false);
    String endToEndId = parseIdentifier("PmtId/EndToEndId", identification.getEndToEndId(), true);
    String transactionId = parseIdentifier("PmtId/TxId", identification.getTxId(), false);
    String uetr = stripText(identification.getUETR());
    if (uetr.isEmpty() ? transactionId.isEmpty() : !TransferIdConverter.isUuid(uetr)) {
      throw FieldParser.createError(
          "PmtId/UETR", uetr, "a UUID, or else no UETR and a TxId that is unique for the bank");
    }
    UUID id =
        uetr.isEmpty() ? TransferIds.deriveFromTransactionId(transactionId) : UUID.fromString(uetr);
    if (!uetr.isEmpty() && !TransferIds.isUetr(id)) {
      throw FieldParser.createError(
          "PmtId/UETR",
          uetr,
          "a version 4 UUID; before you replace it, check with 'transfer get --id' that it is not"
              + " paid");
    }
    validateDate(transaction.getIntrBkSttlmDt());
    LocalDate date =
        transaction.getIntrBkSttlmDt() != null
            ? transaction.getIntrBkSttlmDt()
            : header.getIntrBkSttlmDt();
    ActiveCurrencyAndAmount amount = transaction.getIntrBkSttlmAmt();
    if (amount == null || amount.getValue() == null) {
      throw FieldParser.createError("IntrBkSttlmAmt", "", "an amount such as 12.50");
    }
    String currency = FieldParser.parseCurrency("IntrBkSttlmAmt/@Ccy", stripText(amount.getCcy()));
    Transfer transfer =
        new Transfer(
            id,
            parseAccount("DbtrAgtAcct", transaction.getDbtrAgtAcct()),
            parseAccount("CdtrAgtAcct", transaction.getCdtrAgtAcct()),
            Amounts.parse(amount.getValue().toString(), currency),
            currency,
            TransferIds.deriveReference(id, endToEndId));
    // The salt is the same with and without the UETR.
    UUID salt = transactionId.isEmpty() ? id : TransferIds.deriveFromTransactionId(transactionId);
    List<FileTag.Detail> details = new ArrayList<>(partyDetails);
    details.add(new FileTag.Detail("IntrBkSttlmDt", Objects.toString(date, "")));
    Instruction instruction =
        new Instruction(
            line,
            transfer,
            List.of(instructionId, endToEndId, transactionId, uetr.toLowerCase(Locale.ROOT)),
            RowDetails.createForPacs008(salt, details),
            date == null ? 0 : date.atStartOfDay().toInstant(EARLIEST_TIME_ZONE).toEpochMilli(),
            null);
    return salt.equals(id) ? instruction : instruction.withAlias(salt);
  }

  private static void validateSettlementMethod(GroupHeader93 header) {
    if (header.getSttlmInf() == null) {
      return;
    }
    SettlementMethod1Code method = header.getSttlmInf().getSttlmMtd();
    if (method == null || !SETTLEMENT_METHODS.contains(method)) {
      throw FieldParser.createError(
          "SttlmInf/SttlmMtd",
          Objects.toString(method, ""),
          "CLRG or INDA, since another method settles the payment outside this ledger too");
    }
  }

  private static long parseAccount(String name, @Nullable CashAccount38 account) {
    return FieldParser.parseAccount(
        name + "/Id/Othr/Id",
        Optional.ofNullable(account)
            .map(CashAccount38::getId)
            .map(id -> id.getOthr())
            .map(other -> stripText(other.getId()))
            .orElse(""));
  }

  private static String parseIdentifier(String name, @Nullable String text, boolean isRequired) {
    String identifier = stripText(text);
    if (identifier.length() > MAX_IDENTIFIER_LENGTH || (isRequired && identifier.isEmpty())) {
      throw FieldParser.createError(
          name, identifier, "1 to %d characters".formatted(MAX_IDENTIFIER_LENGTH));
    }
    return identifier;
  }

  private void validateDate(@Nullable LocalDate settlementDate) {
    if (settlementDate != null && settlementDate.isAfter(LocalDate.now(clock))) {
      throw FieldParser.createError(
          "IntrBkSttlmDt",
          settlementDate.toString(),
          "no future date, since the ledger settles at once; submit the file on that date (today is %s in the time zone %s, which TZ sets)"
              .formatted(LocalDate.now(clock), clock.getZone()));
    }
  }

  private void validateTotals(GroupHeader93 header) {
    String countText = stripText(header.getNbOfTxs());
    if (!countText.matches("0*" + spool.getInstructionCount())) {
      throw FieldParser.createError(
          "NbOfTxs",
          countText,
          "the number of CdtTrfTxInf elements, " + spool.getInstructionCount());
    }
    validateSum("CtrlSum", header.getCtrlSum());
    if (header.getTtlIntrBkSttlmAmt() != null) {
      String currency = stripText(header.getTtlIntrBkSttlmAmt().getCcy());
      if (!spool.getTotals().keySet().stream().allMatch(currency::equalsIgnoreCase)) {
        throw FieldParser.createError(
            "TtlIntrBkSttlmAmt/@Ccy",
            currency,
            "the currency of every transaction; they have " + spool.getTotals().keySet());
      }
      validateSum("TtlIntrBkSttlmAmt", header.getTtlIntrBkSttlmAmt().getValue());
    }
  }

  private void validateSum(String name, @Nullable BigDecimal statedSum) {
    BigDecimal amountSum = spool.computeControlTotal();
    if (statedSum != null && statedSum.compareTo(amountSum) != 0) {
      throw FieldParser.createError(
          name, statedSum.toString(), "the sum of the amounts, " + amountSum.toPlainString());
    }
  }

  private static String stripText(@Nullable String text) {
    return text == null ? "" : text.strip();
  }

  /** Returns the innermost message, without the parser's position and its list of alternatives. */
  private static String describeError(Exception exception) {
    Throwable cause = exception;
    while (cause.getCause() != null) {
      cause = cause.getCause();
    }
    if (cause instanceof NumberFormatException) {
      return "an amount or a rate is invalid, expected digits and a decimal point, such as 1234.50";
    }
    return String.valueOf(cause.getMessage())
        .replaceFirst("(?s)^ParseError.*?Message: ", "invalid XML: ")
        .replaceFirst("(?s)Expected elements are.*", "See the schema of " + MESSAGE_NAME);
  }
}
