package io.kestrel.core.archive;

import io.kestrel.core.store.PositionRange;
import io.kestrel.ledger.Archive;
import io.kestrel.protocol.command.ArchivedRange;
import io.kestrel.protocol.command.Operation;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.Voter;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides when this voter proposes the region's next range, or the repair of a damaged one. Every
 * voter would, but each after another delay, so usually one does. Used on the execution stage.
 */
final class HistoryCertifier {
  private static final long BASE_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(4);

  /** The longest backoff is 68 minutes. */
  private static final int MAX_BACKOFF_EXPONENT = 10;

  private final ArchiveContext context;
  private final ArchiveFetcher fetcher;
  private final NavigableMap<Long, HistoryProposal> proposalsByStart = new TreeMap<>();
  private final RankDelay appendDelay = new RankDelay();
  private final RankDelay repairDelay = new RankDelay();

  /** The own uploads that were damaged since the region's last record or setting. */
  private int damagedUploadCount;

  private long sequence;
  private String lastDamage = "";
  private long nextUploadNanos = Long.MIN_VALUE;

  /** Measures how long the range at one position has been due. */
  private final class RankDelay {
    private long position = Entry.NO_POSITION;
    private long startNanos;

    boolean hasElapsed(long duePosition, long delayNanos) {
      if (position != duePosition) {
        position = duePosition;
        startNanos = context.getNowNanos();
      }
      return context.getNowNanos() - startNanos >= delayNanos;
    }

    void reset() {
      position = Entry.NO_POSITION;
    }
  }

  HistoryCertifier(ArchiveContext context, ArchiveFetcher fetcher) {
    this.context = context;
    this.fetcher = fetcher;
  }

  /** Returns the operation that this replica should submit now, or null. */
  @Nullable Operation findOperation() {
    Configuration configuration = context.findConfiguration();
    return configuration == null
        ? null
        : proposalsByStart.values().stream()
            .flatMap(proposal -> Stream.ofNullable(proposal.findOperation(configuration)))
            .findFirst()
            .orElse(null);
  }

  /** Returns the own finished uploads that are not recorded yet. */
  List<ArchivedRange> listUploadedRanges() {
    return proposalsByStart.values().stream()
        .flatMap(proposal -> Stream.ofNullable(proposal.findUploadedRange()))
        .toList();
  }

  /** Returns why this replica's uploads fail; empty if they do not. */
  String getProblem() {
    if (damagedUploadCount > 1) {
      return damagedUploadCount + " uploads in a row could not be read back: " + lastDamage;
    }
    return proposalsByStart.values().stream()
        .map(HistoryProposal::getUploadProblem)
        .filter(problem -> !problem.isEmpty())
        .findFirst()
        .map(problem -> "an upload fails: " + problem)
        .orElse("");
  }

  /** {@code isReady} tells that this replica is complete, and its region's store is usable. */
  void onTick(boolean isReady, Collection<ArchivedRange> damagedRanges) {
    updateBackoff();
    proposalsByStart.values().removeIf(HistoryProposal::cancelIfObsolete);
    Configuration configuration = context.findConfiguration();
    if (configuration == null || !isReady) {
      appendDelay.reset();
      repairDelay.reset();
      return;
    }
    // A range that no source has delays no other.
    PositionRange damaged =
        damagedRanges.stream()
            .filter(range -> !awaitsRetry(range.start()))
            .map(range -> new PositionRange(range.start(), range.end()))
            .findFirst()
            .orElse(null);
    continueProposal(configuration, damaged, repairDelay);
    continueProposal(configuration, new RangePolicy(context).findNextRange(), appendDelay);
  }

  /** Nothing deletes an upload, so a store that damages each one must not get them at full rate. */
  private void updateBackoff() {
    if (sequence != context.getHistory().sequence()) {
      sequence = context.getHistory().sequence();
      damagedUploadCount = 0;
      nextUploadNanos = Long.MIN_VALUE;
    }
    for (HistoryProposal proposal : proposalsByStart.values()) {
      if (!proposal.getDamage().isEmpty()) {
        lastDamage = proposal.getDamage();
        int exponent = Math.min(damagedUploadCount++, MAX_BACKOFF_EXPONENT);
        nextUploadNanos = context.getNowNanos() + (BASE_BACKOFF_NANOS << exponent);
      }
    }
  }

  private boolean awaitsRetry(long start) {
    HistoryProposal proposal = proposalsByStart.get(start);
    return proposal != null && proposal.awaitsRetry();
  }

  private void continueProposal(
      Configuration configuration, @Nullable PositionRange due, RankDelay delay) {
    if (due == null) {
      delay.reset();
      return;
    }
    HistoryProposal proposal = proposalsByStart.get(due.start());
    if (proposal == null) {
      boolean hasArchive = context.getHistory().archive() != null;
      Hash nameSeed =
          hasArchive
              ? NameSeeds.createSeed(context.signer().identityKey(), context.environment().random())
              : Hash.ZERO;
      ArchivedRange range = new ArchivedRange(due.start(), due.end(), nameSeed);
      List<ArchiveObject> objects =
          hasArchive ? ArchiveObject.listObjects(context, range) : List.of();
      if (objects == null
          || context.getNowNanos() < nextUploadNanos
          || !delay.hasElapsed(
              due.start(),
              computeRank(configuration, due.start())
                  * HistoryProposal.computeTimeoutNanos(objects.size()))) {
        return;
      }
      proposal = new HistoryProposal(context, fetcher, range, objects);
      proposalsByStart.put(due.start(), proposal);
    }
    proposal.continueProposal(configuration);
  }

  /** The uploader of the preceding range comes first, so a failed voter delays only one range. */
  private long computeRank(Configuration configuration, long position) {
    Archive archive = context.getHistory().archive();
    ArchivedRange preceding = archive == null ? null : archive.findRange(position - 1);
    return configuration.voters().stream()
        .map(Voter::getIdentityKey)
        .sorted(
            Comparator.comparing(
                key -> preceding == null || !NameSeeds.isUploadedBy(preceding, key)))
        .takeWhile(key -> !key.equals(context.signer().identityKey()))
        .filter(context::isAvailableVoter)
        .count();
  }
}
