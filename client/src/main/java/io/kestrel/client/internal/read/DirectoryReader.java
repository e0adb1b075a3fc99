package io.kestrel.client.internal.read;

import io.kestrel.client.Directory;
import io.kestrel.client.internal.session.CallContext;
import io.kestrel.protocol.api.ClientFrame;
import io.kestrel.protocol.api.GetDirectory;
import io.kestrel.protocol.directory.DirectoryEntry;
import io.kestrel.protocol.receipt.DirectoryPage;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Reads the directory, and keeps the newest one. Each call reads only the revision, and all share
 * one download. Runs on the connection's thread.
 */
public final class DirectoryReader {
  private static final long WAIT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** A range of this size still fits one page after it has grown a little. */
  private static final int RANGE_ITEM_COUNT = DirectoryPage.MAX_ITEM_COUNT * 7 / 8;

  private Directory newest = Directory.EMPTY;

  /** The call that makes the download, which ends with it. */
  private @Nullable CallContext downloadContext;

  /** Completes with a directory that is at least as new as the head of {@code poll}. */
  public CompletableFuture<Directory> readDirectory(StatementPoll poll) {
    return readPage(poll, /* preferredRevision= */ 0, Integer.MAX_VALUE)
        .thenCompose(
            page ->
                poll.callContext()
                    .repeatUntilPresent(
                        poll.core().getScheduler(),
                        WAIT_INTERVAL_NANOS,
                        () -> findOrDownload(poll, page.revision())));
  }

  private CompletableFuture<Optional<Directory>> findOrDownload(
      StatementPoll poll, long minRevision) {
    if (newest.getRevision() >= minRevision) {
      return CompletableFuture.completedFuture(Optional.of(newest));
    }
    if (downloadContext != null && !downloadContext.isFinished()) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    CallContext callContext = poll.callContext();
    downloadContext = callContext;
    return downloadEntries(poll, minRevision, newest.listEntries())
        .whenComplete(
            (directory, failure) ->
                downloadContext = callContext.equals(downloadContext) ? null : downloadContext)
        .thenApply(
            directory -> {
              newest = directory.getRevision() > newest.getRevision() ? directory : newest;
              // Its voters had reached this call's head, whatever others have executed since.
              return Optional.of(newest);
            });
  }

  /**
   * All pages must be of one revision, which a replica may not have kept. So they are read at once,
   * in the ranges that {@code earlierEntries} suggest.
   */
  private CompletableFuture<Directory> downloadEntries(
      StatementPoll poll, long preferredRevision, List<DirectoryEntry> earlierEntries) {
    List<CompletableFuture<List<DirectoryPage>>> ranges = new ArrayList<>();
    List<Long> bounds = computeRangeBounds(earlierEntries);
    for (int index = 1; index < bounds.size(); index++) {
      ranges.add(
          readRange(
              poll,
              preferredRevision,
              bounds.get(index - 1),
              bounds.get(index),
              new ArrayList<>()));
    }
    return CompletableFuture.allOf(ranges.toArray(CompletableFuture<?>[]::new))
        .thenCompose(
            ignored -> {
              List<DirectoryPage> pages =
                  ranges.stream().flatMap(range -> range.join().stream()).toList();
              TreeMap<Integer, DirectoryEntry> entriesByBankId = new TreeMap<>();
              pages.forEach(
                  page ->
                      page.entries().forEach(entry -> entriesByBankId.put(entry.bankId(), entry)));
              List<DirectoryEntry> entries = List.copyOf(entriesByBankId.values());
              long revision = pages.stream().mapToLong(DirectoryPage::revision).max().orElseThrow();
              return pages.stream().allMatch(page -> page.revision() == revision)
                  ? CompletableFuture.completedFuture(new Directory(revision, entries))
                  : downloadEntries(poll, revision, entries);
            });
  }

  /** Returns the first bank ID of each range, and then one above all. */
  private static List<Long> computeRangeBounds(List<DirectoryEntry> entries) {
    List<Long> bounds = new ArrayList<>(List.of(0L));
    int itemCount = 0;
    for (DirectoryEntry entry : entries) {
      if (itemCount >= RANGE_ITEM_COUNT) {
        bounds.add((long) entry.bankId());
        itemCount = 0;
      }
      itemCount += entry.countItems();
    }
    bounds.add(Long.MAX_VALUE);
    return bounds;
  }

  /**
   * Adds to {@code pages} those that cover the bank IDs from {@code firstBankId} to below {@code
   * endBankId}.
   */
  private static CompletableFuture<List<DirectoryPage>> readRange(
      StatementPoll poll,
      long preferredRevision,
      long firstBankId,
      long endBankId,
      List<DirectoryPage> pages) {
    return readPage(poll, preferredRevision, (int) firstBankId)
        .thenCompose(
            page -> {
              pages.add(page);
              long nextBankId =
                  page.hasMore()
                      ? page.entries().get(page.entries().size() - 1).bankId() + 1L
                      : Long.MAX_VALUE;
              return nextBankId < endBankId
                  ? readRange(poll, preferredRevision, nextBankId, endBankId, pages)
                  : CompletableFuture.completedFuture(pages);
            });
  }

  /** Names no known revision, so that every page has its entries. */
  private static CompletableFuture<DirectoryPage> readPage(
      StatementPoll poll, long preferredRevision, int firstBankId) {
    return poll.readStatement(
        ClientFrame.newBuilder()
            .setGetDirectory(
                GetDirectory.newBuilder()
                    .setFirstBankId(firstBankId)
                    .setPreferredRevision(preferredRevision)),
        DirectoryPage::decode,
        page -> page.firstBankId() == firstBankId && page.minSize() == poll.head().size());
  }
}
