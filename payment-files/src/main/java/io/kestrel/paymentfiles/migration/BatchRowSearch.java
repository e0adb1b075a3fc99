package io.kestrel.paymentfiles.migration;

import io.kestrel.paymentfiles.NamedBatch;
import io.kestrel.paymentfiles.TransferIds;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds a payment of a {@code --batch} name in a {@link LegacyIndex}. Release 0.1.0 recorded a name
 * only inside the hashes that are its IDs, so the name is tried with each content.
 */
final class BatchRowSearch {
  /**
   * Release 0.1.0 sent a row only once the rows this far before it were recorded. So a recorded
   * occurrence of a content is at most this far from the previous one, or from 0.
   */
  private static final int MAX_OCCURRENCE_GAP = 16_384;

  /** With {@code --skip-history}. */
  private static final int SHALLOW_OCCURRENCE_GAP = 16;

  /**
   * IDs that look generated are nearly always those of single transfers, of which a bank can have
   * millions. Up to this many of their contents are searched completely, at 2 to 3 ms each.
   */
  private static final int MAX_GENERATED_CONTENT_COUNT = 4096;

  private static final int CONTENTS_PER_TASK_GROUP = 4096;

  private record Task(String content, Predicate<UUID> isRecorded, int maxGap) {}

  private final LegacyIndex index;
  private final NamedBatch batch;
  private final Predicate<UUID> filter;

  /** {@code filter} selects the IDs of interest, on several threads. */
  BatchRowSearch(LegacyIndex index, NamedBatch batch, Predicate<UUID> filter) {
    this.index = index;
    this.batch = batch;
    this.filter = filter;
  }

  /** Returns an example. It misses a payment that follows an unpaid row with its content. */
  @Nullable UUID findTaggedRow() {
    UUID id = findRow(LegacyIndex.RowKind.TAGGED, 1);
    return id == null ? findUntaggedRow(/* isShallow= */ true) : id;
  }

  /** Null proves absence only without {@code isShallow} and {@link #findUnsearchedContent}. */
  @Nullable UUID findUntaggedRow(boolean isShallow) {
    int maxGap = isShallow ? SHALLOW_OCCURRENCE_GAP : MAX_OCCURRENCE_GAP;
    UUID id = findRow(LegacyIndex.RowKind.HASH_ID, maxGap);
    return id != null
        ? id
        : findRow(LegacyIndex.RowKind.GENERATED_ID, findUnsearchedContent() == null ? maxGap : 1);
  }

  /** Returns a content of which {@link #findUntaggedRow} can miss a payment, or null if none is. */
  @Nullable String findUnsearchedContent() {
    List<String> contents = new ArrayList<>();
    index.scanRowContents(
        LegacyIndex.RowKind.GENERATED_ID,
        (content, _) -> contents.add(content) && contents.size() <= MAX_GENERATED_CONTENT_COUNT);
    return contents.size() > MAX_GENERATED_CONTENT_COUNT ? contents.getLast() : null;
  }

  private @Nullable UUID findRow(LegacyIndex.RowKind kind, int maxGap) {
    List<Task> tasks = new ArrayList<>();
    List<UUID> foundIds = new ArrayList<>();
    index.scanRowContents(
        kind,
        (content, isRecorded) -> {
          tasks.add(new Task(content, isRecorded, maxGap));
          if (tasks.size() == CONTENTS_PER_TASK_GROUP) {
            runTasks(tasks).ifPresent(foundIds::add);
            tasks.clear();
          }
          return foundIds.isEmpty();
        });
    return foundIds.isEmpty() ? runTasks(tasks).orElse(null) : foundIds.getFirst();
  }

  private Optional<UUID> runTasks(List<Task> tasks) {
    return tasks.parallelStream().map(this::runTask).flatMap(Optional::stream).findFirst();
  }

  private Optional<UUID> runTask(Task task) {
    // The file's rows match occurrences up to their count, and consecutive ones after that.
    int lastOccurrence = 2 * batch.getRowCount(task.content) + task.maxGap;
    for (int occurrence = 1; occurrence <= lastOccurrence; occurrence++) {
      UUID id = TransferIds.deriveFromBatch(batch.getName(), task.content, occurrence);
      if (task.isRecorded.test(id) && filter.test(id)) {
        return Optional.of(id);
      }
    }
    return Optional.empty();
  }
}
