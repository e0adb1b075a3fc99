package io.kestrel.testkit.campaign;

import io.kestrel.client.BankClient;
import io.kestrel.ledger.Bank;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.crypto.Signature;
import io.kestrel.protocol.genesis.Rules;
import io.kestrel.protocol.genesis.SnapshotInterval;
import io.kestrel.protocol.runtime.Cancellable;
import io.kestrel.protocol.transfer.Generations;
import io.kestrel.protocol.transfer.KeyPolicy;
import io.kestrel.protocol.transfer.Request;
import io.kestrel.protocol.transfer.RequestHeader;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.protocol.transfer.TransferKey;
import io.kestrel.testkit.byzantine.Liar;
import io.kestrel.testkit.disk.SimulatedDisk;
import io.kestrel.testkit.simulator.ExtremeAmountTraffic;
import io.kestrel.testkit.simulator.IdentityTraffic;
import io.kestrel.testkit.simulator.IndexChecker;
import io.kestrel.testkit.simulator.LyingBank;
import io.kestrel.testkit.simulator.SimulatedBanks;
import io.kestrel.testkit.simulator.SimulatedOperator;
import io.kestrel.testkit.simulator.Simulation;
import io.kestrel.testkit.simulator.SimulationSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Combines the features that decide which keys a batch records. Banks move, lying leaders propose
 * void and unsigned requests, and regions skip their own batches by snapshots and then take writes
 * during a blocked backfill. The traffic has second IDs and extreme amounts, and either
 * reservations, groups and returns, or banks that have yet to migrate. A third of the networks are
 * recovered ones. An audit of the ledger ends each seed.
 */
final class CombinedScenario implements Scenario {
  private static final int REGION_COUNT = 3;
  private static final int ABSENCE_COUNT = 2;
  private static final long MEAN_FAULT_GAP_MILLIS = 2_000;

  /** The log is retained for eight intervals. */
  private static final SnapshotInterval SNAPSHOT_INTERVAL = new SnapshotInterval(40, 500);

  private static final Duration ABSENCE = Duration.ofSeconds(7);
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private final RandomGenerator random;
  private final Simulation simulation;
  private final boolean hasUnmigratedBanks;
  private final boolean hasReturnInGap;
  private final boolean hasUniformAbsences;
  private final List<TransferKey> unsignedKeys = new ArrayList<>();

  CombinedScenario(long seed) {
    this(seed, /* hasUniformAbsences= */ false);
  }

  /**
   * @param hasUniformAbsences whether any region is absent equally often, after up to two moves at
   *     short intervals, and no bank migrates in advance
   */
  CombinedScenario(long seed, boolean hasUniformAbsences) {
    this.hasUniformAbsences = hasUniformAbsences;
    random = new SplittableRandom(~seed);
    hasUnmigratedBanks = seed % 4 == 0;
    hasReturnInGap = seed % 4 == 1;
    SimulationSettings settings =
        SimulationSettings.create(seed, 4, 4, 4).withSnapshotInterval(SNAPSHOT_INTERVAL);
    Simulation first = new Simulation(settings, hasUnmigratedBanks ? Rules.V3 : Rules.LATEST);
    if (seed % 3 == 0) {
      first.start().getBanks().startTraffic(20);
      first.runFor(Duration.ofSeconds(2));
      first.finish(TIMEOUT);
      simulation = new Simulation(settings, first);
    } else {
      simulation = first;
    }
    if (!hasUnmigratedBanks) {
      simulation.getBanks().enableSettlementTraffic();
    }
  }

  @Override
  public Simulation getSimulation() {
    return simulation;
  }

