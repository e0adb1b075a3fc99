package io.kestrel.cli.file;

import io.kestrel.client.TransferReceipt;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.transfer.Transfer;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;

/**
 * Finds a batch row that an interrupted run of version 0.1.0 paid after any number of equal, unpaid
 * ones. That version sent a row only once the row {@link #WINDOW_SIZE} before it was recorded. So
 * the first recorded occurrence beyond the file's is at most that far beyond them.
 *
 * <p>Each content takes that many hashes, so only the latest contents of each {@link Category} are
 * compared.
 */
final class OccurrenceSearch {
  private static final int WINDOW_SIZE = 16_384;

  /** For each category, in one comparison. */
  static final int MAX_CONTENT_COUNT = 500;

  /** Reaching it starts a comparison, which frees the memory. */
  private static final int MAX_ENTRY_COUNT = 350_000;

  /** Keeps an application's traffic from displacing likelier entries. */
  private enum Category {
    CONTENT_OF_A_ROW,
    VERSION_4_ID,
    OTHER_ID
  }

  private final NamedBatch batch;
  private final InstructionSpool spool;

  /** The row claims whose payment has not been read. Version 0.1.0 made no such payment. */
  private final Set<UUID> rowClaimIds = new HashSet<>();

  private final Map<Category, SequencedMap<UUID, Transfer>> contents =
      new EnumMap<>(Category.class);
  private TransferIdMap entryIds = new TransferIdMap();
  private int entryCount;
  private Optional<Transfer> removedContent = Optional.empty();

  OccurrenceSearch(NamedBatch batch, InstructionSpool spool) {
    this.batch = batch;
    this.spool = spool;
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
      addContent(transfer);
      entryIds.putValue(transfer.id(), 1);
      if (++entryCount == MAX_ENTRY_COUNT) {
        compareEntries();
      }
    }
  }

  private void addContent(Transfer transfer) {
    SequencedMap<UUID, Transfer> latest =
        contents.computeIfAbsent(findCategory(transfer), _ -> new LinkedHashMap<>());
    latest.putLast(HistorySearch.computeContentKey(transfer), transfer);
    if (latest.size() > MAX_CONTENT_COUNT) {
      latest.pollFirstEntry();
    }
  }

  private Category findCategory(Transfer transfer) {
    if (batch.getRowCount(transfer) > 0) {
      return Category.CONTENT_OF_A_ROW;
    }
    return TransferIds.isUetr(transfer.id()) ? Category.VERSION_4_ID : Category.OTHER_ID;
  }

  /** Returns a transfer with the accounts and the amount of a paid row that the file lacks. */
  Optional<Transfer> findRemovedContent() {
    if (!contents.isEmpty()) {
      compareEntries();
    }
    return removedContent;
  }

  private void compareEntries() {
    List<Transfer> candidates =
        contents.values().stream().flatMap(latest -> latest.values().stream()).toList();
    removedContent = candidates.parallelStream().filter(this::hasFurtherPayment).findAny();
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
