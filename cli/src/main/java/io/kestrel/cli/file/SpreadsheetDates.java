package io.kestrel.cli.file;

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
          .map(
              name ->
                  Normalizer.normalize(name, Normalizer.Form.NFD)
                      .replaceAll("\\P{L}", "")
                      .toUpperCase(Locale.ROOT));
    }
  }

  private SpreadsheetDates() {}

  /** {@code name} is in upper case. */
  static boolean isDateLike(String name) {
    Matcher date = WORD_WITH_DATE.matcher(name);
    return COMMON_DATE.matcher(name).matches()
        || (date.matches() && MonthNames.NAMES.contains(date.group(1)));
  }
}
