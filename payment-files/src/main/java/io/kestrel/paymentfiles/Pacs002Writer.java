package io.kestrel.paymentfiles;

import static java.util.Objects.requireNonNull;

import com.prowidesoftware.swift.model.mx.dic.GroupHeader91;
import com.prowidesoftware.swift.model.mx.dic.OriginalGroupHeader17;
import com.prowidesoftware.swift.model.mx.dic.PaymentTransaction110;
import com.prowidesoftware.swift.model.mx.dic.StatusReason6Choice;
import com.prowidesoftware.swift.model.mx.dic.StatusReasonInformation12;
import io.kestrel.protocol.entry.ResultCode;
import jakarta.xml.bind.JAXBContext;
import jakarta.xml.bind.JAXBElement;
import jakarta.xml.bind.JAXBException;
import jakarta.xml.bind.Marshaller;
import java.io.IOException;
import java.io.Writer;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.UUID;
import java.util.regex.Pattern;
import javax.xml.namespace.QName;
import org.jspecify.annotations.Nullable;

/** Writes results as an FI-to-FI payment status report, one transaction at a time. */
final class Pacs002Writer implements ResultWriter {
  private static final String MESSAGE_NAME = "pacs.002.001.10";

  /** An {@code AddtlInf} has at most 105 characters. A line ends at a space if it can. */
  private static final Pattern INFORMATION_LINE = Pattern.compile("\\S.{0,104}(?= |$)|\\S{105}");

  private final Writer output;
  private final Marshaller marshaller;

  Pacs002Writer(Writer output, String originalMessageId) throws IOException {
    this.output = output;
    try {
      marshaller =
          JAXBContext.newInstance(
                  GroupHeader91.class, OriginalGroupHeader17.class, PaymentTransaction110.class)
              .createMarshaller();
      marshaller.setProperty(Marshaller.JAXB_FRAGMENT, true);
      marshaller.setProperty(Marshaller.JAXB_FORMATTED_OUTPUT, true);
    } catch (JAXBException exception) {
      throw new IOException("cannot load the model of " + MESSAGE_NAME, exception);
    }
    output.write(
        "<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n<Document xmlns=\"%s\">\n<FIToFIPmtStsRpt>\n"
            .formatted(Pacs008Parser.NAMESPACE_PREFIX + MESSAGE_NAME));
    writeElement(
        "GrpHdr",
        GroupHeader91.class,
        new GroupHeader91()
            .setMsgId(formatIdentifier(UUID.randomUUID()))
            .setCreDtTm(OffsetDateTime.now(ZoneOffset.UTC).truncatedTo(ChronoUnit.MILLIS)));
    writeElement(
        "OrgnlGrpInfAndSts",
        OriginalGroupHeader17.class,
        new OriginalGroupHeader17()
            .setOrgnlMsgId(originalMessageId)
            .setOrgnlMsgNmId(Pacs008Parser.MESSAGE_NAME));
  }

  @Override
  public void writeResult(InstructionResult result) throws IOException {
    Identifiers.Transaction identifiers =
        (Identifiers.Transaction) result.instruction().identifiers();
    PaymentTransaction110 status =
        new PaymentTransaction110()
            .setStsId(formatIdentifier(result.getTransferId()))
            .setOrgnlInstrId(omitIfEmpty(identifiers.instructionId()))
            .setOrgnlEndToEndId(identifiers.endToEndId())
            .setOrgnlTxId(omitIfEmpty(identifiers.transactionId()))
            .setOrgnlUETR(omitIfEmpty(identifiers.uetr()))
            .setTxSts(
                switch (result.status()) {
                  case SETTLED, ALREADY_SETTLED -> "ACSC";
                  case FAILED, CANCELLED, CONFLICT -> "RJCT";
                  case PENDING -> "PDNG";
                });
    result
        .findOwnReceipt()
        .ifPresent(
            receipt ->
                status
                    .setClrSysRef(Long.toString(receipt.getPosition()))
                    .setAccptncDtTm(
                        InstructionResult.getChainTime(receipt).atOffset(ZoneOffset.UTC)));
    StatusReasonInformation12 reason = createReason(result);
    if (!reason.getAddtlInf().isEmpty()) {
      status.addStsRsnInf(reason);
    }
    writeElement("TxInfAndSts", PaymentTransaction110.class, status);
  }

  private static StatusReasonInformation12 createReason(InstructionResult result) {
    StatusReasonInformation12 reason = new StatusReasonInformation12();
    if (result.status() == InstructionResult.Status.CONFLICT) {
      reason.setRsn(new StatusReason6Choice().setCd("AM05"));
    } else if (result.status() == InstructionResult.Status.CANCELLED) {
      reason.setRsn(new StatusReason6Choice().setCd("DS02"));
    } else if (result.status() == InstructionResult.Status.FAILED) {
      reason.setRsn(
          new StatusReason6Choice()
              .setCd(getReasonCode(requireNonNull(result.receipt()).getResult())));
    }
    if (result.status() == InstructionResult.Status.ALREADY_SETTLED) {
      reason.addAddtlInf(result.status().getName());
    }
    if (!result.detail().isEmpty()) {
      // A refusal quotes a replica, whose text may hold characters that XML forbids.
      String detail = result.detail().replaceAll("[^ -~]", "?");
      INFORMATION_LINE.matcher(detail).results().forEach(line -> reason.addAddtlInf(line.group()));
    }
    if (!result.receiptFileName().isEmpty()) {
      reason.addAddtlInf(result.receiptFileName());
    }
    return reason;
  }

  /** Returns a code of ExternalStatusReason1Code. docs/file-formats.md has their names. */
  static String getReasonCode(ResultCode result) {
    return switch (result) {
      case UNKNOWN_PAYER_ACCOUNT, PAYER_ACCOUNT_NOT_OWNED -> "AC02";
      case UNKNOWN_PAYEE_ACCOUNT, SAME_ACCOUNT -> "AC03";
      case CURRENCY_MISMATCH -> "AM03";
      case INSUFFICIENT_FUNDS -> "AM04";
      case INVALID_AMOUNT -> "AM12";
      case BALANCE_OVERFLOW -> "AM02";
      case TRANSFER_LIMIT_EXCEEDED, DAILY_LIMIT_EXCEEDED -> "AM13";
      case UNKNOWN_BANK, WRONG_REGION, UNKNOWN_KEY, KEY_REVOKED -> "AG08";
      case BANK_SUSPENDED -> "AG10";
      default -> "NARR";
    };
  }

  @Override
  public void finish() throws IOException {
    output.write("</FIToFIPmtStsRpt>\n</Document>\n");
  }

  private <T> void writeElement(String name, Class<T> type, T value) throws IOException {
    try {
      marshaller.marshal(new JAXBElement<>(new QName(name), type, value), output);
    } catch (JAXBException exception) {
      throw new IOException(
          "cannot write the element %s: %s".formatted(name, exception), exception);
    }
    output.write('\n');
  }

  /** Identifiers have at most 35 characters, one fewer than a UUID with its hyphens. */
  private static String formatIdentifier(UUID id) {
    return id.toString().replace("-", "");
  }

  private static @Nullable String omitIfEmpty(String text) {
    return text.isEmpty() ? null : text;
  }
}
