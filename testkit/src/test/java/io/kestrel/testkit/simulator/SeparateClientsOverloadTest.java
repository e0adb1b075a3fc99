package io.kestrel.testkit.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.ClientSettings;
import io.kestrel.client.ClientStatistics;
import io.kestrel.core.runtime.Environment;
import io.kestrel.core.runtime.ShareMechanism;
import io.kestrel.core.runtime.Workers;
import io.kestrel.core.store.ReplicaStorage;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.server.ServerHooks;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A step of load beyond a region's signature checks, from banks with their own connections. */
class SeparateClientsOverloadTest {
  private static final int SIGNATURES_PER_SECOND = 1_000;

  /** Two of the four voters verify each signature, and small bundles cost a third check. */
  private static final int VOTER_SIGNATURES_PER_SECOND = SIGNATURES_PER_SECOND * 6 / 10;

  /** The requests per second that four voters can verify, with two checks each. */
  private static final int CAPACITY = VOTER_SIGNATURES_PER_SECOND * 4 / 2;

  private static final int NORMAL_RATE = SIGNATURES_PER_SECOND / 2;
  private static final int BANK_COUNT = 100;

  /** Of half of the banks. Each sends a fifth of an equal share of the capacity. */
  private static final int SMALL_BANKS_RATE = SIGNATURES_PER_SECOND / 10;

  private static final int PERIOD_SECONDS = 5;
  private static final long MIN_GOODPUT = SIGNATURES_PER_SECOND * 9 / 10;
  private static final long TARGET_GOODPUT = CAPACITY * 9 / 10;
  private static final Duration MAX_OUTCOME_DELAY = Duration.ofSeconds(5);
  private static final Duration NORMAL_LATENCY = Duration.ofMillis(250);

  private static final String LOW_GOODPUT = "The goodput is about 84% of CAPACITY, expected 90%.";
  private static final String DELAY_COUNTS_AS_OVERLOAD =
      "Admission treats a certification delay of over about 400 ms as overload.";

  private OverloadScenario scenario = new OverloadScenario(BANK_COUNT, SMALL_BANKS_RATE);

  @ParameterizedTest
  @CsvSource({"100, 2", "100, 10", "1000, 3"})
  void keepsGoodputWithOneSignaturePerTransfer(int bankCount, int loadFactor) {
    scenario = new OverloadScenario(bankCount, SMALL_BANKS_RATE);
    assertGoodput(loadFactor * SIGNATURES_PER_SECOND, MIN_GOODPUT);
  }

  @Test
  @ExpectedToFail(value = LOW_GOODPUT, withExceptions = AssertionError.class)
  void keepsTargetGoodputAtTwiceTheCapacity() {
    assertGoodput(2 * CAPACITY, TARGET_GOODPUT);
  }

  @Test
  @ExpectedToFail(value = LOW_GOODPUT, withExceptions = AssertionError.class)
  void keepsTargetGoodputAtTenTimesTheCapacity() {
    assertGoodput(10 * CAPACITY, TARGET_GOODPUT);
  }

  @Test
  @ExpectedToFail(value = LOW_GOODPUT, withExceptions = AssertionError.class)
  void keepsTargetGoodputWithAThousandBanks() {
    scenario = new OverloadScenario(1_000, SMALL_BANKS_RATE);
    assertGoodput(3 * CAPACITY, TARGET_GOODPUT);
  }

  private void assertGoodput(int ratePerSecond, long minGoodput) {
    startNetwork(OverloadScenario.UNBATCHED);

    for (int period = 0; period < 2; period++) {
      assertThat(scenario.runLoad(ratePerSecond, PERIOD_SECONDS))
          .isGreaterThanOrEqualTo(minGoodput);
    }

    assertRecovery();
    assertThat(countEvents("view_changed")).isZero();
  }

  @Test
  void ratesKeepTheGoodputToo() {
    scenario.simulation.setShareMechanism(ShareMechanism.RATES);

    assertGoodput(3 * SIGNATURES_PER_SECOND, MIN_GOODPUT);

    assertThat(scenario.countPayments(payment -> payment.refusalCode == ErrorCode.OVERLOADED))
        .isPositive();
  }

  @Test
  @ExpectedToFail(value = LOW_GOODPUT, withExceptions = AssertionError.class)
  void ratesKeepTheTargetGoodput() {
    scenario.simulation.setShareMechanism(ShareMechanism.RATES);
    assertGoodput(3 * CAPACITY, TARGET_GOODPUT);
  }

  @Test
  void savesEveryTransferInLargerRequests() {
    startNetwork(ClientSettings.DEFAULT);

    scenario.runLoad(5 * SIGNATURES_PER_SECOND, PERIOD_SECONDS);

    assertRecovery();
    assertThat(scenario.countPayments(payment -> !payment.isSaved)).isZero();
    assertThat(countEvents("view_changed")).isZero();
  }

