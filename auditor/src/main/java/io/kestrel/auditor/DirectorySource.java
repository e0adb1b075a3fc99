package io.kestrel.auditor;

import io.kestrel.core.store.PositionRange;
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
import java.util.function.Consumer;

/**
 * The segment files of a data directory or a backup. A byte that fails its checksum is a finding.
 *
 * @param snapshotHead of the newest snapshot, whose entries were durable before the snapshot was
 * @param maxSize the entries from here on belong to an unfinished extension of a backup
 */
record DirectorySource(Genesis genesis, Path dataDirectory, TreeHead snapshotHead, long maxSize)
    implements LedgerSource {
  /**
   * Opens a directory.
   *
   * @throws AuditFailure if the snapshot is lost, since nothing else shows a truncation
   */
  static DirectorySource open(Genesis genesis, Path dataDirectory) {
    try {
      return open(genesis, Backup.open(dataDirectory));
    } catch (IOException exception) {
      throw new AuditFailure(new Finding(0, String.valueOf(exception.getMessage())));
    }
  }

  static DirectorySource open(Genesis genesis, Backup backup) {
    TreeHead head = backup.getSnapshot().frontier().getTreeHead();
    return new DirectorySource(
        genesis,
        backup.getDirectory(),
        head,
        backup.hasUnfinishedWrite() ? head.size() : Long.MAX_VALUE);
  }

  @Override
  public Genesis getGenesis() {
    return genesis;
  }

  @Override
  public List<TreeHead> listCheckpoints() {
    return List.of();
  }

  @Override
  public List<TreeHead> listUncertifiedPrefixes() {
    return List.of(snapshotHead);
  }

  @Override
  public long estimateSize() {
    return FileStorage.estimateEntryCount(dataDirectory);
  }

  /** Visits the stored entries of {@code range}, and returns their end. */
  long scanEntries(PositionRange range, SegmentScanner.EntryVisitor visitor) {
    if (!FileStorage.hasLog(dataDirectory)) {
      long end = Math.clamp(maxSize, range.start(), range.end());
      return FileStorage.scanEntries(dataDirectory, new PositionRange(range.start(), end), visitor);
    }
    if (range.end() < Long.MAX_VALUE) {
      return FileStorage.scanEntries(dataDirectory, range, visitor);
    }
    // The filter must see the start of each request above the snapshot.
    CrashTailFilter filter = new CrashTailFilter(snapshotHead.size(), range.start(), visitor);
    PositionRange scanned =
        new PositionRange(Math.min(range.start(), snapshotHead.size()), range.end());
    return FileStorage.scanEntries(dataDirectory, scanned, filter) - filter.getWithheldCount();
  }

  @Override
  public void readEntries(PositionRange range, Consumer<byte[]> output) {
    SegmentScanner.EntryVisitor visitor =
        new SegmentScanner.EntryVisitor() {
          @Override
          public void visitEntry(long position, byte[] entry) {
            output.accept(entry);
          }

          @Override
          public boolean verifiesDerivedData() {
            return true;
          }

          @Override
          public void visitUnreadableBytes(String fileName, long position, long byteCount) {
            throw new VerificationException(
                "the last %d bytes of %s fail their checksum: the file is damaged, or a write was in progress"
                    .formatted(byteCount, fileName));
          }
        };
    try {
      var _ = scanEntries(range, visitor);
    } catch (UncheckedIOException | DecodeException | VerificationException exception) {
      throw new DamageException(exception);
    }
  }
}
