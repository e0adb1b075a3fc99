package io.kestrel.paymentfiles;

import static java.util.Objects.requireNonNull;

import io.kestrel.command.FieldParser;
import io.kestrel.paymentfiles.iso20022.MessageElement;
import io.kestrel.paymentfiles.iso20022.MessageKind;
import io.kestrel.paymentfiles.iso20022.MessageParser;
import io.kestrel.paymentfiles.iso20022.MessageType;
import io.kestrel.paymentfiles.iso20022.SettlementTerms;
import io.kestrel.paymentfiles.iso20022.TransactionDocument;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.time.Clock;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.xml.sax.SAXException;

/** Validates an ISO 20022 message into a spool, one transaction at a time. */
final class MessageReader implements MessageParser.Listener {
  private static final int MAX_DEFINITION_COUNT = 16;

  private record TermError(int line, String message) {}

  private final RecordLimitInputStream input;
  private final InstructionSpool spool;
  private final SettlementTerms terms;

  /** Those of a machine in the easternmost time zone, which may have paid the message already. */
  private final SettlementTerms easternTerms;

  /** The headers' {@code MsgDefIdr}s, which may precede the message. */
  private final List<MessageElement> definitions = new ArrayList<>();

  private final FollowUpParser followUpParser = new FollowUpParser();
  private @Nullable MessageType type;
  private @Nullable TransactionDocument document;

  /** Null until it is read, or if it violates the schema. */
  private @Nullable MessageElement groupHeader;

  /** The first error of a header that a machine in another time zone may not have. */
  private @Nullable TermError headerTimeError;

  MessageReader(RecordLimitInputStream input, InstructionSpool spool, Clock clock) {
    this.input = input;
    this.spool = spool;
    this.terms = new SettlementTerms(clock);
    this.easternTerms = new SettlementTerms(clock.withZone(ZoneOffset.MAX));
  }

  /** Throws {@link InputException} with the message's errors. */
  MessageHeader readMessage() throws IOException {
    MessageParser parser = new MessageParser(input::startRecord, this);
    try {
      parser.parseInput(input);
    } catch (SAXException | IOException exception) {
      throw spool.createFailure(parser.getLine(), exception.getMessage());
    } catch (UncheckedIOException spoolFailure) {
      throw requireNonNull(spoolFailure.getCause());
    }
    definitions.forEach(
        definition ->
            spool.runCheck(definition.getLine(), () -> validateDefinition(definition.getText())));
    spool.requireNoErrors();
    MessageElement header = requireNonNull(groupHeader);
    if (spool.getInstructionCount() == 0) {
      throw spool.createFailure(
          header.getLine(),
          "the message has no transaction, expected one per payment, since the ledger stores no"
              + " MsgId");
    }
    if (movesMoney()) {
      spool.runCheck(header.getLine(), () -> validateTotals(header));
    }
    return new MessageHeader(requireNonNull(type), getMessageId());
  }

  /** Returns "" unless a valid group header was read. */
  String getMessageId() {
    return groupHeader == null ? "" : groupHeader.getText("MsgId");
  }

  /** Returns "" unless a supported message was found. */
  String getMessageName() {
    return type == null ? "" : type.getName();
  }

  private MessageKind getKind() {
    return requireNonNull(type).kind();
  }

  private boolean movesMoney() {
    return getKind().isCreditTransfer() || getKind() == MessageKind.RETURN;
  }

