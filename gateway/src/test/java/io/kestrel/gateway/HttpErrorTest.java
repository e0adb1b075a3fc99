package io.kestrel.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HttpErrorTest {
  @Test
  void quotesOnlyTheEndsOfALongValue() {
    String detail = "amount=" + "x".repeat(2 << 20) + ", expected a decimal";

    assertThat(HttpError.createMalformed(detail).toResponse().body())
        .hasSizeLessThan(4 << 10)
        .asString(UTF_8)
        .contains("amount=x", "x, expected a decimal");
  }
}
