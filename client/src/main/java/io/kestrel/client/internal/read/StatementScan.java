package io.kestrel.client.internal.read;

import io.kestrel.client.AccountStatement;
import io.kestrel.client.EntryReceipt;
import io.kestrel.client.TransferReceipt;
import io.kestrel.client.internal.ConnectionCore;
import io.kestrel.client.internal.session.CallContext;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.api.ClientFrame;
import io.kestrel.protocol.api.ScanStatement;
import io.kestrel.protocol.receipt.BalanceStatement;
import io.kestrel.protocol.receipt.Checkpoint;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Reads an account's entries oldest first, up to the last one that a certified balance names. Each
 * entry's link proves that none was omitted before it.
 */
final class StatementScan {
  private final BalanceStatement closing;
  private final int maxCount;
  private final PageSizer pageSizer = new PageSizer();
  private final List<TransferReceipt> entries = new ArrayList<>();
  private long nextPosition;
  private long entryBytes;

  StatementScan(BalanceStatement closing, long firstPosition, int maxCount) {
    this.closing = closing;
    this.nextPosition = firstPosition;
    this.maxCount = maxCount;
  }

  /** Returns where a further scan continues; the size of the balance if no entry is left. */
  long getNextPosition() {
    return nextPosition > closing.lastPosition() ? closing.ledgerSize() : nextPosition;
  }

  CompletableFuture<List<TransferReceipt>> readEntries(
      ConnectionCore core, CallContext callContext, Checkpoint head) {
    if (isComplete()) {
      return CompletableFuture.completedFuture(entries);
    }
    return callContext.repeatUntilPresent(
        core.getScheduler(),
        0,
        () ->
            pageSizer
                .readPage(
                    core.getScheduler(),
                    pageSize ->
                        core.getReads()
                            .readUnderHead(
                                callContext, head, createCall(pageSize), this::verifyPage))
                .thenApply(page -> addPage(page.value())));
  }

  private ClientFrame.Builder createCall(int pageSize) {
    return ClientFrame.newBuilder()
        .setScanStatement(
            ScanStatement.newBuilder()
                .setAccountId(closing.accountId())
                .setFirstPosition(nextPosition)
                .setEndPosition(closing.lastPosition() + 1)
                .setMaxCount(Math.min(pageSize, maxCount - entries.size())));
  }

  private List<EntryReceipt> verifyPage(List<EntryReceipt> answer) {
    EntryList.Account list = new EntryList.Account(closing.accountId());
    List<EntryReceipt> page = list.selectMembers(answer).toList();
    long previousPosition = LinkedPage.verifyOldestFirst(list, page);
    if (page.isEmpty()
        || page.size() > maxCount - entries.size()
        || previousPosition >= nextPosition
        || page.get(0).getPosition() < nextPosition
        || page.get(page.size() - 1).getPosition() > closing.lastPosition()) {
      throw new VerificationException(
          "page of accountId=%d has entryCount=%d after position=%d, expected its first entries from position=%d to %d"
              .formatted(
                  closing.accountId(),
                  page.size(),
                  previousPosition,
                  nextPosition,
                  closing.lastPosition()));
    }
    return page;
  }

  private Optional<List<TransferReceipt>> addPage(List<EntryReceipt> page) {
    page.forEach(entry -> entries.add((TransferReceipt) entry));
    RangeReceipt.detachSparseEntries(entries.subList(entries.size() - page.size(), entries.size()));
    page.forEach(entry -> entryBytes += entry.getEntryBytes().length);
    nextPosition = page.get(page.size() - 1).getPosition() + 1;
    return isComplete() ? Optional.of(entries) : Optional.empty();
  }

  private boolean isComplete() {
    return nextPosition > closing.lastPosition()
        || entries.size() == maxCount
        || entryBytes >= AccountStatement.computeMaxPageBytes(maxCount);
  }
}