  @Override
  public void startMessage(MessageType messageType) {
    type = messageType;
    document = new TransactionDocument(messageType);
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
  public void acceptHeaderField(MessageElement field) {
    if (!field.getName().equals("MsgDefIdr")) {
      if (spool.getInstructionCount() == 0) {
        checkHeader(field, checker -> checker.validateHeaderField(field));
      } else {
        spool.runCheck(field.getLine(), () -> terms.validateHeaderField(field));
      }
    } else if (definitions.size() < MAX_DEFINITION_COUNT) {
      definitions.add(field);
    } else {
      throw spool.createFailure(
          field.getLine(),
          "the envelope has over %d headers, expected one".formatted(MAX_DEFINITION_COUNT));
    }
  }

  private void validateDefinition(String text) {
    if (!text.isEmpty() && !text.contains(getMessageName())) {
      throw FieldParser.createError("AppHdr/MsgDefIdr", text, getMessageName());
    }
  }

  @Override
  public void acceptGroupRecord(MessageElement record) {
    requireNonNull(document).addGroupRecord(record);
    if (!record.getName().equals("GrpHdr")) {
      spool.runCheck(record.getLine(), () -> followUpParser.addOriginalGroup(record));
      return;
    }
    groupHeader = record;
    spool.runCheck(record.getLine(), () -> record.requireText("MsgId"));
    if (movesMoney()) {
      checkHeader(record, checker -> checker.validateGroupHeader(record));
    }
  }

  private void checkHeader(MessageElement element, Consumer<SettlementTerms> check) {
    if (checkTerms(element.getLine(), check) && headerTimeError == null) {
      headerTimeError = findTermError(element.getLine(), () -> check.accept(terms));
    }
  }

  /** Omits an error that depends on the time zone, which the transactions defer. */
  private boolean checkTerms(int line, Consumer<SettlementTerms> check) {
    return findTermError(line, () -> check.accept(easternTerms)) == null
        || spool.runCheck(line, () -> check.accept(terms));
  }

  private static @Nullable TermError findTermError(int line, Runnable check) {
    try {
      check.run();
      return null;
    } catch (IllegalArgumentException exception) {
      return new TermError(line, String.valueOf(exception.getMessage()));
    }
  }

  /** Returns the error that applies unless {@code transaction} is recorded already, or null. */
  private @Nullable TermError findDeferredError(MessageElement header, MessageElement transaction) {
    if (headerTimeError != null || !movesMoney()) {
      return headerTimeError;
    }
    return findTermError(
        transaction.getLine(),
        () -> {
          terms.validateTransaction(header, transaction);
          SettlementTerms.validateExpiry(transaction);
        });
  }

  private Instruction parseCreditTransfer(MessageElement header, MessageElement transaction) {
    Instruction row = CreditTransferParser.parseTransaction(header, transaction);
    TermError error = findDeferredError(header, transaction);
    if (error != null) {
      spool.addDeferredError(error.line(), row.listKeys(), error.message());
    }
    return row;
  }

  /** The ID of a follow-up depends on its original, so its run decides the deferred error. */
  private FollowUp parseFollowUp(MessageElement header, MessageElement transaction) {
    TermError error = findDeferredError(header, transaction);
    if (error != null && spool.listDeferredErrors().isEmpty()) {
      // A dry run reports the first one.
      spool.addDeferredError(error.line(), List.of(), error.message());
    }
    return followUpParser.parseTransaction(
        getKind(), header, transaction, error == null ? "" : error.message());
  }

  @Override
  public void acceptTransaction(MessageElement transaction) {
    MessageElement header = groupHeader;
    int line = transaction.getLine();
    if (header == null
        || (movesMoney()
            && !checkTerms(line, checker -> checker.validateTransaction(header, transaction)))) {
      return;
    }
    try {
      long offset =
          spool
              .getDocuments()
              .addDocument(
                  requireNonNull(document).getPrefix(transaction),
                  document.formatRemainder(transaction));
      if (getKind().isCreditTransfer()) {
        spool.addInstruction(
            line, () -> parseCreditTransfer(header, transaction).withDocument(offset));
      } else if (spool.runCheck(line, () -> SettlementTerms.validateExpiry(transaction))) {
        spool.addFollowUp(line, () -> parseFollowUp(header, transaction).withDocument(offset));
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private void validateTotals(MessageElement header) {
    String countText = header.getText("NbOfTxs");
    if (Long.parseLong(countText) != spool.getInstructionCount()) {
      throw FieldParser.createError(
          "NbOfTxs", countText, "the number of transactions, " + spool.getInstructionCount());
    }
    validateSum(header.findElement("CtrlSum"));
    MessageElement total =
        header.findElement(
            getKind() == MessageKind.RETURN ? "TtlRtrdIntrBkSttlmAmt" : "TtlIntrBkSttlmAmt");
    if (total != null && !spool.getTotals().keySet().equals(Set.of(total.getCurrency()))) {
      throw FieldParser.createError(
          total.getName() + "/@Ccy",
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
