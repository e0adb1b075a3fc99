package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.core.runtime.WideAreaPayloads;
import java.time.Duration;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What each setting of {@code wide_area_payloads} sends, and what it tolerates without repair. */
class ExchangeRoutingTest {
  private static final Duration PHASE = Duration.ofSeconds(1);

  @ParameterizedTest
  @EnumSource
  void healthyNetworkSendsTheExpectedCopiesAndRepairsNothing(WideAreaPayloads payloads) {
    ExchangeScenario scenario = createScenario(payloads);
    scenario.transmissions.clear();

    scenario.measureMaxLatencies(PHASE);

    int expectedCount =
        switch (payloads) {
          case ONE_COPY -> 1;
          case REDUNDANT_COPIES -> 3;
        };
    assertThat(
            scenario.transmissions.stream()
                .filter(sent -> sent.receiver().getClusterId() == 1)
                .map(ExchangeScenario.Transmission::receiver)
                .distinct())
        .hasSize(expectedCount);
    assertThat(scenario.simulation.getLog().getCount("batch_fetch_started")).isZero();
  }

  @ParameterizedTest
  @EnumSource(names = {"REDUNDANT_COPIES"})
  void withholdingSenderCostsNoRepair(WideAreaPayloads payloads) {
    ExchangeScenario scenario = createScenario(payloads);

    checkLyingSender(
        scenario, message -> ExchangeScenario.hasBatchContent(message) ? null : message);
  }

  /** One of the coordinator's senders lies to the other region, and to its own. */
  private static void checkLyingSender(ExchangeScenario scenario, UnaryOperator<byte[]> rule) {
    long[] normalMillis = scenario.measureMaxLatencies(PHASE);
    SimulatedReplica liar =
        scenario.transmissions.reversed().stream()
            .map(ExchangeScenario.Transmission::sender)
            .filter(sender -> sender.getClusterId() == 0)
            .findFirst()
            .orElseThrow();

    scenario.rules.put(liar, rule);
    long[] actualMillis = scenario.measureMaxLatencies(PHASE);

    assertThat(scenario.simulation.getLog().getCount("batch_fetch_started")).isZero();
    assertThat(actualMillis[1]).isLessThanOrEqualTo(normalMillis[1] + 10);
  }

  private static ExchangeScenario createScenario(WideAreaPayloads payloads) {
    return new ExchangeScenario(SimulationSettings.create(1, 4, 7).withPayloads(List.of(payloads)));
  }
}
