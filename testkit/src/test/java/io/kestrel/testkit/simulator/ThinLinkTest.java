package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.testkit.workload.PacketConditions;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Every region pair has a link of 1.5 times the rate of a chain, with 0.1% loss. */
class ThinLinkTest {
  private static final int SEED_COUNT = Integer.getInteger("wideArea.seeds", 1);

  /** With datagrams, a backup of this seed shares a link with the backlog. */
  private static final long SECOND_STREAM_SEED = 16;

  private static final int TRANSFERS_PER_REQUEST = 48;
  private static final Duration PHASE = Duration.ofSeconds(2);
  private static final Duration OUTAGE = Duration.ofSeconds(3);
  private static final int MAX_RECOVERY_PHASE_COUNT = 20;

  static Stream<Arguments> listSeedsAndTransports() {
    return LongStream.concat(
            LongStream.of(SECOND_STREAM_SEED), LongStream.rangeClosed(1, SEED_COUNT))
        .distinct()
        .boxed()
        .flatMap(seed -> Stream.of(Arguments.of(seed, false), Arguments.of(seed, true)));
  }

  @ParameterizedTest
  @MethodSource("listSeedsAndTransports")
  void regionRecoversFromAnOutage(long seed, boolean udpBlocked) {
    assertRecovery(seed, udpBlocked, MAX_RECOVERY_PHASE_COUNT);
  }

  @Test
  @ExpectedToFail(
      value = "The backlog of 3 s crosses the link at a third of the chain's rate.",
      withExceptions = AssertionError.class)
  void regionRecoversWithinTenSeconds() {
    assertRecovery(1, /* udpBlocked= */ false, /* maxPhaseCount= */ 5);
  }

  private static void assertRecovery(long seed, boolean udpBlocked, int maxPhaseCount) {
    PacketConditions conditions = PacketConditions.REFERENCE.withUdpBlocked(udpBlocked);
    ExchangeScenario scenario =
        new ExchangeScenario(
            SimulationSettings.create(seed, 4, 4, 4).withBatchInterval(Duration.ofMillis(20)),
            conditions);
    LinkModel links = scenario.simulation.getLinks();
    scenario.transfersPerSubmission = TRANSFERS_PER_REQUEST;
    scenario.submitTransfers(Duration.ofSeconds(1));
    double chainMegabitsPerSecond = measureChainMegabitsPerSecond(scenario);
    links.setPacketConditions(conditions.withCapacity(1.5 * chainMegabitsPerSecond));
    scenario.submitTransfers(PHASE);
    String region = scenario.simulation.getRegions().getLast();

    var outage =
        links.cutLinks((from, to) -> from.region().equals(region) != to.region().equals(region));
    scenario.submitTransfers(OUTAGE);
    outage.cancel();

    // On TCP, each lost packet still costs a round trip.
    long maxMillis = udpBlocked ? 1_000 : 400;
    int phaseCount = 0;
    long[] previousMillis;
    long[] currentMillis = scenario.submitTransfers(PHASE);
    do {
      previousMillis = currentMillis;
      currentMillis = scenario.submitTransfers(PHASE);
    } while (Arrays.stream(previousMillis).max().orElseThrow() > maxMillis
        && ++phaseCount < maxPhaseCount);
    assertThat(Arrays.stream(previousMillis)).allMatch(millis -> millis <= maxMillis);
  }

  @Test
  void regionRecoversInTimeWithSeed5() {
    regionRecoversFromAnOutage(5, /* udpBlocked= */ false);
  }

  /** Returns the rate of the coordinator's chain, which is the largest. */
  private static double measureChainMegabitsPerSecond(ExchangeScenario scenario) {
    AtomicLong sizeBytes = new AtomicLong();
    scenario
        .simulation
        .getReplicas(0)
        .getFirst()
        .getReplica()
        .addChainListener(
            (chain, batch, _) ->
                sizeBytes.addAndGet(chain.getClusterId() == 0 ? batch.toBytes().length : 0));
    scenario.submitTransfers(PHASE);
    return 8e-6 * sizeBytes.get() / PHASE.toSeconds();
  }
}
