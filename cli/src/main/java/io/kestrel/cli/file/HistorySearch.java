package io.kestrel.cli.file;

import io.kestrel.cli.common.CommandFailure;
import io.kestrel.cli.common.OutputOptions;
import io.kestrel.client.BankClient;
import io.kestrel.client.Feed;
import io.kestrel.client.TransferReceipt;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.transfer.Transfer;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/** Searches the bank's feed for payments of version 0.1.0, which recorded no claims. */
final class HistorySearch {
  private static final int ENTRIES_PER_PROGRESS_LINE = 250_000;
  private static final String NO_END_TO_END_ID = "NOTPROVIDED";
  private static final int FIRST_PROBE_DISTANCE = 1024;

  private final BankClient bank;
  private final OutputOptions output;
  private final boolean isSkipped;

  HistorySearch(BankClient bank, OutputOptions output, boolean isSkipped) {
    this.bank = bank;
    this.output = output;
    this.isSkipped = isSkipped;
  }

  /** Returns whether the ledger has a row of the name of {@code batch} that the file lacks. */
  boolean hasRemovedRow(NamedBatch batch) {
    if (isSkipped) {
      return false;
    }
    AtomicBoolean isFound = new AtomicBoolean();
    readTransfers(
        0, receipt -> isFound.compareAndSet(false, batch.isRemovedRow(receipt.getTransfer())));
    return isFound.get();
  }

  /** Throws {@link CommandFailure} if a transaction without a UETR may be paid under one. */
  void requireNoDroppedUetr(BankLedger ledger, InstructionSpool spool) throws IOException {
    if (isSkipped) {
      return;
    }
    // The IDs and the content keys of the unrecorded transactions.
    TransferIdMap openKeys = new TransferIdMap();
    long earliestMillis = Long.MAX_VALUE;
    spool.startReading();
    while (spool.hasUnreadInstructions()) {
      List<Instruction> rows = spool.readPage().stream().filter(Instruction::lacksUetr).toList();
      Map<UUID, TransferReceipt> recorded = ledger.findRows(rows);
      for (Instruction row : rows) {
        if (!recorded.containsKey(row.transfer().id())) {
          openKeys.putValue(row.transfer().id(), row.line());
          openKeys.putValue(computeContentKey(row.transfer()), row.line());
          earliestMillis = Math.min(earliestMillis, getSearchStartMillis(row));
        }
      }
    }
    if (earliestMillis == Long.MAX_VALUE) {
      return;
    }
    Map<UUID, List<TransferReceipt>> candidates = new HashMap<>();
    readTransfers(
        earliestMillis,
        receipt -> {
          Transfer transfer = receipt.getTransfer();
          // Version 0.1.0 accepted any UUID as a UETR, so the form of the ID excludes no entry.
          if (receipt.getResult() == ResultCode.OK
              && transfer.reference().length == 2 * TransferIds.REFERENCE_HASH_BYTES
              && !spool.hasId(transfer.id())
              && openKeys.getValue(computeContentKey(transfer)) != TransferIdMap.ABSENT) {
            candidates
                .computeIfAbsent(computeContentKey(transfer), _ -> new ArrayList<>())
                .add(receipt);
          }
        });
    spool.startReading();
    while (!candidates.isEmpty() && spool.hasUnreadInstructions()) {
      Instruction row = spool.readInstruction();
      if (openKeys.getValue(row.transfer().id()) != TransferIdMap.ABSENT) {
        candidates
            .getOrDefault(computeContentKey(row.transfer()), List.of())
            .forEach(receipt -> requireOtherPayment(row, receipt));
      }
    }
  }

  /** A resend may have a later date. Without an EndToEndId, that is a recurring payment. */
  private static long getSearchStartMillis(Instruction row) {
    return row.getEndToEndId().equalsIgnoreCase(NO_END_TO_END_ID) ? row.earliestMillis() : 0;
  }

  private static UUID computeContentKey(Transfer transfer) {
    return TransferIds.deriveFromBatch("", transfer, 0);
  }

  private static void requireOtherPayment(Instruction row, TransferReceipt receipt) {
    Transfer recorded = receipt.getTransfer();
    if (InstructionResult.getChainTime(receipt).toEpochMilli() >= getSearchStartMillis(row)
        && recorded.equals(row.withAlias(recorded.id()).alias())) {
      throw new CommandFailure(
          "nothing was sent by this run: line %d has no UETR, and has the accounts, amount and EndToEndId of id=%s, which version 0.1.0 paid at position=%d; remove the transaction if it is the same payment, or else give it a new UETR"
              .formatted(row.line(), recorded.id(), receipt.getPosition()));
    }
  }

  /** Reads at least the transfers that the bank has submitted since {@code earliestMillis}. */
  private void readTransfers(long earliestMillis, Consumer<TransferReceipt> consumer) {
    long endPosition = bank.getCheckpoint().join().size();
    long entryCount = 0;
    try (Feed feed = bank.openFeed(findPositionBefore(earliestMillis, endPosition))) {
      while (true) {
        List<TransferReceipt> entries = feed.readAvailable().join().value();
        for (TransferReceipt entry : entries) {
          if (entry.getBankId() == bank.getBankId()) {
            consumer.accept(entry);
          }
          if (++entryCount % ENTRIES_PER_PROGRESS_LINE == 0) {
            output.printProgress(
                "Searching for payments of version 0.1.0: position %d of %d. Pass --skip-history if that version paid no form of this file."
                    .formatted(entry.getPosition(), endPosition));
          }
        }
        if (entries.isEmpty() || entries.getLast().getPosition() + 1 >= endPosition) {
          return;
        }
      }
    }
  }

  /** Only the bank's own transfers are in the order of their times; credits have other clocks. */
  private long findPositionBefore(long timeMillis, long endPosition) {
    for (long distance = FIRST_PROBE_DISTANCE;
        timeMillis > 0 && distance < endPosition;
        distance *= 2) {
      try (Feed feed = bank.openFeed(endPosition - distance)) {
        for (TransferReceipt entry : feed.readAvailable().join().value()) {
          if (entry.getBankId() == bank.getBankId()
              && InstructionResult.getChainTime(entry).toEpochMilli() < timeMillis) {
            return entry.getPosition();
          }
        }
      }
    }
    return 0;
  }
}
