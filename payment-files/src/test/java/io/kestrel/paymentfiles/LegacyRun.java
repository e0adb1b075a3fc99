package io.kestrel.paymentfiles;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.kestrel.protocol.transfer.Transfer;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;

/** Records what version 0.1.0 or 0.2.0 records for a batch. */
final class LegacyRun {
  private LegacyRun() {}

  /** Pays the first {@code paidCount} rows, and reports all rows as pending. */
  static SimulatedRun submitBatch(
      LedgerClient client, String name, String text, int paidCount, boolean isSecondRelease) {
    try (InstructionSpool spool = new InstructionSpool()) {
      new CsvReader(new NamedBatch(name), null, false)
          .readInstructions(
              new RecordLimitInputStream(new ByteArrayInputStream(text.getBytes(UTF_8))), spool);
      if (isSecondRelease) {
        Transfer claim = BankLedger.createClaim(TransferIds.deriveForClaim(name, 1), "batch");
        client.submit(new FileTag(FileTag.NO_DETAILS, spool.getFileHash()).appendTo(claim)).join();
      }
      List<SimulatedRun.Row> results = new ArrayList<>();
      spool.startReading();
      while (spool.hasUnreadInstructions()) {
        Instruction row = spool.readInstruction();
        if (results.size() < paidCount) {
          List<Transfer> transfers =
              isSecondRelease
                  ? listTaggedTransfers(row, spool.getFileHash())
                  : List.of(row.transfer());
          transfers.forEach(transfer -> client.submit(transfer).join());
        }
        results.add(new SimulatedRun.Row("pending", row.transfer().id()));
      }
      return new SimulatedRun(1, null, results);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static List<Transfer> listTaggedTransfers(Instruction row, long fileHash) {
    FileTag tag = new FileTag(row.details().hash(), fileHash);
    Transfer claim =
        BankLedger.createClaim(PaymentMatcher.deriveRowClaimId(row.transfer().id()), "row");
    return row.acceptsTag()
        ? List.of(tag.appendTo(row.transfer()))
        : List.of(tag.appendTo(claim), row.transfer());
  }
}
