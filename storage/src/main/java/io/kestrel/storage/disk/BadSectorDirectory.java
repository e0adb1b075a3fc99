package io.kestrel.storage.disk;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A directory in whose files a sector that fails two reads has zeros. These fail their frame's
 * checksum, so each store repairs a bad sector like any other damage. A write to a part of such a
 * sector stores those zeros in the rest of it.
 */
public record BadSectorDirectory(Directory delegate) implements Directory {
  @Override
  public Directory openSubdirectory(String name) {
    return new BadSectorDirectory(delegate.openSubdirectory(name));
  }

  @Override
  public DiskFile openForWriting(String name) {
    return new BadSectorFile(delegate.openForWriting(name));
  }

  @Override
  public @Nullable DiskFile openForReading(String name) {
    DiskFile file = delegate.openForReading(name);
    return file == null ? null : new BadSectorFile(file);
  }

  @Override
  public List<String> listFiles(String suffix) {
    return delegate.listFiles(suffix);
  }

  @Override
  public void rename(String oldName, String newName) {
    delegate.rename(oldName, newName);
  }

  @Override
  public void delete(String name) {
    delegate.delete(name);
  }

  @Override
  public void sync() {
    delegate.sync();
  }

  @Override
  public void evictFromCache(String name) {
    delegate.evictFromCache(name);
  }

  @Override
  public void reloadFromDisk(String name) {
    delegate.reloadFromDisk(name);
  }
}
