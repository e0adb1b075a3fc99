package io.kestrel.storage;

import io.kestrel.core.execution.snapshot.Snapshot;
import io.kestrel.core.execution.snapshot.SnapshotCertificate;
import io.kestrel.core.replica.OfflineExecution;
import io.kestrel.core.store.PositionRange;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.batch.Vote;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.DecodeException;
import io.kestrel.protocol.crypto.Ed25519;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.file.InvalidFileException;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.merkle.MerkleFrontier;
import io.kestrel.protocol.merkle.TreeHead;
import io.kestrel.protocol.receipt.Certified;
import io.kestrel.protocol.receipt.Checkpoint;
import io.kestrel.storage.disk.BadSectorDirectory;
import io.kestrel.storage.disk.Directory;
import io.kestrel.storage.disk.FileSystemDirectory;
import io.kestrel.storage.entries.IntactBlockScanner;
import io.kestrel.storage.entries.SegmentCopier;
import io.kestrel.storage.entries.SegmentScanner;
import io.kestrel.storage.log.LogRecovery;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A surviving data directory, backup or archive, with the entries that its log commits or its
 * segment files hold. It is only read, and nothing in it is verified beyond checksums.
 */
public final class RecoverySource {
  private final Path directory;
  private final Genesis genesis;
  private final long snapshotSequence;
  private final TreeHead snapshotHead;
  private final TreeHead head;
  private final @Nullable SnapshotCertificate certificate;
  private final List<SurvivingEntries.Copy> copies = new ArrayList<>();
  private final List<SurvivingEntries.Copy> droppedCopies = new ArrayList<>();
  private final List<SurvivingEntries.Copy> quarantinedCopies = new ArrayList<>();
  private final List<ArchivedEntries.Reference> archives;
  private final ExecutedLog log;
  private final long storedEnd;
  private final boolean hasDamagedLog;
  private final List<String> damagedFiles = new ArrayList<>();
  private final List<Certified<Checkpoint>> laterCheckpoints = new ArrayList<>();
  private @Nullable List<ExecutedLog> earlierLogs;

  /** A voter's last commit vote, and the epoch keys that identify the voter. */
  public record StoredLock(Vote vote, Set<PublicKey> epochKeys) {}

  /**
   * Reads the newest intact snapshot of {@code directory}, executes its log from there, and
   * continues with its stored entries.
   *
   * @param locks of all sources; a quorum of them replaces a batch's certificate
   * @param certifiedHeads prove cuts that the log holds without the proof of their commit
   */
  public RecoverySource(
      Path directory,
      Genesis genesis,
      List<StoredLock> locks,
      Set<TreeHead> certifiedHeads,
      LoggedEntryPool pool)
      throws IOException {
    this.directory = directory;
    this.genesis = genesis;
    if (!FileStorage.isDataDirectory(directory) && !FileStorage.hasLog(directory)) {
      throw new InvalidFileException(
          directory, "holds no ledger, expected a replica's data_directory or a backup");
    }
    new DataOwnership(directory).requireNetwork(genesis.getNetworkId());
    Snapshot snapshot = readSnapshot();
    snapshotSequence = snapshot == null ? -1 : snapshot.sequence();
    snapshotHead = (snapshot == null ? new MerkleFrontier() : snapshot.frontier()).getTreeHead();
    certificate = readCertificates();
    archives =
        snapshot == null
            ? List.of()
            : ArchivedEntries.listReferences(snapshot.ledgerState(), directory);
    log =
        ExecutedLog.executeLog(directory, genesis, snapshot, locks, certifiedHeads)
            .internEntries(pool);
    hasDamagedLog =
        !LogRecovery.isComplete(
            new BadSectorDirectory(new FileSystemDirectory(directory)),
            FileStorage.hasLog(directory)
                ? openSubdirectory(directory, DirectoryStorage.LOG_DIRECTORY)
                : null);
    copies.add(log);
    long ownEnd = 0;
    long quarantinedEnd = 0;
    if (FileStorage.isDataDirectory(directory)) {
      Directory entries = openSubdirectory(directory, DirectoryStorage.ENTRIES_DIRECTORY);
      IntactBlockScanner blocks = new IntactBlockScanner(entries);
      copies.add(blocks::visitEntries);
      ownEnd = blocks.findEnd();
      droppedCopies.add(
          new IntactBlockScanner(new BadSectorDirectory(FileStorage.openEntries(directory)))
              ::visitEntries);
      IntactBlockScanner quarantined = IntactBlockScanner.createForQuarantinedFiles(entries);
      quarantinedCopies.add(quarantined::visitEntries);
      quarantinedEnd = quarantined.findEnd();
    }
    storedEnd = Math.max(ownEnd, quarantinedEnd);
    if (Files.isDirectory(directory.resolve(ArchiveExtraction.REMAINDER_DIRECTORY))) {
      copies.add(
          new IntactBlockScanner(openSubdirectory(directory, ArchiveExtraction.REMAINDER_DIRECTORY))
              ::visitEntries);
    }
    head = new SurvivingEntries(listCopies()).extendHead(genesis, snapshot, log.head(), ownEnd);
  }

