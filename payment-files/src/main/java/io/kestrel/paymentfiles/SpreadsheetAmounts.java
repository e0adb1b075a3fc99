package io.kestrel.paymentfiles;

import static java.util.Objects.requireNonNullElse;

import io.kestrel.command.Amounts;
import io.kestrel.command.FieldParser;
import java.math.BigDecimal;
import java.util.Currency;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Parses amounts with a decimal point or comma and optional digit groups, and never guesses. */
final class SpreadsheetAmounts {
  /** The values of {@code --decimal-separator}. */
  enum Separator {
    POINT('.', ','),
    COMMA(',', '.');

    @SuppressWarnings("ImmutableEnumChecker")
    private final Pattern pattern;

    /** Groups have three digits, or two before the last one as in India. */
    Separator(char decimalMark, char groupMark) {
      pattern =
          Pattern.compile(
              "(?<whole>[0-9]{0,19}|[1-9][0-9]{0,2}(?<mark>[%s'’\\h])(?:(?:[0-9]{3}\\k<mark>){0,5}|(?:[0-9]{2}\\k<mark>){1,8})[0-9]{3})(?:[%s](?<fraction>[0-9]{1,19}))?"
                  .formatted(groupMark, decimalMark));
    }

    private @Nullable BigDecimal parseNumber(String text) {
      Matcher matcher = pattern.matcher(text);
      if (text.isEmpty() || !matcher.matches()) {
        return null;
      }
      String mark = matcher.group("mark");
      String whole =
          mark == null ? matcher.group("whole") : matcher.group("whole").replace(mark, "");
      return new BigDecimal(whole + "." + requireNonNullElse(matcher.group("fraction"), ""))
          .stripTrailingZeros();
    }
  }

  /** The last mark may separate a group of three digits or, as in China and Japan, of four. */
  private static final Pattern POSSIBLE_GROUP =
      Pattern.compile("[1-9][0-9]*[.,](?<three>[0-9]{3})|[1-9][0-9]{0,3},[0-9]{4}");

  private static final Pattern LONG_FRACTION = Pattern.compile(".*,[0-9]{4,}");

  private static final Pattern SCIENTIFIC_NOTATION =
      Pattern.compile("[0-9]([.,][0-9]{1,14})?[Ee][+-]?[0-9]{1,2}");

  /** Every spelling that {@link #parseAmount} accepts, and invalid ones that have no letter. */
  static final Pattern POSSIBLE_AMOUNT =
      Pattern.compile("[^\\p{L}0-9]*[0-9]\\P{L}*|" + SCIENTIFIC_NOTATION.pattern());

  private static final Pattern FIRST_WORD = Pattern.compile("\\p{L}+");

  /** Such as kr, zł, Fr. or R$. */
  private static final Pattern ABBREVIATION = Pattern.compile("\\P{L}+\\p{L}{1,2}\\P{L}*");

  private SpreadsheetAmounts() {}

  /**
   * Returns whether {@code text} has no word, or starts with one that may name {@code currency}.
   */
  static boolean mayFollowAmount(String text, String currency) {
    Matcher firstWord = FIRST_WORD.matcher(text);
    if (!firstWord.find() || ABBREVIATION.matcher(text).matches()) {
      return true;
    }
    String word = firstWord.group().toUpperCase(Locale.ROOT);
    return text.substring(0, firstWord.start())
            .chars()
            .anyMatch(character -> Character.getType(character) == Character.CURRENCY_SYMBOL)
        || listCurrencyWords(currency.toUpperCase(Locale.ROOT))
            .anyMatch(name -> word.equals(name) || word.equals(name + "S"));
  }

  private static Stream<String> listCurrencyWords(String code) {
    try {
      String name = Currency.getInstance(code).getDisplayName(Locale.ENGLISH);
      return Stream.of((code + " " + name.toUpperCase(Locale.ROOT)).split(" "));
    } catch (IllegalArgumentException _) {
      return Stream.of(code);
    }
  }

  /** Returns whether {@code text} is an amount as people write one, in any currency. */
  static boolean isNumber(String text, @Nullable Separator separator) {
    return Stream.of(Separator.values())
            .anyMatch(
                candidate ->
                    (separator == null || separator == candidate)
                        && candidate.parseNumber(text) != null)
        && !LONG_FRACTION.matcher(text).matches();
  }

  /** Returns whether a reading of {@code text} equals {@code value}. */
  static boolean hasValue(String text, @Nullable Separator separator, BigDecimal value) {
    if (SCIENTIFIC_NOTATION.matcher(text).matches()) {
      return new BigDecimal(text.replace(',', '.')).compareTo(value) == 0;
    }
    return Stream.of(Separator.values())
        .filter(candidate -> separator == null || separator == candidate)
        .flatMap(candidate -> Stream.ofNullable(candidate.parseNumber(text)))
        .anyMatch(reading -> reading.compareTo(value) == 0);
  }

  /**
   * Returns {@code text} in minor units of {@code currency}.
   *
   * @param separator null to accept either one wherever only one reading is possible
   * @throws IllegalArgumentException if the amount is invalid or ambiguous
   */
  static long parseAmount(String text, String currency, @Nullable Separator separator) {
    if (SCIENTIFIC_NOTATION.matcher(text).matches()) {
      return parseScientificNotation(text, currency);
    }
    BigDecimal withPoint = separator == Separator.COMMA ? null : Separator.POINT.parseNumber(text);
    BigDecimal withComma = separator == Separator.POINT ? null : Separator.COMMA.parseNumber(text);
    if (withPoint != null && withComma != null && withPoint.compareTo(withComma) != 0) {
      throw new IllegalArgumentException(
          "amount=\"%s\" is ambiguous: pass --decimal-separator point if it means %s %s, or --decimal-separator comma if it means %s %s"
              .formatted(
                  text, withPoint.toPlainString(), currency, withComma.toPlainString(), currency));
    }
    BigDecimal amount = withPoint != null ? withPoint : withComma;
    int decimalCount = Amounts.requireDecimalCount(currency);
    if (amount == null || amount.scale() > decimalCount) {
      String example = Amounts.format(123_450, currency);
      throw FieldParser.createError(
          "amount",
          text,
          "a positive number with at most %d decimals for %s and no symbol, such as %s"
              .formatted(
                  decimalCount,
                  currency,
                  separator == Separator.COMMA ? example.replace('.', ',') : example));
    }
    Matcher group = POSSIBLE_GROUP.matcher(text);
    if (separator == null
        && group.matches()
        && (group.group("three") != null ? 3 : 4) > decimalCount) {
      throw new IllegalArgumentException(
          "amount=\"%s\" is ambiguous: remove the mark if it separates digit groups, or pass --decimal-separator %s if it means %s %s"
              .formatted(
                  text, withPoint != null ? "point" : "comma", amount.toPlainString(), currency));
    }
    return Amounts.parse(amount.toPlainString(), currency);
  }

  /** A spreadsheet rounds the mantissa, so its digits must reach the currency's minor unit. */
  private static long parseScientificNotation(String text, String currency) {
    BigDecimal amount = new BigDecimal(text.replace(',', '.'));
    int decimalCount = Amounts.requireDecimalCount(currency);
    if (amount.scale() < decimalCount || amount.stripTrailingZeros().scale() > decimalCount) {
      throw FieldParser.createError(
          "amount",
          text,
          "exactly the digits down to the minor unit of %s, since fewer may be rounded; format the column as a number"
              .formatted(currency));
    }
    return Amounts.parse(amount.stripTrailingZeros().toPlainString(), currency);
  }
}
