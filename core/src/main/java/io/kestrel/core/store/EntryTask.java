package io.kestrel.core.store;

import static java.util.Objects.requireNonNull;

import io.kestrel.core.runtime.Workers;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.merkle.MerkleHashes;
import io.kestrel.protocol.merkle.MerkleProof;
import io.kestrel.protocol.merkle.MissingNodeException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A repeatable task on a worker that may read entries below the retention floor. Such a read ends
 * the attempt. A {@link Loader} then fetches a page, and repeats the task, so no worker of the
 * caller's pool waits for an archive. One thread at a time uses an instance.
 */
public final class EntryTask<T> {
  private static final ScopedValue<EntryTask<?>> CURRENT = ScopedValue.newInstance();

  /** From half of this on, only the requested entries are fetched. */
  private static final int MAX_PAGES_BYTES = 8 << 20;

  /** A block of the archive. Links often lead to another entry of the same block. */
  private static final int PAGE_ENTRY_COUNT = 128;

  private static final int MIN_ENTRY_BYTES = 64;
  private static final int MANY_PAGES_COUNT = 8;

  /** Completes the tasks that need a page. */
  public interface Loader {
    /**
     * Calls {@link #repeatTask} while a range is missing, and then {@code onFinished}. Used on the
     * execution stage.
     */
    void completeTask(EntryTask<?> task, Runnable onFinished);

    /** Returns a page of one entry that the replica keeps for ever, or null. Thread-safe. */
    @Nullable Page findPermanentPage(long position);
  }

  /** Entries whose range proof in the tree of {@code treeSize} has been verified. */
  public record Page(long start, List<byte[]> entries, MerkleProof proof, long treeSize) {
    /** Includes the nodes that a task computes from it. */
    public long estimateHeapBytes() {
      return entries.stream().mapToLong(entry -> entry.length + Hash.SIZE).sum()
          + (long) proof.hashes().size() * Hash.SIZE;
    }
  }

  /** Ends an attempt. A task catches it only to answer with what it has. */
  public static final class PageRequired extends RuntimeException {
    private final transient Loader loader;
    private final transient PositionRange range;

    private PageRequired(Loader loader, PositionRange range) {
      super(null, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
      this.loader = loader;
      this.range = range;
    }
  }

  private record NodeId(int level, long index) {}

  private final Supplier<T> work;
  private final NavigableMap<Long, List<byte[]>> pagesByStart = new TreeMap<>();
  private final Map<NodeId, Hash> nodes = new HashMap<>();
  private long pagesBytes;
  private boolean hasFetchFailed;
  private @Nullable PageRequired required;
  private @Nullable T result;

  private EntryTask(Supplier<T> work) {
    this.work = work;
  }

  /** Makes the first attempt, on a worker. */
  public static <T> EntryTask<T> startTask(Supplier<T> work) {
    return new EntryTask<>(work).runAttempt();
  }

  /** Does what {@link Workers#submit} does. */
  public static <T> void submitTask(
      Workers workers, Workers.Pool pool, Supplier<T> work, Consumer<T> onResult) {
    workers.submit(pool, () -> startTask(work), task -> task.awaitResult(workers, onResult));
  }

  /** Answers a store's read below its floor. Outside a task, the entries are missing. */
  public static List<byte[]> readEntries(Loader loader, PositionRange range, int maxBytes) {
    return CURRENT.isBound() ? CURRENT.get().readPage(loader, range, maxBytes) : List.of();
  }

  /** Does the same for a node within a segment. */
  public static Hash getNode(Loader loader, int level, long index) {
    if (!CURRENT.isBound()) {
      throw new MissingNodeException(level, index);
    }
    return CURRENT.get().computeNode(loader, level, index);
  }

  /**
   * Returns whether the current task should answer with what it has, before its client's timeout.
   */
  public static boolean hasFetchedManyPages() {
    return CURRENT.isBound() && CURRENT.get().pagesByStart.size() >= MANY_PAGES_COUNT;
  }

