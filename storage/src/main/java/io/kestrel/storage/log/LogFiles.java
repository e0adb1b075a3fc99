package io.kestrel.storage.log;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.storage.disk.Directory;
import io.kestrel.storage.disk.DiskFile;
import io.kestrel.storage.disk.FileNames;
import io.kestrel.storage.disk.Frames;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Creates, recycles and reads the log's files. A sync that overwrites allocated blocks needs no
 * file system journal commit, so each file is written in full before use: with zeros, or by its
 * previous use. Only a saturated disk gets no zeros, which would double the log's writes.
 * Thread-safe.
 */
final class LogFiles {
  static final String LOG_SUFFIX = ".log";
  private static final String FREE_SUFFIX = ".free";
  private static final byte[] ZEROS = new byte[64 << 10];

  private final Directory directory;
  private final int fileBytes;
  private final RandomGenerator random;
  private final Queue<String> freeFileNames;

  private volatile long lastPreparedSequence;

  LogFiles(Directory directory, int fileBytes, RandomGenerator random) {
    this.directory = directory;
    this.fileBytes = fileBytes;
    this.random = random;
    this.freeFileNames = new ArrayDeque<>(directory.listFiles(FREE_SUFFIX));
  }

  int getFileBytes() {
    return fileBytes;
  }

  List<Long> listSequences() {
    return FileNames.listNumbers(directory, LOG_SUFFIX);
  }

  DiskFile openForWriting(long sequence) {
    return directory.openForWriting(getFileName(sequence));
  }

  /**
   * Durably creates the file of {@code sequence}, with its header, unless that is done already.
   * With {@code isSparse}, a new file gets its size without zeros being written.
   */
  void prepareFile(long sequence, boolean isSparse) {
    if (sequence > lastPreparedSequence) {
      createFile(sequence, isSparse);
    }
  }

  /** Durably zeroes the last file from {@code address} on, so that the log can continue there. */
  synchronized void eraseTail(long address) {
    lastPreparedSequence = LogAddress.getFileSequence(address);
    try (DiskFile file = openForWriting(lastPreparedSequence)) {
      long sizeBytes = file.getSize();
      for (long offset = LogAddress.getFileOffset(address);
          offset < sizeBytes;
          offset += ZEROS.length) {
        byte[] stored = file.read(offset, ZEROS.length);
        if (!Arrays.equals(stored, 0, stored.length, ZEROS, 0, stored.length)) {
          file.write(offset, ZEROS, stored.length);
        }
      }
      file.sync();
    }
  }

  /** Allocates the first {@code sizeBytes} of the file of {@code sequence}, ahead of its use. */
  synchronized void allocateFile(long sequence, int sizeBytes) {
    if (sequence > lastPreparedSequence) {
      try (DiskFile file = directory.openForWriting(selectFreeFile(sequence))) {
        fillWithZeros(file, sizeBytes);
        file.startWriteback();
      }
    }
  }

  /**
   * Frees the files below {@code sequence} for reuse. One file that has stayed unused since the
   * previous call is deleted, so the reserve follows the write rate slowly. Deleting all would
   * stall a disk that discards, and after two snapshots in quick succession they would be needed
   * again.
   */
  void freeFilesBelow(long sequence) {
    takeUnusedFiles().forEach(directory::delete);
    List<Long> prunedSequences =
        listSequences().stream().filter(pruned -> pruned < sequence).toList();
    List<String> freedNames = prunedSequences.stream().map(LogFiles::getFreeFileName).toList();
    // A crash can leave a free file under one of these names.
    removeFreeFiles(freedNames);
    for (long pruned : prunedSequences) {
      directory.rename(getFileName(pruned), getFreeFileName(pruned));
    }
    // A file must have lost its log name durably before its header is overwritten.
    directory.sync();
    addFreeFiles(freedNames);
  }

  /** Returns the record at {@code address}, or null if it is absent or damaged. */
  byte @Nullable [] readRecord(long address) {
    long sequence = LogAddress.getFileSequence(address);
    try (DiskFile file = directory.openForReading(getFileName(sequence))) {
      LogFileHeader header = file == null ? null : readHeader(file, sequence);
      if (file == null || header == null) {
        return null;
      }
      int offset = LogAddress.getFileOffset(address);
      ByteReader body =
          Frames.read(file, offset, FileLog.MAX_RECORD_BYTES + 1, header.getChecksumSeed(offset));
      return body == null || FrameType.decode(body) != FrameType.RECORD
          ? null
          : body.readRaw(body.getRemaining());
    }
  }

  static @Nullable LogFileHeader readHeader(DiskFile file, long sequence) {
    return LogFileHeader.decode(file.read(0, LogFileHeader.SIZE), sequence);
  }

  void syncDirectory() {
    directory.sync();
  }

  private synchronized void createFile(long sequence, boolean isSparse) {
    if (sequence <= lastPreparedSequence) {
      return;
    }
    String name = selectFreeFile(sequence);
    freeFileNames.remove();
    try (DiskFile file = directory.openForWriting(name)) {
      if (isSparse && file.getSize() < fileBytes) {
        file.write(fileBytes - 1, ZEROS, 1);
      }
      fillWithZeros(file, fileBytes);
      file.write(0, new LogFileHeader(random.nextLong()).encodeFrame(sequence));
      file.sync();
    }
    directory.rename(name, getFileName(sequence));
    directory.sync();
    lastPreparedSequence = sequence;
  }

  /** Returns the free file that will become that of {@code sequence}, which may not exist yet. */
  private synchronized String selectFreeFile(long sequence) {
    if (freeFileNames.isEmpty()) {
      freeFileNames.add(getFreeFileName(sequence));
    }
    return freeFileNames.element();
  }

  private void fillWithZeros(DiskFile file, long sizeBytes) {
    for (long offset = file.getSize(); offset < sizeBytes; offset += ZEROS.length) {
      file.write(offset, ZEROS, (int) Math.min(ZEROS.length, sizeBytes - offset));
    }
  }

  /**
   * Removes the second free file from the queue, if any. The first stays: its allocation may have
   * begun.
   */
  private synchronized List<String> takeUnusedFiles() {
    List<String> names = freeFileNames.stream().skip(1).limit(1).toList();
    removeFreeFiles(names);
    return names;
  }

  private synchronized void removeFreeFiles(List<String> names) {
    freeFileNames.removeAll(names);
  }

  private synchronized void addFreeFiles(List<String> names) {
    freeFileNames.addAll(names);
  }

  static String getFileName(long sequence) {
    return FileNames.formatName(sequence, LOG_SUFFIX);
  }

  private static String getFreeFileName(long sequence) {
    return FileNames.formatName(sequence, FREE_SUFFIX);
  }
}
