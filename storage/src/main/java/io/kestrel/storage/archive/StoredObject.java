package io.kestrel.storage.archive;

import io.kestrel.protocol.VerificationException;
import io.kestrel.storage.disk.ByteRangeSource;

/** One object as a source of bytes. If it is absent, reads throw {@link VerificationException}. */
record StoredObject(ObjectStore store, String name) implements ByteRangeSource {
  void requireDurable() {
    var _ = getSize();
    store.requireDurable(name);
  }

  @Override
  public long getSize() {
    long sizeBytes = store.getSize(name);
    if (sizeBytes == ObjectStore.ABSENT) {
      throw createAbsence();
    }
    return sizeBytes;
  }

  @Override
  public byte[] read(long offset, int length) {
    byte[] bytes = store.readRange(name, offset, length);
    if (bytes == null) {
      throw createAbsence();
    }
    return bytes;
  }

  private VerificationException createAbsence() {
    return new VerificationException("the archive lacks object=" + name);
  }
}
