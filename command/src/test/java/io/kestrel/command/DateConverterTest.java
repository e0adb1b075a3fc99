package io.kestrel.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.LocalDate;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DateConverterTest {
  private static final LocalDate TODAY = LocalDate.of(2027, 1, 8);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "2027-01-07",
        "2027-1-7",
        "2027/01/07",
        "20270107",
        "7 jan 2027",
        "7 January 2027",
        "Jan 7, 2027",
        "January 7 2027",
        " Yesterday "
      })
  void acceptsUnambiguousDates(String text) {
    assertThat(DateConverter.parseDate(text, TODAY)).isEqualTo(TODAY.minusDays(1));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "07/01/2027",
        "27-01-07",
        "2027-02-29",
        "1969-12-31",
        "+12027-01-07",
        "2027-01-07T10:00Z"
      })
  void refusesAmbiguousAndImpossibleDates(String text) {
    assertThatThrownBy(() -> DateConverter.parseDate(text, TODAY))
        .hasMessageContaining("such as 2027-01-07");
  }
}
