package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.testkit.workload.PacketConditions;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * What changes of leaders, senders and relays cost on links with packet loss, where a new route
 * needs its handshakes. Round trips are 160 to 250 ms.
 */
class WideAreaFailoverTest {
  private static final int SEED_COUNT = Integer.getInteger("wideArea.seeds", 1);
  private static final Duration PHASE = Duration.ofSeconds(2);

  /** The change of leader itself, and the repair of a lost packet. */
  private static final long MAX_REPLACEMENT_COST_MILLIS = 25;

  /** The clients of a stopped replica also move to another one. */
  private static final long MAX_STOP_COST_MILLIS = 100;

  static Stream<Arguments> listSeedsAndClusters() {
    return LongStream.rangeClosed(1, SEED_COUNT)
        .boxed()
        .flatMap(seed -> Stream.of(Arguments.of(seed, 0), Arguments.of(seed, 1)));
  }

  @ParameterizedTest
  @MethodSource("listSeedsAndClusters")
  void replacingALeaderCostsNoRoundTrip(long seed, int clusterId) {
    assertCost(
        seed,
        MAX_REPLACEMENT_COST_MILLIS,
        scenario -> {
          SimulatedReplica leader = scenario.simulation.findLeader(clusterId);
          scenario.simulation.getOperator().replaceMember(leader);
          scenario.killOnceReleased(leader);
        });
  }

  @ParameterizedTest
  @MethodSource("listSeedsAndClusters")
  void stoppingALeaderCostsNoRoundTrip(long seed, int clusterId) {
    assertCost(
        seed,
        MAX_STOP_COST_MILLIS,
        scenario -> scenario.stopGracefully(scenario.simulation.findLeader(clusterId)));
  }

  @ParameterizedTest
  @MethodSource("listSeedsAndClusters")
  void standbyBridgesAChangeOfLeaderWhoseRoutesEndAtOnce(long seed, int clusterId) {
    assertCost(
        seed,
        MAX_REPLACEMENT_COST_MILLIS,
        scenario -> {
          SimulatedReplica leader = scenario.simulation.findLeader(clusterId);
          PublicKey leaderKey = leader.getMember().identityKey();
          leader
              .getReplica()
              .addChainListener(
                  (chain, _, _) -> {
                    if (chain.getClusterId() == clusterId
                        && !chain.getTip().getExpectedLeader().equals(leaderKey)) {
                      scenario.rules.put(
                          leader,
                          message ->
                              ExchangeScenario.hasBatchContent(message)
                                      && !ExchangeScenario.isSpread(message)
                                  ? null
                                  : message);
                    }
                  });
          leader.getReplica().handOverLeadership();
        });
  }

  /** The chain of Singapore, whose round trip to the coordinator is 160 ms. */
  @ParameterizedTest
  @MethodSource("listSeedsAndClusters")
  void silentRelayOrSenderCostsOneRoundTrip(long seed, int clusterId) {
    assertCost(
        seed,
        160 + 70,
        scenario -> {
          ExchangeScenario.Transmission stream =
              scenario.transmissions.reversed().stream()
                  .filter(
                      sent ->
                          sent.sender().getClusterId() == 1 && sent.receiver().getClusterId() == 0)
                  .findFirst()
                  .orElseThrow();
          if (clusterId == 0) {
            scenario.rules.put(stream.receiver(), _ -> null);
          } else {
            scenario.rules.put(
                stream.sender(), message -> ExchangeScenario.isSpread(message) ? message : null);
          }
        });
  }

  private static void assertCost(long seed, long maxCostMillis, Consumer<ExchangeScenario> event) {
    ExchangeScenario scenario =
        new ExchangeScenario(SimulationSettings.create(seed, 4, 4, 4), PacketConditions.REFERENCE);
    long[] normalMillis = scenario.measureMaxLatencies(PHASE);

    scenario
        .simulation
        .getEvents()
        .schedule(Duration.ofMillis(700 + 37 * seed % 500).toNanos(), () -> event.accept(scenario));
    long[] actualMillis = scenario.measureMaxLatencies(Duration.ofSeconds(8));

    for (int clusterId = 0; clusterId < actualMillis.length; clusterId++) {
      assertThat(actualMillis[clusterId])
          .as("highest latency of clusterId=%d", clusterId)
          .isLessThanOrEqualTo(normalMillis[clusterId] + maxCostMillis);
    }
  }
}
