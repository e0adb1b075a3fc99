package io.kestrel.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AmountsTest {
  @Test
  void rejectsCurrencyWithUnknownDecimals() {
    assertThatThrownBy(() -> Amounts.parse("5", "CNH")).hasMessageContaining("unknown decimals");
  }

  @ParameterizedTest
  @CsvSource({
    "12.50, EUR, 1250, 12.50",
    "12.5, EUR, 1250, 12.50",
    "12, EUR, 1200, 12.00",
    "1000, JPY, 1000, 1000",
    "1.005, BHD, 1005, 1.005",
    "7, QQQ, 7, 7",
    "1.5, UYW, 15000, 1.5000",
    "92233720368547758.07, USD, 9223372036854775807, 92233720368547758.07"
  })
  void convertsWithTheDecimalsOfTheCurrency(
      String text, String currency, long minorUnits, String formatted) {
    assertThat(Amounts.parse(text, currency)).isEqualTo(minorUnits);
    assertThat(Amounts.format(minorUnits, currency)).isEqualTo(formatted);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1,000",
        "1.000",
        "12,50",
        "1e3",
        "-5",
        "0.00",
        ".5",
        "5.",
        " 5",
        "",
        "٥",
        "92233720368547758.08"
      })
  void rejectsAmbiguousOrOutOfRangeAmount(String text) {
    assertThatThrownBy(() -> Amounts.parse(text, "EUR"))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageStartingWith("amount=");
  }
}
