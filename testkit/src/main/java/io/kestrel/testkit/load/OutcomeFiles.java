package io.kestrel.testkit.load;

import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.testkit.history.SubmissionTable;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * Carries the outcomes of some banks' submissions to another process. The submissions themselves
 * are not stored, since the reader plans them again from the seed.
 */
public record OutcomeFiles(Path directory, BitSet bankIds) {
  public void writeOutcomes(SubmissionTable table) throws IOException {
    try (DataOutputStream output =
        new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(getFile(table))))) {
      for (int row : listRows(table)) {
        output.writeByte(table.getStatus(row).ordinal());
        output.writeLong(table.getCompletedMicros(row));
        output.writeLong(table.getPosition(row));
        output.writeByte(table.getResult(row).ordinal());
      }
    }
  }

  /** Fills in the rows of {@code bankIds}. If {@code table} has none, it needs no file. */
  public void readOutcomes(SubmissionTable table) throws IOException {
    int[] rows = listRows(table);
    if (rows.length == 0) {
      return;
    }
    SubmissionTable.Status[] statuses = SubmissionTable.Status.values();
    ResultCode[] results = ResultCode.values();
    try (DataInputStream input =
        new DataInputStream(new BufferedInputStream(Files.newInputStream(getFile(table))))) {
      for (int row : rows) {
        table.recordReceipt(
            row,
            statuses[input.readByte()],
            input.readLong(),
            input.readLong(),
            results[input.readByte()]);
      }
    }
  }

  private int[] listRows(SubmissionTable table) {
    return IntStream.range(0, table.getRowCount())
        .filter(row -> bankIds.get(table.getBankId(row)))
        .toArray();
  }

  private Path getFile(SubmissionTable table) {
    return directory.resolve("outcomes-" + table.getRegion() + ".bin");
  }
}
