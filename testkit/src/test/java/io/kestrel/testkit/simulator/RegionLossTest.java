package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Outcome;
import io.kestrel.client.TransferReceipt;
import io.kestrel.core.replica.ReplicaStatus;
import io.kestrel.protocol.command.RegionOperation;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.runtime.Cancellable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A region is lost for good, or returns after its retirement. */
class RegionLossTest extends MembershipScenario {
  private static final Duration MAX_STALL = Duration.ofSeconds(3);

  @ParameterizedTest
  @ValueSource(ints = {FRANKFURT, LAGOS})
  void receiptsAndIdsOfADestroyedRegionSurviveInItsSuccessor(int lostId) {
    startNetwork(4, 4, 4, 4, 4);
    simulation.getBanks().startTraffic(100);
    simulation.runFor(Duration.ofSeconds(3));

    simulation.getReplicas(lostId).forEach(SimulatedReplica::destroy);
    assertOtherRegionsSettleUntil(() -> true);
    CompletableFuture<ResultCode> retirement =
        simulation.getOperator().retireRegion(lostId, SINGAPORE);
    assertOtherRegionsSettleUntil(retirement::isDone);

    assertThat(retirement).isCompletedWithValue(ResultCode.OK);
    assertThat(measureTimeToReceipt(lostId)).isLessThan(Duration.ofSeconds(30));
    assertOtherRegionsSettleUntil(() -> true);
    simulation.getBanks().stopTraffic();
    List<TransferReceipt> issued = listReceiptsSignedBy(lostId);
    assertThat(issued).hasSizeGreaterThan(20);
    for (TransferReceipt receipt : issued) {
      TransferReceipt retried = assertRetryKeepsPosition(receipt);
      assertThat(retried.getCheckpoint().clusterId()).isEqualTo(SINGAPORE);
      assertThat(retried.getResult()).isEqualTo(receipt.getResult());
    }
    simulation.finish(TIMEOUT);
  }

  @Test
  void retiredClusterThatReturnsWithUnorderedBatchesChangesNoLedger() {
    startNetwork(4, 4, 4, 4);
    List<SimulatedReplica> retired = simulation.getReplicas(LAGOS);
    int bankId = SimulatedBanks.getFirstBankId(LAGOS);
    Cancellable partition = cutOffLagos();
    CompletableFuture<Outcome> unordered = simulation.getBanks().submitNew(bankId);
    simulation.runFor(Duration.ofSeconds(1));
    ReplicaStatus.ChainStatus chain =
        retired.getFirst().getReplica().getStatus().chains().get(LAGOS);
    assertThat(chain.height()).isGreaterThan(chain.executedHeight());
    assertThat(unordered).isNotDone();
    retired.forEach(SimulatedReplica::losePower);
    partition.cancel();

    simulation.await(
        "the retirement", simulation.getOperator().retireRegion(LAGOS, FRANKFURT), TIMEOUT);
    Outcome.Saved moved = (Outcome.Saved) simulation.await("a receipt", unordered, TIMEOUT);
    int retiredSize = simulation.getOrderChecker().getEntries().size();
    assertThat(moved.receipt().getEntry().origin().clusterId()).isEqualTo(FRANKFURT);

    // The retired cluster certifies batches again, and is all that its banks can reach.
    partition = cutOffLagos();
    retired.forEach(SimulatedReplica::start);
    retired.forEach(this::waitUntilVoting);
    var balance =
        simulation
            .getBanks()
            .getClient(bankId)
            .withTimeout(Duration.ofSeconds(5))
            .getBalance(bankId);
    runUntil("the read ends", balance::isDone);
    assertThat(balance).isCompletedExceptionally();
    assertThat(retired.getFirst().getReplica().getStatus().ordering().height())
        .isGreaterThan(chain.height());

    partition.cancel();
    simulation.runFor(Duration.ofSeconds(10));
    assertRetryKeepsPosition(moved.receipt());
    simulation.finish(TIMEOUT);
    assertThat(simulation.getOrderChecker().getEntries().stream().skip(retiredSize))
        .isNotEmpty()
        .noneMatch(entry -> entry.origin().clusterId() == LAGOS);
  }

  /** With two clusters, only the retired one holds the acceptance that commits its retirement. */
  @Test
  void retiredClusterStillServesItsAcceptanceAfterAPowerLoss() {
    startNetwork(4, 4);
    List<SimulatedReplica> retired = simulation.getReplicas(SINGAPORE);
    Cancellable cut =
        simulation
            .getLinks()
            .cutLinks(
                (sender, receiver) ->
                    sender.region().equals("singapore") && receiver.region().equals("frankfurt"));
    // No cut covers a batch of singapore while the link is down.
    simulation.getOperator().selectRegion(FRANKFURT);
    CompletableFuture<ResultCode> retirement =
        simulation
            .getOperator()
            .submit(Scope.NETWORK, List.of(new RegionOperation.RetireRegion(SINGAPORE, FRANKFURT)));
    runUntil(
        "singapore executes its retirement",
        () -> retired.stream().allMatch(replica -> getNetworkEpoch(replica) == 1));
    simulation.runFor(Duration.ofSeconds(2));
    assertThat(getNetworkEpoch(getLeader(FRANKFURT))).isZero();

    retired.forEach(SimulatedReplica::losePower);
    retired.forEach(SimulatedReplica::start);
    cut.cancel();

    assertThat(measureTimeToReceipt(FRANKFURT)).isLessThan(Duration.ofSeconds(10));
    assertThat(simulation.await("the retirement", retirement, TIMEOUT)).isEqualTo(ResultCode.OK);
    simulation.finish(TIMEOUT);
  }

  private static int getNetworkEpoch(SimulatedReplica replica) {
    return replica.getReplica().getLedger().getTopology().networkEpoch();
  }

  private Cancellable cutOffLagos() {
    return simulation
        .getLinks()
        .cutLinks(
            (sender, receiver) ->
                sender.region().equals("lagos") != receiver.region().equals("lagos"));
  }

  /** Takes receipts back to back, for at least one round. */
  private void assertOtherRegionsSettleUntil(BooleanSupplier isDone) {
    long deadlineNanos = simulation.getEvents().getNowNanos() + TIMEOUT.toNanos();
    do {
      assertThat(simulation.getBanks().awaitReceipts(List.of(SINGAPORE, SAO_PAULO), TIMEOUT))
          .isLessThan(MAX_STALL);
      assertThat(simulation.getEvents().getNowNanos()).isLessThan(deadlineNanos);
    } while (!isDone.getAsBoolean());
  }

  private List<TransferReceipt> listReceiptsSignedBy(int clusterId) {
    List<TransferReceipt> receipts = new ArrayList<>();
    for (SimulatedBanks.Submission submission : simulation.getBanks().getSubmissions()) {
      if (submission.outcome().getNow(null) instanceof Outcome.Saved saved
          && saved.receipt().getCheckpoint().clusterId() == clusterId) {
        receipts.add(saved.receipt());
      }
    }
    return receipts;
  }
}