  /** Returns null unless {@code directory} is a disk that has voted. */
  public static @Nullable StoredLock findLock(Path directory) {
    Vote vote =
        FileStorage.hasLog(directory)
            ? OfflineExecution.findLockedVote(ExecutedLog.createLogScanner(directory))
            : null;
    return vote == null ? null : new StoredLock(vote, scanEpochKeys(directory));
  }

  /** Returns the newest intact snapshot, or null. It is not kept, since it can be large. */
  @Nullable Snapshot readSnapshot() {
    Backup backup = Backup.find(directory);
    return backup == null ? null : backup.getSnapshot();
  }

  /** Returns the certificate of the snapshot in use, and records the files after that snapshot. */
  private @Nullable SnapshotCertificate readCertificates() {
    FileSnapshotStore snapshots = findSnapshots(directory);
    if (snapshots == null) {
      return null;
    }
    snapshots.listSequences().stream()
        .filter(sequence -> sequence > snapshotSequence)
        .forEach(sequence -> addDamagedFile(FileSnapshotStore.getFileName(sequence)));
    SnapshotCertificate own = null;
    for (long sequence : snapshots.listCertifiedSequences()) {
      ByteReader body = sequence < snapshotSequence ? null : snapshots.readCertificate(sequence);
      if (body != null && sequence == snapshotSequence) {
        own = SnapshotCertificate.decode(body);
      } else if (body != null) {
        laterCheckpoints.add(SnapshotCertificate.decode(body).checkpoint());
      } else if (sequence >= snapshotSequence) {
        addDamagedFile(FileSnapshotStore.getCertificateName(sequence));
      }
    }
    return own;
  }

  private void addDamagedFile(String name) {
    damagedFiles.add(directory.resolve(DirectoryStorage.SNAPSHOTS_DIRECTORY, name).toString());
  }

  static @Nullable FileSnapshotStore findSnapshots(Path directory) {
    return Files.isDirectory(directory.resolve(DirectoryStorage.SNAPSHOTS_DIRECTORY))
        ? new FileSnapshotStore(openSubdirectory(directory, DirectoryStorage.SNAPSHOTS_DIRECTORY))
        : null;
  }

  public String getName() {
    return directory.toString();
  }

  Path getDirectory() {
    return directory;
  }

  /** Returns whether the log lacks records that were synced, or does not continue the snapshot. */
  public boolean hasDamagedLog() {
    return hasDamagedLog || log.hasGap();
  }

  /** Returns whether the directory has a log with every record that was synced. */
  boolean hasIntactLog() {
    return !hasDamagedLog && FileStorage.hasLog(directory);
  }

  /** Returns the snapshots and certificates that would be in use if they were intact. */
  public List<String> listDamagedFiles() {
    return damagedFiles;
  }

  /** Returns the unverified checkpoints of newer snapshots, which are damaged or missing. */
  public List<Certified<Checkpoint>> listLaterCheckpoints() {
    return laterCheckpoints;
  }

  public @Nullable SnapshotCertificate findCertificate() {
    return certificate;
  }

  long getSnapshotSequence() {
    return snapshotSequence;
  }

  public TreeHead getSnapshotHead() {
    return snapshotHead;
  }

  /** Returns the head after the last whole request that the log commits or the files hold. */
  public TreeHead getHead() {
    return head;
  }

  /** Returns the largest size that the segment files show, which damage can put beyond the head. */
  public long getStoredEnd() {
    return storedEnd;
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

  /** Returns the entries below the head that the directory itself has. */
  public SegmentScanner.RangeScanner openEntries() {
    return new SurvivingEntries(listCopies());
  }

  ExecutedLog getLog() {
    return log;
  }

  /** Returns where the archive that this source was extracted from ends, or 0. */
  public long readArchiveEnd() {
    return ArchiveExtraction.readArchiveEnd(directory);
  }

  List<SurvivingEntries.Copy> listCopies() {
    return copies;
  }

  /** These read a dropped segment from an archive, and prefer an object with the stored root. */
  List<SurvivingEntries.Copy> listDroppedCopies() {
    return droppedCopies;
  }

  /** A diverged execution may have written these, so the source does not vouch for them. */
  List<SurvivingEntries.Copy> listQuarantinedCopies() {
    return quarantinedCopies;
  }

  List<ArchivedEntries.Reference> listArchives() {
    return archives;
  }

  /** Visits the entries of {@code range} that the log has before the newest snapshot. */
  synchronized void visitEarlierLoggedEntries(
      PositionRange range, SegmentScanner.EntryVisitor visitor) {
    if (earlierLogs == null) {
      earlierLogs = new ArrayList<>();
      FileSnapshotStore snapshots = findSnapshots(directory);
      if (snapshots != null && FileStorage.hasLog(directory)) {
        earlierLogs.add(ExecutedLog.executeLog(directory, genesis, null, List.of(), Set.of()));
        for (long sequence : snapshots.listSequences()) {
          byte[] bytes = sequence < snapshotSequence ? snapshots.read(sequence) : null;
          if (bytes != null) {
            earlierLogs.add(
                ExecutedLog.executeLog(
                    directory, genesis, Snapshot.fromBytes(bytes), List.of(), Set.of()));
          }
        }
      }
    }
    earlierLogs.forEach(earlier -> earlier.visitEntries(range, visitor));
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
