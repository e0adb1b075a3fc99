package io.kestrel.storage.entries;

import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/** Keeps the {@code capacity} most recently used values. Thread-safe. */
public final class LruCache<K, V> {
  private final int capacity;
  private final LinkedHashMap<K, V> values;

  public LruCache(int capacity) {
    this.capacity = capacity;
    this.values = new LinkedHashMap<>(capacity, 0.75f, /* accessOrder= */ true);
  }

  public synchronized @Nullable V get(K key) {
    return values.get(key);
  }

  public synchronized void put(K key, V value) {
    values.put(key, value);
    if (values.size() > capacity) {
      values.pollFirstEntry();
    }
  }

  public synchronized void remove(K key) {
    values.remove(key);
  }
}
