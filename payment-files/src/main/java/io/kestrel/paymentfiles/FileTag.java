package io.kestrel.paymentfiles;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.kestrel.protocol.transfer.Transfer;
import java.math.BigDecimal;
import java.text.Normalizer;
import java.util.ArrayList;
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
 * @param fileHash of the set of the file's transfer IDs, plus the row's {@link #hashFractions}
 */
record FileTag(long detailsHash, long fileHash) {
  /** A value that stays off the ledger, with the name of its column or element. */
  record Detail(String name, String value) {}

  static final long NO_DETAILS = 0;

  /** 48 bits suffice, since only the bank's own files can collide. */
  private static final long HASH_MASK = (1L << 48) - 1;

  private static final int HASH_DIGIT_COUNT = 12;
  private static final int LENGTH = "file::".length() + 2 * HASH_DIGIT_COUNT;
  private static final Pattern FORM = Pattern.compile("file:([0-9a-f]{12}):([0-9a-f]{12})");

  private static final Pattern PUNCTUATION = Pattern.compile("[\\p{Punct}\\h\\v]+");

  /** A separator between digits counts, or 1/11 and 11/1 would be one date. */
  private static final Pattern IGNORED_SEPARATOR = Pattern.compile("(?<!\\p{Nd}) | (?!\\p{Nd})");

  private static final Pattern NUMBER = Pattern.compile("[0-9]{1,40}([.,][0-9]{1,40})?");
  private static final Pattern NONZERO_FRACTION = Pattern.compile("[.,](0*[1-9][0-9]*)");

  /** Returns a form of {@code details} that ignores their order, letter case and punctuation. */
  static String normalizeDetails(List<Detail> details) {
    return details.stream()
        .map(detail -> normalizeValue(detail.name()) + "=" + normalizeValue(detail.value()))
        .filter(pair -> !pair.endsWith("="))
        .sorted()
        .collect(Collectors.joining(","));
  }

  static long hashDetails(UUID salt, String normalizedText) {
    return normalizedText.isEmpty()
        ? NO_DETAILS
        : computeHash("details", salt + "," + normalizedText);
  }

  /**
   * Returns a hash of the fractions in {@code details} with their trailing zeros, or 0 if there are
   * none. {@link #normalizeDetails} drops those zeros, since a spreadsheet does, but 2027.10 may be
   * another period than 2027.1.
   */
  static long hashFractions(List<Detail> details) {
    return listFractions(details).stream()
        .mapToLong(fraction -> computeHash("fraction", fraction))
        .reduce(0, FileTag::addHashes);
  }

  static boolean hasTrailingZeros(List<Detail> details) {
    return listFractions(details).stream().anyMatch(fraction -> fraction.endsWith("0"));
  }

  private static List<String> listFractions(List<Detail> details) {
    List<String> fractions = new ArrayList<>();
    for (Detail detail : details) {
      Matcher fraction = NONZERO_FRACTION.matcher(detail.value());
      if (NUMBER.matcher(detail.value()).matches() && fraction.find()) {
        fractions.add(normalizeValue(detail.name()) + "=" + fraction.group(1));
      }
    }
    return fractions;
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

  static long computeHash(String kind, String text) {
    return TransferIds.deriveId(kind, text).getLeastSignificantBits() & HASH_MASK;
  }

  /** Returns the tag that gives {@code recorded} from {@code untagged}, or null if none does. */
  static @Nullable FileTag findTag(Transfer recorded, Transfer untagged) {
    FileTag tag = parseTag(recorded);
    return tag != null
            && untagged.reference().length + LENGTH < Transfer.MAX_REFERENCE_BYTES
            && tag.appendTo(untagged).equals(recorded)
        ? tag
        : null;
  }

  /** Returns the tag that is the whole reference of {@code recorded}, or null. */
  static @Nullable FileTag findSoleTag(Transfer recorded) {
    return recorded.reference().length == LENGTH ? parseTag(recorded) : null;
  }

  static @Nullable FileTag parseTag(Transfer recorded) {
    Matcher matcher = FORM.matcher(new String(recorded.reference(), US_ASCII));
    return matcher.find()
        ? new FileTag(
            HexFormat.fromHexDigitsToLong(matcher.group(1)),
            HexFormat.fromHexDigitsToLong(matcher.group(2)))
        : null;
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
