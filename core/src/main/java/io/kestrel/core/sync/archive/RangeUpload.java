package io.kestrel.core.sync.archive;

import io.kestrel.core.runtime.Workers;
import io.kestrel.core.store.ArchiveStore;
import io.kestrel.core.store.EntryStore;
import io.kestrel.core.store.EntryTask;
import io.kestrel.core.store.PositionRange;
import io.kestrel.core.sync.message.SyncRequest;
import io.kestrel.core.sync.message.SyncResponse;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.command.ArchiveLocation;
import io.kestrel.protocol.command.IdRun;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Creates the objects of one range, from the local disk, the region's archives or peers. An object
 * that fails is retried later under the same name. Used on the replica thread.
 */
final class RangeUpload {
  private static final int MAX_RUNNING_OBJECT_COUNT = 2;
  private static final int PAGE_BYTES = 1 << 20;
  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final ArchiveContext context;
  private final ArchiveFetcher fetcher;
  private final ArchiveLocation location;
  private final Deque<ArchiveObject> remainingObjects;
  private int runningObjectCount;
  private long retryNanos = Long.MIN_VALUE;

  RangeUpload(
      ArchiveContext context,
      ArchiveFetcher fetcher,
      ArchiveLocation location,
      List<ArchiveObject> objects) {
    this.context = context;
    this.fetcher = fetcher;
    this.location = location;
    remainingObjects = new ArrayDeque<>(objects);
  }

  boolean isComplete() {
    return remainingObjects.isEmpty() && runningObjectCount == 0;
  }

  boolean awaitsRetry() {
    return context.getNowNanos() < retryNanos;
  }

  void cancel() {
    retryNanos = Long.MAX_VALUE;
  }

  void startObjects() {
    while (runningObjectCount < MAX_RUNNING_OBJECT_COUNT
        && !remainingObjects.isEmpty()
        && !awaitsRetry()) {
      runningObjectCount++;
      ArchiveObject object = remainingObjects.remove();
      Consumer<String> onFinished = problem -> finishObject(object, problem);
      switch (object) {
        case ArchiveObject.Segment segment -> uploadSegment(segment, onFinished);
        case ArchiveObject.Manifest manifest ->
            createObject(manifest.formatName(), manifest.run().manifest().toBytes(), onFinished);
        case ArchiveObject.PartitionGroup group ->
            copyPartitions(
                group, group.run().getFirstPartition(group.group()), new ByteWriter(), onFinished);
      }
    }
  }

  /** {@code problem} is empty after a success. */
  private void finishObject(ArchiveObject object, String problem) {
    runningObjectCount--;
    if (!problem.isEmpty()) {
      context.environment().diagnostics().recordRejection("archive_upload_failed", "%s", problem);
      remainingObjects.add(object);
      retryNanos = Math.max(retryNanos, context.getNowNanos() + RETRY_DELAY_NANOS);
    }
    startObjects();
  }

  private void uploadSegment(ArchiveObject.Segment segment, Consumer<String> onFinished) {
    runStep(
        () ->
            context
                .storage()
                .archives()
                .openStore(location)
                .startUpload(segment.range(), segment.index()),
        onFinished,
        upload ->
            copyEntries(
                upload,
                context.getSegmentRange(segment.index() << context.getSegmentLevel()),
                problem -> runAction(upload::close, onFinished, () -> onFinished.accept(problem))));
  }

  private void copyEntries(
      ArchiveStore.SegmentUpload upload, PositionRange range, Consumer<String> onFinished) {
    EntryStore entries = context.storage().entries();
    if (range.start() == range.end()) {
      int level = context.getSegmentLevel();
      runAction(
          () -> upload.createObject(entries.getNode(level, (range.end() - 1) >>> level)),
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
                        new PositionRange(range.start() + page.size(), range.end()),
                        onFinished));
    Consumer<EntryTask.@Nullable Page> onFetched =
        page -> {
          if (page == null) {
            onFinished.accept("no archive or peer serves position=" + range.start());
          } else {
            addEntries.accept(page.entries());
          }
        };
    runStep(
        () -> entries.readEntries(range, PAGE_BYTES),
        onFinished,
        local -> {
          if (local.isEmpty()) {
            fetcher.fetchPage(range, onFetched);
          } else {
            addEntries.accept(local);
          }
        });
  }

  private void copyPartitions(
      ArchiveObject.PartitionGroup group,
      int partition,
      ByteWriter content,
      Consumer<String> onFinished) {
    RunObjects run = group.run();
    if (partition == run.getFirstPartition(group.group() + 1)) {
      createObject(run.formatGroupName(group.group()), content.toByteArray(), onFinished);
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
    Function<SyncResponse, byte[]> verifier =
        response -> {
          byte[] bytes = response.requireType(SyncResponse.RunPartition.class).bytes();
          run.manifest().verifyPartition(partition, bytes);
          return bytes;
        };
    runStep(
        () -> Optional.ofNullable(context.storage().idIndex().readPartition(id, partition)),
        onFinished,
        local ->
            local.ifPresentOrElse(
                onRead::accept,
                () ->
                    fetcher.fetchResponse(
                        new SyncRequest.GetRunPartition(id, partition), verifier, onRead)));
  }

  private void createObject(String name, byte[] content, Consumer<String> onFinished) {
    runAction(
        () -> context.storage().archives().openStore(location).createObject(name, content),
        onFinished,
        () -> onFinished.accept(""));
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
