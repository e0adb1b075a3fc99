package io.kestrel.storage;

import io.kestrel.core.replica.OfflineExecution;
import io.kestrel.core.sync.snapshot.Snapshot;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.crypto.Ed25519;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.file.InvalidFileException;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.merkle.MerkleFrontier;
import io.kestrel.protocol.merkle.TreeHead;
import io.kestrel.storage.disk.BadSectorDirectory;
import io.kestrel.storage.disk.Directory;
import io.kestrel.storage.disk.FileSystemDirectory;
import io.kestrel.storage.disk.StorageThreads;
import io.kestrel.storage.entries.SegmentStore;
import io.kestrel.storage.log.LogRecovery;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A surviving data directory or backup, with the entries that its log commits. It is only read, and
 * nothing in it is verified beyond checksums.
 */
public final class RecoverySource {
  private final Path directory;
  private final TreeHead snapshotHead;
  private final TreeHead head;
  private final List<byte[]> loggedEntries = new ArrayList<>();

  /** Reads the newest snapshot of {@code directory}, and executes its log from there. */
  public RecoverySource(Path directory, Genesis genesis) throws IOException {
    this.directory = directory;
    if (!FileStorage.isDataDirectory(directory)) {
      throw new InvalidFileException(
          directory, "holds no ledger, expected a replica's data_directory or a backup");
    }
    new DataOwnership(directory).requireNetwork(genesis.getNetworkId());
    Snapshot snapshot =
        FileStorage.awaitsFirstSnapshot(directory) ? null : Backup.open(directory).getSnapshot();
    MerkleFrontier frontier = snapshot == null ? new MerkleFrontier() : snapshot.frontier().copy();
    snapshotHead = frontier.getTreeHead();
    if (FileStorage.hasLog(directory)
        && (snapshot == null || snapshot.sequence() != Snapshot.BACKUP_SEQUENCE)) {
      executeLog(genesis, snapshot);
    }
    loggedEntries.forEach(frontier::append);
    head = frontier.getTreeHead();
  }

  private void executeLog(Genesis genesis, @Nullable Snapshot snapshot) throws IOException {
    FileSystemDirectory proofDirectory =
        new FileSystemDirectory(Files.createTempDirectory("kestrel-recover-"));
    try (FileProofStore proofs = new FileProofStore(proofDirectory)) {
      OfflineExecution.executeLog(
          genesis,
          Ed25519.INSTANCE,
          snapshot,
          visitor ->
              LogRecovery.scanRecords(openSubdirectory(DirectoryStorage.LOG_DIRECTORY), visitor),
          proofs,
          (buffer, offset, length) ->
              loggedEntries.add(Arrays.copyOfRange(buffer, offset, offset + length)));
    } finally {
      proofDirectory.listFiles("").forEach(proofDirectory::delete);
      Files.delete(proofDirectory.path());
    }
  }

  public Path getDirectory() {
    return directory;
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
    return Files.isDirectory(directory.resolve(DirectoryStorage.EPOCH_KEYS_DIRECTORY))
        ? FileEpochKeyStore.scanPublicKeys(
            openSubdirectory(DirectoryStorage.EPOCH_KEYS_DIRECTORY), Ed25519.INSTANCE)
        : Set.of();
  }

  /**
   * Visits the first {@code size} entries.
   *
   * @throws VerificationException if the stored entries end before the snapshot
   */
  public void scanEntries(long size, Consumer<byte[]> visitor) {
    long storedSize = Math.min(size, snapshotHead.size());
    long scannedCount =
        FileStorage.scanEntries(
            directory,
            (position, entry) -> {
              if (position < storedSize) {
                visitor.accept(entry);
              }
            });
    if (scannedCount < storedSize) {
      throw new VerificationException(
          "it stores entryCount=%d, expected the %d of its snapshot"
              .formatted(scannedCount, snapshotHead.size()));
    }
    loggedEntries.subList(0, Math.toIntExact(size - storedSize)).forEach(visitor);
  }

  /**
   * Writes the entries below {@code snapshot}, and then that, as a backup in the absent {@code
   * target}.
   */
  public void copyPrefix(Snapshot snapshot, Path target) throws IOException {
    FileSystemDirectory root = FileSystemDirectory.create(target);
    StorageSettings settings = StorageSettings.DEFAULT;
    try (SegmentStore entries =
        new SegmentStore(
            root.openSubdirectory(DirectoryStorage.ENTRIES_DIRECTORY),
            settings.layout(),
            settings.recentEntryBytes(),
            new StorageThreads(_ -> Runnable::run, Runnable::run))) {
      entries.reset(new MerkleFrontier());
      scanEntries(snapshot.frontier().getSize(), entry -> entries.append(entry, 0, entry.length));
      if (!entries.copyFrontier().getTreeHead().equals(snapshot.frontier().getTreeHead())) {
        throw new InvalidFileException(directory, "has changed since its audit");
      }
    }
    new FileSnapshotStore(root.openSubdirectory(DirectoryStorage.SNAPSHOTS_DIRECTORY))
        .write(snapshot.sequence(), snapshot.toBytes());
  }

  private Directory openSubdirectory(String name) {
    return new BadSectorDirectory(new FileSystemDirectory(directory.resolve(name)));
  }
}
