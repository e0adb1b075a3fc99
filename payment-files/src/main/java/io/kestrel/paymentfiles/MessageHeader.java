package io.kestrel.paymentfiles;

import io.kestrel.paymentfiles.iso20022.MessageType;
import io.kestrel.paymentfiles.iso20022.StatusReportWriter;
import java.io.IOException;
import java.io.Writer;

/** Identifies a valid ISO 20022 message, and starts the pacs.002 that answers it. */
record MessageHeader(MessageType type, String messageId) implements ResultWriter.Factory {
  boolean ordersPayments(FileOptions options) {
    return type.kind().isCreditTransfer() && !options.isMatch;
  }

  StatusReportWriter startReport(Writer output) throws IOException {
    return new StatusReportWriter(output, messageId, type.getName());
  }

  @Override
  public ResultWriter createWriter(Writer output) throws IOException {
    StatusReportWriter report = startReport(output);
    return new ResultWriter() {
      @Override
      public void writeResult(InstructionResult result) throws IOException {
        report.writeStatus(
            (Identifiers.Transaction) result.instruction().identifiers(),
            result.instruction().transfer().id(),
            result.toTransactionStatus());
      }

      @Override
      public void finish() throws IOException {
        report.endReport();
      }
    };
  }
}
