package io.kestrel.storage;

import static java.util.Objects.requireNonNull;

import io.kestrel.core.execution.snapshot.Snapshot;
import io.kestrel.core.store.ArchiveUnavailableException;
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
import io.kestrel.protocol.genesis.Recovery;
import io.kestrel.protocol.merkle.MerkleFrontier;
import io.kestrel.storage.archive.ArchiveScanner;
import io.kestrel.storage.disk.BadSectorDirectory;
import io.kestrel.storage.disk.ByteRangeSource;
import io.kestrel.storage.disk.Directory;
import io.kestrel.storage.disk.DiskFile;
import io.kestrel.storage.disk.FileReplacement;
import io.kestrel.storage.disk.FileSystemDirectory;
import io.kestrel.storage.disk.StorageThreads;
import io.kestrel.storage.entries.IntactBlockScanner;
import io.kestrel.storage.entries.SegmentStore;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.atomic.AtomicLong;

/** Writes a backup from an archive alone, for a network that has lost every disk and backup. */
public final class ArchiveExtraction {
  /** Holds the last segment, whose last entries lack the rest of their request. */
  static final String REMAINDER_DIRECTORY = "incomplete-request";

  /** Holds the archive's size in decimal. Each archived range is followed by its record's entry. */
  private static final String END_FILE = "archive-end";

  private static final int COPY_CHUNK_BYTES = 1 << 20;

  private final Genesis genesis;
  private final NavigableMap<Long, List<String>> namesByIndex;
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
    namesByIndex = scanner.listSegments();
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

  /** Returns whether the archive lists no segment. */
  public boolean isEmpty() {
    return namesByIndex.isEmpty();
  }

  /**
   * Writes the backup, and returns a description of each gap in the archive. The objects from the
   * first gap on become segment files beyond the backup's snapshot, for a recovery to join with
   * other sources.
   */
  public List<String> writeBackup(Path target) throws IOException {
    FileSystemDirectory root = FileSystemDirectory.create(target);
    new DataLabel(genesis.getNetworkId(), null, null).writeTo(root);
    Snapshot snapshot = writePrefix(root);
    long segmentCount = countExpectedSegments();
    Files.writeString(
        target.resolve(END_FILE), Long.toString(segmentCount << scanner.layout().segmentLevel()));
    long firstGapIndex = frontier.getSize() >>> scanner.layout().segmentLevel();
    // Without a gap, only the start of a request follows the snapshot. A disk may have its end.
    List<String> gaps =
        copyObjects(
            size >>> scanner.layout().segmentLevel(),
            root.openSubdirectory(
                namesByIndex.ceilingKey(firstGapIndex) == null
                    ? REMAINDER_DIRECTORY
                    : DirectoryStorage.ENTRIES_DIRECTORY));
    addMissingSegments(namesByIndex.lastKey() + 1, segmentCount, gaps);
    Recovery recovery = genesis.findRecovery();
    if (recovery != null
        && segmentCount << scanner.layout().segmentLevel() < recovery.prefix().size()) {
      gaps.add(
          "it ends before the %d entries of the network's recovery, which the output of 'kestrel recover prepare' has in ledger/"
              .formatted(recovery.prefix().size()));
    }
    new FileSnapshotStore(root.openSubdirectory(DirectoryStorage.SNAPSHOTS_DIRECTORY))
        .write(snapshot.sequence(), snapshot.toBytes());
    return gaps;
  }

  private long countExpectedSegments() {
    return Math.max(namesByIndex.lastKey() + 1, scanner.countCatalogedSegments());
  }

  /** Returns 0 unless {@code directory} is the output of an extraction. */
  static long readArchiveEnd(Path directory) {
    byte[] bytes = new BadSectorDirectory(new FileSystemDirectory(directory)).readFile(END_FILE);
    String text = bytes == null ? "" : new String(bytes, StandardCharsets.US_ASCII);
    return text.matches("[0-9]{1,18}") ? Long.parseLong(text) : 0;
  }

  private static void addMissingSegments(long firstIndex, long endIndex, List<String> gaps) {
    if (endIndex > firstIndex) {
      gaps.add(
          "segment-%d%s is missing"
              .formatted(
                  firstIndex, endIndex > firstIndex + 1 ? " to segment-" + (endIndex - 1) : ""));
    }
  }

  private List<String> copyObjects(long firstIndex, Directory entries) {
    List<String> gaps = new ArrayList<>();
    long expectedIndex = firstIndex;
    for (long index : namesByIndex.tailMap(firstIndex).keySet()) {
      addMissingSegments(expectedIndex, index, gaps);
      expectedIndex = index + 1;
      List<String> names = requireNonNull(namesByIndex.get(index));
      ByteRangeSource intact = scanner.findIntactObject(index, names);
      if (intact == null) {
        gaps.add(String.join(" and ", names) + " is damaged or unreadable");
      }
      FileReplacement.replaceFile(
          entries,
          IntactBlockScanner.formatFileName(scanner.layout().getSegmentRange(index)),
          "incomplete",
          file -> {
            try {
              copyObject(intact != null ? intact : scanner.openObject(names.getFirst()), file);
            } catch (ArchiveUnavailableException | VerificationException exception) {
              // A truncated copy of a damaged object still shows that its entries existed.
              if (intact != null) {
                throw exception;
              }
            }
          });
    }
    return gaps;
  }

  private static void copyObject(ByteRangeSource object, DiskFile file) {
    long sizeBytes = object.getSize();
    for (long offset = 0; offset < sizeBytes; offset += COPY_CHUNK_BYTES) {
      byte[] chunk = object.read(offset, (int) Math.min(COPY_CHUNK_BYTES, sizeBytes - offset));
      file.write(offset, chunk, chunk.length);
    }
  }

  private Snapshot writePrefix(Directory root) {
    EntryReplayer replayer = new EntryReplayer(genesis, Ed25519.INSTANCE);
    AtomicLong timestampMillis = new AtomicLong();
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
      if (entries.getSize() < size) {
        throw new ArchiveUnavailableException(
            "the object with position=%d has become unreadable".formatted(entries.getSize()), null);
      }
      return Snapshot.createWithoutChains(
          timestampMillis.get(), entries.copyFrontier(), replayer.getLedger().captureSnapshot());
    }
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
