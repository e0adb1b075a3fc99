package io.kestrel.testkit.report;

import io.kestrel.testkit.history.AnsweredRead;
import io.kestrel.testkit.history.SubmissionTable;
import io.kestrel.testkit.history.TransferFields;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.function.ObjIntConsumer;

/**
 * Writes a run's record as CSV. No field needs quoting: region names are validated, and all other
 * fields are numbers or constants.
 */
final class CsvFiles {
  private static final int CHUNK_CHARACTERS = 1 << 16;
  private static final ClassValue<String[]> LOWER_CASE_NAMES =
      new ClassValue<>() {
        @Override
        protected String[] computeValue(Class<?> type) {
          return Arrays.stream(type.getEnumConstants())
              .map(constant -> ((Enum<?>) constant).name().toLowerCase(Locale.ROOT))
              .toArray(String[]::new);
        }
      };

  private CsvFiles() {}

  static void writeHistory(Path file, List<SubmissionTable> tables) throws IOException {
    try (Writer writer = Files.newBufferedWriter(file)) {
      writer.write(
          "region,bank,transfer_id,amount,kind,scheduled_us,completed_us,status,position,result\n");
      for (SubmissionTable table : tables) {
        writeRows(writer, table.getRowCount(), (line, row) -> appendSubmission(line, table, row));
      }
    }
  }

  static void writeReads(Path file, List<AnsweredRead> reads) throws IOException {
    try (Writer writer = Files.newBufferedWriter(file)) {
      writer.write(
          "bank,started_us,completed_us,ledger_size,ledger_root,kind,account,balance,transfer_id,position,stale,process\n");
      writeRows(writer, reads.size(), (line, row) -> appendRead(line, reads.get(row)));
    }
  }

  static void writeTimeline(Path file, List<SubmissionTable> tables, TimeAxis axis)
      throws IOException {
    try (Writer writer = Files.newBufferedWriter(file)) {
      writer.write("region,start_s,offered_per_s,receipts_per_s,refused_per_s,p50_ms,p99_ms\n");
      for (SubmissionTable table : tables) {
        TimeSeries series = new TimeSeries(table, axis);
        for (int bucket = 0; bucket < axis.getBucketCount(); bucket++) {
          writer.write(
              String.format(
                  Locale.ROOT,
                  "%s,%.1f,%.0f,%.0f,%.0f,%.1f,%.1f\n",
                  table.getRegion(),
                  axis.startSeconds() + bucket * axis.getBucketSeconds(),
                  series.offeredPerSecond[bucket],
                  series.receiptsPerSecond[bucket],
                  series.refusedPerSecond[bucket],
                  series.p50Millis[bucket],
                  series.p99Millis[bucket]));
        }
      }
    }
  }

  private static void writeRows(
      Writer writer, int rowCount, ObjIntConsumer<StringBuilder> rowFormatter) throws IOException {
    StringBuilder chunk = new StringBuilder();
    for (int row = 0; row < rowCount; row++) {
      rowFormatter.accept(chunk, row);
      chunk.append('\n');
      if (chunk.length() >= CHUNK_CHARACTERS) {
        writer.append(chunk);
        chunk.setLength(0);
      }
    }
    writer.append(chunk);
  }

  private static void appendSubmission(StringBuilder line, SubmissionTable table, int row) {
    TransferFields transfer = table.getTransfer(row);
    line.append(table.getRegion()).append(',').append(transfer.bankId()).append(',');
    line.append(transfer.getId()).append(',').append(transfer.amount()).append(',');
    line.append(getName(table.getKind(row))).append(',');
    line.append(table.getScheduledMicros(row)).append(',');
    line.append(table.getCompletedMicros(row)).append(',');
    line.append(getName(table.getStatus(row))).append(',');
    if (table.getStatus(row).hasReceipt()) {
      line.append(table.getPosition(row)).append(',').append(getName(table.getResult(row)));
    } else {
      line.append(',');
    }
  }

  private static void appendRead(StringBuilder line, AnsweredRead read) {
    line.append(read.bankId()).append(',').append(read.startedMicros()).append(',');
    line.append(read.completedMicros()).append(',').append(read.ledgerSize()).append(',');
    line.append(read.ledgerRoot()).append(',').append(getName(read.kind())).append(',');
    AnsweredRead.Balance balance = read.balance();
    line.append(balance == null ? "," : balance.accountId() + "," + balance.amount()).append(',');
    AnsweredRead.Lookup lookup = read.lookup();
    line.append(
        lookup == null ? "," : new UUID(lookup.idHigh(), lookup.idLow()) + "," + lookup.position());
    line.append(',').append(read.stale()).append(',').append(read.probeProcess());
  }

  private static String getName(Enum<?> constant) {
    return LOWER_CASE_NAMES.get(constant.getDeclaringClass())[constant.ordinal()];
  }
}
