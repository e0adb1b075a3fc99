package io.kestrel.paymentfiles.iso20022;

import com.prowidesoftware.swift.model.mx.dic.GroupHeader91;
import com.prowidesoftware.swift.model.mx.dic.OriginalGroupHeader17;
import com.prowidesoftware.swift.model.mx.dic.PaymentTransaction110;
import com.prowidesoftware.swift.model.mx.dic.StatusReason6Choice;
import com.prowidesoftware.swift.model.mx.dic.StatusReasonInformation12;
import io.kestrel.client.TransferReceipt;
import io.kestrel.protocol.entry.TransferEntry;
import io.kestrel.protocol.transfer.ReservationRef;
import jakarta.xml.bind.JAXBContext;
import java.io.IOException;
import java.io.Writer;
import java.util.List;
import java.util.UUID;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Writes a pacs.002, one transaction at a time. */
public final class StatusReportWriter {
  private static final JAXBContext CONTEXT =
      DocumentWriter.createContext(
          GroupHeader91.class, OriginalGroupHeader17.class, PaymentTransaction110.class);

  /** An {@code AddtlInf} has at most 105 characters. A line ends at a space if it can. */
  private static final Pattern INFORMATION_LINE = Pattern.compile("\\S.{0,104}(?= |$)|\\S{105}");

  /** A note may quote a replica, whose text may hold characters that XML forbids. */
  private static final Pattern UNPRINTABLE = Pattern.compile("[^ -~]");

  private final DocumentWriter document;

  /** Starts the answer to the message {@code messageId}, of a type such as pacs.008.001.08. */
  public StatusReportWriter(Writer output, String messageId, String messageName)
      throws IOException {
    this(output, createOriginalGroup(messageId, messageName));
  }

  private StatusReportWriter(Writer output, OriginalGroupHeader17 originalGroup)
      throws IOException {
    document = new DocumentWriter(output, CONTEXT, "pacs.002.001.10", /* isIndented= */ true);
    document.startElement("FIToFIPmtStsRpt");
    document.writeElement(
        "GrpHdr",
        GroupHeader91.class,
        new GroupHeader91()
            .setMsgId(DocumentWriter.createMessageId())
            .setCreDtTm(DocumentWriter.convertTime(System.currentTimeMillis())));
    document.writeElement("OrgnlGrpInfAndSts", OriginalGroupHeader17.class, originalGroup);
  }

  /** Writes the whole answer to an invalid message, whose ID or name may be empty. */
  public static void writeRejection(
      Writer output, String messageId, String messageName, List<String> errors) throws IOException {
    writeGroupStatus(
        output,
        messageId,
        messageName,
        new TransactionStatus(TransactionStatus.State.REFUSED, "FF01", null, errors));
  }

  /** Writes the report of a message that has no transactions. */
  public static void writeGroupStatus(
      Writer output, String messageId, String messageName, TransactionStatus status)
      throws IOException {
    new StatusReportWriter(
            output,
            createOriginalGroup(messageId, messageName)
                .setGrpSts(status.state().getCode())
                .addStsRsnInf(createReason(status.reasonCode(), status.notes())))
        .endReport();
  }

  private static OriginalGroupHeader17 createOriginalGroup(String messageId, String messageName) {
    return new OriginalGroupHeader17()
        .setOrgnlMsgId(messageId.isEmpty() ? "NOTPROVIDED" : messageId)
        .setOrgnlMsgNmId(messageName.isEmpty() ? "NOTPROVIDED" : messageName);
  }

  /** {@code submittedId} is the {@code StsId} of a status without a receipt. */
  public void writeStatus(PaymentIds ids, @Nullable UUID submittedId, TransactionStatus status)
      throws IOException {
    PaymentTransaction110 element =
        new PaymentTransaction110()
            .setOrgnlInstrId(omitIfEmpty(ids.instructionId()))
            .setOrgnlEndToEndId(omitIfEmpty(ids.endToEndId()))
            .setOrgnlTxId(omitIfEmpty(ids.transactionId()))
            .setOrgnlUETR(omitIfEmpty(ids.uetr()))
            .setTxSts(status.state().getCode());
    TransferReceipt receipt = status.receipt();
    if (receipt != null) {
      TransferEntry entry = receipt.getEntry();
      ReservationRef reservation = entry.transfer().findReservation();
      element
          .setStsId(
              DocumentWriter.formatIdentifier(
                  reservation == null ? entry.transfer().id() : reservation.id()))
          .setClrSysRef(Long.toString(receipt.getPosition()))
          .setAccptncDtTm(DocumentWriter.convertTime(entry.origin().timestampMillis()));
    } else if (submittedId != null) {
      element.setStsId(DocumentWriter.formatIdentifier(submittedId));
    }
    if (!status.notes().isEmpty()) {
      element.addStsRsnInf(createReason(status.reasonCode(), status.notes()));
    }
    document.writeElement("TxInfAndSts", PaymentTransaction110.class, element);
  }

  public void endReport() throws IOException {
    document.endDocument();
  }

  private static StatusReasonInformation12 createReason(String code, List<String> notes) {
    StatusReasonInformation12 reason = new StatusReasonInformation12();
    if (!code.isEmpty()) {
      reason.setRsn(new StatusReason6Choice().setCd(code));
    }
    for (String note : notes) {
      INFORMATION_LINE
          .matcher(UNPRINTABLE.matcher(note).replaceAll("?"))
          .results()
          .forEach(line -> reason.addAddtlInf(line.group()));
    }
    return reason;
  }

  private static @Nullable String omitIfEmpty(String text) {
    return text.isEmpty() ? null : text;
  }
}
