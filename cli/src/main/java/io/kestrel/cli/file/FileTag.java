package io.kestrel.cli.file;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.kestrel.protocol.transfer.Transfer;
import java.math.BigDecimal;
import java.text.Normalizer;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The suffix of a file payment's reference. With it, a later run on any machine can tell a repeated
 * payment from another one under a reused ID, and a resumed file from an overlapping one.
 *
 * @param detailsHash of what the file says about the payment beyond the transfer, such as names
 * @param fileHash of the set of the file's transfer IDs
 */
record FileTag(long detailsHash, long fileHash) {
  /** A value that stays off the ledger, with the name of its column or element. */
  record Detail(String name, String value) {}

  static final long NO_DETAILS = 0;

  /** 48 bits suffice, since only the bank's own files can collide. */
  private static final long HASH_MASK = (1L << 48) - 1;

  private static final int HASH_DIGIT_COUNT = 12;
  private static final Pattern FORM = Pattern.compile("file:([0-9a-f]{12}):([0-9a-f]{12})");

  private static final Pattern PUNCTUATION = Pattern.compile("[\\p{Punct}\\h\\v]+");

  /** A separator between digits counts, or 1/11 and 11/1 would be one date. */
  private static final Pattern IGNORED_SEPARATOR = Pattern.compile("(?<!\\p{Nd}) | (?!\\p{Nd})");

  private static final Pattern NUMBER = Pattern.compile("[0-9]{1,40}([.,][0-9]{1,40})?");

  /** Returns a hash of {@code details} that ignores their order, letter case and punctuation. */
  static long hashDetails(UUID salt, List<Detail> details) {
    String text =
        details.stream()
            .map(detail -> normalizeValue(detail.name()) + "=" + normalizeValue(detail.value()))
            .filter(pair -> !pair.endsWith("="))
            .sorted()
            .collect(Collectors.joining(","));
    return text.isEmpty() ? NO_DETAILS : computeHash("details", salt + "," + text);
  }

  private static String normalizeValue(String value) {
    if (NUMBER.matcher(value).matches()) {
      return new BigDecimal(value.replace(',', '.')).stripTrailingZeros().toPlainString();
    }
    String words =
        PUNCTUATION.matcher(Normalizer.normalize(value, Normalizer.Form.NFC)).replaceAll(" ");
    return IGNORED_SEPARATOR.matcher(words).replaceAll("").toUpperCase(Locale.ROOT);
  }

  /** Adds {@code id} to the hash of a set of IDs, which starts at 0 and ignores their order. */
  static long addToFileHash(long fileHash, UUID id) {
    return addHashes(fileHash, computeHash("member", id.toString()));
  }

  static long addHashes(long left, long right) {
    return (left + right) & HASH_MASK;
  }

  private static long computeHash(String kind, String text) {
    return TransferIds.deriveId(kind, text).getLeastSignificantBits() & HASH_MASK;
  }

  /** Returns the tag that gives {@code recorded} from {@code untagged}, or null if none does. */
  static @Nullable FileTag findTag(Transfer recorded, Transfer untagged) {
    Matcher matcher = FORM.matcher(new String(recorded.reference(), US_ASCII));
    if (!matcher.find()) {
      return null;
    }
    FileTag tag =
        new FileTag(
            HexFormat.fromHexDigitsToLong(matcher.group(1)),
            HexFormat.fromHexDigitsToLong(matcher.group(2)));
    return tag.appendTo(untagged).equals(recorded) ? tag : null;
  }

  Transfer appendTo(Transfer transfer) {
    String prefix = new String(transfer.reference(), US_ASCII);
    String reference =
        (prefix.isEmpty() ? "" : prefix + "/")
            + "file:"
            + HexFormat.of().toHexDigits(detailsHash, HASH_DIGIT_COUNT)
            + ":"
            + HexFormat.of().toHexDigits(fileHash, HASH_DIGIT_COUNT);
    return new Transfer(
        transfer.id(),
        transfer.payerAccount(),
        transfer.payeeAccount(),
        transfer.amount(),
        transfer.currency(),
        reference.getBytes(US_ASCII));
  }
}
