package io.kestrel.testkit.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.BankClient;
import io.kestrel.client.Freshness;
import io.kestrel.client.Outcome;
import io.kestrel.client.Signer;
import io.kestrel.client.Verified;
import io.kestrel.protocol.receipt.Checkpoint;
import io.kestrel.protocol.runtime.Cancellable;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.testkit.byzantine.Liar;
import io.kestrel.testkit.workload.Action.Behavior;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads of a client that has not seen the receipts that they must include. */
class CurrentReadTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private Simulation simulation = new Simulation(SimulationSettings.create(1, 4, 4, 4));

  /**
   * Two correct voters are cut off after the batch is certified. The third and a liar execute it,
   * and can sign its receipt. The reader reaches all but that third voter, and so a quorum of old
   * ledgers.
   */
  @Test
  void includesATransferThatOnlyOneCorrectVoterHasExecuted() {
    // The liar states a size of 0 or Long.MAX_VALUE at random, and only 0 completes that quorum.
    for (long seed = 1; seed <= 6; seed++) {
      simulation = new Simulation(SimulationSettings.create(seed, 4, 4, 4));
      checkReadsFromLaggingQuorum();
    }
  }

  private void checkReadsFromLaggingQuorum() {
    List<SimulatedReplica> voters = simulation.getReplicas(0);
    Liar liar = new Liar(simulation.getGenesis(), 0);
    voters.get(1).setHooks(liar);
    simulation.start();
    BankClient reader = openBank("reader", 1);
    List<Host> lagging = List.of(voters.get(2).getHost(), voters.get(3).getHost());
    simulation.runFor(Duration.ofSeconds(3));
    var _ = await(reader.getLedgerHead());

    Transfer transfer = simulation.getBanks().createTransfer(0);
    var _ = simulation.getBanks().submit(0, transfer);
    simulation.runFor(Duration.ofMillis(60));
    Cancellable partition =
        simulation
            .getLinks()
            .cutLinks((from, to) -> lagging.contains(to) && !from.name().equals("reader"));
    simulation
        .getLinks()
        .cutLinks(
            (from, to) -> from.name().equals("reader") && to.equals(voters.getFirst().getHost()));
    simulation.runFor(Duration.ofMillis(400));
    long receiptSize = voters.getFirst().getReplica().getLedger().getSize();
    assertThat(voters)
        .extracting(voter -> receiptSize - voter.getReplica().getLedger().getSize())
        .containsExactly(0L, 0L, 1L, 1L);

    liar.setBehaviors(Set.of(Behavior.FALSE_REPLY));
    List<CompletableFuture<Verified<Checkpoint>>> reads = new ArrayList<>();
    for (int index = 0; index < 8; index++) {
      reads.add(reader.getLedgerHead());
      simulation.runFor(Duration.ofMillis(50));
    }
    partition.cancel();

    for (CompletableFuture<Verified<Checkpoint>> read : reads) {
      Verified<Checkpoint> head = await(read);
      assertThat(head.freshness().isStale() || head.value().size() >= receiptSize)
          .as("%s is stale or includes the receipt", head)
          .isTrue();
    }
  }

  @Test
  void headIncludesACertifiedBatchThatAwaitsTheGlobalOrder() {
    simulation.start();
    BankClient reader = openBank("reader", 1);
    simulation.runFor(Duration.ofSeconds(3));
    long initialSize = await(reader.getCheckpoint()).size();
    var _ = simulation.getBanks().submit(0, simulation.getBanks().createTransfer(0));
    simulation.runFor(Duration.ofMillis(30));

    CompletableFuture<Verified<Checkpoint>> head = reader.getLedgerHead();
    Verified<Checkpoint> drainedHead = await(reader.getDrainedLedgerHead());

    assertThat(await(head).value().size()).isEqualTo(initialSize + 1);
    assertThat(drainedHead.value().size()).isEqualTo(initialSize + 1);
    assertThat(drainedHead.freshness()).isEqualTo(Freshness.CURRENT);
  }

  @Test
  void staysCurrentUnderLoadThroughACrashARestartAndAReplacement() {
    simulation.start().getBanks().startTraffic(200);
    simulation.getBanks().startRestartingClients();
    simulation.runFor(Duration.ofSeconds(2));
    SimulatedReplica leader = requireNonNull(simulation.findLeader(0));

    leader.losePower();
    simulation.runFor(Duration.ofSeconds(3));
    leader.start();
    simulation.runFor(Duration.ofSeconds(3));
    simulation.getOperator().replaceMember(simulation.getVoters(0).getLast());
    simulation.runFor(Duration.ofSeconds(6));
    simulation.finish(TIMEOUT);

    assertThat(simulation.getLog().getCount("read_current")).isGreaterThan(300);
    assertThat(simulation.getLog().getCount("read_stale")).isZero();
  }

  /** Without a read barrier, an idle network would add up to three heartbeat intervals. */
  @ParameterizedTest
  @CsvSource({"0, 0", "2, 0", "0, 1000", "2, 1000"})
  void takesNoLongerThanATransfer(int clusterId, int transfersPerSecond) {
    simulation.start();
    if (transfersPerSecond > 0) {
      simulation.getBanks().startTraffic(transfersPerSecond);
    }
    BankClient reader = openBank("reader", SimulatedBanks.getFirstBankId(clusterId), clusterId);
    simulation.runFor(Duration.ofSeconds(3));

    for (int index = 0; index < 20; index++) {
      simulation.runFor(Duration.ofMillis(7L * index));
      assertThat(
              simulation
                  .await("a read", reader.getLedgerHead(), Duration.ofMillis(400))
                  .freshness())
          .isEqualTo(Freshness.CURRENT);
    }
  }

  @Test
  void includesATransferOfAnotherRegionThatHasAReceipt() {
    simulation.start();
    BankClient payer = openBank("payer", 1);
    BankClient reader = openBank("reader", SimulatedBanks.getFirstBankId(2), 2);
    simulation.runFor(Duration.ofSeconds(3));
    long initialSize = await(reader.getCheckpoint()).size();
    Cancellable partition = cutOffRegion(2);
    Transfer transfer = simulation.getBanks().createTransfer(1);
    assertThat(await(simulation.getBanks().submitThrough(payer, transfer)))
        .isInstanceOf(Outcome.Saved.class);

    CompletableFuture<Verified<Checkpoint>> head = reader.getLedgerHead();
    partition.cancel();

    assertThat(await(head).freshness()).isEqualTo(Freshness.CURRENT);
    assertThat(await(head).value().size()).isGreaterThan(initialSize);
  }

  @Test
  void labelsTheReadsOfARegionThatIsCutOff() {
    simulation.start();
    BankClient reader = openBank("reader", 1);
    cutOffRegion(0);
    simulation.runFor(Duration.ofSeconds(20));

    Freshness freshness = await(reader.getBalance(1)).freshness();

    assertThat(freshness.isStale()).isTrue();
    assertThat(freshness.age()).isBetween(Duration.ofSeconds(20), Duration.ofSeconds(23));
  }

  @Test
  void callsNoReadCurrentAtARetiredHomeThatRestarts() {
    simulation.start();
    BankClient reader = openBank("reader", 1);
    simulation.runFor(Duration.ofSeconds(3));
    List<SimulatedReplica> voters = simulation.getReplicas(0);
    // The remaining voters execute every batch that was certified.
    voters.subList(2, 4).forEach(SimulatedReplica::losePower);
    simulation.runFor(Duration.ofSeconds(4));
    cutOffRegion(0);
    var _ = await(simulation.getOperator().retireRegion(0, 1));

    voters.subList(2, 4).forEach(SimulatedReplica::start);

    List<CompletableFuture<Verified<Checkpoint>>> reads = new ArrayList<>();
    for (int index = 0; index < 60; index++) {
      reads.add(reader.getLedgerHead());
      simulation.runFor(Duration.ofMillis(100));
    }
    assertThat(reads).map(this::await).allMatch(head -> head.freshness().isStale());
  }

  @Test
  void givesAMovedBankNoReceiptWhileItsRetiredHomeConfirmsReads() {
    simulation.start();
    int bankId = SimulatedBanks.getFirstBankId(2);
    BankClient reader = openBank("reader", bankId, 2);
    BankClient payer = openBank("payer", bankId, 0);
    simulation.runFor(Duration.ofSeconds(3));
    assertThat(await(reader.getLedgerHead()).freshness()).isEqualTo(Freshness.CURRENT);
    cutOffRegion(2);
    var _ = await(simulation.getOperator().retireRegion(2, 0));

    assertThat(
            await(
                simulation
                    .getBanks()
                    .submitThrough(payer, simulation.getBanks().createTransfer(bankId))))
        .isInstanceOf(Outcome.Saved.class);

    assertThat(await(reader.getLedgerHead()).freshness().isStale()).isTrue();
  }

  /** The wall clock of a frozen virtual machine either stays behind, or is set when it resumes. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void callsNoReadCurrentAtAHomeThatWasRetiredWhileFrozen(boolean isWallClockSet) {
    List<SimulatedReplica> voters = simulation.getReplicas(2);
    AtomicLong frozenNanos = new AtomicLong();
    voters.forEach(voter -> voter.setHooks(FreezableClock.createHooks(frozenNanos)));
    simulation.start();
    simulation.runFor(Duration.ofSeconds(3));
    long freezeNanos = simulation.getEvents().getNowNanos();
    cutOffRegion(2);
    voters.forEach(voter -> voter.setPaused(true));
    var _ = await(simulation.getOperator().retireRegion(2, 0));
    int bankId = SimulatedBanks.getFirstBankId(2);
    Transfer transfer = simulation.getBanks().createTransfer(bankId);
    assertThat(await(simulation.getBanks().submitThrough(openBank("payer", bankId, 0), transfer)))
        .isInstanceOf(Outcome.Saved.class);

    frozenNanos.set(simulation.getEvents().getNowNanos() - freezeNanos);
    for (SimulatedReplica voter : voters) {
      voter.setClockOffsetMillis(isWallClockSet ? 0 : -frozenNanos.get() / 1_000_000);
      voter.setPaused(false);
    }

    assertThat(await(openBank("reader", bankId, 2).getLedgerHead()).freshness().isStale()).isTrue();
  }

  /** The voters' clocks lose the whole pause, and are not behind the client's afterwards. */
  @Test
  void callsNoReadCurrentIfNoClockRevealsTheFreeze() {
    List<SimulatedReplica> voters = simulation.getReplicas(2);
    AtomicLong frozenNanos = new AtomicLong();
    long leadMillis = 60_000;
    voters.forEach(voter -> voter.setHooks(FreezableClock.createHooks(frozenNanos)));
    voters.forEach(voter -> voter.setClockOffsetMillis(leadMillis));
    simulation.start();
    simulation.runFor(Duration.ofSeconds(3));
    long freezeNanos = simulation.getEvents().getNowNanos();
    cutOffRegion(2);
    voters.forEach(voter -> voter.setPaused(true));
    var _ = await(simulation.getOperator().retireRegion(2, 0));
    int bankId = SimulatedBanks.getFirstBankId(2);
    Transfer transfer = simulation.getBanks().createTransfer(bankId);
    assertThat(await(simulation.getBanks().submitThrough(openBank("payer", bankId, 0), transfer)))
        .isInstanceOf(Outcome.Saved.class);

    frozenNanos.set(simulation.getEvents().getNowNanos() - freezeNanos);
    for (SimulatedReplica voter : voters) {
      voter.setClockOffsetMillis(leadMillis - frozenNanos.get() / 1_000_000);
      voter.setPaused(false);
    }

    assertThat(await(openBank("reader", bankId, 2).getLedgerHead()).freshness().isStale())
        .as("stale at a retired home")
        .isTrue();
  }

  @Test
  void readIsCurrentAlthoughTheClocksOfTheHomeAreBehindTheClient() {
    simulation.getReplicas(2).forEach(voter -> voter.setClockOffsetMillis(-3_600_000));
    simulation.start();
    BankClient reader = openBank("reader", SimulatedBanks.getFirstBankId(2), 2);

    for (int index = 0; index < 20; index++) {
      simulation.runFor(Duration.ofMillis(3_000 + 50 * index));
      assertThat(await(reader.getLedgerHead()).freshness()).isEqualTo(Freshness.CURRENT);
    }
  }

  private Cancellable cutOffRegion(int clusterId) {
    String region = simulation.getRegions().get(clusterId);
    return simulation
        .getLinks()
        .cutLinks((from, to) -> from.region().equals(region) != to.region().equals(region));
  }

  private BankClient openBank(String name, int bankId) {
    return openBank(name, bankId, 0);
  }

  private BankClient openBank(String name, int bankId, int clusterId) {
    Signer signer =
        Signer.create(FastSignatureScheme.INSTANCE, simulation.getKeys().getBankKey(bankId));
    return simulation.openConnection(name, clusterId).openBank(bankId, 0, signer);
  }

  private <T> T await(CompletableFuture<T> future) {
    return simulation.await("the call completes", future, TIMEOUT);
  }
}
