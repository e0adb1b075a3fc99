package io.kestrel.storage;

import io.kestrel.core.replica.OfflineExecution;
import io.kestrel.core.store.ArchiveUnavailableException;
import io.kestrel.core.store.PositionRange;
import io.kestrel.core.store.WriteAheadLog;
import io.kestrel.core.sync.snapshot.Snapshot;
import io.kestrel.core.sync.snapshot.SnapshotCertificate;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.batch.Vote;
import io.kestrel.protocol.codec.DecodeException;
import io.kestrel.protocol.crypto.Ed25519;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.file.InvalidFileException;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.merkle.MerkleFrontier;
import io.kestrel.protocol.merkle.TreeHead;
import io.kestrel.storage.disk.BadSectorDirectory;
import io.kestrel.storage.disk.Directory;
import io.kestrel.storage.disk.FileSystemDirectory;
import io.kestrel.storage.entries.SegmentCopier;
import io.kestrel.storage.entries.SegmentScanner;
import io.kestrel.storage.entries.SegmentTasks;
import io.kestrel.storage.log.LogRecovery;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A surviving data directory, backup or archive, with the entries that its log commits. It is only
 * read, and nothing in it is verified beyond checksums.
 */
public final class RecoverySource {
  private final Path directory;
  private final TreeHead snapshotHead;
  private final TreeHead head;
  private final @Nullable SnapshotCertificate certificate;
  private final List<byte[]> loggedEntries = new ArrayList<>();

  /** A voter's last commit vote, and the epoch keys that identify the voter. */
  public record StoredLock(Vote vote, Set<PublicKey> epochKeys) {}

  /**
   * Reads the newest snapshot of {@code directory}, and executes its log from there.
   *
   * @param locks of all sources; a quorum of them replaces a batch's certificate
   * @param certifiedHeads prove cuts that the log holds without the proof of their commit
   */
  public RecoverySource(
      Path directory, Genesis genesis, List<StoredLock> locks, Set<TreeHead> certifiedHeads)
      throws IOException {
    this.directory = directory;

    if (!FileStorage.isDataDirectory(directory)) {
      throw new InvalidFileException(
          directory, "holds no ledger, expected a replica's data_directory or a backup");
    }
    new DataOwnership(directory).requireNetwork(genesis.getNetworkId());
    Backup backup = FileStorage.awaitsFirstSnapshot(directory) ? null : Backup.open(directory);
    Snapshot snapshot = backup == null ? null : backup.getSnapshot();
    certificate = backup == null ? null : backup.findCertificate();
    MerkleFrontier frontier = snapshot == null ? new MerkleFrontier() : snapshot.frontier().copy();
    snapshotHead = frontier.getTreeHead();
    int committedCount = 0;
    if (FileStorage.hasLog(directory)
        && (snapshot == null || snapshot.sequence() != Snapshot.BACKUP_SEQUENCE)) {
      committedCount = executeLog(genesis, snapshot, locks);
    }
    loggedEntries.subList(0, committedCount).forEach(frontier::append);
    TreeHead committed = frontier.getTreeHead();
    for (byte[] entry : loggedEntries.subList(committedCount, loggedEntries.size())) {
      frontier.append(entry);
      committed =
          certifiedHeads.contains(frontier.getTreeHead()) ? frontier.getTreeHead() : committed;
    }
    head = committed;
  }

  /** Returns null unless {@code directory} is a disk that has voted. */
  public static @Nullable StoredLock findLock(Path directory) {
    Vote vote =
        FileStorage.hasLog(directory)
            ? OfflineExecution.findLockedVote(createLogScanner(directory))
            : null;
    return vote == null ? null : new StoredLock(vote, scanEpochKeys(directory));
  }

  private static boolean isLockedByQuorum(
      Vote vote, Configuration configuration, List<StoredLock> locks) {
    Set<PublicKey> keys =
        locks.stream()
            .filter(lock -> lock.vote().equals(vote))
            .flatMap(lock -> lock.epochKeys().stream())
            .collect(Collectors.toSet());
    return configuration.voters().stream()
            .filter(voter -> keys.contains(voter.signingKey()))
            .count()
        >= configuration.getQuorumSize();
  }

  private static Consumer<WriteAheadLog.RecordVisitor> createLogScanner(Path directory) {
    return visitor ->
        LogRecovery.scanRecords(
            openSubdirectory(directory, DirectoryStorage.LOG_DIRECTORY), visitor);
  }

  /** Fills {@link #loggedEntries}, and returns how many of them are known to be committed. */
  private int executeLog(Genesis genesis, @Nullable Snapshot snapshot, List<StoredLock> locks)
      throws IOException {
    FileSystemDirectory proofDirectory =
        new FileSystemDirectory(Files.createTempDirectory("kestrel-recover-"));
    try (FileProofStore proofs = new FileProofStore(proofDirectory)) {
      OfflineExecution execution =
          new OfflineExecution(
              genesis,
              Ed25519.INSTANCE,
              snapshot,
              createLogScanner(directory),
              proofs,
              (buffer, offset, length) ->
                  loggedEntries.add(Arrays.copyOfRange(buffer, offset, offset + length)));
      for (StoredLock lock : locks) {
        execution.executeProposal(
            lock.vote(), voters -> isLockedByQuorum(lock.vote(), voters, locks));
      }
      int committedCount = loggedEntries.size();
      locks.forEach(lock -> execution.executeProposal(lock.vote(), _ -> true));
      execution.executeAcceptedCuts();
      return committedCount;
    } finally {
      proofDirectory.listFiles("").forEach(proofDirectory::delete);
      Files.delete(proofDirectory.path());
    }
  }

