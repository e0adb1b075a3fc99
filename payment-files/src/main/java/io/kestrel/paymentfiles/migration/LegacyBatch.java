package io.kestrel.paymentfiles.migration;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.TransferReceipt;
import io.kestrel.paymentfiles.EarlierPayments;
import io.kestrel.paymentfiles.FileOptions;
import io.kestrel.paymentfiles.Instruction;
import io.kestrel.paymentfiles.InstructionResult;
import io.kestrel.paymentfiles.InstructionSpool;
import io.kestrel.paymentfiles.NamedBatch;
import io.kestrel.paymentfiles.OccurrenceAssignment;
import io.kestrel.paymentfiles.TransferIds;
import io.kestrel.protocol.transfer.Transfer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Matches the rows of a {@code --batch} with the payments that its name has from before the
 * migration. The other rows may be sent only if each of those payments is certainly a row of the
 * file, since any of them may otherwise be an edited copy of a paid row.
 */
final class LegacyBatch {
  private static final String NEXT_STEP =
      "; run the file that the earlier release ran, and submit only the payments that it lacks"
          + " under a new name";

  private final LegacyLedger ledger;
  private final LegacyIndex index;
  private final NamedBatch batch;
  private final InstructionSpool spool;
  private final FileOptions options;

  /** The claims of 0.2.0 and 0.3.0, one for each set of IDs that the name has had. */
  private final List<TransferReceipt> claims = new ArrayList<>();

  private final List<Long> claimedHashes = new ArrayList<>();
  private final List<UUID> paymentIds = new ArrayList<>();

  LegacyBatch(
      LegacyLedger ledger,
      LegacyIndex index,
      NamedBatch batch,
      InstructionSpool spool,
      FileOptions options) {
    this.ledger = ledger;
    this.index = index;
    this.batch = batch;
    this.spool = spool;
    this.options = options;
  }

  EarlierPayments.BatchHistory readHistory() throws IOException {
    readClaims();
    OccurrenceAssignment assignment = matchCertainRows();
    int certainCount = assignment.getMatchedCount();
    UUID uncertainId = findUnmatchedId(assignment);
    // Rows that differ only in trailing zeros have equal labels, and 0.2.0 numbered them in order.
    assignment.matchRows(
        row -> listDetailsLabels(row).stream().map(label -> row.transfer().id() + label).toList());
    assignment.matchRows(row -> listTagLabels(row, claimedHashes));
    assignment.matchRows(this::listDetailsLabels);
    assignment.matchRows(row -> List.of(formatPositionLabel(row.transfer())));
    assignment.matchRows(row -> List.of(formatUntaggedLabel(row.transfer())));
    if (assignment.getMatchedCount() == certainCount
        || !assignment.hasUnmatchedRow()
        || options.isUnchanged()) {
      return new EarlierPayments.BatchHistory(
          assignment, assignment, () -> findHoldReason(assignment));
    }
    String reason =
        "the --batch name has %s, for which an earlier release recorded too little to tell its row; pass --unchanged if the file begins with the rows that it ran, unedited and in their order, or else restore them first"
            .formatted(
                InstructionResult.describeEntry(
                    ledger.getLegacyEntry(requireNonNull(uncertainId))));
    return new EarlierPayments.BatchHistory(assignment, matchCertainRows(), () -> reason);
  }

  private void readClaims() {
    while (true) {
      UUID id = LegacyFormat.deriveBatchClaimId(batch.getName(), claims.size() + 1);
      TransferReceipt claim = ledger.findLegacyEntries(List.of(id)).get(id);
      LegacyFormat.Tag tag = claim == null ? null : LegacyFormat.findTag(claim.getTransfer());
      if (claim == null || tag == null) {
        return;
      }
      claims.add(claim);
      claimedHashes.add(tag.fileHash());
    }
  }

  private OccurrenceAssignment matchCertainRows() throws IOException {
    OccurrenceAssignment assignment = new OccurrenceAssignment(batch, spool);
    paymentIds.clear();
    assignment.readPayments(this::readLabels);
    assignment.matchRows(
        row -> {
          long fractionsHash = row.details().fractionsHash();
          return fractionsHash == 0
              ? listDetailsLabels(row)
              : listTagLabels(
                  row, claimedHashes.stream().map(hash -> hash + fractionsHash).toList());
        });
    if (!batch.hasDetails()) {
      assignment.matchRows(row -> List.of(formatUntaggedLabel(row.transfer())));
    }
    return assignment;
  }

