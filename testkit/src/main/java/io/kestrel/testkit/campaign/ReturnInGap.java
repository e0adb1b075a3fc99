package io.kestrel.testkit.campaign;

import io.kestrel.client.BankClient;
import io.kestrel.client.Outcome;
import io.kestrel.client.TransferReceipt;
import io.kestrel.protocol.runtime.Cancellable;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.testkit.simulator.SettlementTraffic;
import io.kestrel.testkit.simulator.SimulatedBanks;
import io.kestrel.testkit.simulator.SimulatedReplica;
import io.kestrel.testkit.simulator.Simulation;
import io.kestrel.testkit.simulator.SimulationFailure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.LongSupplier;

/** Returns a payment while the quorum needs a voter that has every ID, but lacks that entry. */
final class ReturnInGap {
  private static final Duration SETTLING_TIME = Duration.ofSeconds(2);
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private ReturnInGap() {}

  /** Requires traffic and no fault. {@code outage} must exceed the log's retention. */
  static void checkReturn(Simulation simulation, int clusterId, Duration outage) {
    List<SimulatedReplica> followers = new ArrayList<>(simulation.getReplicas(clusterId));
    followers.remove(simulation.findLeader(clusterId));
    SimulatedReplica returning = followers.getFirst();
    returning.kill();
    int payerId = SimulatedBanks.getFirstBankId(clusterId);
    BankClient payer = simulation.getBanks().getClient(payerId);
    Transfer payment = SettlementTraffic.createMinimalPayment(new UUID(0, 1), payerId, payerId + 1);
    TransferReceipt original =
        ((Outcome.Saved) simulation.await("the payment", payer.submit(payment), TIMEOUT)).receipt();
    simulation.runFor(outage);
    LongSupplier certifiedEnd = () -> simulation.getNewestLedger().getCertifiedRuns().getEnd();
    simulation.runUntil(
        "a certified run has the payment",
        () -> certifiedEnd.getAsLong() > original.getPosition(),
        TIMEOUT);
    long withheldEnd = certifiedEnd.getAsLong();
    Cancellable withholding =
        simulation.getBackfillFaults().withholdEntriesBelow(() -> withheldEnd);
    returning.start();
    simulation.runFor(outage);
    followers.getLast().kill();
    simulation.runFor(SETTLING_TIME);

    long viewChangeCount = simulation.getLog().getCount("view_changed");
    simulation.await(
        "the return",
        simulation
            .getBanks()
            .getClient(payerId + 1)
            .returnTransfer(new UUID(0, 2), original.getPosition(), 1, new byte[0])
            .exceptionally(_ -> null),
        TIMEOUT);
    SimulationFailure.check(
        simulation.getLog().getCount("view_changed") == viewChangeCount,
        "P6",
        "the return of position=%d replaced a correct leader",
        original.getPosition());
    followers.getLast().start();
    withholding.cancel();
  }
}
