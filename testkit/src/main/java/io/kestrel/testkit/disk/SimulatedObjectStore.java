package io.kestrel.testkit.disk;

import static java.util.Objects.requireNonNull;

import io.kestrel.core.store.ArchiveUnavailableException;
import io.kestrel.storage.archive.ObjectStore;
import io.kestrel.storage.disk.ByteRangeSource;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The store of an archive in memory, with the faults of a real one. */
public final class SimulatedObjectStore implements ObjectStore {
  private final NavigableMap<String, byte[]> objects = new TreeMap<>();

  /** Each object as it was created, whatever fault has changed it since. */
  private final Map<String, byte[]> createdObjects = new HashMap<>();

  private final Set<String> unreadableNames = new HashSet<>();
  private final Set<String> readNames = new HashSet<>();

  private int segmentCallCount;
  private boolean isDown;
  private boolean isFull;
  private boolean isMutable;
  private boolean areNewObjectsUnreadable;

  public void setDown(boolean down) {
    isDown = down;
  }

  public void setFull(boolean full) {
    isFull = full;
  }

  public void setMutable(boolean mutable) {
    isMutable = mutable;
  }

  public void setNewObjectsUnreadable(boolean unreadable) {
    areNewObjectsUnreadable = unreadable;
  }

  public void deleteObjects(String prefix) {
    objects.keySet().removeIf(name -> name.startsWith(prefix));
    unreadableNames.removeIf(name -> name.startsWith(prefix));
  }

  /** Makes each read of one object whose name has {@code prefix} fail, if there is one. */
  public void makeObjectUnreadable(String prefix, RandomGenerator random) {
    List<String> names = listNames(prefix);
    if (!names.isEmpty()) {
      unreadableNames.add(names.get(random.nextInt(names.size())));
    }
  }

  public void makeObjectsReadable() {
    unreadableNames.clear();
  }

  /** Returns the names of the objects that have been read since the previous call. */
  public Set<String> takeReadNames() {
    Set<String> names = Set.copyOf(readNames);
    readNames.clear();
    return names;
  }

  /** Counts the attempts to open a segment, also while the store is down. */
  public int getSegmentCallCount() {
    return segmentCallCount;
  }

  public void flipBit(String name, int offset) {
    byte[] bytes = requireNonNull(objects.get(name)).clone();
    bytes[offset] ^= 1;
    objects.put(name, bytes);
  }

  /** Deletes, truncates or changes one object whose name has {@code prefix}, if there is one. */
  public void damageObject(String prefix, RandomGenerator random) {
    List<String> names = listNames(prefix);
    if (names.isEmpty()) {
      return;
    }
    String name = names.get(random.nextInt(names.size()));
    byte[] other = requireNonNull(objects.get(names.get(random.nextInt(names.size()))));
    byte[] bytes = requireNonNull(objects.remove(name)).clone();
    switch (bytes.length == 0 ? -1 : random.nextInt(4)) {
      case 0 -> objects.put(name, Arrays.copyOf(bytes, random.nextInt(bytes.length)));
      case 1 -> objects.put(name, Arrays.equals(other, bytes) ? new byte[bytes.length] : other);
      case 2 -> {
        bytes[random.nextInt(bytes.length)] ^= 1;
        objects.put(name, bytes);
      }
      default -> {}
    }
  }

  /** Returns an object's first content, since an injected fault is not a replica's. */
  public byte @Nullable [] findCreatedObject(String name) {
    return createdObjects.get(name);
  }

  public boolean isIntact(String name) {
    return !unreadableNames.contains(name)
        && objects.containsKey(name)
        && Arrays.equals(objects.get(name), createdObjects.get(name));
  }

  @Override
  public long getSize(String name) {
    segmentCallCount += name.startsWith("segment-") ? 1 : 0;
    requireAvailable(isDown, "down");
    byte[] bytes = objects.get(name);
    return bytes == null ? ABSENT : bytes.length;
  }

  @Override
  public byte @Nullable [] readRange(String name, long offset, int length) {
    requireAvailable(isDown, "down");
    requireAvailable(unreadableNames.contains(name), "unable to read object=" + name);
    readNames.add(name);
    byte[] bytes = objects.get(name);
    return bytes == null ? null : ByteRangeSource.wrap(bytes).read(offset, length);
  }

  @Override
  public String createObject(String name, ByteRangeSource content) {
    requireAvailable(isDown, "down");
    requireAvailable(isFull, "full");
    byte[] bytes = content.read(0, (int) content.getSize());
    objects.putIfAbsent(name, bytes);
    createdObjects.putIfAbsent(name, bytes);
    if (areNewObjectsUnreadable) {
      unreadableNames.add(name);
    }
    return "";
  }

  @Override
  public boolean isWriteOnce() {
    requireAvailable(isDown, "down");
    requireAvailable(isFull, "full");
    return !isMutable;
  }

  @Override
  public List<String> listNames(String prefix) {
    return objects.keySet().stream().filter(name -> name.startsWith(prefix)).toList();
  }

  private static void requireAvailable(boolean hasFault, String state) {
    if (hasFault) {
      throw new ArchiveUnavailableException("the simulated store is " + state, null);
    }
  }
}