  private Map<UUID, List<String>> readLabels(List<UUID> ids) {
    Map<UUID, TransferReceipt> payments =
        ledger.findLegacyEntries(ids.stream().filter(index::hasRow).toList());
    Map<UUID, LegacyFormat.Tag> claimedTags = ledger.readClaimedTags(payments.values());
    Map<UUID, List<String>> labels = new HashMap<>();
    ids.stream().filter(payments::containsKey).forEach(paymentIds::add);
    payments.forEach(
        (id, payment) -> {
          Transfer transfer = payment.getTransfer();
          LegacyFormat.Tag claimedTag = claimedTags.get(id);
          LegacyFormat.Tag tag = claimedTag == null ? LegacyFormat.findTag(transfer) : claimedTag;
          if (tag == null) {
            labels.put(id, List.of(formatPositionLabel(transfer), formatUntaggedLabel(transfer)));
          } else {
            String label =
                formatDetailsLabel(
                    tag.detailsHash(),
                    claimedTag == null ? "" : LegacyFormat.getReference(transfer));
            labels.put(id, List.of(label, tag.fileHash() + label, id + label));
          }
        });
    return labels;
  }

  private List<String> listDetailsLabels(Instruction row) {
    return LegacyFormat.listDetailsHashes(batch.deriveId(row.transfer(), 1), row.details()).stream()
        .map(hash -> formatDetailsLabel(hash, LegacyFormat.getReference(row.transfer())))
        .toList();
  }

  private List<String> listTagLabels(Instruction row, List<Long> fileHashes) {
    return listDetailsLabels(row).stream()
        .flatMap(label -> fileHashes.stream().map(hash -> LegacyFormat.truncateHash(hash) + label))
        .toList();
  }

  private static String formatDetailsLabel(long detailsHash, String reference) {
    return "details:" + detailsHash + ":" + reference;
  }

  private static String formatUntaggedLabel(Transfer transfer) {
    return "untagged:" + LegacyFormat.getReference(transfer);
  }

  /** Release 0.1.0 numbered equal rows in the file's order. */
  private static String formatPositionLabel(Transfer transfer) {
    return transfer.id() + formatUntaggedLabel(transfer);
  }

  private @Nullable UUID findUnmatchedId(OccurrenceAssignment assignment) {
    return paymentIds.stream().filter(id -> !assignment.isMatched(id)).findFirst().orElse(null);
  }

  private @Nullable String findHoldReason(OccurrenceAssignment assignment) {
    long paymentsHash = paymentIds.stream().mapToLong(TransferIds::hashSetMember).sum();
    boolean isClaimedByOtherFile =
        !claims.isEmpty() && !isLastClaim(spool.getIdSetHash()) && !isLastClaim(paymentsHash);
    BatchRowSearch search = new BatchRowSearch(index, batch, id -> !assignment.isMatched(id));
    UUID unmatchedId = findUnmatchedId(assignment);
    if (unmatchedId == null) {
      unmatchedId =
          isClaimedByOtherFile
              ? search.findTaggedRow()
              : search.findUntaggedRow(options.skipsHistory());
    }
    if (unmatchedId != null) {
      return "before the bank's migration, the --batch name recorded %s, which no row of this file matches%s"
          .formatted(
              InstructionResult.describeEntry(ledger.getLegacyEntry(unmatchedId)), NEXT_STEP);
    }
    if (isClaimedByOtherFile) {
      return "before the bank's migration, a file with other rows took the --batch name at position=%d%s"
          .formatted(claims.getLast().getPosition(), NEXT_STEP);
    }
    String positionalIdReason = findPositionalIdReason();
    if (positionalIdReason != null) {
      return positionalIdReason;
    }
    String content =
        options.skipsHistory() || options.isUnchanged() ? null : search.findUnsearchedContent();
    return content == null
        ? null
        : "the bank made too many payments before its migration to rule out that release 0.1.0 made one under the --batch name, such as that with from,to,minor_units,currency=%s; pass --skip-history if 0.1.0 never ran this name; otherwise restore the rows that it ran, and pass --unchanged"
            .formatted(content);
  }

  /**
   * The results of earlier releases numbered rows with equal accounts and amounts in the file's
   * order, and {@link OccurrenceAssignment} numbers them by their hashes. So an ID that was taken
   * from such a result, and then cancelled or paid, would be given to another row.
   */
  private @Nullable String findPositionalIdReason() {
    try {
      spool.startReading();
      while (spool.hasUnreadInstructions()) {
        Map<UUID, Integer> linesById = new HashMap<>();
        spool.readPage().stream()
            .filter(row -> batch.getRowCount(row.transfer()) > 1)
            .forEach(row -> linesById.put(row.transfer().id(), row.line()));
        Optional<Map.Entry<UUID, TransferReceipt>> recorded =
            ledger.findLaterSingleEntries(List.copyOf(linesById.keySet())).entrySet().stream()
                .min(Comparator.comparing(entry -> linesById.get(entry.getKey())));
        if (recorded.isPresent()) {
          return "the --batch name has %s, whose ID an earlier release gave to line %d if the rows are in the order that it ran; remove every row that was cancelled or paid by its ID, and submit the other unpaid rows under a new name"
              .formatted(
                  InstructionResult.describeEntry(recorded.get().getValue()),
                  linesById.get(recorded.get().getKey()));
        }
      }
      return null;
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private boolean isLastClaim(long idSetHash) {
    return !claims.isEmpty() && claimedHashes.getLast() == LegacyFormat.truncateHash(idSetHash);
  }
}
