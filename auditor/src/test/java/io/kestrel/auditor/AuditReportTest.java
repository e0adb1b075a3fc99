package io.kestrel.auditor;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.support.Json;
import java.math.BigInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AuditReportTest {
  @ParameterizedTest
  @CsvSource({
    "0,false",
    "9007199254740991,false",
    "9007199254740992,true",
    "18446744073709551617,true"
  })
  void totalIsAStringIfAFloatWouldRoundIt(BigInteger amount, boolean isString) {
    String format = isString ? "\"%s\"" : "%s";

    assertThat(Json.format(new AuditReport.CurrencyTotal("EUR", 2, amount, amount.negate())))
        .contains(
            "\"issued_amount\":" + format.formatted(amount),
            "\"balance_sum\":" + format.formatted(amount.negate()));
  }
}