  /** Returns null until an attempt has completed. */
  public @Nullable T findResult() {
    return result;
  }

  /** Returns the entries for which the last attempt ended, or null. */
  public @Nullable PositionRange findMissingRange() {
    return required == null ? null : required.range;
  }

  /** Runs {@code onResult}, at once or later, on the calling stage, which owns {@code workers}. */
  public void awaitResult(Workers workers, Consumer<T> onResult) {
    Runnable delivery = () -> onResult.accept(requireNonNull(result));
    if (required == null) {
      delivery.run();
    } else {
      Loader loader = required.loader;
      workers.callExecution(onFinished -> loader.completeTask(this, onFinished), delivery);
    }
  }

  /** Makes another attempt, on a worker. Without {@code page}, the task finds entries missing. */
  public EntryTask<T> repeatTask(@Nullable Page page) {
    if (page == null || pagesBytes > MAX_PAGES_BYTES) {
      hasFetchFailed = true;
    } else {
      pagesByStart.put(page.start(), page.entries());
      pagesBytes += page.estimateHeapBytes();
      addOuterNodes(page);
    }
    return runAttempt();
  }

  private void addOuterNodes(Page page) {
    page.proof()
        .forEachOuterNode(
            page.treeSize(),
            page.start(),
            page.entries().size(),
            (level, index, node) -> nodes.put(new NodeId(level, index), node));
  }

  private EntryTask<T> runAttempt() {
    try {
      required = null;
      result = ScopedValue.where(CURRENT, this).call(work::get);
    } catch (PageRequired exception) {
      required = exception;
    }
    return this;
  }

  private List<byte[]> readPage(Loader loader, PositionRange range, int maxBytes) {
    List<byte[]> entries = new ArrayList<>();
    Map.Entry<Long, List<byte[]>> page = pagesByStart.floorEntry(range.start());
    if (page != null) {
      long end = Math.min(range.end(), page.getKey() + page.getValue().size());
      long sizeBytes = 0;
      for (long position = range.start(); position < end && sizeBytes < maxBytes; position++) {
        entries.add(page.getValue().get((int) (position - page.getKey())));
        sizeBytes += entries.getLast().length;
      }
    }
    Page permanent = entries.isEmpty() ? loader.findPermanentPage(range.start()) : null;
    if (permanent != null) {
      addOuterNodes(permanent);
      return permanent.entries();
    }
    if (!entries.isEmpty() || hasFetchFailed) {
      return entries;
    }
    long end = Math.min(range.end(), range.start() + Math.ceilDiv(maxBytes, MIN_ENTRY_BYTES));
    long alignedStart = range.start() / PAGE_ENTRY_COUNT * PAGE_ENTRY_COUNT;
    throw new PageRequired(
        loader,
        pagesByStart.containsKey(alignedStart) || pagesBytes > MAX_PAGES_BYTES / 2
            ? new PositionRange(range.start(), end)
            : new PositionRange(
                alignedStart, Math.ceilDiv(end, PAGE_ENTRY_COUNT) * PAGE_ENTRY_COUNT));
  }

  private Hash computeNode(Loader loader, int level, long index) {
    NodeId id = new NodeId(level, index);
    Hash node = nodes.get(id);
    if (node != null) {
      return node;
    }
    if (level == 0) {
      List<byte[]> entries = readPage(loader, new PositionRange(index, index + 1), 1);
      if (entries.isEmpty()) {
        throw new MissingNodeException(level, index);
      }
      return MerkleHashes.hashLeaf(entries.getFirst());
    }
    node =
        MerkleHashes.hashChildren(
            computeNode(loader, level - 1, 2 * index),
            computeNode(loader, level - 1, 2 * index + 1));
    if (level > 2) {
      nodes.put(id, node);
    }
    return node;
  }
}
