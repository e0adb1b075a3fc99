package io.kestrel.paymentfiles;

import io.kestrel.client.PaymentKeys;
import io.kestrel.command.FieldParser;
import io.kestrel.protocol.transfer.Transfer;
import java.util.Locale;
import java.util.UUID;
import java.util.regex.Pattern;

/**
 * Derives transfer IDs from a file's content. They depend on no file name, row number, key or local
 * state, so any later run on any machine derives the same. Changing one would pay old files again.
 */
public final class TransferIds {
  /** Stands for the ID of a row that has none. */
  static final UUID NO_ID = new UUID(0, 0);

  private static final int UUID_DIGIT_COUNT = 32;

  /** A spreadsheet reads these as numbers, and rounds them. */
  private static final Pattern NUMBER_LIKE_UUID = Pattern.compile("(?=.{32}$)[0-9]+([Ee][0-9]+)?");

  private TransferIds() {}

  /**
   * Returns the ID for a CSV row's {@code id}. If a spreadsheet rewrites an accepted value, the new
   * one gives the same ID or is rejected.
   */
  static UUID deriveFromColumn(String text) {
    if (NUMBER_LIKE_UUID.matcher(text).matches()) {
      throw FieldParser.createError(
          "id",
          text,
          "a UUID with its hyphens, or a number with fewer leading zeros; if this spelling was"
              + " submitted before, remove the zeros, which keeps its transfer ID");
    }
    UUID id = PaymentKeys.findId(text);
    if (id == null) {
      throw FieldParser.createError(
          "id",
          text,
          "a UUID, up to %d digits, or a name such as PAY-0001 that is not date-like (a letter, then letters, digits and ._/-); if a spreadsheet changed the value, restore the original"
              .formatted(PaymentKeys.MAX_NUMBER_DIGITS));
    }
    if (Character.isLetter(text.charAt(0))
        && PaymentKeys.findUuid(text) == null
        && SpreadsheetDates.isDateLike(text)) {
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
  public static UUID deriveFromBatch(String batchName, String content, int occurrence) {
    return PaymentKeys.deriveKey("batch", content + "," + occurrence + "," + batchName);
  }

  /** Returns a transfer's content: its accounts, amount and currency. */
  public static String formatContent(Transfer transfer) {
    return transfer.payerAccount()
        + ","
        + transfer.payeeAccount()
        + ","
        + transfer.amount()
        + ","
        + transfer.currency();
  }

  /** Returns a plain payment under {@code id}. */
  static Transfer replaceId(Transfer transfer, UUID id) {
    return new Transfer(
        id,
        transfer.payerAccount(),
        transfer.payeeAccount(),
        transfer.amount(),
        transfer.currency(),
        transfer.reference());
  }

  public static boolean isUetr(UUID id) {
    return id.version() == 4 && id.variant() == 2;
  }

  /** 64 bits suffice, since only the bank's own files can collide. */
  public static long computeHash(String kind, String text) {
    return PaymentKeys.deriveKey(kind, text).getLeastSignificantBits();
  }

  /** Returns the summand of {@code id} in the hash of a set of IDs, which ignores their order. */
  public static long hashSetMember(UUID id) {
    return computeHash("member", id.toString());
  }

  /**
   * Earlier releases took a UUID without hyphens for a name, and a repeat of their file must have
   * its hash.
   */
  static long hashSetMember(Instruction row) {
    return hashSetMember(
        row.identifiers() instanceof Identifiers.CsvRow(String text)
                && text.length() == UUID_DIGIT_COUNT
                && Character.isLetter(text.charAt(0))
            ? PaymentKeys.deriveKey("id", text.toUpperCase(Locale.ROOT))
            : row.transfer().id());
  }
}
