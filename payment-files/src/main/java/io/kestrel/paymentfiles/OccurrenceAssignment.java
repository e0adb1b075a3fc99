package io.kestrel.paymentfiles;

import io.kestrel.client.PaymentKeys;
import io.kestrel.protocol.transfer.Transfer;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Decides which of a batch's rows with equal accounts and amounts gets which ID, whatever the
 * file's order. A row that matches a recorded payment gets that payment's ID. The others get the
 * free IDs in the order of their hashes.
 */
public final class OccurrenceAssignment {
  private static final int UNMATCHED = 1;
  private static final int MATCHED = 2;

  /** The ID of the {@code occurrence}-th row with the accounts and amount of {@code content}. */
  private record Slot(Transfer content, int occurrence, UUID id) {}

  private final NamedBatch batch;
  private final InstructionSpool spool;

  /** By the ID that a row has in the spool. */
  private final TransferIdMap occurrences = new TransferIdMap();

  private final TransferIdMap paymentStates = new TransferIdMap();

  /** The occurrences of the payments with each hash of a content and a label. */
  private final Map<UUID, Deque<Integer>> paymentsByLabel = new HashMap<>();

  private int paymentCount;
  private int matchedCount;
  private long matchedRowsHash;

  public OccurrenceAssignment(NamedBatch batch, InstructionSpool spool) {
    this.batch = batch;
    this.spool = spool;
  }

  /**
   * Reads the payments that have the content of a row, also beyond the file's number of such rows.
   *
   * @param labelReader returns, for those of some IDs that are recorded, the labels by which {@link
   *     #matchRows} finds each payment
   */
  public void readPayments(Function<List<UUID>, Map<UUID, List<String>>> labelReader)
      throws IOException {
    TransferIdMap readCounts = new TransferIdMap();
    spool.startReading();
    while (spool.hasUnreadInstructions()) {
      List<Slot> slots = new ArrayList<>();
      List<Slot> excessSlots = new ArrayList<>();
      for (Instruction row : spool.readPage()) {
        Transfer content = row.transfer();
        int occurrence = readCounts.incrementValue(batch.deriveId(content, 1));
        slots.add(new Slot(content, occurrence, content.id()));
        if (occurrence == batch.getRowCount(content)) {
          excessSlots.add(createSlot(content, occurrence + 1));
        }
      }
      slots.addAll(excessSlots);
      readSlots(slots, labelReader);
      excessSlots.forEach(slot -> readFollowingSlots(slot, labelReader));
    }
  }

  private void readFollowingSlots(
      Slot first, Function<List<UUID>, Map<UUID, List<String>>> labelReader) {
    Slot last = first;
    while (isRecorded(last.id)) {
      int count = Math.min(last.occurrence, InstructionSpool.MAX_PAGE_ROW_COUNT);
      List<Slot> slots =
          IntStream.rangeClosed(last.occurrence + 1, last.occurrence + count)
              .mapToObj(occurrence -> createSlot(first.content, occurrence))
              .toList();
      readSlots(slots, labelReader);
      last = slots.getLast();
    }
  }

  private void readSlots(
      List<Slot> slots, Function<List<UUID>, Map<UUID, List<String>>> labelReader) {
    Map<UUID, List<String>> labels =
        labelReader.apply(slots.stream().map(Slot::id).filter(id -> !isRecorded(id)).toList());
    for (Slot slot : slots) {
      List<String> slotLabels = labels.get(slot.id);
      if (slotLabels != null) {
        paymentStates.putValue(slot.id, UNMATCHED);
        paymentCount++;
        for (String label : slotLabels) {
          paymentsByLabel
              .computeIfAbsent(hashLabel(slot.content, label), _ -> new ArrayDeque<>(1))
              .add(slot.occurrence);
        }
      }
    }
  }

  private Slot createSlot(Transfer content, int occurrence) {
    return new Slot(content, occurrence, batch.deriveId(content, occurrence));
  }

  private static UUID hashLabel(Transfer content, String label) {
    return PaymentKeys.deriveKey("label", TransferIds.formatContent(content) + ";" + label);
  }

  /**
   * Gives each unmatched row the first unmatched payment that has its content and one of its
   * labels.
   */
  public void matchRows(Function<Instruction, List<String>> labelFunction) throws IOException {
    spool.startReading();
    while (matchedCount < paymentCount && spool.hasUnreadInstructions()) {
      Instruction row = spool.readInstruction();
      if (!isAssigned(row)) {
        matchRow(row, labelFunction.apply(row));
      }
    }
  }

