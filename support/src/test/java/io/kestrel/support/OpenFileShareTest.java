package io.kestrel.support;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class OpenFileShareTest {
  @Test
  void clientsLeaveEnoughOf20000FilesFor1000Voters() {
    assertThat(OpenFileLimit.computeClientConnectionLimit(20_000)).isEqualTo(16_000);
  }

  @Test
  void clientsGetHalfOfASmallLimitAndTheirMaximumOfALargeOne() {
    assertThat(OpenFileLimit.computeClientConnectionLimit(2_048)).isEqualTo(1_024);
    assertThat(OpenFileLimit.computeClientConnectionLimit(65_536)).isEqualTo(20_000);
  }
}
