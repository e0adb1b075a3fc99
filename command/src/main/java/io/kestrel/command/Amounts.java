package io.kestrel.command;

import static java.util.Objects.requireNonNullElse;

import io.kestrel.protocol.transfer.CurrencyCodes;
import java.math.BigDecimal;
import java.util.Currency;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Converts between decimal amounts and minor units, by each currency's ISO 4217 decimals. A code
 * that has none there, such as XAU or one of the ranges for private use, is counted in whole units.
 * Any other code cannot be parsed, and is formatted in minor units.
 */
public final class Amounts {
  private static final Pattern DECIMAL = Pattern.compile("[0-9]{1,19}(\\.[0-9]{1,19})?");

  /** The ISO 4217 codes that {@link Currency} lacks. */
  private static final Map<String, Integer> FURTHER_DECIMAL_COUNTS = Map.of("UYW", 4);

  /** Starts with a user-assigned code of ISO 3166. */
  private static final Pattern PRIVATE_CODE = Pattern.compile("(AA|Q[M-Z]|X[A-Z]|ZZ)[A-Z]");

  private Amounts() {}

  /**
   * Returns {@code text} in minor units. Separators and excess decimals are errors, even zeros:
   * 1,000 and 1.000 each mean a thousand to some people and one to others.
   *
   * @throws IllegalArgumentException unless {@code text} is a positive amount of {@code currency}
   */
  public static long parse(String text, String currency) {
    int decimalCount = requireDecimalCount(currency);
    if (!DECIMAL.matcher(text).matches() || new BigDecimal(text).scale() > decimalCount) {
      throw new IllegalArgumentException(
          "amount=\"%s\", expected digits with at most %d decimals for %s and no other separator, such as %s"
              .formatted(text, decimalCount, currency, format(123_450, currency)));
    }
    BigDecimal minorUnits = new BigDecimal(text).movePointRight(decimalCount);
    if (minorUnits.signum() == 0 || minorUnits.compareTo(BigDecimal.valueOf(Long.MAX_VALUE)) > 0) {
      throw new IllegalArgumentException(
          "amount=%s, expected %s to %s %s"
              .formatted(text, format(1, currency), format(Long.MAX_VALUE, currency), currency));
    }
    return minorUnits.longValueExact();
  }

  public static String format(long minorUnits, String currency) {
    return BigDecimal.valueOf(minorUnits, getDecimalCount(currency)).toPlainString();
  }

  public static boolean isKnownCurrency(String currency) {
    return findDecimalCount(currency) != null;
  }

  public static int getDecimalCount(String currency) {
    return requireNonNullElse(findDecimalCount(currency), 0);
  }

  /** Throws {@link IllegalArgumentException} if the decimals of {@code currency} are unknown. */
  public static int requireDecimalCount(String currency) {
    Integer decimalCount = findDecimalCount(currency);
    if (decimalCount == null) {
      throw new IllegalArgumentException(
          "currency=%s has unknown decimals, expected an ISO 4217 code, or a private one that starts with X, AA, QM to QZ or ZZ"
              .formatted(currency));
    }
    return decimalCount;
  }

  private static @Nullable Integer findDecimalCount(String currency) {
    CurrencyCodes.validate(currency);
    try {
      return Math.max(0, Currency.getInstance(currency).getDefaultFractionDigits());
    } catch (IllegalArgumentException _) {
      return FURTHER_DECIMAL_COUNTS.getOrDefault(
          currency, PRIVATE_CODE.matcher(currency).matches() ? 0 : null);
    }
  }
}
