package io.kestrel.storage;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.storage.disk.Directory;
import io.kestrel.storage.disk.DiskFile;
import io.kestrel.storage.disk.FileReplacement;
import io.kestrel.storage.disk.Frames;
import org.jspecify.annotations.Nullable;

/**
 * The file that a backup has while it is written or extended, and after that was interrupted. The
 * entries above its snapshot, and the proofs beyond these sizes, are then not part of it.
 */
record BackupWriteMarker(long proofFileBytes, long locationFileBytes) {
  private static final String FILE_NAME = "writing";

  static @Nullable BackupWriteMarker findMarker(Directory root) {
    byte[] content = root.readFile(FILE_NAME);
    ByteReader reader = content == null ? null : Frames.decode(content, 0, 0);
    return reader == null ? null : new BackupWriteMarker(reader.readLong(), reader.readLong());
  }

  /** Drops the proofs of an interrupted write. */
  static void restoreProofFiles(Directory root) {
    BackupWriteMarker marker = findMarker(root);
    if (marker != null) {
      truncateFile(root, FileProofStore.LOCATION_FILE_NAME, marker.locationFileBytes);
      truncateFile(root, FileProofStore.PROOF_FILE_NAME, marker.proofFileBytes);
    }
  }

  /** Records the current sizes of the proof files, which must be durable. */
  static void writeMarker(Directory root) {
    try (DiskFile proofs = openFile(root, FileProofStore.PROOF_FILE_NAME);
        DiskFile locations = openFile(root, FileProofStore.LOCATION_FILE_NAME)) {
      ByteWriter frame =
          Frames.encode(
              0, writer -> writer.writeLong(proofs.getSize()).writeLong(locations.getSize()));
      FileReplacement.replaceFile(
          root, FILE_NAME, FILE_NAME + ".incomplete", file -> file.write(0, frame));
    }
  }

  static void deleteMarker(Directory root) {
    root.delete(FILE_NAME);
    root.sync();
  }

  private static void truncateFile(Directory root, String name, long sizeBytes) {
    try (DiskFile file = openFile(root, name)) {
      file.truncate(sizeBytes);
      file.sync();
    }
  }

  private static DiskFile openFile(Directory root, String name) {
    return root.openSubdirectory(DirectoryStorage.PROOFS_DIRECTORY).openForWriting(name);
  }
}
