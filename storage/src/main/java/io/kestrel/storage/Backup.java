package io.kestrel.storage;

import io.kestrel.core.execution.snapshot.Snapshot;
import io.kestrel.core.execution.snapshot.SnapshotCertificate;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.batch.ConfigurationProof;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.crypto.Ed25519;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.receipt.Checkpoint;
import io.kestrel.storage.disk.BadSectorDirectory;
import io.kestrel.storage.disk.Directory;
import io.kestrel.storage.disk.FileSystemDirectory;
import io.kestrel.storage.disk.Frames;
import io.kestrel.storage.entries.SegmentScanner;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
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

  /** The content of the certificate's file. */
  private final byte @Nullable [] certificateFrame;

  private Backup(
      Path directory,
      byte[] snapshotBytes,
      long writeTimeMillis,
      byte @Nullable [] certificateFrame) {
    this.certificateFrame = certificateFrame;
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
      Directory files = new BadSectorDirectory(new FileSystemDirectory(snapshotDirectory));
      FileSnapshotStore snapshots = new FileSnapshotStore(files);
      for (long sequence : snapshots.listSequences().reversed()) {
        long writeTimeMillis =
            readModificationMillis(
                snapshotDirectory.resolve(FileSnapshotStore.getFileName(sequence)));
        byte[] bytes = snapshots.read(sequence);
        if (bytes != null) {
          return new Backup(
              directory,
              bytes,
              writeTimeMillis,
              files.readFile(FileSnapshotStore.getCertificateName(sequence)));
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
   * directory of a first voter. A copy that failed before its label counts as empty.
   */
  public static void requireEmptyTarget(Path target) throws FileSystemException {
    if (Files.exists(target)
        && !isNewFirstVoter(target)
        && !Set.of("lost+found", FileStorage.LOCK_FILE_NAME, DataLabel.TEMPORARY_NAME)
            .containsAll(new FileSystemDirectory(target).listFiles(""))) {
      throw new FileSystemException(
          target.toString(),
          null,
          "holds files, expected an absent or empty directory; move them away first");
    }
  }

  /** A replica's first start adds the network to its label. Version 0.1.0 wrote no label. */
  static boolean isNewFirstVoter(Path target) {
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
    return new Backup(directory, replacement.toBytes(), writeTimeMillis, null);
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
    return verifyProofs(networkId, List.of(), () -> {});
  }

  /** Does the same, but reads no proof that precedes one of the {@code verified} configurations. */
  public List<String> verifyProofs(Hash networkId, List<Configuration> verified, Runnable onProof) {
    try (ProofFileReader reader = openProofs(verified.isEmpty())) {
      requireIntact(reader);
      return visitProofs(networkId, reader, verified, _ -> onProof.run());
    }
  }

  /** Returns those {@code configurations} whose earlier proofs are all stored. It reads none. */
  public List<Configuration> selectStoredConfigurations(List<Configuration> configurations) {
    try (ProofFileReader reader = openProofs(/* readsAllProofs= */ false)) {
      return configurations.stream().filter(reader::hasProofsBefore).toList();
    }
  }

  /** Returns the configuration of each cluster that has ended an epoch. */
  public static List<Configuration> listConfigurations(Snapshot snapshot) {
    return snapshot.ledgerState().getClusters().stream()
        .flatMap(cluster -> Stream.ofNullable(cluster.findConfiguration()))
        .filter(configuration -> configuration.epoch() > 0)
        .toList();
  }

  /**
   * Returns the snapshot's unverified certificate, or null if it has none.
   *
   * @throws VerificationException if it is damaged
   */
  public @Nullable SnapshotCertificate findCertificate() {
    if (certificateFrame == null) {
      return null;
    }
    ByteReader body = Frames.decode(certificateFrame, 0, snapshot.sequence());
    if (body == null) {
      throw new VerificationException("the certified checkpoint in " + directory + " is damaged");
    }
    return SnapshotCertificate.decode(body);
  }

  /**
   * Returns the certified checkpoint that the snapshot's entries are a prefix of, or null if none
   * is stored. The caller verifies the snapshot's configurations.
   *
   * @throws VerificationException if it is damaged or invalid
   */
  public @Nullable Checkpoint verifyCheckpoint(Hash networkId) {
    SnapshotCertificate certificate = findCertificate();
    if (certificate == null) {
      return null;
    }
    certificate.verifySnapshot(new SigningContext(Ed25519.INSTANCE, networkId), snapshot);
    return certificate.checkpoint().statement();
  }

  /**
   * Returns whether an extension is running or was interrupted, so that entries may follow the
   * snapshot.
   */
  public boolean hasUnfinishedWrite() {
    return findWriteMarker() != null;
  }

  /** An interrupted restore leaves its marker, which says nothing once a replica has started. */
  private @Nullable BackupWriteMarker findWriteMarker() {
    return FileStorage.hasLog(directory)
        ? null
        : BackupWriteMarker.findMarker(new FileSystemDirectory(directory));
  }

  /** Checks, by their names alone, that no whole segment below the snapshot is missing. */
  public void requireSegmentFiles() throws IOException {
    long size = snapshot.frontier().getSize();
    long position =
        SegmentScanner.findMissingFile(
            FileStorage.hasLog(directory)
                ? openEntries()
                : new FileSystemDirectory(directory.resolve(DirectoryStorage.ENTRIES_DIRECTORY)),
            size);
    if (position < size) {
      throw new IOException(
          "%s lacks the file with position=%d; use another backup, or create a new one"
              .formatted(directory, position));
    }
  }

  /**
   * Checks the checksums of the configuration proofs and of the whole segments, on all cores, and
   * that those segments are the snapshot's.
   *
   * @throws VerificationException if a file is damaged
   */
  public void verifyChecksums() {
    try (ProofFileReader reader = openProofs(/* readsAllProofs= */ true)) {
      requireIntact(reader);
    }
    SegmentScanner.verifySegments(openEntries(), snapshot.frontier());
  }

  private void requireIntact(ProofFileReader reader) {
    if (reader.hasDamage()) {
      throw new VerificationException("the configuration proofs in " + directory + " are damaged");
    }
  }

  public boolean hasCertificate() {
    return certificateFrame != null;
  }

  public Path getDirectory() {
    return directory;
  }

  byte[] getSnapshotBytes() {
    return snapshotBytes;
  }

  Directory openEntries() {
    return FileStorage.openEntries(directory);
  }

  ProofFileReader openProofs(boolean readsAllProofs) {
    BackupWriteMarker marker = findWriteMarker();
    return new ProofFileReader(
        new BadSectorDirectory(
            new FileSystemDirectory(directory.resolve(DirectoryStorage.PROOFS_DIRECTORY))),
        readsAllProofs,
        marker == null ? Long.MAX_VALUE : marker.proofFileBytes());
  }

  List<String> visitProofs(
      Hash networkId,
      ProofFileReader reader,
      List<Configuration> verified,
      Consumer<ConfigurationProof> visitor) {
    return new BackupProofs(reader, new SigningContext(Ed25519.INSTANCE, networkId))
        .visitProofs(snapshot.ledgerState().getClusters(), verified, visitor);
  }
}
