package io.kestrel.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Outcome;
import io.kestrel.command.view.OutcomeView;
import io.kestrel.protocol.api.ErrorCode;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class SubmissionRoutesTest {
  @ParameterizedTest
  @EnumSource(names = {"NOT_MIGRATED", "ID_UNUSABLE"})
  void permanentRefusalAsksForNoRetry(ErrorCode code) {
    assertThat(SubmissionRoutes.selectStatus(new Outcome.Refused(code, "not sent"))).isEqualTo(403);
  }

  @Test
  void refusalSaysThatAnotherGatewayMayStillPay() {
    Outcome refusal = new Outcome.Refused(ErrorCode.UNREACHABLE, "not sent");

    assertThat(OutcomeView.create(new UUID(1, 1), refusal).detail())
        .contains("another gateway or machine may still pay", "cancel it");
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "UNRECOGNIZED")
  void refusalNeverHasTheStatusOfAnUnknownOutcome(ErrorCode code) {
    assertThat(SubmissionRoutes.selectStatus(new Outcome.Refused(code, "not sent")))
        .matches(status -> status / 100 == 4 || status == 503);
  }
}
