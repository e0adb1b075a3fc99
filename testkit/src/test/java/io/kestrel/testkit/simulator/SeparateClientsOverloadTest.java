package io.kestrel.testkit.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.BankClient;
import io.kestrel.client.ClientSettings;
import io.kestrel.client.ClientStatistics;
import io.kestrel.client.Outcome;
import io.kestrel.client.RegionConnection;
import io.kestrel.client.Signer;
import io.kestrel.core.runtime.Environment;
import io.kestrel.core.store.ReplicaStorage;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.command.RegistryOperation;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.entry.EntryKeys;
import io.kestrel.protocol.genesis.SnapshotInterval;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.server.ServerHooks;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A step of load beyond a region's signature checks, from banks with their own connections. */
class SeparateClientsOverloadTest {
  private static final int SIGNATURES_PER_SECOND = 1_000;
  private static final int NORMAL_RATE = SIGNATURES_PER_SECOND / 2;
  private static final int FIRST_BANK_ID = 100;
  private static final int BANK_COUNT = 100;

  /** Each of these sends 2 transfers a second, a fifth of an equal share of the capacity. */
  private static final int SMALL_BANK_COUNT = 50;

  private static final int SMALL_BANKS_RATE = 2 * SMALL_BANK_COUNT;
  private static final int PERIOD_SECONDS = 5;
  private static final long MIN_GOODPUT = SIGNATURES_PER_SECOND * 9 / 10;
  private static final Duration MAX_OUTCOME_DELAY = Duration.ofSeconds(5);
  private static final Duration NORMAL_LATENCY = Duration.ofMillis(250);
  private static final Duration TIMEOUT = Duration.ofSeconds(40);

  private final Simulation simulation =
      new Simulation(
          SimulationSettings.create(1, 4, 4, 4).withSnapshotInterval(SnapshotInterval.DEFAULT));
  private final RandomGenerator random = simulation.splitRandom();
  private final List<RegionConnection> connections = new ArrayList<>();
  private final List<BankClient> banks = new ArrayList<>();
  private final List<Payment> payments = new ArrayList<>();
  private final Set<String> connectedAddresses = new HashSet<>();

  /** It keeps no receipt, since those would fill the heap. */
  private static final class Payment {
    final UUID id;
    final boolean isOfSmallBank;
    final long startNanos;
    long endNanos = Long.MAX_VALUE;
    boolean isSaved;
    @Nullable ErrorCode refusalCode;

    Payment(UUID id, boolean isOfSmallBank, long startNanos) {
      this.id = id;
      this.isOfSmallBank = isOfSmallBank;
      this.startNanos = startNanos;
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 10})
  void keepsGoodputWithOneSignaturePerTransfer(int loadFactor) {
    startNetwork(ClientSettings.DEFAULT.withMaxTransfersPerRequest(1));

    for (int period = 0; period < 2; period++) {
      assertThat(runLoad(loadFactor * SIGNATURES_PER_SECOND, PERIOD_SECONDS))
          .isGreaterThanOrEqualTo(MIN_GOODPUT);
    }

    assertRecovery();
    assertThat(simulation.getLog().getCount("view_changed")).isZero();
  }

  @Test
  void savesEveryTransferInLargerRequests() {
    startNetwork(ClientSettings.DEFAULT);

    runLoad(5 * SIGNATURES_PER_SECOND, PERIOD_SECONDS);

    assertRecovery();
    assertThat(payments.stream().filter(payment -> !payment.isSaved).count()).isZero();
    assertThat(simulation.getLog().getCount("view_changed")).isZero();
  }

  @Test
  void keepsGoodputWhileTheLeaderIsKilled() {
    startNetwork(ClientSettings.DEFAULT.withMaxTransfersPerRequest(1));
    runLoad(3 * SIGNATURES_PER_SECOND, 3);

    requireNonNull(simulation.findLeader(0)).kill();

    assertThat(runLoad(3 * SIGNATURES_PER_SECOND, PERIOD_SECONDS))
        .isGreaterThanOrEqualTo(MIN_GOODPUT);
    assertRecovery();
  }

  /** Each round takes longer than the target delay, however little is admitted. */
  @Test
  void slowRoundsAreNoOverload() {
    startNetwork(ClientSettings.DEFAULT.withMaxTransfersPerRequest(1), SlowAgreement::new);

    runLoad(3 * SIGNATURES_PER_SECOND, 2);
    int firstSteadyIndex = payments.size();
    runLoad(3 * SIGNATURES_PER_SECOND, 3);
    simulation.runFor(MAX_OUTCOME_DELAY);

    assertThat(payments.stream().filter(payment -> !payment.isSaved).count()).isZero();
    assertThat(findMaxLatency(payments.subList(firstSteadyIndex, payments.size())))
        .isLessThan(Duration.ofSeconds(1));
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
    Duration signatureTime = Duration.ofSeconds(1).dividedBy(SIGNATURES_PER_SECOND);
    startNetwork(settings, () -> new SlowVerification(signatureTime));
  }

