package io.kestrel.paymentfiles;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import java.math.BigDecimal;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.lang3.CharUtils;
import org.apache.commons.lang3.StringUtils;
import org.jspecify.annotations.Nullable;

/**
 * What a file says about a payment beyond its transfer.
 *
 * @param canonicalText a form that ignores order, letter case, punctuation and the trailing zeros
 *     of numbers
 * @param fractionsHash of the numbers' fractions with their trailing zeros, or 0 if there are none.
 *     A spreadsheet drops those zeros, but 2027.10 may be another period than 2027.1.
 * @param hasTrailingZeros whether a fraction ends in 0
 * @param exactHash of a transaction's values with their paths, currencies and order; 0 for CSV
 * @param raw the details before their decimals and code page were made canonical, if they differ
 */
public record RowDetails(
    String canonicalText,
    long fractionsHash,
    boolean hasTrailingZeros,
    long exactHash,
    @Nullable RowDetails raw)
    implements Encodable {
  private static final Pattern PUNCTUATION = Pattern.compile("[\\p{Punct}\\h\\v]+");
  private static final Pattern UNICODE_PUNCTUATION = Pattern.compile("\\p{P}+");

  /** An acute accent is often typed for an apostrophe. */
  private static final Pattern TYPOGRAPHIC_PUNCTUATION =
      Pattern.compile("[\\p{P}´&&[^\\p{ASCII}]]+");

  /** A separator between digits counts, or 1/11 and 11/1 would be one date. */
  private static final Pattern IGNORED_SEPARATOR = Pattern.compile("(?<!\\p{Nd}) | (?!\\p{Nd})");

  private static final Pattern NUMBER = Pattern.compile("[0-9]{1,40}([.,][0-9]{1,40})?");
  private static final Pattern NONZERO_FRACTION = Pattern.compile("[.,](0*[1-9][0-9]*)");

  static RowDetails createForCsv(List<Detail> details, List<Detail> rawDetails) {
    return createDetails(details, rawDetails, _ -> true);
  }

  /** The schema makes {@code InstdAmt} a number, so its trailing zeros mean nothing. */
  static RowDetails createForPacs008(List<Detail> details, List<Detail> rawDetails) {
    return createDetails(details, rawDetails, detail -> !detail.name().equals("InstdAmt"));
  }

  private static RowDetails createDetails(
      List<Detail> details, List<Detail> rawDetails, Predicate<Detail> mayBeText) {
    List<String> fractions = listFractions(details, mayBeText);
    long fractionsHash = 0;
    for (String fraction : fractions) {
      fractionsHash += TransferIds.computeHash("fraction", fraction);
    }
    return new RowDetails(
        normalizeDetails(details),
        fractionsHash,
        fractions.stream().anyMatch(fraction -> fraction.endsWith("0")),
        /* exactHash= */ 0,
        rawDetails.equals(details) ? null : createDetails(rawDetails, rawDetails, mayBeText));
  }

  private static String normalizeDetails(List<Detail> details) {
    return details.stream()
        .map(detail -> normalizeValue(detail.name()) + "=" + normalizeValue(detail.value()))
        .filter(pair -> !pair.endsWith("="))
        .sorted()
        .collect(Collectors.joining(","));
  }

  private static List<String> listFractions(List<Detail> details, Predicate<Detail> filter) {
    List<String> fractions = new ArrayList<>();
    for (Detail detail : details) {
      if (isNumber(detail.value()) && filter.test(detail)) {
        Matcher fraction = NONZERO_FRACTION.matcher(detail.value());
        if (fraction.find()) {
          fractions.add(normalizeValue(detail.name()) + "=" + fraction.group(1));
        }
      }
    }
    return fractions;
  }

  private static boolean isNumber(String value) {
    return !value.isEmpty()
        && CharUtils.isAsciiNumeric(value.charAt(0))
        && NUMBER.matcher(value).matches();
  }

  private static String normalizeValue(String value) {
    if (isNumber(value)) {
      return new BigDecimal(value.replace(',', '.')).stripTrailingZeros().toPlainString();
    }
    return StringUtils.isAsciiPrintable(value) ? normalizeAscii(value) : normalizeText(value);
  }

  /**
   * Gives the result of {@link #normalizeText} for printable ASCII, without its regular
   * expressions, which took a fifth of a gateway's time.
   */
  static String normalizeAscii(String value) {
    StringBuilder result = new StringBuilder(value.length());
    int lastDigitIndex = -1;
    for (int index = 0; index < value.length(); index++) {
      char character = value.charAt(index);
      if (CharUtils.isAsciiNumeric(character)) {
        if (lastDigitIndex >= 0 && lastDigitIndex < index - 1) {
          result.append(' ');
        }
        result.append(character);
        lastDigitIndex = index;
      } else if (CharUtils.isAsciiAlpha(character)) {
        result.append(Character.toUpperCase(character));
        lastDigitIndex = -1;
      }
    }
    return result.toString();
  }

  static String normalizeText(String value) {
    String words =
        PUNCTUATION.matcher(Normalizer.normalize(value, Normalizer.Form.NFC)).replaceAll(" ");
    return IGNORED_SEPARATOR.matcher(words).replaceAll("").toUpperCase(Locale.ROOT);
  }

  /** Returns {@link #canonicalText} without the punctuation outside ASCII, which that keeps. */
  String removeTypographicPunctuation() {
    if (StringUtils.isAsciiPrintable(canonicalText)) {
      return canonicalText;
    }
    return Stream.of(canonicalText.split(",", -1))
        .map(
            pair ->
                Stream.of(pair.split("=", -1))
                    .map(RowDetails::removeTypographicPunctuation)
                    .collect(Collectors.joining("=")))
        .filter(pair -> !pair.endsWith("="))
        .sorted()
        .collect(Collectors.joining(","));
  }

  private static String removeTypographicPunctuation(String value) {
    Matcher punctuation = TYPOGRAPHIC_PUNCTUATION.matcher(value);
    return punctuation.find() ? normalizeText(punctuation.replaceAll(" ")) : value;
  }

  /** Adds the hash of {@code values}, which ignores only their letter case and punctuation. */
  RowDetails withExactValues(List<Detail> values) {
    StringBuilder text = new StringBuilder();
    for (Detail detail : values) {
      String value =
          StringUtils.isAsciiPrintable(detail.value())
              ? normalizeAscii(detail.value())
              : normalizeText(UNICODE_PUNCTUATION.matcher(detail.value()).replaceAll(" "));
      if (!value.isEmpty()) {
        text.append(detail.name()).append('=').append(value).append(',');
      }
    }
    return new RowDetails(
        canonicalText,
        fractionsHash,
        hasTrailingZeros,
        TransferIds.computeHash("details", text.toString()),
        raw);
  }

  /** Returns these details without those that have one of {@code names}. */
  public RowDetails omitDetails(Collection<String> names) {
    List<String> prefixes = names.stream().map(name -> normalizeValue(name) + "=").toList();
    return new RowDetails(
        Stream.of(canonicalText.split(",", -1))
            .filter(pair -> prefixes.stream().noneMatch(pair::startsWith))
            .collect(Collectors.joining(",")),
        fractionsHash,
        hasTrailingZeros,
        exactHash,
        raw == null ? null : raw.omitDetails(names));
  }

  int getCharacterCount() {
    return canonicalText.length() + (raw == null ? 0 : raw.canonicalText.length());
  }

  /** Returns these details, and then {@code raw} if they differ. */
  public List<RowDetails> listForms() {
    return raw == null ? List.of(this) : List.of(this, raw);
  }

  static RowDetails decode(ByteReader reader) {
    return new RowDetails(
        new String(reader.readBytes(reader.getRemaining()), UTF_8),
        reader.readLong(),
        reader.readBoolean(),
        reader.readLong(),
        reader.readOptional(RowDetails::decode));
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeBytes(canonicalText.getBytes(UTF_8));
    writer
        .writeLong(fractionsHash)
        .writeBoolean(hasTrailingZeros)
        .writeLong(exactHash)
        .writeOptional(raw);
  }
}
