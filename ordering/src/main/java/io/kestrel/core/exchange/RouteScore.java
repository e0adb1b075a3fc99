package io.kestrel.core.exchange;

/** Counts, per window, the batches that one route delivered about as early as any other did. */
final class RouteScore {
  private long lastHeight;
  private int timelyCount;

  void recordTimely(long height) {
    if (height > lastHeight) {
      lastHeight = height;
      timelyCount++;
    }
  }

  int getTimelyCount() {
    return timelyCount;
  }

  /** Starts a window, in which the heights above {@code height} count. */
  void startWindow(long height) {
    lastHeight = height;
    timelyCount = 0;
  }
}
