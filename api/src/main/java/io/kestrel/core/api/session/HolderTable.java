package io.kestrel.core.api.session;

import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Sessions or connections by the principal that holds them, so that a full replica evicts from the
 * largest holder instead of refusing a newcomer. Those without a principal count as one holder.
 */
public final class HolderTable<T> {
  public static final String ANONYMOUS = "anonymous";

  /** So many newcomers may be authenticating at once without displacing each other. */
  private static final int PROTECTED_ANONYMOUS_COUNT = 64;

  private final Map<T, String> holderByItem = new LinkedHashMap<>();
  private final Map<String, SequencedSet<T>> itemsByHolder = new LinkedHashMap<>();

  public int getItemCount() {
    return holderByItem.size();
  }

  /** Adds {@code item}, or moves it to {@code holder}. */
  public void putItem(T item, String holder) {
    if (!holder.equals(holderByItem.get(item))) {
      removeItem(item);
      holderByItem.put(item, holder);
      itemsByHolder.computeIfAbsent(holder, _ -> new LinkedHashSet<>()).add(item);
    }
  }

  public @Nullable String findHolder(T item) {
    return holderByItem.get(item);
  }

  public List<T> listItems(String holder) {
    Set<T> items = itemsByHolder.get(holder);
    return items == null ? List.of() : List.copyOf(items);
  }

  public void removeItem(T item) {
    itemsByHolder.computeIfPresent(
        holderByItem.remove(item),
        (_, items) -> items.remove(item) && items.isEmpty() ? null : items);
  }

  /** Returns the oldest item of the holder with the most. The table must not be empty. */
  public T selectByCount() {
    Comparator<Map.Entry<String, SequencedSet<T>>> order =
        Comparator.comparingInt(
            entry -> {
              int itemCount = entry.getValue().size();
              return entry.getKey().equals(ANONYMOUS) && itemCount <= PROTECTED_ANONYMOUS_COUNT
                  ? 0
                  : itemCount;
            });
    return Collections.max(itemsByHolder.entrySet(), order).getValue().getFirst();
  }

  /**
   * Returns null if the sizes of all items sum to at most {@code limit}. Otherwise it takes the
   * anonymous holder if that has over an eighth of the limit, or else the largest holder, and
   * returns its oldest item of at least half its mean size.
   */
  public @Nullable T selectBySize(ToLongFunction<T> getSize, long limit) {
    ToLongFunction<Set<T>> sumSizes = items -> items.stream().mapToLong(getSize).sum();
    if (sumSizes.applyAsLong(holderByItem.keySet()) <= limit) {
      return null;
    }
    Set<T> items = itemsByHolder.get(ANONYMOUS);
    if (items == null || sumSizes.applyAsLong(items) <= limit / 8) {
      items = Collections.max(itemsByHolder.values(), Comparator.comparingLong(sumSizes));
    }
    long minSize = Math.ceilDiv(sumSizes.applyAsLong(items), 2L * items.size());
    return items.stream()
        .filter(item -> getSize.applyAsLong(item) >= minSize)
        .findFirst()
        .orElse(null);
  }
}