  private void startNetwork(ClientSettings settings, Supplier<ServerHooks> hooksFactory) {
    simulation.getReplicas(0).forEach(replica -> replica.setHooks(hooksFactory.get()));
    simulation.start();
    List<RegistryOperation> operations = new ArrayList<>();
    for (int bankId = FIRST_BANK_ID; bankId < FIRST_BANK_ID + BANK_COUNT; bankId++) {
      operations.addAll(simulation.getBanks().createAdmission(bankId, 0));
    }
    simulation.await(
        "the banks' admission",
        simulation.getOperator().submit(Scope.NETWORK, operations),
        TIMEOUT);
    simulation.runUntilVotersAreCurrent(TIMEOUT);
    for (int bankId = FIRST_BANK_ID; bankId < FIRST_BANK_ID + BANK_COUNT; bankId++) {
      banks.add(openBank(bankId, settings));
    }
    connections.forEach(
        connection -> simulation.await("a connection", connection.awaitReady(), TIMEOUT));
    runLoad(NORMAL_RATE, 2);
  }

  private BankClient openBank(int bankId, ClientSettings settings) {
    RegionConnection connection =
        simulation.openCustomConnection(
            "bank-" + bankId,
            0,
            builder -> builder.settings(settings),
            transport ->
                (address, identityKey, listener) -> {
                  connectedAddresses.add(address);
                  return transport.connect(address, identityKey, listener);
                });
    connections.add(connection);
    return connection.openBank(
        bankId,
        0,
        Signer.create(FastSignatureScheme.INSTANCE, simulation.getKeys().getBankKey(bankId)));
  }

  /** Submits at {@code ratePerSecond}, and returns how many were saved per second meanwhile. */
  private long runLoad(int ratePerSecond, int seconds) {
    long startNanos = simulation.getEvents().getNowNanos();
    for (long index = 0; index < (long) ratePerSecond * seconds; index++) {
      submitPayment(
          random.nextInt(ratePerSecond) < SMALL_BANKS_RATE
              ? random.nextInt(SMALL_BANK_COUNT)
              : random.nextInt(SMALL_BANK_COUNT, BANK_COUNT));
      simulation.runFor(Duration.ofSeconds(1).dividedBy(ratePerSecond));
    }
    return payments.stream()
            .filter(payment -> payment.isSaved && payment.endNanos > startNanos)
            .count()
        / seconds;
  }

  private void submitPayment(int bankIndex) {
    int bankId = FIRST_BANK_ID + bankIndex;
    UUID id = new UUID(random.nextLong(), random.nextLong());
    Transfer transfer = new Transfer(id, bankId, 0, 1, "EUR", new byte[0]);
    simulation.getBanks().recordSigned(transfer);
    Payment payment =
        new Payment(id, bankIndex < SMALL_BANK_COUNT, simulation.getEvents().getNowNanos());
    payments.add(payment);
    var _ =
        banks
            .get(bankIndex)
            .submit(transfer)
            .thenAccept(
                outcome -> {
                  payment.isSaved = outcome instanceof Outcome.Saved;
                  payment.refusalCode =
                      outcome instanceof Outcome.Refused refused ? refused.code() : null;
                  payment.endNanos = simulation.getEvents().getNowNanos();
                });
  }

  /** Returns to the normal load, and checks the outcomes of the whole run. */
  private void assertRecovery() {
    runLoad(NORMAL_RATE, 3);
    int firstRecoveredIndex = payments.size();
    runLoad(NORMAL_RATE, 1);
    simulation.runFor(MAX_OUTCOME_DELAY);

    assertThat(findMaxLatency(payments)).isLessThan(MAX_OUTCOME_DELAY);
    assertThat(findMaxLatency(payments.subList(firstRecoveredIndex, payments.size())))
        .isLessThan(NORMAL_LATENCY);
    assertThat(
            payments.stream().filter(payment -> payment.isOfSmallBank && !payment.isSaved).count())
        .as("unsaved payments of small banks")
        .isZero();
    assertThat(
            payments.stream()
                .filter(payment -> !payment.isSaved)
                .map(payment -> payment.refusalCode)
                .distinct())
        .allMatch(code -> code == ErrorCode.OVERLOADED);
    assertThat(listRecordedIds())
        .isEqualTo(
            payments.stream()
                .filter(payment -> payment.isSaved)
                .map(payment -> payment.id)
                .collect(Collectors.toSet()));
    assertThat(sumStatistics(ClientStatistics::failoverCount))
        .isLessThan(sumStatistics(ClientStatistics::requestCount) / 4);
    assertThat(connectedAddresses).hasSameSizeAs(simulation.getReplicas(0));
    assertThat(simulation.getLog().getCount("term_changed")).isZero();
  }

  private static Duration findMaxLatency(List<Payment> payments) {
    return Duration.ofNanos(
        payments.stream()
            .mapToLong(payment -> payment.endNanos - payment.startNanos)
            .max()
            .orElseThrow());
  }

  private Set<UUID> listRecordedIds() {
    return simulation.getOrderChecker().getEntries().stream()
        .flatMap(entry -> EntryKeys.listKeys(entry.toBytes()).stream())
        .map(key -> new UUID(key.idHigh(), key.idLow()))
        .collect(Collectors.toSet());
  }

  private long sumStatistics(ToLongFunction<ClientStatistics> getCount) {
    return connections.stream().map(RegionConnection::getStatistics).mapToLong(getCount).sum();
  }
}
