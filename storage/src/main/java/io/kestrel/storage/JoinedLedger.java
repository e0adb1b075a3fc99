package io.kestrel.storage;

import static java.util.Objects.requireNonNull;

import io.kestrel.core.execution.snapshot.Snapshot;
import io.kestrel.core.store.PositionRange;
import io.kestrel.ledger.LedgerSnapshot;
import io.kestrel.protocol.InvariantViolation;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.batch.CutId;
import io.kestrel.protocol.command.ArchiveLocation;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.merkle.MerkleFrontier;
import io.kestrel.protocol.merkle.TreeHead;
import io.kestrel.storage.RecoverySource.StoredLock;
import io.kestrel.storage.SurvivingEntries.MissingEntryException;
import io.kestrel.storage.entries.SegmentScanner.EntryVisitor;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The longest ledger that the files of all sources yield together. The caller audits it.
 *
 * @param name names the sources that determine {@code head}
 * @param endsAtIntactLog whether a disk whose log lacks nothing reaches the committed entries' end
 * @param uncommitted the uncommitted entries of each log that continues {@code head}
 * @param unexecutedCutSources the sources whose logs name a cut after all that any source executes
 */
public record JoinedLedger(
    String name,
    TreeHead head,
    SurvivingEntries entries,
    boolean endsAtIntactLog,
    List<UncommittedEntries> uncommitted,
    List<String> unexecutedCutSources,
    List<RecoverySource> sources) {
  /** Takes {@code locks} and {@code certifiedHeads} as each of the {@code sources} did. */
  public static JoinedLedger joinSources(
      Genesis genesis,
      List<RecoverySource> sources,
      List<StoredLock> locks,
      Set<TreeHead> certifiedHeads) {
    RecoverySource base =
        Collections.max(sources, Comparator.comparingLong(source -> source.getHead().size()));
    RecoverySource newest = selectNewestSource(sources);
    TreeHead head = base.getHead();
    Set<String> names = new LinkedHashSet<>(List.of(base.getName()));
    List<SurvivingEntries.Copy> copies = new ArrayList<>(base.listCopies());
    long intactLogEnd = -1;
    List<ExecutedLog> logs = new ArrayList<>();
    for (RecoverySource source : sources) {
      logs.add(source.getLog());
      if (source.hasIntactLog() && !source.hasDamagedLog()) {
        intactLogEnd = Math.max(intactLogEnd, source.getHead().size());
      } else if (source.hasDamagedLog()
          && source.getSnapshotSequence() < newest.getSnapshotSequence()) {
        // The log may continue another source's snapshot, if its own is lost or precedes a gap.
        try {
          ExecutedLog log =
              ExecutedLog.executeLog(
                  source.getDirectory(), genesis, newest.readSnapshot(), locks, certifiedHeads);
          logs.add(log);
          if (source.hasIntactLog() && !log.hasGap() && !log.entries().isEmpty()) {
            intactLogEnd = Math.max(intactLogEnd, log.head().size());
          }
          if (log.head().size() > head.size()) {
            base = newest;
            head = log.head();
            names = new LinkedHashSet<>(List.of(newest.getName(), source.getName()));
            copies.addFirst(log);
          }
        } catch (VerificationException | InvariantViolation _) {
          // The log contradicts that snapshot. The caller reports the log as damaged.
        }
      }
    }
    sources.forEach(source -> copies.addAll(source.listCopies()));
    sources.forEach(source -> copies.add(source::visitEarlierLoggedEntries));
    // A store that hangs must delay no entry that a source has.
    sources.forEach(source -> copies.addAll(source.listDroppedCopies()));
    copies.add(openArchives(sources));
    sources.forEach(source -> copies.addAll(source.listQuarantinedCopies()));
    SurvivingEntries entries = new SurvivingEntries(copies);
    long end = sources.stream().mapToLong(RecoverySource::getStoredEnd).max().orElseThrow();
    Snapshot snapshot = end > head.size() ? base.readSnapshot() : null;
    TreeHead extended = entries.extendHead(genesis, snapshot, head, end);
    for (RecoverySource source : sources) {
      if (extended.size() > head.size() && source.getStoredEnd() > head.size()) {
        names.add(source.getName());
      }
    }
    return new JoinedLedger(
        String.join(" + ", names),
        extended,
        entries,
        intactLogEnd == extended.size(),
        logs.stream()
            .map(ExecutedLog::uncommitted)
            .filter(suffix -> suffix.extendHead(extended) != null)
            .toList(),
        listUnexecutedCutSources(logs),
        sources);
  }

  private static ArchivedEntries openArchives(List<RecoverySource> sources) {
    return new ArchivedEntries(
        sources.stream().flatMap(source -> source.listArchives().stream()).toList());
  }

  private static RecoverySource selectNewestSource(List<RecoverySource> sources) {
    return Collections.max(
        sources,
        Comparator.comparingLong((RecoverySource source) -> source.getSnapshotHead().size())
            .thenComparingLong(RecoverySource::getSnapshotSequence));
  }

  private static List<String> listUnexecutedCutSources(List<ExecutedLog> logs) {
    CutId executedCut =
        logs.stream().map(ExecutedLog::executedCut).reduce(CutId.GENESIS, CutId::selectLater);
    return logs.stream()
        .filter(log -> log.acceptedCut().isAfter(executedCut))
        .map(log -> log.uncommitted().sourceName())
        .distinct()
        .toList();
  }

  /** Returns this ledger with the longest of its uncommitted continuations. */
  public JoinedLedger withUncommittedEntries() {
    if (uncommitted.isEmpty()) {
      return this;
    }
    UncommittedEntries longest =
        Collections.max(uncommitted, Comparator.comparingLong(UncommittedEntries::getEnd));
    List<SurvivingEntries.Copy> copies = new ArrayList<>(entries.copies());
    copies.addFirst(longest);
    return new JoinedLedger(
        name.equals(longest.sourceName()) ? name : name + " + " + longest.sourceName(),
        requireNonNull(longest.extendHead(head)),
        new SurvivingEntries(copies),
        endsAtIntactLog,
        List.of(),
        unexecutedCutSources,
        sources);
  }

  /** Returns the sources' newest snapshot, unverified, or null. */
  public @Nullable Snapshot readNewestSnapshot() {
    return selectNewestSource(sources).readSnapshot();
  }

  /**
   * Returns whether each archive ends after the head, and after every extracted source. The value
   * is empty if its store does not answer.
   *
   * @param lastState the state at the head, which may name an archive that no snapshot does
   */
  public Map<ArchiveLocation, Optional<Boolean>> queryLaterArchivedEntries(
      @Nullable LedgerSnapshot lastState) {
    List<ArchivedEntries.Reference> references = new ArrayList<>();
    for (RecoverySource source : sources) {
      references.addAll(source.listArchives());
      if (lastState != null) {
        references.addAll(ArchivedEntries.listReferences(lastState, source.getDirectory()));
      }
    }
    return new ArchivedEntries(references)
        .queryPosition(
            sources.stream()
                .mapToLong(RecoverySource::readArchiveEnd)
                .reduce(head.size(), Math::max));
  }

  /** Returns the failure for the first entry below the head that no source has, or null. */
  public @Nullable MissingEntryException findFirstGap() {
    try {
      entries.scanRange(new PositionRange(0, head.size()), (_, _) -> {});
      return null;
    } catch (MissingEntryException exception) {
      return exception;
    }
  }

  /** Returns the whole requests of this ledger that precede {@code position}. */
  public JoinedLedger truncateBefore(Genesis genesis, long position) {
    return new JoinedLedger(
        name,
        entries.extendHead(genesis, null, new MerkleFrontier().getTreeHead(), position),
        entries,
        /* endsAtIntactLog= */ false,
        uncommitted,
        unexecutedCutSources,
        sources);
  }

  /** Visits the unverified entries from {@code firstPosition} on that any source has, with gaps. */
  public void visitLaterEntries(long firstPosition, EntryVisitor visitor) {
    if (firstPosition < head.size()) {
      entries.scanRange(new PositionRange(firstPosition, head.size()), visitor);
    }
    PositionRange range = new PositionRange(head.size(), Long.MAX_VALUE);
    for (RecoverySource source : sources) {
      new SurvivingEntries(source.listCopies()).visitCopies(range, visitor);
      new SurvivingEntries(source.listQuarantinedCopies()).visitCopies(range, visitor);
    }
    uncommitted.forEach(suffix -> suffix.visitEntries(range, visitor));
  }
}
