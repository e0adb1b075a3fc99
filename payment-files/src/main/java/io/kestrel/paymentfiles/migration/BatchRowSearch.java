package io.kestrel.paymentfiles.migration;

import io.kestrel.paymentfiles.TransferIds;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds a payment of a {@code --batch} name in a {@link LegacyIndex}. Release 0.1.0 recorded a name
 * only inside the hashes that are its IDs, so the name is tried with each content.
 */
final class BatchRowSearch {
  /**
   * Release 0.1.0 sent a row only once the row this far before it was recorded. So the first
   * recorded occurrence of a content is at most this.
   */
  private static final int MAX_FIRST_OCCURRENCE = 16_384;

  /** With {@code --skip-history}. */
  private static final int SHALLOW_OCCURRENCE_COUNT = 16;

  private static final int CONTENTS_PER_TASK_GROUP = 4096;

  private record Task(String content, Predicate<UUID> isRecorded, int occurrenceCount) {}

  private final LegacyIndex index;
  private final String batchName;
  private final Predicate<UUID> filter;

  /** {@code filter} selects the IDs of interest, on several threads. */
  BatchRowSearch(LegacyIndex index, String batchName, Predicate<UUID> filter) {
    this.index = index;
    this.batchName = batchName;
    this.filter = filter;
  }

  /** Returns an example. It misses a payment that follows an unpaid row with its content. */
  @Nullable UUID findTaggedRow() {
    UUID id = findRow(LegacyIndex.RowKind.TAGGED, () -> 1);
    return id == null ? findUntaggedRow(/* isShallow= */ true) : id;
  }

  /**
   * Most IDs that look generated are those of single transfers, so the n-th such content gets 1/n
   * of the occurrences, and at least the first (journal/bank-migration.md).
   */
  @Nullable UUID findUntaggedRow(boolean isShallow) {
    int occurrenceCount = isShallow ? SHALLOW_OCCURRENCE_COUNT : MAX_FIRST_OCCURRENCE;
    UUID id = findRow(LegacyIndex.RowKind.HASH_ID, () -> occurrenceCount);
    AtomicInteger contentCount = new AtomicInteger();
    return id != null
        ? id
        : findRow(
            LegacyIndex.RowKind.GENERATED_ID,
            () -> Math.ceilDiv(occurrenceCount, contentCount.incrementAndGet()));
  }

  private @Nullable UUID findRow(LegacyIndex.RowKind kind, IntSupplier occurrenceCounts) {
    List<Task> tasks = new ArrayList<>();
    List<UUID> foundIds = new ArrayList<>();
    index.scanRowContents(
        kind,
        (content, isRecorded) -> {
          tasks.add(new Task(content, isRecorded, occurrenceCounts.getAsInt()));
          if (tasks.size() == CONTENTS_PER_TASK_GROUP) {
            runTasks(tasks).ifPresent(foundIds::add);
            tasks.clear();
          }
          return foundIds.isEmpty();
        });
    return foundIds.isEmpty() ? runTasks(tasks).orElse(null) : foundIds.getFirst();
  }

  private Optional<UUID> runTasks(List<Task> tasks) {
    return tasks.parallelStream()
        .flatMap(
            task ->
                IntStream.rangeClosed(1, task.occurrenceCount)
                    .mapToObj(
                        occurrence ->
                            TransferIds.deriveFromBatch(batchName, task.content, occurrence))
                    .filter(task.isRecorded.and(filter)))
        .findFirst();
  }
}
