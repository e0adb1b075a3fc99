package io.kestrel.gateway;

import static java.util.Objects.requireNonNull;

import io.kestrel.command.DateConverter;
import io.kestrel.command.PaymentIdentifier;
import java.net.URI;
import java.time.LocalDate;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.TypeConversionException;

/** The parameters of one request. Its accessors throw {@link HttpError}. */
final class HttpCall {
  static final String RECOVERY_COUNT = "recovery_count";

  static final int MAX_BODY_BYTES = 2 << 20;
  private static final Pattern NUMBER = Pattern.compile("[0-9]{1,19}");

  private final HttpExchange exchange;
  private final Map<String, String> parameters = new HashMap<>();

  /** Rejects an unknown query parameter, which is usually a misspelled one. */
  HttpCall(HttpExchange exchange, Route route, Matcher pathMatch) {
    this.exchange = exchange;
    String query = exchange.parseTarget().getQuery();
    for (String name : pathMatch.namedGroups().keySet()) {
      parameters.put(name, URI.create("/" + pathMatch.group(name)).getPath().substring(1));
    }
    for (String pair : query == null || query.isEmpty() ? new String[0] : query.split("&", -1)) {
      String[] parts = pair.split("=", 2);
      if (parts.length != 2
          || !route.queryNames().contains(parts[0])
          || parameters.put(parts[0], parts[1]) != null) {
        throw HttpError.createMalformed(
            "query parameter \"%s\", expected NAME=VALUE at most once for each of %s"
                .formatted(pair, route.queryNames()));
      }
    }
  }

  PaymentIdentifier getPaymentIdentifier(String name) {
    try {
      return PaymentIdentifier.parseAnyId(requireNonNull(parameters.get(name)));
    } catch (IllegalArgumentException exception) {
      throw HttpError.createMalformed(String.valueOf(exception.getMessage()));
    }
  }

  @Nullable LocalDate findDate(String name) {
    String text = parameters.get(name);
    try {
      return text == null ? null : new DateConverter().convert(text.replace('+', ' '));
    } catch (TypeConversionException exception) {
      throw HttpError.createMalformed(name + "=" + exception.getMessage());
    }
  }

  /** Rejects the parameter {@code name}, which is valid only under {@code condition}. */
  void requireAbsent(String name, String condition) {
    if (parameters.containsKey(name)) {
      throw HttpError.createMalformed(
          "query parameter \"%s\", expected only %s".formatted(name, condition));
    }
  }

  /** Returns a number of the path. */
  long getNumber(String name) {
    return getNumber(name, 0, Long.MAX_VALUE, 0);
  }

  long getNumber(String name, long minimum, long maximum, long defaultValue) {
    String text = parameters.get(name);
    if (text == null) {
      return defaultValue;
    }
    long value = NUMBER.matcher(text).matches() ? Long.parseUnsignedLong(text) : -1;
    if (value < minimum || value > maximum) {
      throw HttpError.createMalformed(
          "%s=\"%s\", expected an integer from %d to %d".formatted(name, text, minimum, maximum));
    }
    return value;
  }

  HttpExchange getExchange() {
    return exchange;
  }

  /** Returns the recovery count at which the caller has read the position that it names. */
  int getRecoveryCount() {
    return (int) getNumber(RECOVERY_COUNT, 0, Integer.MAX_VALUE, 0);
  }
}
