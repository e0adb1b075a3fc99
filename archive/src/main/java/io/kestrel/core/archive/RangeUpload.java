package io.kestrel.core.archive;

import io.kestrel.core.runtime.Workers;
import io.kestrel.core.store.ArchiveStore;
import io.kestrel.core.store.EntryStore;
import io.kestrel.core.store.EntryTask;
import io.kestrel.core.store.PositionRange;
import io.kestrel.ledger.Archive;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.command.ArchiveLocation;
import io.kestrel.protocol.command.ArchivedRange;
import io.kestrel.protocol.command.IdRun;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Creates the objects of one range, from the local disk, the region's archives or peers. An object
 * that fails is retried later under the same name. Used on the execution stage.
 */
final class RangeUpload {
  private static final int MAX_RUNNING_OBJECT_COUNT = 2;
  private static final int PAGE_BYTES = 1 << 20;
  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final ArchiveContext context;
  private final ArchiveFetcher fetcher;
  private final ArchiveLocation location;
  private final Deque<ArchiveObject> remainingObjects;
  private final ArchivedRange range;

  /** Workers add to it. */
  private final List<ArchiveStore.CreatedObject> createdObjects =
      Collections.synchronizedList(new ArrayList<>());

  private @Nullable ArchivedRange uploadedRange;
  private String lastProblem = "";
  private int runningObjectCount;
  private long retryNanos = Long.MIN_VALUE;

  RangeUpload(
      ArchiveContext context,
      ArchiveFetcher fetcher,
      ArchiveLocation location,
      ArchivedRange range,
      List<ArchiveObject> objects) {
    this.range = range;
    this.context = context;
    this.fetcher = fetcher;
    this.location = location;
    remainingObjects = new ArrayDeque<>(objects);
  }

  /** Returns null until the upload is complete. */
  @Nullable ArchivedRange findUploadedRange() {
    return uploadedRange;
  }

  /** Returns why the last object failed; empty if it was created. */
  String getProblem() {
    return uploadedRange == null ? lastProblem : "";
  }

  boolean awaitsRetry() {
    return context.getNowNanos() < retryNanos;
  }

  void cancel() {
    retryNanos = Long.MAX_VALUE;
  }

  void startObjects() {
    if (remainingObjects.isEmpty() && runningObjectCount == 0 && !awaitsRetry()) {
      runningObjectCount++;
      runStep(
          () -> openStore().finishUpload(range, createdObjects),
          this::finishObject,
          uploaded -> uploadedRange = uploaded);
    }
    while (runningObjectCount < MAX_RUNNING_OBJECT_COUNT
        && !remainingObjects.isEmpty()
        && !awaitsRetry()) {
      runningObjectCount++;
      ArchiveObject object = remainingObjects.remove();
      Consumer<String> onFinished =
          problem -> {
            if (!problem.isEmpty()) {
              remainingObjects.add(object);
            }
            finishObject(problem);
          };
      switch (object) {
        case ArchiveObject.Segment segment -> uploadSegment(segment, onFinished);
        case ArchiveObject.Manifest manifest ->
            createObject(manifest.formatKey(), manifest.run().manifest().toBytes(), onFinished);
        case ArchiveObject.PartitionGroup group -> uploadGroup(group, onFinished);
      }
    }
  }

  /** {@code problem} is empty after a success. */
  private void finishObject(String problem) {
    runningObjectCount--;
    lastProblem = problem;
    if (!problem.isEmpty()) {
      context.environment().diagnostics().recordRejection("archive_upload_failed", "%s", problem);
      retryNanos = Math.max(retryNanos, context.getNowNanos() + RETRY_DELAY_NANOS);
    }
    startObjects();
  }

  private void uploadSegment(ArchiveObject.Segment segment, Consumer<String> onFinished) {
    runStep(
        () -> openStore().startUpload(range, segment.index()),
        onFinished,
        upload ->
            copyEntries(
                upload,
                context.getSegmentRange(segment.index() << context.getSegmentLevel()),
                problem -> runAction(upload::close, onFinished, () -> onFinished.accept(problem))));
  }

