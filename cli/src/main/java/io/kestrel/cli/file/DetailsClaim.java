package io.kestrel.cli.file;

import io.kestrel.client.TransferReceipt;
import io.kestrel.protocol.transfer.Transfer;
import java.io.IOException;
import java.util.List;

/**
 * Binds a file's set of IDs to the details of its rows with a {@code ledger_reference}, which have
 * no {@link FileTag}. A file sends no row before it holds the claim.
 *
 * @param isHeld false if a file with the same IDs and other details holds the claim
 */
record DetailsClaim(long position, boolean isHeld) {
  static final DetailsClaim NONE = new DetailsClaim(Long.MAX_VALUE, true);

  /** Reads the claim, or records it if the file has a row to send. */
  static DetailsClaim acquireClaim(BankLedger ledger, InstructionSpool spool)
      throws IOException, InterruptedException {
    FileTag tag = spool.findTagOfReferencedRows();
    if (tag == null) {
      return NONE;
    }
    Transfer claim =
        tag.appendTo(
            BankLedger.createClaim(
                TransferIds.deriveId("rows", Long.toString(tag.fileHash())), "rows"));
    TransferReceipt recorded = ledger.findTransfer(claim.id());
    if (recorded == null) {
      if (!hasUnrecordedRow(ledger, spool)) {
        return NONE;
      }
      recorded = ledger.submitClaim(claim);
    }
    return new DetailsClaim(recorded.getPosition(), recorded.getTransfer().equals(claim));
  }

  private static boolean hasUnrecordedRow(BankLedger ledger, InstructionSpool spool)
      throws IOException {
    spool.startReading();
    while (spool.hasUnreadInstructions()) {
      List<Instruction> rows = spool.readPage();
      if (ledger.findRows(rows).size() < rows.size()) {
        return true;
      }
    }
    return false;
  }
}