  private void matchRow(Instruction row, List<String> labels) {
    for (String label : labels) {
      Deque<Integer> candidates = paymentsByLabel.get(hashLabel(row.transfer(), label));
      while (candidates != null && !candidates.isEmpty()) {
        int occurrence = candidates.remove();
        if (paymentStates.putValue(batch.deriveId(row.transfer(), occurrence), MATCHED)
            == UNMATCHED) {
          occurrences.putValue(row.transfer().id(), occurrence);
          matchedCount++;
          matchedRowsHash += NamedBatch.hashRow(row);
          return;
        }
      }
    }
  }

  /** Gives the unmatched rows the IDs that no payment has. */
  void assignFreeIds() throws IOException {
    // The key is a hash of the content and one of the row. The value is a count, and then a rank.
    TransferIdMap ranks = new TransferIdMap();
    List<UUID> variants = new ArrayList<>();
    TransferIdMap freeOccurrences = new TransferIdMap();
    TransferIdMap rowCounts = new TransferIdMap();
    spool.forEachInstruction(
        row -> {
          if (!isAssigned(row)) {
            UUID variant = hashVariant(row);
            if (ranks.incrementValue(variant) == 1) {
              variants.add(variant);
            }
            if (paymentCount > 0) {
              int rank = rowCounts.incrementValue(createRankKey(variant, 0));
              int previous = freeOccurrences.getValue(createRankKey(variant, rank - 1));
              freeOccurrences.putValue(
                  createRankKey(variant, rank), findFreeOccurrence(row, previous + 1));
            }
          }
        });
    convertCountsToRanks(variants, ranks);
    variants.clear();
    spool.forEachInstruction(
        row -> {
          if (!isAssigned(row)) {
            UUID variant = hashVariant(row);
            int rank = ranks.incrementValue(variant) - 1;
            occurrences.putValue(
                row.transfer().id(),
                paymentCount > 0 ? freeOccurrences.getValue(createRankKey(variant, rank)) : rank);
          }
        });
  }

  /**
   * Replaces each variant's count with the rank, from 1, of its first row among those with its
   * content.
   */
  private static void convertCountsToRanks(List<UUID> variants, TransferIdMap counts) {
    Collections.sort(variants);
    int nextRank = 1;
    for (int index = 0; index < variants.size(); index++) {
      if (index > 0
          && variants.get(index).getMostSignificantBits()
              != variants.get(index - 1).getMostSignificantBits()) {
        nextRank = 1;
      }
      nextRank += counts.putValue(variants.get(index), nextRank);
    }
  }

  private UUID hashVariant(Instruction row) {
    return new UUID(
        batch.deriveId(row.transfer(), 1).getMostSignificantBits(), NamedBatch.hashRow(row));
  }

  private static UUID createRankKey(UUID variant, int rank) {
    return new UUID(variant.getMostSignificantBits(), rank);
  }

  private int findFreeOccurrence(Instruction row, int firstOccurrence) {
    int occurrence = firstOccurrence;
    while (isRecorded(batch.deriveId(row.transfer(), occurrence))) {
      occurrence++;
    }
    return occurrence;
  }

  int getOccurrence(Instruction row) {
    return occurrences.getValue(row.transfer().id());
  }

  boolean isAssigned(Instruction row) {
    return getOccurrence(row) != TransferIdMap.ABSENT;
  }

  /** Returns a row of the spool with its assigned ID. */
  Instruction applyId(Instruction row) {
    return row.withKeys(batch.deriveId(row.transfer(), getOccurrence(row)), null);
  }

  boolean isRecorded(UUID id) {
    return paymentStates.getValue(id) != TransferIdMap.ABSENT;
  }

  /** Returns whether a row matches the payment that has {@code id}. */
  public boolean isMatched(UUID id) {
    return paymentStates.getValue(id) == MATCHED;
  }

  /** Returns a hash of the rows, and of which are matched, that ignores their order. */
  long hashRows() {
    return TransferIds.computeHash("batch-rows", batch.getRowsHash() + "," + matchedRowsHash);
  }

  public int getMatchedCount() {
    return matchedCount;
  }

  public boolean hasUnmatchedRow() {
    return matchedCount < spool.getInstructionCount();
  }

  public boolean hasUnmatchedPayment() {
    return matchedCount < paymentCount;
  }
}
