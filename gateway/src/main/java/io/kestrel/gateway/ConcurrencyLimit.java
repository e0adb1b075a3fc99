package io.kestrel.gateway;

import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** A bound on a resource that calls share. Thread-safe. */
final class ConcurrencyLimit {
  /** Units that are held until it is closed. */
  interface Reservation extends AutoCloseable {
    @Override
    void close();
  }

  private final String name;
  private final int capacity;
  private final Semaphore freeUnits;

  ConcurrencyLimit(String name, int capacity) {
    this.name = name;
    this.capacity = capacity;
    this.freeUnits = new Semaphore(capacity, /* fair= */ true);
  }

  /** Refuses the call at once if the units are not free. */
  Reservation reserveUnits(int count) {
    if (!freeUnits.tryAcquire(count)) {
      throw createError();
    }
    return () -> freeUnits.release(count);
  }

  /** Waits for the units, in order of arrival. A {@code count} above the capacity takes all. */
  Reservation awaitUnits(int count, Duration timeout) throws InterruptedException {
    int heldCount = Math.min(count, capacity);
    if (!freeUnits.tryAcquire(heldCount, timeout.toNanos(), TimeUnit.NANOSECONDS)) {
      throw createError();
    }
    return () -> freeUnits.release(heldCount);
  }

  private HttpError createError() {
    return HttpError.createOverloaded(
        "the gateway is at its limit of %d %s".formatted(capacity, name));
  }
}
