package io.kestrel.core.command;

import io.kestrel.protocol.crypto.PublicKey;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Distinct records in arrival order, with a bound on how many each sender may have waiting. */
final class RecordQueue<T> {
  private final Map<T, Arrival> arrivals = new LinkedHashMap<>();
  private final int maxCountPerSender;

  private record Arrival(PublicKey sender, long nanos) {}

  RecordQueue(int maxCountPerSender) {
    this.maxCountPerSender = maxCountPerSender;
  }

  /** Returns whether {@link #add} would keep {@code record}. */
  boolean hasCapacityFor(T record, PublicKey sender) {
    return !arrivals.containsKey(record)
        && arrivals.values().stream().filter(arrival -> arrival.sender().equals(sender)).count()
            < maxCountPerSender;
  }

  void add(T record, PublicKey sender, long nowNanos) {
    if (hasCapacityFor(record, sender)) {
      arrivals.put(record, new Arrival(sender, nowNanos));
    }
  }

  void removeAll(List<T> records) {
    records.forEach(arrivals::remove);
  }

  void removeIf(Predicate<T> isObsolete) {
    arrivals.keySet().removeIf(isObsolete);
  }

  boolean isEmpty() {
    return arrivals.isEmpty();
  }

  List<T> listOldest(int maxCount) {
    return isEmpty() ? List.of() : arrivals.keySet().stream().limit(maxCount).toList();
  }

  /** Returns when the oldest record arrived, or {@link Long#MAX_VALUE} if there is none. */
  long getOldestArrivalNanos() {
    return isEmpty() ? Long.MAX_VALUE : arrivals.values().iterator().next().nanos();
  }
}
