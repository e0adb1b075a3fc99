package io.kestrel.core.archive;

import io.kestrel.core.store.ArchiveStore;
import io.kestrel.core.store.IdStore;
import io.kestrel.core.store.PositionRange;
import io.kestrel.core.store.RunManifest;
import io.kestrel.protocol.command.ArchivedRange;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * One object of an {@link ArchivedRange}. A range has its segments, and the final ID runs that end
 * in it.
 */
sealed interface ArchiveObject {
  /** Returns null if this replica lacks the manifest of a run. Called on the execution stage. */
  static @Nullable List<ArchiveObject> listObjects(ArchiveContext context, ArchivedRange range) {
    List<ArchiveObject> objects = new ArrayList<>();
    int level = context.getSegmentLevel();
    LongStream.range(range.start() >>> level, range.end() >>> level)
        .forEach(index -> objects.add(new Segment(range, index)));
    IdStore index = context.storage().idIndex();
    long length = index.getFinalRangeEntryCount();
    for (long start = range.start() / length * length;
        start + length <= range.end();
        start += length) {
      PositionRange positions = new PositionRange(start, start + length);
      RunManifest manifest =
          context.signer().ledger().getCertifiedRuns().runs().stream()
              .filter(run -> PositionRange.fromRun(run).equals(positions))
              .findAny()
              .map(index::findManifest)
              .orElse(null);
      if (manifest == null) {
        return null;
      }
      objects.addAll(listRunObjects(new RunObjects(range, manifest)));
    }
    return objects;
  }

  static List<ArchiveObject> listRunObjects(RunObjects run) {
    List<ArchiveObject> objects = new ArrayList<>(List.of(new Manifest(run)));
    IntStream.range(0, run.getGroupCount())
        .forEach(group -> objects.add(new PartitionGroup(run, group)));
    return objects;
  }

  /** Reads and verifies the whole object, and returns its size. Blocks. */
  long verifyContent(ArchiveContext context, ArchiveStore store);

  /** The sealed segment with {@code index}. */
  record Segment(ArchivedRange range, long index) implements ArchiveObject {
    @Override
    public long verifyContent(ArchiveContext context, ArchiveStore store) {
      return store.verifySegment(
          range, index, context.storage().entries().getNode(context.getSegmentLevel(), index));
    }
  }

  /** The manifest of {@code run}. */
  record Manifest(RunObjects run) implements ArchiveObject {
    String formatKey() {
      return RunObjects.formatManifestKey(run.manifest().getRun());
    }

    @Override
    public long verifyContent(ArchiveContext context, ArchiveStore store) {
      store.requireDurable(run.range(), formatKey());
      return RunObjects.readManifest(store, run.range(), run.manifest().getRun())
          .getHeader()
          .computeManifestBytes();
    }
  }

  /** Consecutive partitions of {@code run}. */
  record PartitionGroup(RunObjects run, int group) implements ArchiveObject {
    @Override
    public long verifyContent(ArchiveContext context, ArchiveStore store) {
      store.requireDurable(run.range(), run.formatGroupKey(group));
      return IntStream.range(run.getFirstPartition(group), run.getFirstPartition(group + 1))
          .mapToLong(partition -> run.readPartition(store, partition).length)
          .sum();
    }
  }
}
