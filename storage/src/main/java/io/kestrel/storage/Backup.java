package io.kestrel.storage;

import io.kestrel.core.sync.snapshot.Snapshot;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.batch.ConfigurationProof;
import io.kestrel.protocol.codec.DecodeException;
import io.kestrel.protocol.crypto.Ed25519;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.merkle.MerkleFrontier;
import io.kestrel.protocol.merkle.TreeHead;
import io.kestrel.storage.disk.BadSectorDirectory;
import io.kestrel.storage.disk.Directory;
import io.kestrel.storage.disk.FileSystemDirectory;
import io.kestrel.storage.disk.StorageThreads;
import io.kestrel.storage.entries.SegmentStore;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The ledger of a data directory as of its newest snapshot. A copy is a data directory with only
 * that snapshot, the entries below it and the configuration proofs.
 *
 * <p>Epoch keys are left out because they must be erased when their epoch ends. The log is left out
 * because a replica without one catches up before it votes. The ID index is rebuilt from entries.
 */
public final class Backup {
  /** A running replica may delete a snapshot between the listing and the read. */
  private static final int MAX_SNAPSHOT_READ_COUNT = 3;

  private final Path directory;
  private final byte[] snapshotBytes;
  private final Snapshot snapshot;
  private final long writeTimeMillis;

  private Backup(Path directory, byte[] snapshotBytes, long writeTimeMillis) {
    this.directory = directory;
    this.snapshotBytes = snapshotBytes;
    this.snapshot = Snapshot.fromBytes(snapshotBytes);
    this.writeTimeMillis = writeTimeMillis;
  }

  /** Opens a backup or a data directory, whose replica may be running. It is only read. */
  public static Backup open(Path directory) throws IOException {
    Backup backup = find(directory);
    if (backup == null) {
      throw new IOException(
          directory
              + " has no intact snapshot, expected a complete backup or the data directory of a"
              + " replica that has synced");
    }
    return backup;
  }

  /** Like {@link #open}, but returns null if there is no intact snapshot. */
  public static @Nullable Backup find(Path directory) {
    Path snapshotDirectory = directory.resolve(DirectoryStorage.SNAPSHOTS_DIRECTORY);
    for (int i = 0; i < MAX_SNAPSHOT_READ_COUNT && Files.isDirectory(snapshotDirectory); i++) {
      FileSnapshotStore snapshots =
          new FileSnapshotStore(new BadSectorDirectory(new FileSystemDirectory(snapshotDirectory)));
      for (long sequence : snapshots.listSequences().reversed()) {
        long writeTimeMillis =
            readModificationMillis(
                snapshotDirectory.resolve(FileSnapshotStore.getFileName(sequence)));
        byte[] bytes = snapshots.read(sequence);
        if (bytes != null) {
          return new Backup(directory, bytes, writeTimeMillis);
        }
      }
    }
    return null;
  }

  /** Returns 0 for a file that is deleted or unreadable. */
  private static long readModificationMillis(Path file) {
    try {
      return Files.getLastModifiedTime(file).toMillis();
    } catch (IOException _) {
      return 0;
    }
  }

  /**
   * Throws unless {@code target} is absent, empty, the root of an empty file system, or the new
   * directory of a first voter.
   */
  public static void requireEmptyTarget(Path target) throws FileSystemException {
    if (Files.exists(target)
        && !isNewFirstVoter(target)
        && !Set.of("lost+found").containsAll(new FileSystemDirectory(target).listFiles(""))) {
      throw new FileSystemException(
          target.toString(),
          null,
          "holds files, expected an absent or empty directory; move them away first");
    }
  }

  /** A replica's first start adds the network to its label. Version 0.1.0 wrote no label. */
  private static boolean isNewFirstVoter(Path target) {
    DataLabel label = DataLabel.read(new FileSystemDirectory(target));
    return label.networkId() == null
        && FileStorage.awaitsFirstSnapshot(target)
        && (label.identityKey() != null || !new DataOwnership(target).hasLoggedBatch());
  }

  public Snapshot getSnapshot() {
    return snapshot;
  }

  /** Returns the modification time of the snapshot's file. */
  public long getWriteTimeMillis() {
    return writeTimeMillis;
  }

  /** Returns null for a restored snapshot, which has no chain positions. */
  @Nullable Hash findNetworkId() {
    return snapshot.point().chains().isEmpty()
        ? null
        : snapshot.point().chains().getFirst().header().networkId();
  }

