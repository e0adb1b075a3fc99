package io.kestrel.auditor;

import io.kestrel.command.ProgressBar;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.codec.DecodeException;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.merkle.TreeHead;
import io.kestrel.storage.Backup;
import io.kestrel.storage.FileStorage;
import io.kestrel.storage.entries.SegmentScanner;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;

/**
 * The segment files of a data directory or a backup. A byte that fails its checksum is a finding.
 */
record DirectorySource(Genesis genesis, Path dataDirectory) implements LedgerSource {
  @Override
  public Genesis getGenesis() {
    return genesis;
  }

  @Override
  public List<TreeHead> listCheckpoints() {
    return List.of();
  }

  /**
   * Returns the newest snapshot's head, whose entries were durable before the snapshot was.
   *
   * @throws AuditFailure if the snapshot is lost, since nothing else shows a truncation
   */
  TreeHead getSnapshotHead() {

    try {
      return Backup.open(dataDirectory).getSnapshot().frontier().getTreeHead();
    } catch (IOException exception) {
      throw new AuditFailure(new Finding(0, String.valueOf(exception.getMessage())));
    }
  }

  /** Visits the entries and returns their count, given the result of {@link #getSnapshotHead}. */
  long scanEntries(TreeHead snapshotHead, SegmentScanner.EntryVisitor visitor) {
    if (!FileStorage.hasLog(dataDirectory)) {
      return FileStorage.scanEntries(dataDirectory, visitor);
    }
    CrashTailFilter filter = new CrashTailFilter(snapshotHead.size(), visitor);
    return FileStorage.scanEntries(dataDirectory, filter) - filter.getWithheldCount();
  }

  @Override
  public void readEntries(LedgerAuditor auditor, ProgressBar progress) {
    TreeHead snapshotHead = getSnapshotHead();
    auditor.expectPrefix(snapshotHead);
    long estimatedCount = FileStorage.estimateEntryCount(dataDirectory);
    SegmentScanner.EntryVisitor visitor =
        new SegmentScanner.EntryVisitor() {
          @Override
          public void visitEntry(long position, byte[] entry) {
            auditor.addEntry(entry);
            progress.update(position, Math.max(position, estimatedCount));
          }

          @Override
          public boolean verifiesDerivedData() {
            return true;
          }

          @Override
          public void visitUnreadableBytes(String fileName, long position, long byteCount) {
            throw auditor.createFailure(
                "the last %d bytes of %s fail their checksum: the file is damaged, or a write was in progress"
                    .formatted(byteCount, fileName));
          }
        };
    try {
      var _ = scanEntries(snapshotHead, visitor);
    } catch (UncheckedIOException | DecodeException | VerificationException exception) {
      throw auditor.createFailure(String.valueOf(exception.getMessage()));
    }
  }
}
