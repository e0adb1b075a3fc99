package io.kestrel.paymentfiles;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;

import io.kestrel.client.TransferReceipt;
import io.kestrel.paymentfiles.VariantIndex.Precision;
import io.kestrel.protocol.transfer.Transfer;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Exchanges the IDs of batch rows with one content, so that each row gets the entry that has its
 * reference and details. After a sort or an insertion, a paid row would otherwise get an unused ID.
 */
final class OccurrenceAssignment {
  private record Occurrence(Transfer content, int number, UUID id) {}

  /** A payment, or the claim of a row whose payment is absent. */
  private record RecordedRow(Occurrence occurrence, ContentGroup.RowKey key, boolean isPayment) {}

  private final NamedBatch batch;
  private final BankLedger ledger;

  /** By their first ID. A row with unique content has one only if its entry differs from it. */
  private final SortedMap<UUID, ContentGroup> groups = new TreeMap<>();

  /** The occurrence that the file's order gives each row of a group, by that occurrence's ID. */
  private final TransferIdMap fileOccurrences = new TransferIdMap();

  private final TransferIdMap ambiguousIds = new TransferIdMap();

  /** The rows' details hashes, by the legacy ones that differ from them. */
  private final Map<Long, Long> detailsHashes = new HashMap<>();

  /** The file hash of each revision of the batch's name. */
  private final List<Long> claimedFileHashes;

  /** The set of the rows' fractions hashes, each as the low half of a key. */
  private final TransferIdMap fractionsHashes = new TransferIdMap();

  /** The keys of the rows whose {@code ledger_reference} has the form of a tag. */
  private final TransferIdMap quotedTags = new TransferIdMap();

  private final VariantIndex fractionVariants = new VariantIndex(Precision.NORMALIZED_DETAILS);
  private final LegacyPayments legacyPayments = new LegacyPayments();

  /** If false, a spreadsheet may have dropped the zeros, so fractions are not compared. */
  private boolean hasTrailingZeros;

  private final boolean hasAmbiguousLegacyPayment;

  private long rowsHash;
  private int recordedCount;
  private long recordedIdsHash;

  OccurrenceAssignment(
      NamedBatch batch, InstructionSpool spool, BankLedger ledger, List<Long> claimedFileHashes)
      throws IOException {
    this.batch = batch;
    this.ledger = ledger;
    this.claimedFileHashes = List.copyOf(claimedFileHashes);
    spool.startReading();
    while (spool.hasUnreadInstructions()) {
      Instruction row = spool.readInstruction();
      RowDetails details = row.details();
      if (FileTag.findSoleTag(row.transfer()) != null) {
        quotedTags.putValue(computeReferenceKey(row.transfer()), 1);
      }
      hasTrailingZeros |= details.hasTrailingZeros();
      if (details.fractionsHash() != 0) {
        fractionsHashes.putValue(new UUID(0, details.fractionsHash()), 1);
        fractionVariants.addRow(row);
      }
      if (details.legacyHash() != details.hash()) {
        detailsHashes.put(details.legacyHash(), details.hash());
      }
    }
    TransferIdMap contentCounts = new TransferIdMap();
    spool.startReading();
    while (spool.hasUnreadInstructions()) {
      addRows(spool.readPage(), contentCounts);
    }
    groups.values().forEach(ContentGroup::assignOccurrences);
    // After the removal of a row, another row's entry may have an ID beyond the file's.
    List<ContentGroup> unmatchedGroups =
        groups.values().stream().filter(ContentGroup::hasUnmatchedPayment).toList();
    readFurtherPayments(unmatchedGroups.stream().map(ContentGroup::getContent).toList())
        .forEach(this::addEntry);
    boolean hasUnpaidRow = recordedCount < spool.getInstructionCount();
    for (ContentGroup group : unmatchedGroups) {
      group.assignOccurrences();
      group
          .listUnpaidOccurrences()
          .forEach(number -> legacyPayments.markUnpaid(batch.deriveId(group.getContent(), number)));
      if (hasUnpaidRow) {
        group
            .listAmbiguousOccurrences()
            .forEach(
                number -> ambiguousIds.putValue(batch.deriveId(group.getContent(), number), 1));
      }
    }
    hasAmbiguousLegacyPayment =
        (hasUnpaidRow || unmatchedGroups.stream().anyMatch(ContentGroup::hasUnpaidRow))
            && legacyPayments.findAmbiguousIds(spool, this::getAssignedId);
  }

