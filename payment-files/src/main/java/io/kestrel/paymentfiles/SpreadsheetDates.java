package io.kestrel.paymentfiles;

import java.text.Normalizer;
import java.time.Month;
import java.time.format.TextStyle;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Recognizes the names that a spreadsheet reads as dates, and those that it writes for them. */
final class SpreadsheetDates {
  /** Common abbreviations and English months, with any number. */
  private static final Pattern COMMON_DATE =
      Pattern.compile(
          "(JAN|ENE|FEB|FEV|MAR|MRZ|APR|ABR|AVR|MAY|MAI|JUN|JUL|AUG|AGO|SEP|SET|OCT|OKT|OUT|NOV|DEC|DEZ|DIC)"
              + "(T|E|Y|I|CH|IL|UST|UARY?|RUARY?|TEMBER|OBER|EMBER)?[./-]*[0-9]{1,4}([./-][0-9]{1,4})?");

  /** A word with a day or a year. A counter, as in GEN-0001, is neither. */
  private static final Pattern WORD_WITH_DATE =
      Pattern.compile("([A-Z]{3,})[./-]*([0-9]{1,2}|(19|[2-9][0-9])[0-9]{2})([./-][0-9]{1,4})?");

  private static final int ABBREVIATION_LENGTH = 3;

  /** No language's month is written in upper case, and a year has at least two digits. */
  private static final Pattern FORMATTED_DATE =
      Pattern.compile("[A-Za-z][a-z]+[./-]*([0-9]+[./-])?[0-9]{2,4}");

  /** Loads the locale data on the first use. */
  private static final class MonthNames {
    static final Set<String> NAMES =
        Stream.of(
                "af", "da", "de", "en", "es", "fr", "id", "it", "ms", "nb", "nl", "pl", "pt", "ro",
                "sv", "tr")
            .map(Locale::of)
            .flatMap(MonthNames::listNames)
            .collect(Collectors.toUnmodifiableSet());

    private static Stream<String> listNames(Locale locale) {
      return Stream.of(TextStyle.FULL, TextStyle.FULL_STANDALONE, TextStyle.SHORT)
          .flatMap(
              style -> Stream.of(Month.values()).map(month -> month.getDisplayName(style, locale)))
          // A spreadsheet keeps an abbreviation's diacritics, which no ID has.
          .filter(name -> name.length() > ABBREVIATION_LENGTH || name.matches("\\p{ASCII}+"))
          .map(
              name ->
                  Normalizer.normalize(name, Normalizer.Form.NFD)
                      .replaceAll("\\P{L}", "")
                      .toUpperCase(Locale.ROOT));
    }
  }

  private SpreadsheetDates() {}

  /**
   * Three letters are a usual prefix, as in KAS-12, so they count only as a spreadsheet writes
   * them. That suffices: a second payment needs the rewritten ID to pass.
   */
  static boolean isDateLike(String text) {
    String name = text.toUpperCase(Locale.ROOT);
    Matcher date = WORD_WITH_DATE.matcher(name);
    return COMMON_DATE.matcher(name).matches()
        || (date.matches()
            && (date.group(1).length() > ABBREVIATION_LENGTH
                || FORMATTED_DATE.matcher(text).matches())
            && MonthNames.NAMES.contains(date.group(1)));
  }
}
