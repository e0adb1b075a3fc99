package io.kestrel.cli.recovery;

import io.kestrel.auditor.Finding;
import io.kestrel.command.Table;
import io.kestrel.core.execution.snapshot.Snapshot;
import io.kestrel.ledger.ClusterState;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.storage.entries.SegmentScanner;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the surviving sources hold.
 *
 * @param entries those of the longest source, which are audited from {@code firstReplayedPosition}
 *     on
 * @param longest the ledger after those entries
 * @param proved the longest prefix for which f + 1 voters of one region vouch, or null
 * @param afterGap the newest, unverified snapshot if {@code longest} ends at a gap, or null
 * @param lossEvidence what shows, or may hide, entries after those of {@code longest}
 */
record Inspection(
    List<SourceRow> sources,
    SegmentScanner.RangeScanner entries,
    Snapshot longest,
    @Nullable Snapshot proved,
    @Nullable Snapshot afterGap,
    long firstReplayedPosition,
    List<ReceiptRow> receipts,
    List<String> damagedLogs,
    List<String> damagedFiles,
    List<String> lossEvidence,
    List<Finding> keyFindings,
    VoidEntries voidEntries) {
  /** {@code voter} is null for a backup, and for a disk without a current voter's epoch key. */
  record SourceRow(
      String source,
      @Nullable String region,
      @Nullable String voter,
      long snapshotSize,
      long size) {}

  /** A receipt whose entries end before {@code endPosition}, with its checkpoint's size. */
  record ReceiptRow(Path file, long endPosition, long certifiedSize) {}

  /** The output of a command that keeps {@code size} entries. */
  record Report(
      List<SourceRow> sources,
      long size,
      Hash root,
      String lastEntryTime,
      long provedSize,
      long firstReplayedPosition,
      long survivingSize,
      List<String> regionsWithoutDisk,
      List<Path> lostReceipts,
      List<String> damagedLogs,
      List<String> damagedFiles,
      List<String> lossEvidence,
      List<Finding> keyFindings,
      List<VoidEntries.Row> voidEntries) {
    String formatText() {
      Table table = new Table("SOURCE", "VOTER", "SNAPSHOT SIZE", "SIZE WITH LOG");
      sources.forEach(
          row ->
              table.addRow(
                  row.source(),
                  Objects.requireNonNullElse(row.voter(), "-"),
                  row.snapshotSize(),
                  row.size()));
      StringBuilder text = new StringBuilder(table.toString().stripTrailing());
      text.append("\n\nProved: the first %d entries.".formatted(provedSize));
      if (firstReplayedPosition > 0) {
        text.append(
            "\nReplayed from position %d, on whose state f + 1 voters agree."
                .formatted(firstReplayedPosition));
      }
      if (survivingSize > provedSize) {
        text.append(
            "\nUnproved: %d further entries pass the audit, but fewer than f + 1 voters of a region vouch for them."
                .formatted(survivingSize - provedSize));
      }
      text.append(
          "\nLost: any entry from position %d on. The one before it is of %s."
              .formatted(size, lastEntryTime));
      if (!regionsWithoutDisk.isEmpty()) {
        text.append(
            "\nA disk of %s may hold more.".formatted(String.join(" or ", regionsWithoutDisk)));
      }
      Stream.of(
              damagedFiles.stream().map(file -> file + " is damaged, and was not used"),
              damagedLogs.stream().map(Inspection::describeDamagedLog),
              lossEvidence.stream(),
              keyFindings.stream().map(Finding::formatWarning))
          .flatMap(warnings -> warnings)
          .distinct()
          .forEach(warning -> text.append("\nWarning: ").append(warning).append('.'));
      lostReceipts.forEach(file -> text.append("\nLost receipt: ").append(file));
      voidEntries.forEach(
          row ->
              text.append(
                  "\nVoid, to be repeated: %s, at position %d"
                      .formatted(row.description(), row.position())));
      return text.toString();
    }
  }

  static String describeDamagedLog(String sourceName) {
    return "the log of %s is damaged, so it may have held further entries".formatted(sourceName);
  }

  long getProvedSize() {
    return proved == null ? 0 : proved.frontier().getSize();
  }

  Report createReport(Snapshot kept) {
    long size = kept.frontier().getSize();
    return new Report(
        sources,
        size,
        kept.frontier().getRoot(),
        Instant.ofEpochMilli(kept.timestampMillis()).toString(),
        getProvedSize(),
        firstReplayedPosition,
        longest.frontier().getSize(),
        longest.ledgerState().getClusters().stream()
            .filter(ClusterState::isListed)
            .map(ClusterState::getName)
            .filter(name -> sources.stream().noneMatch(row -> name.equals(row.region())))
            .toList(),
        receipts.stream()
            .filter(receipt -> receipt.endPosition() > size)
            .map(ReceiptRow::file)
            .toList(),
        damagedLogs,
        damagedFiles,
        lossEvidence,
        keyFindings,
        voidEntries.listRows(size));
  }
}
