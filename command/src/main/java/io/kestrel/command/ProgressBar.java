package io.kestrel.command;

import java.io.PrintWriter;
import java.util.concurrent.TimeUnit;

/** A progress bar that redraws one terminal line. Thread-safe. */
public final class ProgressBar implements AutoCloseable {
  private static final int WIDTH = 30;
  private static final long REDRAW_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final String ERASE_LINE = "\r\u001b[K";

  private final String label;
  private final PrintWriter terminal;
  private final boolean visible;
  private long nextRedrawNanos = System.nanoTime();

  ProgressBar(String label, PrintWriter terminal, boolean visible) {
    this.label = label;
    this.terminal = terminal;
    this.visible = visible;
  }

  /** Shows that {@code completedCount} of {@code totalCount} units are done. */
  public synchronized void update(long completedCount, long totalCount) {
    if (!visible || System.nanoTime() - nextRedrawNanos < 0) {
      return;
    }
    nextRedrawNanos = System.nanoTime() + REDRAW_INTERVAL_NANOS;
    double fraction = Math.clamp((double) completedCount / Math.max(1, totalCount), 0, 1);
    int filledWidth = (int) (fraction * WIDTH);
    String bar = "#".repeat(filledWidth) + "-".repeat(WIDTH - filledWidth);
    terminal.printf(
        "%s%s [%s] %3.0f%% %,d/%,d",
        ERASE_LINE, label, bar, fraction * 100, completedCount, totalCount);
    terminal.flush();
  }

  /** Erases the bar. */
  @Override
  public synchronized void close() {
    if (visible) {
      terminal.print(ERASE_LINE);
      terminal.flush();
    }
  }
}
