package io.kestrel.paymentfiles;

import io.kestrel.client.TransferReceipt;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.transfer.Transfer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Finds a batch row that an interrupted run of version 0.1.0 paid after any number of equal, unpaid
 * ones. That version sent a row only once the row {@link #WINDOW_SIZE} before it was recorded. So
 * the first recorded occurrence beyond the file's is at most that far beyond them.
 */
final class OccurrenceSearch {
  private static final int WINDOW_SIZE = 16_384;

  // Reaching either limit starts a comparison, which frees the memory.
  private static final int MAX_CONTENT_COUNT = 50_000;
  private static final int MAX_ENTRY_COUNT = 350_000;

  private static final int MIN_REPORTED_CONTENT_COUNT = 5_000;

  private final NamedBatch batch;
  private final InstructionSpool spool;
  private final Consumer<String> progressListener;

  /** The row claims whose payment has not been read. Version 0.1.0 made no such payment. */
  private final Set<UUID> rowClaimIds = new HashSet<>();

  private final Map<UUID, Transfer> contents = new HashMap<>();
  private TransferIdMap entryIds = new TransferIdMap();
  private int entryCount;
  private Optional<Transfer> removedContent = Optional.empty();

  OccurrenceSearch(NamedBatch batch, InstructionSpool spool, Consumer<String> progressListener) {
    this.batch = batch;
    this.spool = spool;
    this.progressListener = progressListener;
  }

  void addFeedEntry(TransferReceipt entry) {
    Transfer transfer = entry.getTransfer();
    if (PaymentMatcher.isRowClaim(transfer)) {
      rowClaimIds.add(transfer.id());
    } else if (!rowClaimIds.remove(PaymentMatcher.deriveRowClaimId(transfer.id()))
        && entry.getResult() == ResultCode.OK
        && TransferIds.mayBeDerived(transfer.id())
        && FileTag.parseTag(transfer) == null
        && !spool.hasId(transfer.id())
        && removedContent.isEmpty()) {
      contents.putIfAbsent(HistorySearch.computeContentKey(transfer), transfer);
      entryIds.putValue(transfer.id(), 1);
      if (++entryCount == MAX_ENTRY_COUNT || contents.size() == MAX_CONTENT_COUNT) {
        compareEntries();
      }
    }
  }

  /** Returns a transfer with the accounts and the amount of a paid row that the file lacks. */
  Optional<Transfer> findRemovedContent() {
    if (!contents.isEmpty()) {
      compareEntries();
    }
    return removedContent;
  }

  private void compareEntries() {
    if (contents.size() >= MIN_REPORTED_CONTENT_COUNT) {
      progressListener.accept(
          "Comparing %d entries with the IDs of --batch=%s; pass --skip-history if version 0.1.0 never ran that name."
              .formatted(entryCount, batch.getName()));
    }
    removedContent = contents.values().parallelStream().filter(this::hasFurtherPayment).findAny();
    contents.clear();
    entryIds = new TransferIdMap();
    entryCount = 0;
  }

  /** Runs on several threads, while no table changes. */
  private boolean hasFurtherPayment(Transfer content) {
    int first = batch.getRowCount(content) + 1;
    return IntStream.range(first, first + WINDOW_SIZE)
        .mapToObj(TransferIds.createBatchIdFunction(batch.getName(), content))
        .anyMatch(id -> entryIds.getValue(id) != TransferIdMap.ABSENT);
  }
}
