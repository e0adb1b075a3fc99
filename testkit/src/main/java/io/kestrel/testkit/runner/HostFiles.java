package io.kestrel.testkit.runner;

import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.storage.FileStorage;
import io.kestrel.storage.entries.SegmentScanner.EntryVisitor;
import io.kestrel.support.InputException;
import io.kestrel.testkit.history.SubmissionTable;
import io.kestrel.testkit.history.SubmissionTable.Status;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.json.JsonMapper;

/**
 * The output directory of one machine in a split run. Submissions are stored as outcomes only,
 * since the merge plans them again from the seed.
 */
record HostFiles(Path directory) {
  static final int VERSION = 2;

  /** The fields that version 1 lacks are 0 or false. */
  private static final JsonMapper MAPPER =
      JsonMapper.builder().disable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES).build();

  /**
   * The content of {@code host.json}, which is written last and gives the version of all the files.
   *
   * @param runId equal on machines that ran the same workload, hosts file and options
   * @param startEpochSecond the part of the keys' seed that is not in the workload
   * @param ledgerSize the entries in this directory's ledger; 0 if it has none
   */
  record Manifest(
      int version,
      String host,
      String runId,
      long startEpochSecond,
      long ledgerSize,
      HostRecord record) {}

  void writeManifest(Manifest manifest) {
    MAPPER.writeValue(directory.resolve("host.json"), manifest);
  }

  Manifest readManifest() {
    Path file = directory.resolve("host.json");
    try {
      Manifest manifest = MAPPER.readValue(file, Manifest.class);
      if (manifest.version < 1 || manifest.version > VERSION) {
        throw new InputException(
            "%s has version=%d, expected 1 to %d".formatted(file, manifest.version, VERSION));
      }
      return manifest;
    } catch (JacksonException exception) {
      throw new InputException(
          "%s is missing or damaged, expected the output of 'kestrel bench-host': %s"
              .formatted(file, exception.getOriginalMessage()),
          exception);
    }
  }

  void writeOutcomes(SubmissionTable table) throws IOException {
    try (DataOutputStream output = createOutput(getOutcomesFile(table))) {
      for (int row = 0; row < table.getRowCount(); row++) {
        output.writeByte(table.getStatus(row).ordinal());
        output.writeLong(table.getCompletedMicros(row));
        output.writeLong(table.getPosition(row));
        output.writeByte(table.getResult(row).ordinal());
      }
    }
  }

  /** Fills in the outcomes of a freshly planned {@code table}. */
  void readOutcomes(SubmissionTable table) throws IOException {
    List<Status> statuses = List.of(Status.values());
    List<ResultCode> results = List.of(ResultCode.values());
    try (DataInputStream input = openInput(getOutcomesFile(table))) {
      for (int row = 0; row < table.getRowCount(); row++) {
        table.recordReceipt(
            row,
            statuses.get(input.readByte()),
            input.readLong(),
            input.readLong(),
            results.get(input.readByte()));
      }
    }
  }

  /** Hard-links the entries of a stopped replica, so that a long ledger needs no second copy. */
  void linkLedger(StoppedLedger ledger) {
    FileStorage.linkEntries(ledger.dataDirectory(), getLedgerDirectory());
  }

  long scanLedger(EntryVisitor visitor) {
    return FileStorage.scanEntries(getLedgerDirectory(), visitor);
  }

  private Path getLedgerDirectory() {
    return directory.resolve("ledger");
  }

  private Path getOutcomesFile(SubmissionTable table) {
    return directory.resolve("outcomes-" + table.getRegion() + ".bin");
  }

  private static DataOutputStream createOutput(Path file) throws IOException {
    return new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(file)));
  }

  private static DataInputStream openInput(Path file) throws IOException {
    return new DataInputStream(new BufferedInputStream(Files.newInputStream(file)));
  }
}
