package io.kestrel.client.internal;

import io.kestrel.client.ClientStatistics;
import io.kestrel.protocol.runtime.Diagnostics;
import java.util.concurrent.atomic.AtomicLong;

/** Counts for {@link ClientStatistics}, and passes events on. Any thread may read the totals. */
public final class StatisticsCollector implements Diagnostics {
  private final Diagnostics delegate;
  private final AtomicLong requestCount = new AtomicLong();
  private final AtomicLong transferCount = new AtomicLong();
  private final AtomicLong failoverCount = new AtomicLong();
  private final AtomicLong rejectedReplyCount = new AtomicLong();

  StatisticsCollector(Diagnostics delegate) {
    this.delegate = delegate;
  }

  ClientStatistics getStatistics() {
    return new ClientStatistics(
        requestCount.get(), transferCount.get(), failoverCount.get(), rejectedReplyCount.get());
  }

  public void countRequest(int requestTransferCount) {
    requestCount.incrementAndGet();
    transferCount.addAndGet(requestTransferCount);
  }

  public void countFailover() {
    failoverCount.incrementAndGet();
    delegate.countEvent("request_resent");
  }

  @Override
  public void countEvent(String name) {
    delegate.countEvent(name);
  }

  @Override
  public void recordEvent(String name, String detailFormat, Object... arguments) {
    delegate.recordEvent(name, detailFormat, arguments);
  }

  @Override
  public void recordRejection(String name, String detailFormat, Object... arguments) {
    rejectedReplyCount.incrementAndGet();
    delegate.recordRejection(name, detailFormat, arguments);
  }
}
