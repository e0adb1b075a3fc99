package io.kestrel.command;

import io.kestrel.protocol.receipt.ClosedDay;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.DateTimeParseException;
import java.time.format.ResolverStyle;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parses a day (UTC). It refuses 03/04/2027, whose month depends on the country. */
public final class DateConverter implements ITypeConverter<LocalDate> {
  private static final List<String> PATTERNS =
      List.of(
          "uuuu-M-d",
          "uuuu/M/d",
          "uuuuMMdd",
          "d MMM uuuu",
          "d MMMM uuuu",
          "MMM d[,] uuuu",
          "MMMM d[,] uuuu");

  @Override
  public LocalDate convert(String text) {
    return parseDate(text, LocalDate.now(ZoneOffset.UTC));
  }

  static LocalDate parseDate(String text, LocalDate today) {
    return switch (text.strip().toLowerCase(Locale.ROOT)) {
      case "today" -> today;
      case "yesterday" -> today.minusDays(1);
      default ->
          PATTERNS.stream()
              .flatMap(pattern -> tryParseDate(text.strip(), pattern).stream())
              .filter(ClosedDay::isValidDate)
              .findFirst()
              .orElseThrow(
                  () ->
                      new TypeConversionException(
                          "'%s', expected a date from 1970 on as YEAR-MONTH-DAY, such as %s, or yesterday"
                              .formatted(text, today.minusDays(1))));
    };
  }

  private static Optional<LocalDate> tryParseDate(String text, String pattern) {
    DateTimeFormatter formatter =
        new DateTimeFormatterBuilder()
            .parseCaseInsensitive()
            .appendPattern(pattern)
            .toFormatter(Locale.US)
            .withResolverStyle(ResolverStyle.STRICT);
    try {
      return Optional.of(LocalDate.parse(text, formatter));
    } catch (DateTimeParseException _) {
      return Optional.empty();
    }
  }
}
