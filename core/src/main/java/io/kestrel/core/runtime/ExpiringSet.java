package io.kestrel.core.runtime;

import io.kestrel.protocol.runtime.Scheduler;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.Set;

/** A set whose elements expire a fixed time after they were last added. */
public final class ExpiringSet<T> {
  private final Scheduler scheduler;
  private final long lifetimeNanos;

  /** In ascending order of expiry. */
  private final SequencedMap<T, Long> expiryNanosByElement = new LinkedHashMap<>();

  private final Set<T> elements = Collections.unmodifiableSet(expiryNanosByElement.keySet());

  public ExpiringSet(Scheduler scheduler, long lifetimeNanos) {
    this.scheduler = scheduler;
    this.lifetimeNanos = lifetimeNanos;
  }

  public void add(T element) {
    removeExpired();
    expiryNanosByElement.putLast(element, scheduler.getMonotonicNanos() + lifetimeNanos);
  }

  public boolean contains(T element) {
    return !getElements().isEmpty() && elements.contains(element);
  }

  /** Returns a view of the elements that have not expired now. */
  public Set<T> getElements() {
    removeExpired();
    return elements;
  }

  private void removeExpired() {
    while (!expiryNanosByElement.isEmpty()
        && expiryNanosByElement.firstEntry().getValue() < scheduler.getMonotonicNanos()) {
      expiryNanosByElement.pollFirstEntry();
    }
  }
}
