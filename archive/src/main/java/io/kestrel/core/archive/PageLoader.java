package io.kestrel.core.archive;

import io.kestrel.core.runtime.Workers;
import io.kestrel.core.store.EntryTask;
import io.kestrel.core.store.PositionRange;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Completes the tasks that read dropped entries, a few at a time. Used on the execution stage. */
final class PageLoader implements EntryTask.Loader {
  private static final int MAX_RUNNING_TASK_COUNT = 6;
  private static final int MAX_CACHED_BYTES = 16 << 20;

  private final ArchiveFetcher fetcher;
  private final TopologyEntries topologyEntries;
  private final Workers workers;

  /** Each client's quota and the request pool bound this. */
  private final Deque<Runnable> waitingTasks = new ArrayDeque<>();

  /** A past balance follows up to 128 links, so a client repeats its call before the first ends. */
  private final SequencedMap<PositionRange, EntryTask.Page> cachedPages = new LinkedHashMap<>();

  private final Map<PositionRange, List<Consumer<EntryTask.@Nullable Page>>> callbacksByRange =
      new HashMap<>();
  private long cachedBytes;
  private int runningTaskCount;

  PageLoader(ArchiveFetcher fetcher, TopologyEntries topologyEntries, Workers workers) {
    this.topologyEntries = topologyEntries;
    this.fetcher = fetcher;
    this.workers = workers;
  }

  @Override
  public void completeTask(EntryTask<?> task, Runnable onFinished) {
    waitingTasks.add(() -> continueTask(task, onFinished));
    startNextTask();
  }

  @Override
  public EntryTask.@Nullable Page findPermanentPage(long position) {
    return topologyEntries.findPage(position);
  }

  private void startNextTask() {
    if (runningTaskCount < MAX_RUNNING_TASK_COUNT && !waitingTasks.isEmpty()) {
      runningTaskCount++;
      waitingTasks.remove().run();
    }
  }

  private void fetchPage(PositionRange range, Consumer<EntryTask.@Nullable Page> onPage) {
    EntryTask.Page cached = cachedPages.get(range);
    if (cached != null) {
      cachedPages.putLast(range, cached);
      onPage.accept(cached);
      return;
    }
    List<Consumer<EntryTask.@Nullable Page>> callbacks =
        callbacksByRange.computeIfAbsent(range, _ -> new ArrayList<>());
    callbacks.add(onPage);
    if (callbacks.size() == 1) {
      fetcher.fetchPage(
          range,
          page -> {
            callbacksByRange.remove(range);
            if (page != null) {
              cachePage(range, page);
            }
            callbacks.forEach(callback -> callback.accept(page));
          });
    }
  }

  private void cachePage(PositionRange range, EntryTask.Page page) {
    cachedPages.put(range, page);
    cachedBytes += page.estimateHeapBytes();
    while (cachedBytes > MAX_CACHED_BYTES) {
      cachedBytes -= cachedPages.pollFirstEntry().getValue().estimateHeapBytes();
    }
  }

  private void continueTask(EntryTask<?> task, Runnable onFinished) {
    PositionRange range = task.findMissingRange();
    if (range == null) {
      runningTaskCount--;
      startNextTask();
      onFinished.run();
      return;
    }
    fetchPage(
        range,
        page ->
            workers.submit(
                Workers.Pool.CLIENT_READS,
                () -> task.repeatTask(page),
                _ -> continueTask(task, onFinished)));
  }
}
