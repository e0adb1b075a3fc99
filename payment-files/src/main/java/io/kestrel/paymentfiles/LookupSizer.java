package io.kestrel.paymentfiles;

import io.kestrel.client.BankClient;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** Adapts the ID count of look-ups to the link, since each voter may send all their receipts. */
final class LookupSizer {
  private static final int MIN_ID_COUNT = 64;

  /** Only the time beyond the fastest look-up prevents growth, so a long round trip does not. */
  private static final long MAX_EXCESS_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** Exceeds the wait for a stale answer, which a smaller look-up would not shorten. */
  private static final long MAX_DURATION_NANOS = TimeUnit.SECONDS.toNanos(6);

  private final LongSupplier nanoClock;
  private int idCount = MIN_ID_COUNT;
  private long minDurationNanos = Long.MAX_VALUE;

  LookupSizer(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  /** Passes consecutive parts of {@code ids} to {@code reader}, which blocks for the answer. */
  void readPages(List<UUID> ids, Consumer<List<UUID>> reader) {
    int offset = 0;
    while (offset < ids.size()) {
      List<UUID> page = ids.subList(offset, Math.min(offset + idCount, ids.size()));
      long startNanos = nanoClock.getAsLong();
      reader.accept(page);
      long durationNanos = nanoClock.getAsLong() - startNanos;
      minDurationNanos = Math.min(minDurationNanos, durationNanos);
      if (durationNanos > MAX_DURATION_NANOS) {
        idCount = Math.max(idCount / 2, MIN_ID_COUNT);
      } else if (page.size() == idCount && durationNanos - minDurationNanos < MAX_EXCESS_NANOS) {
        idCount = Math.min(2 * idCount, BankClient.MAX_LOOKUP_COUNT);
      }
      offset += page.size();
    }
  }
}
