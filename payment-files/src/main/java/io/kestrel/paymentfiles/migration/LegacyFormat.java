package io.kestrel.paymentfiles.migration;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.kestrel.client.PaymentKeys;
import io.kestrel.paymentfiles.Instruction;
import io.kestrel.paymentfiles.RowDetails;
import io.kestrel.paymentfiles.TransferIds;
import io.kestrel.protocol.transfer.Transfer;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reads what the files of releases 0.1.0 to 0.3.0 recorded. A <i>claim</i> is a failed transfer of
 * 0 XXX, by which 0.2.0 and 0.3.0 reserved an ID or stored a fact about a payment.
 */
final class LegacyFormat {
  static final long NO_DETAILS = 0;

  private static final long HASH_MASK = (1L << 48) - 1;

  private static final Pattern TAG =
      Pattern.compile("(?:^|^[0-9a-f]{32}/|^row/|^batch/)file:([0-9a-f]{12}):([0-9a-f]{12})");
  private static final Pattern TRANSACTION_REFERENCE = Pattern.compile("([0-9a-f]{32})(/file:.*)?");

  /**
   * The end of a reference since 0.2.0. A row with a {@code ledger_reference} has it in a claim.
   *
   * @param detailsHash from {@link #listDetailsHashes}
   * @param fileHash of the file's set of IDs. Release 0.3.0 added the row's fractions hash to it.
   */
  record Tag(long detailsHash, long fileHash) {}

  private LegacyFormat() {}

  static @Nullable Tag findTag(Transfer transfer) {
    Matcher matcher = TAG.matcher(getReference(transfer));
    return matcher.matches()
        ? new Tag(
            HexFormat.fromHexDigitsToLong(matcher.group(1)),
            HexFormat.fromHexDigitsToLong(matcher.group(2)))
        : null;
  }

  /** Returns the value of {@link #hashEndToEndId} that a pacs.008 payment has, or null. */
  static @Nullable UUID findEndToEndHash(Transfer transfer) {
    Matcher matcher = TRANSACTION_REFERENCE.matcher(getReference(transfer));
    return matcher.matches() ? PaymentKeys.findUuid(matcher.group(1)) : null;
  }

  static UUID hashEndToEndId(UUID paymentId, String endToEndId) {
    return PaymentKeys.deriveKey("reference", paymentId + "," + endToEndId);
  }

  private static long hashDetails(UUID salt, String text) {
    return text.isEmpty()
        ? NO_DETAILS
        : truncateHash(TransferIds.computeHash("details", salt + "," + text));
  }

  /** Returns each hash that an earlier release may have recorded for {@code details}. */
  static List<Long> listDetailsHashes(UUID salt, RowDetails details) {
    return details.listForms().stream()
        .map(form -> hashDetails(salt, form.canonicalText()))
        .toList();
  }

  static long truncateHash(long hash) {
    return hash & HASH_MASK;
  }

  static UUID deriveRowClaimId(UUID paymentId) {
    return PaymentKeys.deriveKey("row", paymentId.toString());
  }

  /** Returns the ID of the claim that names the TxId of {@code uetr}, if another entry had that. */
  static UUID deriveSharedTxIdClaimId(UUID uetr) {
    return PaymentKeys.deriveKey("shared", uetr.toString());
  }

  /** Returns the ID of the claim by which 0.3.0 rejected a transaction for its reused TxId. */
  static UUID deriveConflictClaimId(Instruction row, UUID transactionKey, String endToEndId) {
    return PaymentKeys.deriveKey(
        "conflict",
        TransferIds.deriveFromBatch("", TransferIds.formatContent(row.transfer()), 0)
            + ","
            + hashEndToEndId(transactionKey, endToEndId).toString().replace("-", "")
            + ","
            + listDetailsHashes(transactionKey, row.details()).getLast());
  }

  static UUID deriveBatchClaimId(String batchName, int revision) {
    return PaymentKeys.deriveKey("claim", revision + "," + batchName);
  }

  static String getReference(Transfer transfer) {
    return new String(transfer.reference(), US_ASCII);
  }
}
