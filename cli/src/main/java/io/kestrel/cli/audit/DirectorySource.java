package io.kestrel.cli.audit;

import io.kestrel.cli.common.ProgressBar;
import io.kestrel.protocol.codec.DecodeException;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.merkle.TreeHead;
import io.kestrel.storage.Backup;
import io.kestrel.storage.FileStorage;
import io.kestrel.storage.entries.SegmentScanner;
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
   * Returns the newest snapshot's head, if any. Its entries were durable before the snapshot was.
   */
  List<TreeHead> listSnapshotHeads() {
    Backup newest = Backup.find(dataDirectory);
    return newest == null ? List.of() : List.of(newest.getSnapshot().frontier().getTreeHead());
  }

  @Override
  public void readEntries(LedgerAuditor auditor, ProgressBar progress) {
    listSnapshotHeads().forEach(auditor::expectPrefix);
    long estimatedCount = FileStorage.estimateEntryCount(dataDirectory);
    SegmentScanner.EntryVisitor visitor =
        new SegmentScanner.EntryVisitor() {
          @Override
          public void visitEntry(long position, byte[] entry) {
            auditor.addEntry(entry);
            progress.update(position, Math.max(position, estimatedCount));
          }

          @Override
          public void visitUnreadableBytes(String fileName, long position, long byteCount) {
            throw auditor.createFailure(
                "the last %d bytes of %s fail their checksum: the file is damaged, or a write was in progress"
                    .formatted(byteCount, fileName));
          }
        };
    try {
      FileStorage.scanEntries(dataDirectory, visitor);
    } catch (UncheckedIOException | DecodeException exception) {
      throw auditor.createFailure(String.valueOf(exception.getMessage()));
    }
  }
}
