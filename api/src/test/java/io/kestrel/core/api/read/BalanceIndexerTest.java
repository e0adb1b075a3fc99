package io.kestrel.core.api.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.core.runtime.Workers;
import io.kestrel.core.store.BalanceIndex;
import io.kestrel.core.store.EntryStore;
import java.lang.reflect.Proxy;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class BalanceIndexerTest implements Workers {
  private static final int HIGH_RATE = 2 * BalanceIndexer.DEFERRAL_ENTRIES_PER_SECOND;

  private double intervalStretch = 1;
  private long pageEntryCount = Long.MAX_VALUE;
  private long nowNanos;
  private long ledgerSize;
  private long indexedSize;

  private final BalanceIndexer indexer =
      new BalanceIndexer(
          createStub(BalanceIndex.class, this::answerIndexCall),
          createStub(EntryStore.class, _ -> ledgerSize),
          this);

  @Test
  void defersOnlyWhileTheLedgerGrowsFast() {
    assertThat(measureLagAfterSecond(40_000)).isZero();
    assertThat(measureLagAfterSecond(40_000)).isZero();
    assertThat(measureLagAfterSecond(HIGH_RATE)).isEqualTo(HIGH_RATE);
    assertThat(measureLagAfterSecond(40_000)).isZero();
  }

  @Test
  void keepsUpForAWhileAfterAFailedRead() {
    assertThat(measureLagAfterSecond(0)).isZero();
    assertThat(measureLagAfterSecond(HIGH_RATE)).isPositive();

    var _ = indexer.reportUnindexedRead(1);

    assertThat(measureLagAfterSecond(HIGH_RATE)).isZero();
    nowNanos += BalanceIndexer.DEMAND_NANOS;
    assertThat(measureLagAfterSecond(HIGH_RATE)).isPositive();
  }

  @Test
  void defersAtALowerRateUnderCpuPressure() {
    intervalStretch = 5;
    assertThat(measureLagAfterSecond(0)).isZero();
    assertThat(measureLagAfterSecond(10_000)).isZero();
    assertThat(measureLagAfterSecond(40_000)).isEqualTo(40_000);
  }

  @Test
  void stallUnderCpuPressureDoesNotReleaseTheWholeLag() {
    intervalStretch = 5;
    pageEntryCount = 2_000;
    assertThat(measureLagAfterSecond(0)).isZero();
    assertThat(measureLagAfterSecond(1_000_000)).isEqualTo(1_000_000);

    assertThat(measureLagAfterSecond(0)).isEqualTo(980_000);

    intervalStretch = 1;
    assertThat(measureLagAfterSecond(0)).isLessThanOrEqualTo(pageEntryCount);
  }

  @Test
  void boundsItsLag() {
    assertThat(measureLagAfterSecond(0)).isZero();
    assertThat(measureLagAfterSecond(BalanceIndexer.MAX_DEFERRED_ENTRY_COUNT)).isZero();
  }

  @Override
  public <T> void submit(Pool pool, Supplier<T> task, Consumer<T> onResult) {
    onResult.accept(task.get());
  }

  private long measureLagAfterSecond(long entryCount) {
    ledgerSize += entryCount;
    nowNanos += TimeUnit.SECONDS.toNanos(1);
    indexer.onTick(nowNanos, intervalStretch);
    return ledgerSize - indexedSize;
  }

  private Object answerIndexCall(String methodName) {
    if (!methodName.equals("indexEntries")) {
      return indexedSize;
    }
    indexedSize += Math.min(ledgerSize - indexedSize, pageEntryCount);
    return true;
  }

  private static <T> T createStub(Class<T> type, Function<String, Object> answerByMethodName) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, _) -> answerByMethodName.apply(method.getName())));
  }
}
