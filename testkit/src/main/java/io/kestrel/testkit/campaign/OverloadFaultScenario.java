package io.kestrel.testkit.campaign;

import io.kestrel.client.BankClient;
import io.kestrel.client.ClientSettings;
import io.kestrel.client.Outcome;
import io.kestrel.client.Signer;
import io.kestrel.core.runtime.ShareMechanism;
import io.kestrel.protocol.entry.EntryKeys;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.testkit.simulator.FastSignatureScheme;
import io.kestrel.testkit.simulator.SimulatedBanks;
import io.kestrel.testkit.simulator.Simulation;
import io.kestrel.testkit.simulator.SimulationSettings;
import io.kestrel.testkit.simulator.SlowVerification;
import java.time.Duration;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.random.RandomGenerator;

/**
 * Offers one region several times the signatures that it can check, during a random mix of faults.
 * Besides the checks of {@link RandomScenario}, each of these submissions must get an outcome, and
 * none that was refused may be recorded.
 */
final class OverloadFaultScenario implements Scenario {
  private static final int SIGNATURES_PER_SECOND = 200;
  private static final Duration FAULT_PERIOD = Duration.ofSeconds(8);
  private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(40);

  private final RandomGenerator random;
  private final Simulation simulation;
  private final int clusterId;
  private final Set<UUID> refusedIds = new HashSet<>();
  private int openCount;
  private boolean isLoadRunning = true;

  OverloadFaultScenario(long seed) {
    random = new SplittableRandom(~seed);
    simulation = new Simulation(SimulationSettings.create(seed, 4, 4, 4));
    simulation.setShareMechanism(seed % 4 == 3 ? ShareMechanism.RATES : ShareMechanism.CREDITS);
    clusterId = random.nextInt(simulation.getRegions().size());
    Duration signatureTime = Duration.ofSeconds(1).dividedBy(SIGNATURES_PER_SECOND);
    simulation
        .getReplicas(clusterId)
        .forEach(replica -> replica.setHooks(new SlowVerification(signatureTime)));
  }

  @Override
  public Simulation getSimulation() {
    return simulation;
  }

  @Override
  public void run() {
    FaultMix faults =
        new FaultMix(
            simulation,
            random,
            EnumSet.complementOf(EnumSet.of(FaultKind.REGION_CHANGE)),
            /* minCallsPerSecond= */ 4);
    int bankId = SimulatedBanks.getFirstBankId(clusterId);
    BankClient bank =
        simulation
            .openConnection(
                "overloading-bank", clusterId, ClientSettings.DEFAULT.withMaxTransfersPerRequest(1))
            .openBank(
                bankId,
                0,
                Signer.create(
                    FastSignatureScheme.INSTANCE, simulation.getKeys().getBankKey(bankId)));
    submitPeriodically(
        bank,
        Duration.ofSeconds(1).dividedBy((long) random.nextInt(3, 11) * SIGNATURES_PER_SECOND));
    faults.injectFaults(FAULT_PERIOD, 500L << random.nextInt(3));
    isLoadRunning = false;
    faults.endFaults();
    simulation
        .getBanks()
        .awaitReceipts(simulation.getGenesis().getTopology().clusterIds(), RECOVERY_TIMEOUT);
    simulation.runUntil(
        "each submission of the overload has an outcome", () -> openCount == 0, RECOVERY_TIMEOUT);
    faults.checkCompletion();
    boolean hasPaidRefusal =
        simulation.getOrderChecker().getEntries().stream()
            .flatMap(entry -> EntryKeys.listKeys(entry.toBytes()).stream())
            .anyMatch(key -> refusedIds.contains(new UUID(key.idHigh(), key.idLow())));
    simulation.runUntil("no refused transfer is recorded", () -> !hasPaidRefusal, Duration.ZERO);
  }

  private void submitPeriodically(BankClient bank, Duration interval) {
    if (!isLoadRunning) {
      return;
    }
    Transfer transfer = simulation.getBanks().createTransfer(bank.getBankId());
    simulation.getBanks().recordSigned(transfer);
    openCount++;
    var _ =
        bank.submit(transfer)
            .thenAccept(
                outcome -> {
                  openCount--;
                  if (outcome instanceof Outcome.Refused) {
                    refusedIds.add(transfer.id());
                  }
                });
    simulation.getEvents().schedule(interval.toNanos(), () -> submitPeriodically(bank, interval));
  }
}
