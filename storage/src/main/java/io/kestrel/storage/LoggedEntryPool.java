package io.kestrel.storage;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/** Lets the logs of a recovery's disks share equal entries in the heap. Not thread-safe. */
public final class LoggedEntryPool {
  private final Map<Long, byte[]> entriesByPosition = new HashMap<>();

  /** Returns the first array that was passed for {@code position} if it equals {@code entry}. */
  byte[] internEntry(long position, byte[] entry) {
    byte[] first = entriesByPosition.putIfAbsent(position, entry);
    return first != null && Arrays.equals(first, entry) ? first : entry;
  }
}
