package io.kestrel.storage;

import io.kestrel.core.execution.snapshot.Snapshot;
import io.kestrel.core.execution.snapshot.SnapshotCertificate;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.codec.DecodeException;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.merkle.MerkleFrontier;
import io.kestrel.storage.disk.Directory;
import io.kestrel.storage.disk.FileSystemDirectory;
import io.kestrel.storage.entries.SegmentCopier;
import io.kestrel.storage.entries.SegmentLayout;
import io.kestrel.storage.entries.SegmentScanner;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Copies a {@link Backup}, and verifies the copied entries and proofs against its snapshot. The
 * snapshot is written last, so an interrupted copy holds the previous backup, or cannot be opened.
 */
public final class BackupWriter {
  private final Backup source;
  private final Hash networkId;
  private final LongConsumer onProgress;

  /** {@code onProgress} receives the position up to which the entries are copied. */
  public BackupWriter(Backup source, Hash networkId, LongConsumer onProgress) {
    this.source = source;
    this.networkId = networkId;
    this.onProgress = onProgress;
  }

  /**
   * Writes a full copy.
   *
   * @param target one that {@link Backup#requireEmptyTarget} accepts
   * @param requiresAllProofs false for a replica's directory, since a replica fetches the rest
   */
  public BackupPrefix writeCopy(Path target, boolean requiresAllProofs) throws IOException {
    return writeCopy(target, requiresAllProofs, () -> {});
  }

  /** Does the same, and first runs {@code writeOtherFiles} under the target's lock. */
  public BackupPrefix writeCopy(Path target, boolean requiresAllProofs, Runnable writeOtherFiles)
      throws IOException {
    Backup.requireEmptyTarget(target);
    FileSystemDirectory root = FileSystemDirectory.create(target);
    try (var _ = FileStorage.lockDirectory(target)) {
      if (!Backup.isNewFirstVoter(target)) {
        new DataLabel(networkId, null, null).writeTo(root);
      }
      writeOtherFiles.run();
      copyLedger(root, null, requiresAllProofs);
      return BackupPrefix.EMPTY;
    }
  }

  /**
   * Adds what the backup in {@code target} lacks, or writes a full copy if there is none.
   *
   * @return what was neither copied nor read
   */
  public BackupPrefix extendCopy(Path target) throws IOException {
    FileSystemDirectory root = new FileSystemDirectory(target);
    DataLabel label = DataLabel.read(root);
    if ((label.networkId() == null && !isUnlabelledBackup(target))
        || label.identityKey() != null
        || FileStorage.hasLog(target)) {
      return writeCopy(target, /* requiresAllProofs= */ true);
    }
    new DataOwnership(target).requireNetwork(networkId);
    try (var _ = FileStorage.lockDirectory(target)) {
      Backup previous = Backup.find(target);
      if (previous != null) {
        requireExtensible(previous, target);
      } else if (BackupWriteMarker.findMarker(root) == null
          && FileStorage.isDataDirectory(target)) {
        throw new IOException(
            target + " has no intact snapshot; create a new backup in another directory");
      }
      Snapshot snapshot = previous == null ? null : previous.getSnapshot();
      copyLedger(root, snapshot, /* requiresAllProofs= */ true);
      return snapshot == null
          ? BackupPrefix.EMPTY
          : new BackupPrefix(
              SegmentLayout.DEFAULT.getSegmentStart(snapshot.frontier().getSize()),
              Backup.listConfigurations(snapshot));
    }
  }

  /** Version 0.1.0 wrote no label, so only the snapshot names the network. */
  private static boolean isUnlabelledBackup(Path directory) {
    Backup backup = Backup.find(directory);
    return backup != null && backup.findNetworkId() != null;
  }

  private void requireExtensible(Backup previous, Path target) throws IOException {
    long size = source.getSnapshot().frontier().getSize();
    long previousSize = previous.getSnapshot().frontier().getSize();
    if (size < previousSize) {
      throw new IOException(
          "the replica's snapshot has size=%d, expected at least the size=%d of %s; use a current replica"
              .formatted(size, previousSize, target));
    }
    previous.requireSegmentFiles();
    List<Configuration> copied = Backup.listConfigurations(previous.getSnapshot());
    if (!previous.selectStoredConfigurations(copied).equals(copied)) {
      throw new IOException(
          target + " lacks configuration proofs; create a new backup in another directory");
    }
  }

  private void copyLedger(
      FileSystemDirectory root, @Nullable Snapshot previous, boolean requiresAllProofs)
      throws IOException {
    Snapshot snapshot = source.getSnapshot();
    BackupWriteMarker.restoreProofFiles(root);
    BackupWriteMarker.writeMarker(root);
    try (SegmentCopier copier =
        new SegmentCopier(
            SegmentScanner.createRangeScanner(source.openEntries()),
            root.openSubdirectory(DirectoryStorage.ENTRIES_DIRECTORY))) {
      var _ = source.verifyCheckpoint(networkId);
      copier.copyEntries(
          previous == null ? new MerkleFrontier() : previous.frontier(),
          snapshot.frontier().getTreeHead(),
          onProgress);
      copyProofs(
          root,
          previous == null ? List.of() : Backup.listConfigurations(previous),
          requiresAllProofs);
      copier.publishFiles();
    } catch (DecodeException | VerificationException exception) {
      throw new IOException(
          "%s cannot be copied: %s; let the replica finish its backfill, or use another replica"
              .formatted(source.getDirectory(), exception.getMessage()),
          exception);
    }
    // The new snapshot needs the new proofs, so a later run must not drop them.
    BackupWriteMarker.writeMarker(root);
    FileSnapshotStore snapshots =
        new FileSnapshotStore(root.openSubdirectory(DirectoryStorage.SNAPSHOTS_DIRECTORY));
    SnapshotCertificate certificate = source.findCertificate();
    if (certificate != null) {
      snapshots.writeCertificate(snapshot.sequence(), certificate);
    }
    snapshots.write(snapshot.sequence(), source.getSnapshotBytes());
    snapshots.retainSnapshot(snapshot.sequence());
    BackupWriteMarker.deleteMarker(root);
  }

  private void copyProofs(Directory root, List<Configuration> copied, boolean requiresAllProofs) {
    try (ProofFileReader reader = source.openProofs(copied.isEmpty());
        FileProofStore proofs =
            new FileProofStore(root.openSubdirectory(DirectoryStorage.PROOFS_DIRECTORY))) {
      List<String> gaps = source.visitProofs(networkId, reader, copied, proofs::add);
      if (requiresAllProofs && !gaps.isEmpty()) {
        throw new VerificationException("it lacks " + gaps.getFirst());
      }
    }
  }
}