  public String getName() {
    return directory.toString();
  }

  public boolean hasDamagedLog() {
    return FileStorage.hasLog(directory)
        && !LogRecovery.scanRecords(
            openSubdirectory(directory, DirectoryStorage.LOG_DIRECTORY), (_, _) -> {});
  }

  public @Nullable SnapshotCertificate findCertificate() {
    return certificate;
  }

  public TreeHead getSnapshotHead() {
    return snapshotHead;
  }

  /** Returns the head after the last cut that the log commits. */
  public TreeHead getHead() {
    return head;
  }

  /** Returns the epoch keys whose private keys the directory holds. They identify its voter. */
  public Set<PublicKey> readEpochKeys() {
    return scanEpochKeys(directory);
  }

  static Set<PublicKey> scanEpochKeys(Path directory) {
    return Files.isDirectory(directory.resolve(DirectoryStorage.EPOCH_KEYS_DIRECTORY))
        ? FileEpochKeyStore.scanPublicKeys(
            openSubdirectory(directory, DirectoryStorage.EPOCH_KEYS_DIRECTORY), Ed25519.INSTANCE)
        : Set.of();
  }

  /**
   * Reads each segment from the first of {@code sources} that has it intact. The first source has
   * all positions, and the caller compares the entries with its roots.
   */
  public static SegmentScanner.RangeScanner combineEntries(List<RecoverySource> sources) {
    List<SegmentScanner.RangeScanner> scanners =
        sources.stream().map(RecoverySource::openEntries).toList();
    return (range, visitor) -> {
      for (PositionRange segment : SegmentTasks.splitRange(range)) {
        long position = segment.start();
        for (byte[] entry : readSegment(sources, scanners, segment)) {
          visitor.visitEntry(position++, entry);
        }
      }
    };
  }

  private static List<byte[]> readSegment(
      List<RecoverySource> sources,
      List<SegmentScanner.RangeScanner> scanners,
      PositionRange segment) {
    List<byte[]> entries = new ArrayList<>();
    String archiveProblem = "";
    for (int index = 0; index < sources.size(); index++) {
      long start = segment.start() + entries.size();
      long end = Math.min(segment.end(), sources.get(index).head.size());
      try {
        if (start < end) {
          scanners
              .get(index)
              .scanRange(new PositionRange(start, end), (_, entry) -> entries.add(entry));
        }
      } catch (ArchiveUnavailableException exception) {
        archiveProblem = "; " + exception.getMessage();
      } catch (DecodeException | VerificationException | UncheckedIOException _) {
        // The next source continues after the intact entries.
      }
    }
    if (segment.start() + entries.size() < segment.end()) {
      throw new VerificationException(
          "no source has an intact entry at position=%d; add a disk or a backup that has it%s"
              .formatted(segment.start() + entries.size(), archiveProblem));
    }
    return entries;
  }

  /** Returns the entries below the head: the stored ones, and then those of the log. */
  public SegmentScanner.RangeScanner openEntries() {
    SegmentScanner.RangeScanner stored =
        SegmentScanner.createRangeScanner(FileStorage.openEntries(directory));
    long storedSize = snapshotHead.size();
    return (range, visitor) -> {
      if (range.start() < storedSize) {
        stored.scanRange(
            new PositionRange(range.start(), Math.min(range.end(), storedSize)), visitor);
      }
      for (long position = Math.max(range.start(), storedSize);
          position < range.end();
          position++) {
        visitor.visitEntry(position, loggedEntries.get(Math.toIntExact(position - storedSize)));
      }
    };
  }

  /**
   * Writes the entries below {@code snapshot}, and then that, as a backup in the absent {@code
   * target}.
   */
  public static void copyPrefix(
      SegmentScanner.RangeScanner entries, Snapshot snapshot, Path target, LongConsumer onProgress)
      throws IOException {
    FileSystemDirectory root = FileSystemDirectory.create(target);
    try (SegmentCopier copier =
        new SegmentCopier(entries, root.openSubdirectory(DirectoryStorage.ENTRIES_DIRECTORY))) {
      copier.copyEntries(new MerkleFrontier(), snapshot.frontier().getTreeHead(), onProgress);
      copier.publishFiles();
    } catch (DecodeException | VerificationException exception) {
      throw new IOException("a source has changed since its audit", exception);
    }
    new FileSnapshotStore(root.openSubdirectory(DirectoryStorage.SNAPSHOTS_DIRECTORY))
        .write(snapshot.sequence(), snapshot.toBytes());
  }

  static Directory openSubdirectory(Path directory, String subdirectory) {
    return new BadSectorDirectory(new FileSystemDirectory(directory.resolve(subdirectory)));
  }
}
