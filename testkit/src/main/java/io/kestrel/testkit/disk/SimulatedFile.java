package io.kestrel.testkit.disk;

import io.kestrel.storage.disk.DiskFile;
import java.io.UncheckedIOException;
import java.util.Arrays;

/** An open file of a {@link SimulatedDisk}. */
final class SimulatedFile implements DiskFile {
  private final SimulatedDisk disk;
  private final FileContent content;
  private boolean isClosed;

  SimulatedFile(SimulatedDisk disk, FileContent content) {
    this.disk = disk;
    this.content = content;
  }

  @Override
  public long getSize() {
    return getContent().getSize();
  }

  @Override
  public byte[] read(long fileOffset, int length) {
    return getContent().read(fileOffset, length);
  }

  @Override
  public void write(long fileOffset, byte[] buffer, int length) {
    disk.beginChange();
    if (fileOffset + length > getSize()) {
      disk.requireFreeSpace();
    }
    getContent().write(fileOffset, Arrays.copyOf(buffer, length));
  }

  @Override
  public void truncate(long size) {
    disk.beginChange();
    getContent().truncate(size);
  }

  @Override
  public void sync() {
    try {
      disk.beginChange();
      if (getContent().hasUnsyncedChanges()) {
        disk.requireFreePoolSpace();
      }
    } catch (UncheckedIOException exception) {
      getContent().failSync();
      throw exception;
    }
    getContent().sync();
  }

  @Override
  public void close() {
    isClosed = true;
  }

  private FileContent getContent() {
    if (isClosed) {
      throw new IllegalStateException("the simulated file is closed");
    }
    return content;
  }
}
