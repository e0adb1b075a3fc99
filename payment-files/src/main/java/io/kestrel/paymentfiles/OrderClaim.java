package io.kestrel.paymentfiles;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;

import io.kestrel.client.TransferReceipt;
import io.kestrel.protocol.transfer.Transfer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Makes all runs of a batch give its IDs the same rows. Concurrent runs of two files that are
 * sorted differently, or have exchanged amounts, could otherwise record one row under two IDs.
 *
 * <p>A run records its occurrence numbers under IDs that come from their hash, and then competes
 * for one claim that names this hash. Every other run reads the numbers, and uses them.
 */
final class OrderClaim {
  private static final String NUMBERS_PREFIX = "numbers/";
  private static final int DIGIT_COUNT = 6;
  private static final int PART_LENGTH = Transfer.MAX_REFERENCE_BYTES - NUMBERS_PREFIX.length();

  private final BankLedger ledger;
  private final long fileHash;
  private final List<ContentGroup> groups;

  OrderClaim(BankLedger ledger, long fileHash, Collection<ContentGroup> groups) {
    this.ledger = ledger;
    this.fileHash = fileHash;
    this.groups = groups.stream().filter(ContentGroup::hasDifferentRows).toList();
  }

  /** Returns false if the file's IDs are claimed for rows with other references or details. */
  boolean claimOrder(long rowsHash) throws InterruptedException {
    if (rowsHash == FileTag.NO_DETAILS) {
      return true;
    }

    StringBuilder numbers = new StringBuilder();
    for (ContentGroup group : groups) {
      for (int row : group.sortRows()) {
        numbers.append(HexFormat.of().toHexDigits(group.getOccurrence(row), DIGIT_COUNT));
      }
    }
    FileTag tag = new FileTag(rowsHash, FileTag.computeHash("numbers", numbers.toString()));
    FileTag recorded = acquireClaim(tag, numbers.toString());
    if (recorded == null || recorded.detailsHash() != rowsHash) {
      return false;
    }
    if (!recorded.equals(tag)) {
      applyNumbers(readNumbers(listPartIds(recorded, numbers.length())));
    }
    return true;
  }

  private @Nullable FileTag acquireClaim(FileTag tag, String numbers) throws InterruptedException {
    Transfer claim =
        tag.appendTo(
            BankLedger.createClaim(
                TransferIds.deriveId("order", Long.toString(fileHash)), "order"));
    TransferReceipt recorded = ledger.findTransfer(claim.id());
    if (recorded == null) {
      List<Transfer> parts = new ArrayList<>();
      for (UUID id : listPartIds(tag, numbers.length())) {
        int start = parts.size() * PART_LENGTH;
        parts.add(
            BankLedger.createClaim(
                id,
                NUMBERS_PREFIX
                    + numbers.substring(start, Math.min(numbers.length(), start + PART_LENGTH))));
      }
      ledger.submitClaims(parts);
      recorded = ledger.submitClaim(claim);
    }
    return FileTag.parseTag(recorded.getTransfer());
  }

  private List<UUID> listPartIds(FileTag tag, int numbersLength) {
    return IntStream.range(0, Math.ceilDiv(numbersLength, PART_LENGTH))
        .mapToObj(
            index -> TransferIds.deriveId("numbers", fileHash + "," + tag.fileHash() + "," + index))
        .toList();
  }

  private String readNumbers(List<UUID> partIds) {
    StringBuilder numbers = new StringBuilder();
    for (List<UUID> page : BankLedger.splitIntoPages(partIds)) {
      Map<UUID, TransferReceipt> parts = ledger.findTransfers(page);
      for (UUID id : page) {
        byte[] reference = requireNonNull(parts.get(id)).getTransfer().reference();
        numbers.append(new String(reference, US_ASCII).substring(NUMBERS_PREFIX.length()));
      }
    }
    return numbers.toString();
  }

  private void applyNumbers(String numbers) {
    int offset = 0;
    for (ContentGroup group : groups) {
      for (int row : group.sortRows()) {
        group.setOccurrence(row, HexFormat.fromHexDigits(numbers, offset, offset + DIGIT_COUNT));
        offset += DIGIT_COUNT;
      }
      group.assignOccurrences();
    }
  }
}
