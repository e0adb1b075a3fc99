package io.kestrel.auditor;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Reads the entries below a size in order, with several requests in flight. A replica may return a
 * shorter page than requested, so positions are divided into fixed windows, and the rest of a
 * window is requested when its page turns out short. Not thread-safe.
 */
final class PageReader<T> {
  /** Usually fits one page of the API. */
  private static final int WINDOW_ENTRY_COUNT = 1024;

  private static final int MAX_WINDOWS_IN_FLIGHT = 8;

  /** Returns from 1 to {@code maxCount} consecutive entries. */
  interface PageSource<T> {
    CompletableFuture<List<T>> requestPage(long position, int maxCount);
  }

  private record PendingPage<T>(long start, CompletableFuture<List<T>> entries) {}

  private final long size;
  private final PageSource<T> source;
  private final Deque<PendingPage<T>> pages = new ArrayDeque<>();
  private long requestedEnd;
  private @Nullable PendingPage<T> returnedPage;

  PageReader(long firstPosition, long size, PageSource<T> source) {
    this.requestedEnd = firstPosition;
    this.size = size;
    this.source = source;
  }

  /** Returns the next page. The previous one must have completed, and must not be the last. */
  CompletableFuture<List<T>> readNextPage() {
    if (returnedPage != null) {
      long end = returnedPage.start + returnedPage.entries.resultNow().size();
      if (end < getWindowEnd(returnedPage.start)) {
        pages.addFirst(requestRestOfWindow(end));
      }
    }
    while (requestedEnd < size && pages.size() < MAX_WINDOWS_IN_FLIGHT) {
      pages.add(requestRestOfWindow(requestedEnd));
      requestedEnd = getWindowEnd(requestedEnd);
    }
    returnedPage = pages.remove();
    return returnedPage.entries;
  }

  private PendingPage<T> requestRestOfWindow(long position) {
    return new PendingPage<>(
        position, source.requestPage(position, (int) (getWindowEnd(position) - position)));
  }

  private long getWindowEnd(long position) {
    return Math.min(size, (position / WINDOW_ENTRY_COUNT + 1) * WINDOW_ENTRY_COUNT);
  }
}
