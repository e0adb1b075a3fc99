package io.kestrel.paymentfiles;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.kestrel.command.FieldParser;
import io.kestrel.command.TransferIdConverter;
import io.kestrel.protocol.crypto.Sha256;
import io.kestrel.protocol.transfer.Transfer;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.Locale;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Derives transfer IDs from a file's content. They depend on no file name, row number, key or local
 * state, so any later run on any machine derives the same. Changing one would pay old files again.
 */
final class TransferIds {
  /** Spreadsheets round numbers to this many digits. */
  static final int MAX_SPREADSHEET_DIGITS = 15;

  static final int REFERENCE_HASH_BYTES = 16;

  private static final int VERSION = 1;
  private static final int UUID_DIGIT_COUNT = 32;
  private static final int UETR_VERSION = 4;
  private static final int UETR_VARIANT = 2;
  private static final Pattern NUMBER =
      Pattern.compile("0*([0-9]{1," + MAX_SPREADSHEET_DIGITS + "})");
  private static final Pattern NAME = Pattern.compile("[A-Za-z][A-Za-z0-9._/-]{0,63}");
  private static final Pattern UUID_LIKE_NAME = Pattern.compile("[A-Fa-f]\\p{XDigit}{31}");

  private TransferIds() {}

  /**
   * Returns the ID for a CSV row's {@code id}. If a spreadsheet rewrites an accepted value, the new
   * one gives the same ID or is rejected.
   */
  static UUID deriveFromColumn(String text) {
    if (TransferIdConverter.isUuid(text)) {
      return UUID.fromString(text);
    }
    Matcher number = NUMBER.matcher(text);
    if (number.matches()) {
      if (text.length() == UUID_DIGIT_COUNT) {
        throw FieldParser.createError(
            "id",
            text,
            "a UUID with its hyphens, or a number with fewer leading zeros; if this spelling was"
                + " submitted before, remove the zeros, which keeps its transfer ID");
      }
      return deriveId("id", number.group(1));
    }
    String name = text.toUpperCase(Locale.ROOT);
    if (!NAME.matcher(text).matches()) {
      throw FieldParser.createError(
          "id",
          text,
          "a UUID, up to %d digits, or a name such as PAY-0001 that is not date-like (a letter, then letters, digits and ._/-); if a spreadsheet changed the value, restore the original"
              .formatted(MAX_SPREADSHEET_DIGITS));
    }
    UUID id = deriveId("id", name);
    if (SpreadsheetDates.isDateLike(text)) {
      throw FieldParser.createError(
          "id",
          text,
          "a name such as PAY-0001 that is not date-like, since a spreadsheet rewrites a month and a number; if one changed the value, restore the original; before you replace it, check with 'transfer get --id %s' that it is not paid"
              .formatted(id));
    }
    return id;
  }

  /**
   * Returns the ID of the {@code occurrence}-th row, from 1, with this content in a named batch.
   */
  static UUID deriveFromBatch(String batchName, Transfer content, int occurrence) {
    return createBatchIdFunction(batchName, content).apply(occurrence);
  }

  /** Returns {@link #deriveFromBatch} as a thread-safe function of the occurrence. */
  static IntFunction<UUID> createBatchIdFunction(String batchName, Transfer content) {
    String prefix =
        content.payerAccount()
            + ","
            + content.payeeAccount()
            + ","
            + content.amount()
            + ","
            + content.currency()
            + ",";
    String suffix = "," + normalizeName(batchName);
    return occurrence -> deriveId("batch", prefix + occurrence + suffix);
  }

  static UUID deriveForClaim(String batchName, int revision) {
    return deriveId("claim", revision + "," + normalizeName(batchName));
  }

  private static String normalizeName(String batchName) {
    return batchName.strip().toUpperCase(Locale.ROOT);
  }

  /**
   * Returns the ID of the other spelling of a UUID in the {@code id} column, or null. Without its
   * hyphens, a UUID that starts with a letter is a name, and any other is rejected.
   */
  static @Nullable UUID findAlias(String text) {
    boolean isUuid = TransferIdConverter.isUuid(text);
    String digits = isUuid ? text.replace("-", "") : text;
    if (!UUID_LIKE_NAME.matcher(digits).matches()) {
      return null;
    }
    return isUuid
        ? deriveFromColumn(digits)
        : new UUID(
            HexFormat.fromHexDigitsToLong(digits, 0, 16),
            HexFormat.fromHexDigitsToLong(digits, 16, 32));
  }

  static Transfer replaceId(Transfer transfer, UUID id) {
    return new Transfer(
        id,
        transfer.payerAccount(),
        transfer.payeeAccount(),
        transfer.amount(),
        transfer.currency(),
        transfer.reference());
  }

  static boolean isUetr(UUID id) {
    return id.version() == UETR_VERSION && id.variant() == UETR_VARIANT;
  }

  /** Returns false for a counter, since only one hash in 2^48 begins with 48 zero bits. */
  static boolean mayBeDerived(UUID id) {
    return Long.numberOfLeadingZeros(id.getMostSignificantBits()) < 48;
  }

  /** Returns whether the ID of a pacs.008 payment shows that it had no UETR. */
  static boolean isFromTransactionId(UUID id) {
    return mayBeDerived(id) && !isUetr(id);
  }

  static UUID deriveFromTransactionId(String transactionId) {
    return deriveId("txid", transactionId);
  }

  /** Returns a reference that commits to {@code endToEndId}, with the transfer ID as its salt. */
  static byte[] deriveReference(UUID id, String endToEndId) {
    return HexFormat.of()
        .formatHex(computeHash("reference", id + "," + endToEndId), 0, REFERENCE_HASH_BYTES)
        .getBytes(US_ASCII);
  }

  static UUID deriveId(String kind, String text) {
    ByteBuffer hash = ByteBuffer.wrap(computeHash(kind, text));
    return new UUID(hash.getLong(), hash.getLong());
  }

  private static byte[] computeHash(String kind, String text) {
    return Sha256.getThreadDigest()
        .digest(("kestrel/file/v" + VERSION + "/" + kind + ":" + text).getBytes(UTF_8));
  }
}
