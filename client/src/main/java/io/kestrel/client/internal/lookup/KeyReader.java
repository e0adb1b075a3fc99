package io.kestrel.client.internal.lookup;

import io.kestrel.client.EntryReceipt;
import io.kestrel.client.TransferReceipt;
import io.kestrel.client.internal.read.PageSizer;
import io.kestrel.client.internal.session.CallContext;
import io.kestrel.client.internal.session.ClusterSession;
import io.kestrel.client.internal.session.FailoverCall;
import io.kestrel.protocol.receipt.Checkpoint;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/**
 * Decides the keys of one call. An absence needs f + 1 voters, but an entry only one. So a poll
 * returns the absences and at most one small page of entries, and one voter sends the other entries
 * in pages that fit the link. Runs on the connection's thread.
 */
final class KeyReader {
  private static final int MIN_PAGE_ENTRY_COUNT = 16;

  private final TransferReads owner;
  private final CallContext callContext;
  private final Checkpoint head;
  private final int bankId;
  private final List<UUID> keys;
  private final LookupResults results;
  private final PageSizer pageSizer = new PageSizer(MIN_PAGE_ENTRY_COUNT);

  /** From then on polls have no entry limit, since that voter may have withheld entries. */
  private boolean hasReadPages;

  /** Grows with the duration of the poll, which measures the link and not one voter. */
  private long pageTimeoutNanos = FailoverCall.READ_TIMEOUT_NANOS;

  KeyReader(
      TransferReads owner,
      CallContext callContext,
      Checkpoint head,
      int bankId,
      List<UUID> keys,
      LookupResults results) {
    this.owner = owner;
    this.callContext = callContext;
    this.head = head;
    this.bankId = bankId;
    this.keys = keys;
    this.results = results;
  }

  /** Completes with the results if every key is decided. */
  CompletableFuture<Optional<LookupResults>> attemptRead() {
    CompletableFuture<Void> read =
        keys.size() == 1 ? readPages().thenCompose(ignored -> pollVoters()) : pollVoters();
    return read.thenApply(
        ignored -> listOpenKeys(1).isEmpty() ? Optional.of(results) : Optional.empty());
  }

  private CompletableFuture<Void> pollVoters() {
    List<UUID> openKeys = listOpenKeys(keys.size());
    ClusterSession session = owner.router().findSettledBankSession(bankId);
    if (openKeys.isEmpty() || session == null) {
      return CompletableFuture.completedFuture(null);
    }
    TransferLookup lookup =
        results
            .createLookup(session, owner.trustedState(), bankId, openKeys)
            .limitEntries(hasReadPages ? 0 : MIN_PAGE_ENTRY_COUNT);
    long startNanos = owner.scheduler().getMonotonicNanos();
    return lookup
        .start(owner.scheduler(), callContext)
        .thenCompose(
            ignored -> {
              if (!lookup.hasReachedEntryLimit()) {
                return CompletableFuture.completedFuture(null);
              }
              pageTimeoutNanos += 2 * (owner.scheduler().getMonotonicNanos() - startNanos);
              return readPages();
            });
  }

  /** Reads pages until no key is open, or a page decides under half of its keys. */
  private CompletableFuture<Void> readPages() {
    hasReadPages = true;
    if (listOpenKeys(1).isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    return pageSizer
        .readPage(owner.scheduler(), entryCount -> askOneVoter(listOpenKeys(entryCount)))
        .thenCompose(
            hasAdvanced -> hasAdvanced ? readPages() : CompletableFuture.completedFuture(null));
  }

  /** An entry needs no signature beyond those of {@code head}. */
  private CompletableFuture<Boolean> askOneVoter(List<UUID> pageKeys) {
    return owner
        .reads()
        .readProvenEntries(
            callContext,
            () -> owner.router().findSettledBankSession(bankId),
            pageTimeoutNanos,
            head,
            TransferLookup.createCall(bankId, pageKeys, 0),
            reply -> reply.getTransferStatuses().getRecorded(),
            entries -> entries)
        .thenApply(
            entries -> {
              Set<UUID> openKeys = new HashSet<>(pageKeys);
              for (EntryReceipt entry : entries.value()) {
                if (entry instanceof TransferReceipt receipt) {
                  receipt.listRecordedIds(bankId).stream()
                      .filter(openKeys::remove)
                      .forEach(key -> results.onRecorded(key, receipt));
                }
              }
              return 2 * openKeys.size() <= pageKeys.size();
            });
  }

  private List<UUID> listOpenKeys(int maxCount) {
    return keys.stream().filter(key -> !results.isDecided(key)).distinct().limit(maxCount).toList();
  }
}
