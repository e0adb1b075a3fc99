package io.kestrel.storage.archive;

import io.kestrel.core.store.ArchiveUnavailableException;
import io.kestrel.protocol.VerificationException;
import io.kestrel.storage.disk.ByteRangeSource;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Named, immutable objects. Thread-safe. Its methods block, and throw {@link
 * ArchiveUnavailableException} if the store fails.
 */
public interface ObjectStore {
  long ABSENT = -1;

  /** Returns an object's size, or {@link #ABSENT}. */
  long getSize(String name);

  /** Returns {@code length} bytes, fewer if the object ends first, or null if it is absent. */
  byte @Nullable [] readRange(String name, long offset, int length);

  /** Durably creates an object, unless one has that name. Returns its version; empty if none. */
  String createObject(String name, ByteRangeSource content);

  /** Returns a view that reads {@code version}, or the newest if a copy of the store has others. */
  default ObjectStore selectVersion(String version) {
    return this;
  }

  /** Returns the oldest version of an object; empty if it has none. */
  default String findFirstVersion(String name) {
    return "";
  }

  /** Creates a probe object, and returns whether the store refuses to replace and to delete it. */
  boolean isWriteOnce();

  /** Throws {@link VerificationException} unless an existing object is stored as a new one is. */
  default void requireDurable(String name) {}

  /** Returns the names with {@code prefix}. Only offline tools list, since anyone can add names. */
  List<String> listNames(String prefix);
}