  /** Returns the same entries with another snapshot of their size. */
  public Backup withSnapshot(Snapshot replacement) {
    return new Backup(directory, replacement.toBytes(), writeTimeMillis);
  }

  /** Returns what a restore copies. No audit can check chain positions, so peers supply them. */
  public Backup removeChainPositions() {
    return withSnapshot(snapshot.removeChainPositions());
  }

  /**
   * Verifies the configuration proofs against the snapshot, and describes the first missing one of
   * each cluster.
   *
   * @throws VerificationException if a proof is damaged or invalid
   */
  public List<String> verifyProofs(Hash networkId) {
    try (ProofFileReader reader = openProofs()) {
      if (reader.hasDamage()) {
        throw new VerificationException(
            "the configuration proofs in " + directory + " are damaged");
      }
      return visitProofs(networkId, reader, _ -> {});
    }
  }

  /**
   * Writes a durable copy, and verifies its entries and proofs against the snapshot. The snapshot
   * is written last, so that an interrupted copy cannot be opened.
   *
   * @param target one that {@link #requireEmptyTarget} accepts
   * @param requiresAllProofs false for a replica's directory, since a replica fetches the rest
   * @param onProgress receives the number of entries copied
   */
  public void copyTo(
      Path target, Hash networkId, boolean requiresAllProofs, LongConsumer onProgress)
      throws IOException {
    requireEmptyTarget(target);
    FileSystemDirectory root = FileSystemDirectory.create(target);
    try (var _ = FileStorage.lockDirectory(target)) {
      if (!isNewFirstVoter(target)) {
        new DataLabel(networkId, null, null).writeTo(root);
      }
      copyEntries(root.openSubdirectory(DirectoryStorage.ENTRIES_DIRECTORY), onProgress);
      copyProofs(
          networkId, root.openSubdirectory(DirectoryStorage.PROOFS_DIRECTORY), requiresAllProofs);
      new FileSnapshotStore(root.openSubdirectory(DirectoryStorage.SNAPSHOTS_DIRECTORY))
          .write(snapshot.sequence(), snapshotBytes);
    }
  }

  private void copyProofs(Hash networkId, Directory target, boolean requiresAllProofs)
      throws IOException {
    try (ProofFileReader reader = openProofs();
        FileProofStore proofs = new FileProofStore(target)) {
      List<String> gaps = visitProofs(networkId, reader, proofs::add);
      if (requiresAllProofs && !gaps.isEmpty()) {
        throw new IOException(
            "%s lacks %s; let the replica finish its backfill, or use another replica"
                .formatted(directory, gaps.getFirst()));
      }
    } catch (DecodeException | VerificationException exception) {
      throw new IOException(exception.getMessage() + "; use another replica", exception);
    }
  }

  private ProofFileReader openProofs() {
    return new ProofFileReader(
        new BadSectorDirectory(
            new FileSystemDirectory(directory.resolve(DirectoryStorage.PROOFS_DIRECTORY))));
  }

  private List<String> visitProofs(
      Hash networkId, ProofFileReader reader, Consumer<ConfigurationProof> visitor) {
    return new BackupProofs(reader, new SigningContext(Ed25519.INSTANCE, networkId))
        .visitProofs(snapshot.ledgerState().getClusters(), visitor);
  }

  private void copyEntries(Directory target, LongConsumer onProgress) throws IOException {
    TreeHead expected = snapshot.frontier().getTreeHead();
    StorageSettings settings = StorageSettings.DEFAULT;
    StorageThreads callingThread = new StorageThreads(_ -> Runnable::run, Runnable::run);
    try (SegmentStore entries =
        new SegmentStore(target, settings.layout(), settings.recentEntryBytes(), callingThread)) {
      entries.reset(new MerkleFrontier());
      FileStorage.scanEntries(
          directory,
          (position, entry) -> {
            if (position < expected.size()) {
              entries.append(entry, 0, entry.length);
              onProgress.accept(position + 1);
            }
          });
      TreeHead actual = entries.copyFrontier().getTreeHead();
      if (!actual.equals(expected)) {
        throw new IOException(
            "the entries of %s have %s, expected its snapshot's %s; let the replica finish its backfill, or use another replica"
                .formatted(directory, actual, expected));
      }
    }
  }
}
