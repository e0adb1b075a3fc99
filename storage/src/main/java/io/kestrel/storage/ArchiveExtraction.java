package io.kestrel.storage;

import io.kestrel.core.sync.snapshot.Snapshot;
import io.kestrel.ledger.EntryReplayer;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.command.HistoryStatement;
import io.kestrel.protocol.command.Operation;
import io.kestrel.protocol.command.ReplicaOperation;
import io.kestrel.protocol.crypto.Ed25519;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.entry.CommandEntry;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.merkle.MerkleFrontier;
import io.kestrel.storage.archive.ArchiveScanner;
import io.kestrel.storage.disk.FileSystemDirectory;
import io.kestrel.storage.disk.StorageThreads;
import io.kestrel.storage.entries.SegmentStore;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;

/** Writes a backup from an archive alone, for a network that has lost every disk and backup. */
public final class ArchiveExtraction {
  private final Genesis genesis;
  private final ArchiveScanner scanner;
  private final MerkleFrontier frontier = new MerkleFrontier();
  private final Map<Long, Hash> rootsBySize = new HashMap<>();
  private long size;
  private long certifiedSize;

  /**
   * Replays the archive, and throws {@link VerificationException} if it contradicts its own
   * records.
   */
  public ArchiveExtraction(Genesis genesis, ArchiveScanner scanner) {
    this.genesis = genesis;
    this.scanner = scanner;
    EntryReplayer replayer = new EntryReplayer(genesis, Ed25519.INSTANCE);
    scanner.scanEntries(
        bytes -> {
          if (replayer.replayEntry(bytes) instanceof CommandEntry entry
              && entry.result() == ResultCode.OK) {
            entry.getCommand().operations().forEach(this::checkRecord);
          }
          frontier.append(bytes);
          if (Long.numberOfTrailingZeros(frontier.getSize()) >= scanner.layout().segmentLevel()) {
            rootsBySize.put(frontier.getSize(), frontier.getRoot());
          }
          size = replayer.isInsideRequest() ? size : frontier.getSize();
        });
  }

  /** Returns the number of entries up to the archive's last whole request. */
  public long getSize() {
    return size;
  }

  /** Returns the largest size whose root f + 1 voters have signed in an archived record. */
  public long getCertifiedSize() {
    return certifiedSize;
  }

  public void writeBackup(Path target) {
    FileSystemDirectory root = FileSystemDirectory.create(target);
    new DataLabel(genesis.getNetworkId(), null, null).writeTo(root);
    EntryReplayer replayer = new EntryReplayer(genesis, Ed25519.INSTANCE);
    AtomicLong timestampMillis = new AtomicLong();
    Snapshot snapshot;
    try (SegmentStore entries =
        new SegmentStore(
            root.openSubdirectory(DirectoryStorage.ENTRIES_DIRECTORY),
            scanner.layout(),
            StorageSettings.DEFAULT.recentEntryBytes(),
            new StorageThreads(_ -> Runnable::run, Runnable::run))) {
      entries.reset(new MerkleFrontier());
      scanner.scanEntries(
          bytes -> {
            if (entries.getSize() < size) {
              timestampMillis.set(replayer.replayEntry(bytes).origin().timestampMillis());
              entries.append(bytes, 0, bytes.length);
            }
          });
      snapshot =
          Snapshot.createWithoutChains(
              timestampMillis.get(),
              entries.copyFrontier(),
              replayer.getLedger().captureSnapshot());
    }
    new FileSnapshotStore(root.openSubdirectory(DirectoryStorage.SNAPSHOTS_DIRECTORY))
        .write(snapshot.sequence(), snapshot.toBytes());
  }

  /** The replay has verified the record's signatures. */
  private void checkRecord(Operation operation) {
    if (operation instanceof ReplicaOperation.CertifyHistory(HistoryStatement statement, _)) {
      long end = statement.range().end();
      if (!statement.root().equals(rootsBySize.get(end))) {
        throw new VerificationException(
            "its first %d entries lack the certified root=%s".formatted(end, statement.root()));
      }
      certifiedSize = Math.max(certifiedSize, end);
    }
  }
}