  @Test
  void keepsGoodputWhileTheLeaderIsKilled() {
    startNetwork(OverloadScenario.UNBATCHED);
    scenario.runLoad(3 * SIGNATURES_PER_SECOND, 3);

    requireNonNull(scenario.simulation.findLeader(0)).kill();

    assertThat(scenario.runLoad(3 * SIGNATURES_PER_SECOND, PERIOD_SECONDS))
        .as("the goodput of the three remaining verifiers")
        .isGreaterThanOrEqualTo(TARGET_GOODPUT * 3 / 4);
    assertRecovery();
  }

  /** Half of the banks are clients of 0.5.0, which resend whatever waits. */
  @Test
  void banksThatIgnoreTheirShareHarmNoOthers() {
    assertCompliantBanksKeepTheirShare(MIN_GOODPUT);
  }

  @Test
  @ExpectedToFail(value = LOW_GOODPUT, withExceptions = AssertionError.class)
  void compliantBanksKeepTheirShareOfTheTargetGoodput() {
    assertCompliantBanksKeepTheirShare(TARGET_GOODPUT);
  }

  private void assertCompliantBanksKeepTheirShare(long minGoodput) {
    scenario.setIgnoringBanks(bankIndex -> bankIndex % 2 == 1);
    startNetwork(OverloadScenario.UNBATCHED);
    scenario.runLoad(3 * SIGNATURES_PER_SECOND, 3);
    int firstSteadyIndex = scenario.payments.size();

    scenario.runLoad(3 * SIGNATURES_PER_SECOND, PERIOD_SECONDS);
    scenario.simulation.runFor(MAX_OUTCOME_DELAY);

    Predicate<OverloadScenario.Payment> isCompliant = payment -> payment.bankIndex % 2 == 0;
    assertThat(scenario.findLatency(1, 0, isCompliant)).isLessThan(MAX_OUTCOME_DELAY);
    assertThat(
            scenario.countPayments(
                isCompliant.and(scenario::isOfSmallBank).and(payment -> !payment.isSaved)))
        .isZero();
    assertThat(
            scenario.payments.stream()
                .skip(firstSteadyIndex)
                .filter(isCompliant.and(payment -> payment.isSaved))
                .count())
        .as("saved payments of the half that follows its share")
        .isGreaterThan(PERIOD_SECONDS * minGoodput * 4 / 10);
    assertThat(countEvents("view_changed")).isZero();
  }

  @Test
  void sendsNoShareAtHalfOfTheCapacity() {
    assertNoShareAndNormalLatency(CAPACITY / 2);
  }

  @Test
  @ExpectedToFail(
      value = "The maximum latency exceeds NORMAL_LATENCY at 70% of CAPACITY.",
      withExceptions = AssertionError.class)
  void sendsNoShareBelowTheCapacity() {
    assertNoShareAndNormalLatency(CAPACITY * 7 / 10);
  }

  private void assertNoShareAndNormalLatency(int ratePerSecond) {
    startNetwork(OverloadScenario.UNBATCHED);
    int firstFrameCount = scenario.getShareFrameCount();
    int firstIndex = scenario.payments.size();

    scenario.runLoad(ratePerSecond, 3);
    scenario.simulation.runFor(NORMAL_LATENCY);

    assertThat(scenario.getShareFrameCount()).isEqualTo(firstFrameCount);
    assertThat(scenario.findMaxLatency(firstIndex)).isLessThan(NORMAL_LATENCY);
  }

  @ParameterizedTest
  @ValueSource(strings = {"killed leader", "paused region"})
  void stallBelowTheCapacityCausesNoRefusal(String stall) {
    startNetwork(OverloadScenario.UNBATCHED);
    int remainingVoterCount = stall.equals("killed leader") ? 3 : 4;
    int rate = CAPACITY * remainingVoterCount / 4 * 8 / 10;
    scenario.runLoad(rate, 1);

    if (stall.equals("killed leader")) {
      requireNonNull(scenario.simulation.findLeader(0)).kill();
    } else {
      scenario.simulation.getReplicas(0).forEach(replica -> replica.setPaused(true));
      scenario.runLoad(rate, 0.5);
      scenario.simulation.getReplicas(0).forEach(replica -> replica.setPaused(false));
    }
    scenario.runLoad(rate, PERIOD_SECONDS);
    scenario.simulation.runFor(MAX_OUTCOME_DELAY);

    assertThat(scenario.countPayments(payment -> !payment.isSaved)).isZero();
  }

  /** Each round takes longer than the target delay, however little is admitted. */
  @Test
  void slowRoundsAreNoOverload() {
    scenario.start(OverloadScenario.UNBATCHED, SlowAgreement::new);
    scenario.runLoad(NORMAL_RATE, 2);

    scenario.runLoad(3 * SIGNATURES_PER_SECOND, 2);
    int firstSteadyIndex = scenario.payments.size();
    scenario.runLoad(3 * SIGNATURES_PER_SECOND, 3);
    scenario.simulation.runFor(MAX_OUTCOME_DELAY);

    assertThat(scenario.countPayments(payment -> !payment.isSaved)).isZero();
    assertThat(scenario.findMaxLatency(firstSteadyIndex)).isLessThan(Duration.ofSeconds(1));
  }