  private void addRows(List<Instruction> rows, TransferIdMap contentCounts) {
    List<Occurrence> occurrences = new ArrayList<>();
    for (Instruction row : rows) {
      Transfer content = row.transfer();
      occurrences.add(
          new Occurrence(
              content, contentCounts.incrementValue(batch.deriveId(content, 1)), content.id()));
    }
    Map<UUID, RecordedRow> entries = readEntries(occurrences);
    for (int index = 0; index < rows.size(); index++) {
      Occurrence occurrence = occurrences.get(index);
      RowDetails details = rows.get(index).details();
      ContentGroup.RowKey key =
          ContentGroup.RowKey.create(
              occurrence.content, details.hash(), hasTrailingZeros ? details.fractionsHash() : 0);
      if (key.detailsHash() != FileTag.NO_DETAILS || !key.reference().isEmpty()) {
        String text =
            batch.deriveId(occurrence.content, 1) + "," + key.detailsHash() + "," + key.reference();
        // Only the zeros that tell rows apart count, so that a saved copy can finish the file.
        if (key.fractionsHash() != 0 && fractionVariants.hasVariant(rows.get(index))) {
          text = key.fractionsHash() + "," + text;
        }
        rowsHash = FileTag.addHashes(rowsHash, FileTag.computeHash("key", text));
      }
      RecordedRow entry = entries.get(occurrence.id);
      if (entry != null && entry.isPayment) {
        recordedCount++;
        recordedIdsHash = FileTag.addToFileHash(recordedIdsHash, occurrence.id);
      }
      int rowCount = batch.getRowCount(occurrence.content);
      if (rowCount > 1
          || (entry != null
              && !entry.key.equals(key)
              && !entry.key.equals(key.withoutFractions()))) {
        groups
            .computeIfAbsent(
                batch.deriveId(occurrence.content, 1),
                _ -> new ContentGroup(occurrence.content, rowCount))
            .addRow(key);
        fileOccurrences.putValue(occurrence.id, occurrence.number);
        if (entry != null) {
          addEntry(entry);
        }
      }
    }
  }

  private void addEntry(RecordedRow entry) {
    getGroup(entry.occurrence.content)
        .addEntry(entry.occurrence.number, entry.key, entry.isPayment);
  }

  private ContentGroup getGroup(Transfer content) {
    return requireNonNull(groups.get(batch.deriveId(content, 1)));
  }

  private Map<UUID, RecordedRow> readEntries(List<Occurrence> occurrences) {
    Map<UUID, TransferReceipt> payments =
        ledger.findTransfers(occurrences.stream().map(Occurrence::id).toList());
    Map<UUID, RecordedRow> entries = new HashMap<>();
    List<Occurrence> untagged = new ArrayList<>();
    for (Occurrence occurrence : occurrences) {
      TransferReceipt payment = payments.get(occurrence.id);
      FileTag tag = payment == null ? null : findOwnTag(payment.getTransfer());
      if (payment == null || tag == null) {
        untagged.add(occurrence);
      } else {
        legacyPayments.addPayment(occurrence.id, findPrecision(payment, tag));
        entries.put(
            occurrence.id,
            new RecordedRow(
                occurrence,
                new ContentGroup.RowKey("", getDetailsHash(tag), findFractionsHash(tag)),
                true));
      }
    }
    Map<UUID, TransferReceipt> claims =
        ledger.findTransfers(
            untagged.stream()
                .map(occurrence -> PaymentMatcher.deriveRowClaimId(occurrence.id))
                .toList());
    for (Occurrence occurrence : untagged) {
      TransferReceipt payment = payments.get(occurrence.id);
      TransferReceipt claim = claims.get(PaymentMatcher.deriveRowClaimId(occurrence.id));
      TransferReceipt entry = payment != null ? payment : claim;
      if (entry != null) {
        FileTag tag =
            payment == null
                ? FileTag.parseTag(entry.getTransfer())
                : PaymentMatcher.findClaimedTag(payment, claim);
        if (payment != null) {
          legacyPayments.addPayment(occurrence.id, findPrecision(payment, tag));
        }
        long detailsHash = tag == null ? ContentGroup.RowKey.UNKNOWN_DETAILS : getDetailsHash(tag);
        entries.put(
            occurrence.id,
            new RecordedRow(
                occurrence,
                ContentGroup.RowKey.create(
                    entry.getTransfer(), detailsHash, tag == null ? 0 : findFractionsHash(tag)),
                payment != null));
      }
    }
    return entries;
  }

  private @Nullable FileTag findOwnTag(Transfer payment) {
    return quotedTags.getValue(computeReferenceKey(payment)) == TransferIdMap.ABSENT
        ? FileTag.findSoleTag(payment)
        : null;
  }

  private UUID computeReferenceKey(Transfer transfer) {
    return TransferIds.deriveId(
        "quoted", batch.deriveId(transfer, 1) + "," + new String(transfer.reference(), US_ASCII));
  }