  @Override
  public void run() {
    Set<FaultKind> kinds = EnumSet.allOf(FaultKind.class);
    // An absent region leaves no majority for a change of regions.
    kinds.remove(FaultKind.REGION_CHANGE);
    FaultMix faults = new FaultMix(simulation, random, kinds, /* minCallsPerSecond= */ 2);
    // Banks also move to regions that lack their IDs.
    simulation.getOperator().allowIncompleteHistory();
    List<Integer> clusterIds = simulation.getGenesis().getTopology().clusterIds();
    if (simulation.getGenesis().findRecovery() != null) {
      // The logs still start at height 1, so the voter holds every batch of its own chain.
      faults
          .getFaultyReplicas()
          .get(random.nextInt(REGION_COUNT))
          .restartOnDisk(new SimulatedDisk());
      simulation.runFor(ABSENCE);
    }
    ExtremeAmountTraffic extremeAmounts = new ExtremeAmountTraffic(simulation);
    if (simulation.getGenesis().getRulesVersion() < Rules.LATEST) {
      SimulatedOperator operator = simulation.getOperator();
      simulation.await(
          "the activation",
          operator.submit(
              Scope.NETWORK, List.of(operator.createActivation(Rules.LATEST, clusterIds))),
          TIMEOUT);
    }
    if (hasUnmigratedBanks && !hasUniformAbsences) {
      BankClient payer = simulation.getBanks().getClient(0);
      simulation.await("a migration", payer.migrateBank(KeyPolicy.values()[0]), TIMEOUT);
    }
    IdentityTraffic traffic = new IdentityTraffic(simulation);
    traffic.startTraffic(20);
    if (hasReturnInGap) {
      ReturnInGap.checkReturn(simulation, random.nextInt(REGION_COUNT), ABSENCE);
    }
    Cancellable backfillFault = simulation.getBackfillFaults().dropResponses(_ -> true);
    for (int count = 0; count < ABSENCE_COUNT; count++) {
      extremeAmounts.submitBurst();
      extremeAmounts.submitBurst();
      runAbsence(
          faults, hasUniformAbsences ? random.nextInt(REGION_COUNT) : selectAbsentRegion(faults));
      IndexChecker.checkAbsentKeys(simulation, unsignedKeys);
    }
    IndexChecker.checkResolvedIds(simulation, TIMEOUT);
    backfillFault.cancel();
    faults.endFaults();
    simulation.getBanks().awaitReceipts(clusterIds, TIMEOUT);
    traffic.stopTraffic();
    traffic.checkCompletion(TIMEOUT);
    extremeAmounts.awaitOutcomes(TIMEOUT);
    faults.checkCompletion();
    IndexChecker.checkResolvedIds(simulation, TIMEOUT);
    IndexChecker.checkAbsentKeys(simulation, unsignedKeys);
    simulation.auditLedger();
  }

  /** Prefers a region that a liar leads. */
  private int selectAbsentRegion(FaultMix faults) {
    int firstId = random.nextInt(REGION_COUNT);
    return IntStream.of(firstId, (firstId + 1) % REGION_COUNT)
        .filter(clusterId -> faults.getLies().findLyingLeader(clusterId) != null)
        .findFirst()
        .orElse(firstId);
  }

  /** The region's batches are ordered while it receives nothing, so its snapshot skips them. */
  private void runAbsence(FaultMix faults, int clusterId) {
    String region = simulation.getRegions().get(clusterId);
    LyingBank residentBank =
        new LyingBank(simulation, SimulatedBanks.getFirstBankId(clusterId) + 1);
    residentBank.sendFurtherUetr(clusterId);
    faults.injectFaults(Duration.ofSeconds(1), MEAN_FAULT_GAP_MILLIS);
    for (int count = random.nextInt(hasUniformAbsences ? 0 : 1, 3); count > 0; count--) {
      int bankId = SimulatedBanks.getFirstBankId(random.nextInt(REGION_COUNT));
      var _ =
          simulation
              .getOperator()
              .moveBank(bankId, random.nextBoolean() ? clusterId : random.nextInt(REGION_COUNT));
      simulation.runFor(Duration.ofMillis(random.nextLong(hasUniformAbsences ? 600 : 1_200)));
    }
    Cancellable partition =
        simulation
            .getLinks()
            .cutLinks((from, to) -> !from.region().equals(region) && to.region().equals(region));
    residentBank.sendFurtherUetr(clusterId);
    Liar liar = faults.getLies().findLyingLeader(clusterId);
    if (liar != null) {
      liar.insertRequest(timestampMillis -> createUnsignedRequest(clusterId, timestampMillis));
    }
    faults.injectFaults(ABSENCE, MEAN_FAULT_GAP_MILLIS);
    partition.cancel();
    simulation.runFor(Duration.ofSeconds(6));
    residentBank.sendFurtherUetr(clusterId);
  }

  /** Returns a request of the bank that moved last, which is void if any bank has moved. */
  private Request createUnsignedRequest(int clusterId, long timestampMillis) {
    int bankId =
        simulation.getNewestLedger().listBanks().stream()
            .max(Comparator.comparingLong(Bank::movedPosition))
            .orElseThrow()
            .bankId();
    Transfer transfer = simulation.getBanks().createTransfer(bankId);
    unsignedKeys.addAll(transfer.listKeys(bankId));
    simulation.getLog().createDiagnostics("liar").countEvent("lie_unsigned_request");
    return Request.create(
        new RequestHeader(clusterId, bankId, 0, timestampMillis + 10_000, 1, Generations.INITIAL),
        List.of(transfer),
        _ -> Signature.fromBytes(new byte[Signature.SIZE]));
  }
}
