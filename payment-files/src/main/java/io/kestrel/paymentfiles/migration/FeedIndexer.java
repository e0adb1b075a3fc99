package io.kestrel.paymentfiles.migration;

import io.kestrel.client.PaymentKeys;
import io.kestrel.client.TransferReceipt;
import io.kestrel.paymentfiles.TransferIds;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.file.PrivateFiles;
import io.kestrel.protocol.transfer.LegacyClaims;
import io.kestrel.protocol.transfer.Transfer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;

/** Builds a {@link LegacyIndex} in one scan of a bank's feed. An interrupted scan continues. */
public final class FeedIndexer {
  /** Reads the transfers that a bank submitted. */
  public interface FeedReader {
    /**
     * Passes those from {@code firstPosition} to before {@code endPosition} to {@code consumer}, in
     * pages.
     */
    void readPages(long firstPosition, long endPosition, Consumer<List<TransferReceipt>> consumer);
  }

  /** One hash in 2^48 has as many leading zero bits, and every counter does. */
  private static final int COUNTER_ZERO_BIT_COUNT = 48;

  private static final Set<Integer> GENERATED_VERSIONS = Set.of(1, 3, 4, 5, 7);
  private static final UUID FIRST_BATCH_MARKER = PaymentKeys.deriveKey("index", "first-batch");

  private final LegacyIndex index;
  private boolean hasBatchClaim;

  private FeedIndexer(LegacyIndex index) {
    this.index = index;
    hasBatchClaim = index.hasClaim(FIRST_BATCH_MARKER);
  }

  /** Creates {@code directory} unless it exists. It appears once the index is whole. */
  public static void buildIndex(Path directory, long migrationPosition, FeedReader feed)
      throws IOException {
    if (Files.exists(directory)) {
      return;
    }
    Path partialDirectory =
        Files.createDirectories(
            Path.of(directory + ".partial"), PrivateFiles.DIRECTORY_PERMISSIONS);
    try (LegacyIndex index = new LegacyIndex(partialDirectory, /* isWritable= */ true)) {
      feed.readPages(index.getNextPosition(), migrationPosition, new FeedIndexer(index)::addPage);
      index.flushWrites();
    }
    Files.move(partialDirectory, directory, StandardCopyOption.ATOMIC_MOVE);
  }

  private void addPage(List<TransferReceipt> entries) {
    for (TransferReceipt entry : entries) {
      Transfer transfer = entry.getTransfer();
      if (LegacyClaims.isClaim(transfer)) {
        addClaim(transfer);
      } else {
        addTransaction(entry, transfer);
        addRow(transfer);
      }
    }
    if (!entries.isEmpty()) {
      index.putNextPosition(entries.getLast().getPosition() + 1);
    }
  }

  private void addClaim(Transfer claim) {
    String reference = LegacyFormat.getReference(claim);
    UUID target = LegacyClaims.findTargetId(claim);
    if (target != null || reference.startsWith("row/") || reference.equals("conflict")) {
      index.putClaim(claim.id(), target);
    } else if (!hasBatchClaim && reference.startsWith("batch/")) {
      index.putClaim(FIRST_BATCH_MARKER, null);
      hasBatchClaim = true;
    }
  }

  private void addTransaction(TransferReceipt entry, Transfer transfer) {
    UUID endToEndHash = LegacyFormat.findEndToEndHash(transfer);
    if (endToEndHash == null) {
      return;
    }
    LegacyFormat.Tag tag = LegacyFormat.findTag(transfer);
    index.putTransactionIfAbsent(
        transfer,
        entry.getPosition(),
        new LegacyIndex.Transaction(
            transfer.id(),
            endToEndHash,
            tag == null ? LegacyFormat.NO_DETAILS : tag.detailsHash(),
            // Only a transaction with a UETR made a claim before its payment.
            !index.listAliases(transfer.id()).isEmpty(),
            entry.getResult() == ResultCode.OK));
  }

  private void addRow(Transfer transfer) {
    UUID id = transfer.id();
    if (Long.numberOfLeadingZeros(id.getMostSignificantBits()) >= COUNTER_ZERO_BIT_COUNT) {
      return;
    }
    String content = TransferIds.formatContent(transfer);
    boolean isTagged =
        transfer.reference().length > 0
            && (LegacyFormat.findTag(transfer) != null
                || index.hasClaim(LegacyFormat.deriveRowClaimId(id)));
    if (!isTagged) {
      boolean mayBeGenerated = id.variant() == 2 && GENERATED_VERSIONS.contains(id.version());
      index.putRow(
          mayBeGenerated ? LegacyIndex.RowKind.GENERATED_ID : LegacyIndex.RowKind.HASH_ID,
          content,
          id);
    } else if (hasBatchClaim) {
      index.putRow(LegacyIndex.RowKind.TAGGED, content, id);
    }
  }
}
