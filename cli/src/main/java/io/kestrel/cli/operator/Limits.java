package io.kestrel.cli.operator;

import io.kestrel.command.Amounts;
import io.kestrel.protocol.command.RegistryOperation.LimitBank;

/** Parses and formats limits, which unlike the amounts of transfers can be zero or absent. */
final class Limits {
  private Limits() {}

  /** Returns {@code text} in the minor units of {@code currency}. */
  static long parseLimit(String text, String currency) {
    if (text.equals("unlimited")) {
      return LimitBank.UNLIMITED;
    }
    return text.matches("0(\\.0+)?") ? 0 : Amounts.parse(text, currency);
  }

  static String formatLimit(long minorUnits, String currency) {
    return minorUnits == LimitBank.UNLIMITED ? "unlimited" : Amounts.format(minorUnits, currency);
  }
}