  /**
   * From some time on, two checks in a row exceed the target delay, although the verifiers are
   * mostly idle.
   */
  @Test
  void lateVerifiersAreNoOverload() {
    assertLateVerifiersCauseNoRefusal(110);
  }

  @Test
  @ExpectedToFail(value = DELAY_COUNTS_AS_OVERLOAD, withExceptions = AssertionError.class)
  void verifiersDelayedBy160MillisAreNoOverload() {
    assertLateVerifiersCauseNoRefusal(160);
  }

  @Test
  @ExpectedToFail(value = DELAY_COUNTS_AS_OVERLOAD, withExceptions = AssertionError.class)
  void verifiersDelayedBy250MillisAreNoOverload() {
    assertLateVerifiersCauseNoRefusal(250);
  }

  private void assertLateVerifiersCauseNoRefusal(int delayMillis) {
    List<LateVerification> hooks = new ArrayList<>();
    scenario.start(
        OverloadScenario.UNBATCHED,
        () -> {
          hooks.add(new LateVerification());
          return hooks.getLast();
        });
    scenario.runLoad(3 * SIGNATURES_PER_SECOND, 3);

    hooks.forEach(hook -> hook.delay = Duration.ofMillis(delayMillis));
    scenario.runLoad(3 * SIGNATURES_PER_SECOND, 4);
    int firstSteadyIndex = scenario.payments.size();
    scenario.runLoad(3 * SIGNATURES_PER_SECOND, 2);
    scenario.simulation.runFor(MAX_OUTCOME_DELAY);

    assertThat(scenario.countPayments(payment -> !payment.isSaved)).isZero();
    assertThat(scenario.findMaxLatency(firstSteadyIndex)).isLessThan(Duration.ofSeconds(1));
  }

  private static final class LateVerification implements ServerHooks {
    Duration delay = Duration.ZERO;

    @Override
    public Environment decorateEnvironment(Environment environment, ReplicaStorage storage) {
      Workers workers =
          new Workers() {
            @Override
            public <T> void submit(Pool pool, Supplier<T> task, Consumer<T> onResult) {
              environment
                  .scheduler()
                  .schedule(
                      pool == Pool.VERIFICATION ? delay.toNanos() : 0,
                      () -> environment.workers().submit(pool, task, onResult));
            }
          };
      return new Environment(
          environment.scheduler(),
          workers,
          environment.network(),
          environment.random(),
          environment.signatureScheme(),
          environment.diagnostics());
    }
  }

  private static final class SlowAgreement implements ServerHooks {
    @Override
    public Environment decorateEnvironment(Environment environment, ReplicaStorage storage) {
      return environment.withNetwork(
          new InterceptedNetwork(
              environment.network(),
              (peer, topic, message) ->
                  environment
                      .scheduler()
                      .schedule(
                          Duration.ofMillis(25).toNanos(),
                          () -> environment.network().send(peer, topic, message))));
    }
  }

  private void startNetwork(ClientSettings settings) {
    scenario.start(settings, VOTER_SIGNATURES_PER_SECOND);
    scenario.runLoad(NORMAL_RATE, 2);
  }

  private long countEvents(String name) {
    return scenario.simulation.getLog().getCount(name);
  }

  /** Returns to the normal load, and checks the outcomes of the whole run. */
  private void assertRecovery() {
    scenario.runLoad(NORMAL_RATE, 3);
    int firstRecoveredIndex = scenario.payments.size();
    scenario.runLoad(NORMAL_RATE, 1);
    scenario.simulation.runFor(MAX_OUTCOME_DELAY);

    assertThat(scenario.findMaxLatency(0)).isLessThan(MAX_OUTCOME_DELAY);
    assertThat(scenario.findMaxLatency(firstRecoveredIndex)).isLessThan(NORMAL_LATENCY);
    assertThat(
            scenario.countPayments(payment -> scenario.isOfSmallBank(payment) && !payment.isSaved))
        .as("unsaved payments of small banks")
        .isZero();
    assertThat(
            scenario.payments.stream()
                .filter(payment -> !payment.isSaved)
                .map(payment -> payment.refusalCode)
                .distinct())
        .allMatch(code -> code == ErrorCode.OVERLOADED);
    assertThat(scenario.listRecordedIds())
        .isEqualTo(
            scenario.payments.stream()
                .filter(payment -> payment.isSaved)
                .map(payment -> payment.id)
                .collect(Collectors.toSet()));
    assertThat(scenario.sumStatistics(ClientStatistics::failoverCount))
        .isLessThan(scenario.sumStatistics(ClientStatistics::requestCount) / 4);
    assertThat(scenario.connectedAddresses).hasSameSizeAs(scenario.simulation.getReplicas(0));
    assertThat(countEvents("term_changed")).isZero();
  }
}
