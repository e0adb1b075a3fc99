package io.kestrel.core.archive;

import static java.util.Objects.requireNonNull;

import io.kestrel.core.runtime.Workers;
import io.kestrel.ledger.Archive;
import io.kestrel.protocol.command.ArchivedRange;
import io.kestrel.protocol.entry.Entry;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Finds the damaged ranges of the region's archive. It verifies all objects in a slow cycle, and at
 * once a range in which a read has failed, a sampled segment is absent, or that follows a damaged
 * one. Used on the execution stage.
 */
final class ArchiveScrubber {
  /** One voter covers 500 GB in 23 days. */
  private static final long BYTES_PER_SECOND = 256_000;

  private static final long SAMPLE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long RECHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final ArchiveContext context;
  private final ArchiveReader reader;
  private final DurableFindings findings;
  private final Deque<ArchiveObject> remainingObjects = new ArrayDeque<>();
  private @Nullable ArchivedRange scrubbedRange;
  private long suspectPosition = Entry.NO_POSITION;
  private long nextScrubNanos = Long.MIN_VALUE;
  private long nextSampleNanos = Long.MIN_VALUE;
  private long nextRecheckNanos = Long.MIN_VALUE;
  private int recheckCount;
  private boolean isRunning;

  ArchiveScrubber(ArchiveContext context, ArchiveReader reader, DurableFindings findings) {
    this.findings = findings;
    this.context = context;
    this.reader = reader;
  }

  void startNextStep() {
    Archive archive = context.getHistory().archive();
    if (isRunning || archive == null || archive.ranges().isEmpty()) {
      return;
    }
    ArchivedRange suspect =
        archive.findRange(suspectPosition >= 0 ? suspectPosition : reader.takeSuspectPosition());
    suspectPosition = Entry.NO_POSITION;
    List<ArchivedRange> damagedRanges = findings.listDamagedRanges();
    if (suspect != null && !findings.isDamaged(suspect)) {
      verifyRange(archive, suspect);
    } else if (!damagedRanges.isEmpty() && context.getNowNanos() >= nextRecheckNanos) {
      // An operator may have restored a damaged range, or made it readable again.
      nextRecheckNanos = context.getNowNanos() + RECHECK_INTERVAL_NANOS;
      verifyRange(archive, damagedRanges.get(Math.floorMod(recheckCount++, damagedRanges.size())));
    } else if (context.getNowNanos() >= nextSampleNanos) {
      sampleSegment(archive);
    } else if (context.getNowNanos() >= nextScrubNanos) {
      scrubNextObject(archive);
    }
  }

  private void verifyRange(Archive archive, ArchivedRange range) {
    isRunning = true;
    new RangeVerifier(context, archive.location())
        .verifyRange(
            range,
            outcome -> {
              if (outcome.value() != null) {
                findings.setDamaged(range, false);
              }
              finishStep(range, outcome);
            });
  }

  /** This finds a destroyed archive within seconds. */
  private void sampleSegment(Archive archive) {
    long position = drawPosition();
    ArchivedRange range = requireNonNull(archive.findRange(position));
    isRunning = true;
    nextSampleNanos = context.getNowNanos() + SAMPLE_INTERVAL_NANOS;
    context.submitTask(
        Workers.Pool.ARCHIVE_MAINTENANCE,
        () ->
            context
                .storage()
                .archives()
                .openStore(archive.location())
                .hasSegment(range, position >>> context.getSegmentLevel()),
        outcome -> {
          isRunning = false;
          if (Objects.equals(outcome.value(), true) == findings.isDamaged(range)) {
            verifyRange(archive, range);
          }
        });
  }

  /** It starts at a random range, so that frequent restarts leave no part unread. */
  private void scrubNextObject(Archive archive) {
    if (scrubbedRange == null
        || remainingObjects.isEmpty()
        || !findings.isRecorded(scrubbedRange)) {
      long position =
          scrubbedRange == null
              ? drawPosition()
              : scrubbedRange.end() % context.getHistory().heldSize();
      scrubbedRange = requireNonNull(archive.findRange(position));
      remainingObjects.clear();
      remainingObjects.addAll(
          Objects.requireNonNullElse(ArchiveObject.listObjects(context, scrubbedRange), List.of()));
    }
    ArchivedRange range = scrubbedRange;
    if (!remainingObjects.isEmpty()) {
      isRunning = true;
      new RangeVerifier(context, archive.location())
          .verifyObject(
              remainingObjects.remove(),
              outcome -> {
                long sizeBytes = Objects.requireNonNullElse(outcome.value(), BYTES_PER_SECOND);
                nextScrubNanos =
                    context.getNowNanos() + TimeUnit.SECONDS.toNanos(sizeBytes) / BYTES_PER_SECOND;
                finishStep(range, outcome);
              });
    }
  }

  private void finishStep(ArchivedRange range, ArchiveOutcome<Long> outcome) {
    isRunning = false;
    if (outcome.isDamaged() && findings.isRecorded(range) && !findings.isDamaged(range)) {
      findings.setDamaged(range, true);
      context
          .environment()
          .diagnostics()
          .recordEvent(
              "archive_damaged",
              "start=%d end=%d is uploaded again: %s",
              range.start(),
              range.end(),
              outcome.problem());
      suspectPosition = range.end() % context.getHistory().heldSize();
    }
  }

  private long drawPosition() {
    return context.environment().random().nextLong(context.getHistory().heldSize());
  }
}
