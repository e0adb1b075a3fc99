package io.kestrel.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Outcome;
import io.kestrel.protocol.api.ErrorCode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class SubmissionRoutesTest {
  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "UNRECOGNIZED")
  void refusalNeverHasTheStatusOfAnUnknownOutcome(ErrorCode code) {
    assertThat(SubmissionRoutes.selectStatus(new Outcome.Refused(code, "not sent")))
        .matches(status -> status / 100 == 4 || status == 503);
  }
}
