package io.kestrel.paymentfiles;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.kestrel.client.PaymentKeys;
import io.kestrel.protocol.transfer.Transfer;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.IntPredicate;

/**
 * Records what version 0.1.0 or 0.2.0 records for a file. It shares no derivation of a tag or a
 * claim with the migration, and {@link ReleasedFileTest} compares it with the feeds of those
 * programs.
 */
final class LegacyRun {
  private LegacyRun() {}

  /** Pays the first {@code paidCount} rows, and reports all rows as pending. */
  static SimulatedRun submitBatch(
      SimulatedLedger.Client client,
      String name,
      String text,
      int paidCount,
      boolean isSecondRelease) {
    return submitBatch(client, name, text, index -> index < paidCount, isSecondRelease);
  }

  /** Pays the rows whose indexes pass {@code isPaid}. */
  static SimulatedRun submitBatch(
      SimulatedLedger.Client client,
      String name,
      String text,
      IntPredicate isPaid,
      boolean isSecondRelease) {
    try (InstructionSpool spool = new InstructionSpool()) {
      NamedBatch batch = new NamedBatch(name);
      new CsvReader(batch, null, false)
          .readInstructions(
              new RecordLimitInputStream(new ByteArrayInputStream(text.getBytes(UTF_8))), spool);
      if (isSecondRelease) {
        client.submitLegacyTransfer(
            createClaim(
                PaymentKeys.deriveKey("claim", "1," + batch.getName()),
                "batch/" + formatTag(null, "", spool)));
      }
      return submitRows(
          spool,
          isPaid,
          row -> {
            Transfer transfer = row.transfer();
            String tag =
                formatTag(batch.deriveId(transfer, 1), row.details().canonicalText(), spool);
            if (isSecondRelease && transfer.reference().length > 0) {
              client.submitLegacyTransfer(
                  createClaim(
                      PaymentKeys.deriveKey("row", transfer.id().toString()), "row/" + tag));
            }
            client.submitLegacyTransfer(
                isSecondRelease && transfer.reference().length == 0
                    ? replaceReference(transfer, tag)
                    : transfer);
          });
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Does the same for a message that resends no recorded transaction. */
  static SimulatedRun submitMessage(
      SimulatedLedger.Client client, String text, int paidCount, boolean isSecondRelease) {
    try (InstructionSpool spool = new InstructionSpool()) {
      Pacs008ReaderTest.readMessage(text, spool);
      spool.forEachInstruction(
          row -> {
            if (isSecondRelease && row.transfer().alternateId() != null) {
              client.submitLegacyTransfer(
                  createClaim(row.transfer().alternateId(), "alias/" + row.transfer().id()));
            }
          });
      return submitRows(
          spool,
          index -> index < paidCount,
          row -> {
            String endToEndId = ((Identifiers.Transaction) row.identifiers()).endToEndId();
            String reference =
                PaymentKeys.deriveKey("reference", row.transfer().id() + "," + endToEndId)
                    .toString()
                    .replace("-", "");
            String tag = formatTag(row.listKeys().getLast(), row.details().canonicalText(), spool);
            client.submitLegacyTransfer(
                replaceReference(
                    row.transfer(), isSecondRelease ? reference + "/" + tag : reference));
          });
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static SimulatedRun submitRows(
      InstructionSpool spool, IntPredicate isPaid, Consumer<Instruction> submitter)
      throws IOException {
    List<SimulatedRun.Row> results = new ArrayList<>();
    spool.forEachInstruction(
        row -> {
          if (isPaid.test(results.size())) {
            submitter.accept(row);
          }
          results.add(new SimulatedRun.Row("pending", row.transfer().id()));
        });
    return new SimulatedRun(1, null, results);
  }

  private static String formatTag(UUID salt, String details, InstructionSpool spool) {
    long detailsHash =
        details.isEmpty() ? 0 : TransferIds.computeHash("details", salt + "," + details);
    return "file:"
        + HexFormat.of().toHexDigits(detailsHash, 12)
        + ":"
        + HexFormat.of().toHexDigits(spool.getIdSetHash(), 12);
  }

  static Transfer createClaim(UUID id, String reference) {
    return new Transfer(id, 0, 0, 0, "XXX", reference.getBytes(US_ASCII));
  }

  private static Transfer replaceReference(Transfer transfer, String reference) {
    return new Transfer(
        transfer.id(),
        transfer.payerAccount(),
        transfer.payeeAccount(),
        transfer.amount(),
        transfer.currency(),
        reference.getBytes(US_ASCII));
  }
}
