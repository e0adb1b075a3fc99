package io.kestrel.storage;

import io.kestrel.core.store.SnapshotStore;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.storage.disk.Directory;
import io.kestrel.storage.disk.DiskFile;
import io.kestrel.storage.disk.FileNames;
import io.kestrel.storage.disk.FileReplacement;
import io.kestrel.storage.disk.Frames;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** One file per snapshot: a frame with its length and checksum, then its bytes. */
final class FileSnapshotStore implements SnapshotStore {
  static final String SUFFIX = ".snapshot";
  private static final String CERTIFICATE_SUFFIX = ".checkpoint";
  private static final String DIVERGED_SUFFIX = ".diverged";
  private static final String TEMPORARY_NAME = "incomplete";
  private static final int VERSION = 1;
  private static final int HEADER_BYTES = Frames.HEADER_BYTES + 1 + 2 * Integer.BYTES;

  private final Directory directory;

  FileSnapshotStore(Directory directory) {
    this.directory = directory;
  }

  @Override
  public synchronized void write(long sequence, byte[] buffer, int length) {
    int checksum = computeChecksum(buffer, length);
    FileReplacement.replaceFile(
        directory,
        getFileName(sequence),
        TEMPORARY_NAME,
        file -> {
          file.write(
              0,
              Frames.encode(
                  sequence,
                  writer -> writer.writeByte(VERSION).writeInt(length).writeInt(checksum)));
          byte[] step = new byte[Math.min(length, DiskFile.WRITEBACK_BYTES)];
          for (int offset = 0; offset < length; offset += step.length) {
            int stepLength = Math.min(step.length, length - offset);
            System.arraycopy(buffer, offset, step, 0, stepLength);
            file.write(HEADER_BYTES + offset, step, stepLength);
            file.startWriteback();
          }
        });
  }

  @Override
  public synchronized void writeCertificate(long sequence, Encodable certificate) {
    FileReplacement.replaceFile(
        directory,
        getCertificateName(sequence),
        TEMPORARY_NAME,
        file -> file.write(0, Frames.encode(sequence, certificate)));
  }

  @Override
  public List<Long> listSequences() {
    return FileNames.listNumbers(directory, SUFFIX);
  }

  @Override
  public byte @Nullable [] read(long sequence) {
    try (DiskFile file = directory.openForReading(getFileName(sequence))) {
      ByteReader header =
          file == null ? null : Frames.decode(file.read(0, HEADER_BYTES), 0, sequence);
      if (file == null || header == null) {
        return null;
      }
      header.expectVersion("snapshot file", VERSION);
      byte[] snapshot = readRange(file, 0, header.readInt());
      return snapshot != null && computeChecksum(snapshot, snapshot.length) == header.readInt()
          ? snapshot
          : null;
    }
  }

  @Override
  public byte @Nullable [] readPart(long sequence, int offset, int length) {
    try (DiskFile file = directory.openForReading(getFileName(sequence))) {
      return file == null ? null : readRange(file, offset, length);
    }
  }

  @Override
  public void deleteBelow(long sequence) {
    deleteCertificates(stored -> stored < sequence);
    for (long stored : listSequences()) {
      if (stored < sequence) {
        directory.delete(getFileName(stored));
      }
    }
  }

  @Override
  public void quarantineSnapshots(LongPredicate isSelected) {
    deleteCertificates(isSelected);
    directory.listFiles(DIVERGED_SUFFIX).forEach(directory::delete);
    for (long sequence : listSequences()) {
      if (isSelected.test(sequence)) {
        directory.rename(getFileName(sequence), getFileName(sequence) + DIVERGED_SUFFIX);
      }
    }
    directory.sync();
  }

  private static byte @Nullable [] readRange(DiskFile file, int offset, int length) {
    long fileOffset = (long) HEADER_BYTES + offset;
    boolean isPresent = offset >= 0 && length >= 0 && fileOffset + length <= file.getSize();
    return isPresent ? file.read(fileOffset, length) : null;
  }

  private static int computeChecksum(byte[] buffer, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(buffer, 0, length);
    return (int) checksum.getValue();
  }

  static String getFileName(long sequence) {
    return FileNames.formatName(sequence, SUFFIX);
  }

  static String getCertificateName(long sequence) {
    return FileNames.formatName(sequence, CERTIFICATE_SUFFIX);
  }

  List<Long> listCertifiedSequences() {
    return FileNames.listNumbers(directory, CERTIFICATE_SUFFIX);
  }

  /** Returns the encoded certificate, or null if it is absent or damaged. */
  @Nullable ByteReader readCertificate(long sequence) {
    byte[] frame = directory.readFile(getCertificateName(sequence));
    return frame == null ? null : Frames.decode(frame, 0, sequence);
  }

  /** Durably deletes every snapshot and certificate but those of {@code sequence}. */
  void retainSnapshot(long sequence) {
    listSequences().stream()
        .filter(stored -> stored != sequence)
        .map(FileSnapshotStore::getFileName)
        .forEach(directory::delete);
    deleteCertificates(stored -> stored != sequence);
    directory.sync();
  }

  private void deleteCertificates(LongPredicate isSelected) {
    listCertifiedSequences().stream()
        .filter(isSelected::test)
        .map(FileSnapshotStore::getCertificateName)
        .forEach(directory::delete);
  }
}
