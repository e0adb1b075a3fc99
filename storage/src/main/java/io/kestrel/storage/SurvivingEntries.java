package io.kestrel.storage;

import static java.util.Objects.requireNonNullElse;

import io.kestrel.core.execution.snapshot.Snapshot;
import io.kestrel.core.store.ArchiveUnavailableException;
import io.kestrel.core.store.PositionRange;
import io.kestrel.ledger.EntryReplayer;
import io.kestrel.protocol.InvariantViolation;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.codec.DecodeException;
import io.kestrel.protocol.crypto.Ed25519;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.merkle.MerkleFrontier;
import io.kestrel.protocol.merkle.TreeHead;
import io.kestrel.storage.entries.SegmentLayout;
import io.kestrel.storage.entries.SegmentScanner.EntryVisitor;
import io.kestrel.storage.entries.SegmentScanner.RangeScanner;
import io.kestrel.storage.entries.SegmentTasks;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Takes each entry from the first of {@code copies} that has it intact. The caller compares the
 * entries with their roots.
 */
public record SurvivingEntries(List<Copy> copies) implements RangeScanner {
  /** No source is to blame, since each may lack the entry for a good reason. */
  public static final class MissingEntryException extends VerificationException {
    private static final long serialVersionUID = 1;

    private final long position;
    private final boolean hasArchiveFailed;

    private MissingEntryException(long position, String archiveProblem) {
      super(
          "no source has an intact entry at position=%d; add a disk or a backup that has it%s"
              .formatted(position, archiveProblem));
      this.position = position;
      hasArchiveFailed = !archiveProblem.isEmpty();
    }

    public long getPosition() {
      return position;
    }

    /** Returns whether an archive is recorded to have the entry, and may serve it later. */
    public boolean hasArchiveFailed() {
      return hasArchiveFailed;
    }
  }

  /** A log or a directory of segment files. Thread-safe. */
  public interface Copy {
    /** Visits those entries of {@code range} that this copy has. */
    void visitEntries(PositionRange range, EntryVisitor visitor);
  }

  @Override
  public void scanRange(PositionRange range, EntryVisitor visitor) {
    for (PositionRange segment : SegmentTasks.splitRange(range)) {
      scanSegment(segment, visitor);
    }
  }

  /**
   * Returns the head after the last whole request that continues {@code head} and replays, or
   * {@code head} if there is none.
   *
   * @param snapshot of at most {@code head}; null for the genesis
   * @param end no entry from this position on is read
   */
  public TreeHead extendHead(
      Genesis genesis, @Nullable Snapshot snapshot, TreeHead head, long end) {
    if (end <= head.size()) {
      return head;
    }
    MerkleFrontier frontier = snapshot == null ? new MerkleFrontier() : snapshot.frontier().copy();
    MerkleFrontier[] longest = {frontier.copy()};
    try {
      EntryReplayer replayer =
          snapshot == null
              ? new EntryReplayer(genesis, Ed25519.INSTANCE)
              : snapshot.createReplayer(genesis, Ed25519.INSTANCE);
      EntryVisitor visitor =
          (_, entry) -> {
            var _ = replayer.replayEntry(entry);
            frontier.append(entry);
            if (!replayer.isInsideRequest()) {
              longest[0] = frontier.copy();
            }
          };
      // A forged file name can give an end with more segments than the heap holds.
      while (frontier.getSize() < end) {
        long start = frontier.getSize();
        scanSegment(
            new PositionRange(
                start,
                Math.min(
                    end,
                    SegmentLayout.DEFAULT
                        .getSegmentRange(start >>> SegmentLayout.DEFAULT.segmentLevel())
                        .end())),
            visitor);
      }
    } catch (DecodeException | VerificationException | InvariantViolation _) {
      // The caller reports the difference between the result and end.
    }
    return longest[0].getSize() > head.size() ? longest[0].getTreeHead() : head;
  }

  /** Visits what each copy has of {@code range}, so positions can be missing or repeated. */
  void visitCopies(PositionRange range, EntryVisitor visitor) {
    for (Copy copy : copies) {
      var _ = visitCopy(copy, range, visitor);
    }
  }

  /** Returns the end of an error message if the copy's archive has failed, otherwise null. */
  private static @Nullable String visitCopy(Copy copy, PositionRange range, EntryVisitor visitor) {
    try {
      copy.visitEntries(range, visitor);
    } catch (ArchiveUnavailableException exception) {
      return "; " + exception.getMessage();
    } catch (DecodeException
        | VerificationException
        | InvariantViolation
        | UncheckedIOException _) {
      // The next copy supplies the remaining entries.
    }
    return null;
  }

  /** Visits the entries up to the first one that no copy has, and then throws. */
  private void scanSegment(PositionRange segment, EntryVisitor visitor) {
    List<byte @Nullable []> entries =
        Arrays.asList(new byte[(int) (segment.end() - segment.start())][]);
    String archiveProblem = "";
    for (Copy copy : copies) {
      int firstMissingIndex = entries.indexOf(null);
      if (firstMissingIndex < 0) {
        break;
      }
      archiveProblem =
          requireNonNullElse(
              visitCopy(
                  copy,
                  new PositionRange(segment.start() + firstMissingIndex, segment.end()),
                  (position, entry) -> {
                    int index = (int) (position - segment.start());
                    if (entries.get(index) == null) {
                      entries.set(index, entry);
                    }
                  }),
              archiveProblem);
    }
    long position = segment.start();
    for (byte[] entry : entries) {
      if (entry == null) {
        throw new MissingEntryException(position, archiveProblem);
      }
      visitor.visitEntry(position++, entry);
    }
  }
}