  private long getDetailsHash(FileTag tag) {
    return detailsHashes.getOrDefault(tag.detailsHash(), tag.detailsHash());
  }

  /** Returns the fractions hash in {@code tag}, as a {@link ContentGroup.RowKey} has it. */
  private long findFractionsHash(FileTag tag) {
    if (!hasTrailingZeros || claimedFileHashes.contains(tag.fileHash())) {
      return 0;
    }
    return claimedFileHashes.stream()
        .map(fileHash -> FileTag.addHashes(tag.fileHash(), -fileHash))
        .filter(hash -> fractionsHashes.getValue(new UUID(0, hash)) != TransferIdMap.ABSENT)
        .findFirst()
        .orElse(ContentGroup.RowKey.OTHER_FRACTIONS);
  }

  /** Returns null if {@code payment} lacks nothing that is needed to identify its row. */
  private @Nullable Precision findPrecision(TransferReceipt payment, @Nullable FileTag tag) {
    if (batch.isUnchangedSince(InstructionResult.getChainTime(payment))) {
      return null;
    }
    if (tag == null) {
      return Precision.REFERENCE;
    }
    return hasTrailingZeros && findFractionsHash(tag) == 0 ? Precision.NORMALIZED_DETAILS : null;
  }

  /** Reads the payments whose occurrences follow those of the file, in steps that double. */
  private List<RecordedRow> readFurtherPayments(List<Transfer> contents) {
    List<RecordedRow> payments = new ArrayList<>();
    List<Transfer> openContents = contents;
    for (int step = 1; !openContents.isEmpty(); step *= 2) {
      List<Occurrence> occurrences = new ArrayList<>();
      for (Transfer content : openContents) {
        int first = batch.getRowCount(content) + step;
        IntStream.range(first, first + step)
            .forEach(
                number ->
                    occurrences.add(
                        new Occurrence(content, number, batch.deriveId(content, number))));
      }
      List<RecordedRow> found =
          BankLedger.splitIntoPages(occurrences).stream()
              .flatMap(page -> readEntries(page).values().stream())
              .filter(RecordedRow::isPayment)
              .toList();
      payments.addAll(found);
      openContents = found.stream().map(entry -> entry.occurrence.content).distinct().toList();
    }
    return payments;
  }

  /** Returns how many of the file's IDs are recorded. */
  int getRecordedCount() {
    return recordedCount;
  }

  /**
   * Returns the hash of the file's recorded IDs, and of the further ones of {@code removedRows}.
   */
  long hashRecordedIds(List<Transfer> removedRows) {
    long hash = recordedIdsHash;
    for (RecordedRow entry : readFurtherPayments(removedRows)) {
      // A payment that arrived after the assignment may be a row's, so its file counts as
      // unfinished.
      ContentGroup group = groups.get(batch.deriveId(entry.occurrence.content, 1));
      if (group == null
          || !group.hasUnmatchedPayment()
          || group.hasPayment(entry.occurrence.number)) {
        hash = FileTag.addToFileHash(hash, entry.occurrence.id);
      }
    }
    return hash;
  }

  /** Returns a hash of the rows' references and details, or NO_DETAILS. It ignores their order. */
  long getRowsHash() {
    return rowsHash;
  }

  Collection<ContentGroup> getGroups() {
    return groups.values();
  }

  /** Returns whether the ledger cannot tell if the row with {@code assignedId} is paid. */
  boolean isAmbiguous(UUID assignedId) {
    return ambiguousIds.getValue(assignedId) != TransferIdMap.ABSENT;
  }

  /** Returns whether an unpaid row may be the earlier version's payment with {@code id}. */
  boolean isAmbiguousLegacyPayment(UUID id) {
    return legacyPayments.isAmbiguous(id);
  }

  /** Returns whether an unpaid row may be a payment of an earlier version. */
  boolean hasAmbiguousLegacyPayment() {
    return hasAmbiguousLegacyPayment;
  }

  /** Returns whether an unpaid row has the accounts and the amount of such a payment. */
  boolean hasAmbiguousLegacyGroup() {
    return groups.values().stream()
        .filter(ContentGroup::hasUnpaidRow)
        .flatMap(
            group ->
                group
                    .listOccurrences()
                    .mapToObj(number -> batch.deriveId(group.getContent(), number)))
        .anyMatch(legacyPayments::isAmbiguous);
  }

  /** Returns the ID of a row that still has the ID from the file's order. */
  UUID getAssignedId(Instruction row) {
    Transfer content = row.transfer();
    int occurrence = fileOccurrences.getValue(content.id());
    return occurrence == TransferIdMap.ABSENT
        ? content.id()
        : batch.deriveId(content, getGroup(content).getOccurrence(occurrence - 1));
  }
}