  private void copyEntries(
      ArchiveStore.SegmentUpload upload, PositionRange remaining, Consumer<String> onFinished) {
    EntryStore entries = context.storage().entries();
    if (remaining.start() == remaining.end()) {
      int level = context.getSegmentLevel();
      runAction(
          () ->
              createdObjects.add(
                  upload.createObject(entries.getNode(level, (remaining.end() - 1) >>> level))),
          onFinished,
          () -> onFinished.accept(""));
      return;
    }
    Consumer<List<byte[]>> addEntries =
        page ->
            runAction(
                () -> upload.addEntries(page),
                onFinished,
                () ->
                    copyEntries(
                        upload,
                        new PositionRange(remaining.start() + page.size(), remaining.end()),
                        onFinished));
    Consumer<EntryTask.@Nullable Page> onFetched =
        page -> {
          if (page == null) {
            onFinished.accept("no archive or peer serves position=" + remaining.start());
          } else {
            addEntries.accept(page.entries());
          }
        };
    runStep(
        () -> entries.readEntries(remaining, PAGE_BYTES),
        onFinished,
        local -> {
          if (local.isEmpty()) {
            fetchPrefix(remaining, onFetched);
          } else {
            addEntries.accept(local);
          }
        });
  }

  /** Each source may have another damaged block, so a failed range is halved. */
  private void fetchPrefix(PositionRange range, Consumer<EntryTask.@Nullable Page> onPage) {
    long halfCount = (range.end() - range.start()) / 2;
    fetcher.fetchPage(
        range,
        page -> {
          if (page == null && halfCount > 0 && retryNanos != Long.MAX_VALUE) {
            fetchPrefix(new PositionRange(range.start(), range.start() + halfCount), onPage);
          } else {
            onPage.accept(page);
          }
        });
  }

  /** A repair copies a group that is intact in the replaced range, instead of each partition. */
  private void uploadGroup(ArchiveObject.PartitionGroup group, Consumer<String> onFinished) {
    RunObjects run = group.run();
    Runnable copyEachPartition =
        () ->
            copyPartitions(
                group, run.getFirstPartition(group.group()), new ByteWriter(), onFinished);
    Archive archive = context.getHistory().archive();
    ArchivedRange replaced = archive == null ? null : archive.findRange(range.start());
    if (replaced == null) {
      copyEachPartition.run();
      return;
    }
    runStep(
        () -> new RunObjects(replaced, run.manifest()).readGroup(openStore(), group.group()),
        _ -> copyEachPartition.run(),
        content -> createObject(run.formatGroupKey(group.group()), content, onFinished));
  }

  private void copyPartitions(
      ArchiveObject.PartitionGroup group,
      int partition,
      ByteWriter content,
      Consumer<String> onFinished) {
    RunObjects run = group.run();
    if (partition == run.getFirstPartition(group.group() + 1)) {
      createObject(run.formatGroupKey(group.group()), content.toByteArray(), onFinished);
      return;
    }
    IdRun id = run.manifest().getRun();
    Consumer<byte @Nullable []> onRead =
        bytes -> {
          if (bytes == null) {
            onFinished.accept(
                "no archive or peer serves partition=%d of %s".formatted(partition, id));
          } else {
            runStep(
                () -> content.writeRaw(bytes),
                onFinished,
                _ -> copyPartitions(group, partition + 1, content, onFinished));
          }
        };
    runStep(
        () -> Optional.ofNullable(context.storage().idIndex().readPartition(id, partition)),
        onFinished,
        local ->
            local.ifPresentOrElse(
                bytes -> onRead.accept(bytes),
                () -> fetcher.fetchPartition(run.manifest(), partition, onRead)));
  }

  private void createObject(String key, byte[] content, Consumer<String> onFinished) {
    runAction(
        () -> createdObjects.add(openStore().createObject(range, key, content)),
        onFinished,
        () -> onFinished.accept(""));
  }

  private ArchiveStore openStore() {
    return context.storage().archives().openStore(location);
  }

  private void runAction(Runnable action, Consumer<String> onFailure, Runnable next) {
    runStep(
        () -> {
          action.run();
          return true;
        },
        onFailure,
        _ -> next.run());
  }

  private <T> void runStep(Supplier<T> step, Consumer<String> onFailure, Consumer<T> next) {
    context.submitTask(
        Workers.Pool.ARCHIVE_MAINTENANCE,
        step,
        outcome -> {
          if (outcome.value() == null) {
            onFailure.accept(outcome.problem());
          } else {
            next.accept(outcome.value());
          }
        });
  }
}
