package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.core.sync.message.SyncRequest;
import io.kestrel.core.sync.message.SyncResponse;
import io.kestrel.protocol.command.RegistryOperation;
import io.kestrel.protocol.command.Scope;
import java.time.Duration;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One voter serves valid snapshot chunks or configuration proofs, late or one at a time. */
class SlowSyncSourceTest extends MembershipScenario {
  private static final long RESPONSE_DELAY_NANOS = Duration.ofMillis(900).toNanos();

  private int slowResponseCount;

  @Test
  void returningVoterFetchesChunksFromAnotherRegionIfItsOnlyLocalSourceIsSlow() {
    startNetwork(4, 4, 4);
    simulation.getBanks().stopTraffic();
    List<SimulatedReplica> region = simulation.getReplicas(SAO_PAULO);
    region.subList(1, 4).forEach(SimulatedReplica::kill);
    simulation.await(
        "the accounts",
        simulation
            .getOperator()
            .submit(
                Scope.NETWORK,
                List.of(
                    new RegistryOperation.OpenAccounts(
                        0, 1_000, RegistryOperation.OpenAccounts.MAX_ACCOUNT_COUNT, "EUR", 0))),
        TIMEOUT);
    simulation.runFor(LONG_OUTAGE);
    delayResponses(region.getFirst(), SyncResponse.Chunk.class, UnaryOperator.identity());

    region.getLast().start();
    runUntil(
        "the snapshot is installed",
        () -> region.getLast().getReplica().getLedger().findAccount(1_000) != null);

    assertThat(slowResponseCount).isBetween(1, 4);
  }

  @Test
  void returningVoterFetchesProofsFromAnotherRegionIfItsOnlyLocalSourceIsSlow() {
    startNetwork(4, 4, 4);
    simulation.getBanks().stopTraffic();
    List<SimulatedReplica> region = simulation.getReplicas(SAO_PAULO);
    region.subList(1, 4).forEach(SimulatedReplica::kill);
    for (int count = 0; count < 8; count++) {
      SimulatedReplica leaving = listFollowers(FRANKFURT).getLast();
      waitUntilComplete(replaceMember(leaving));
      switchOff(leaving);
    }
    simulation.runFor(LONG_OUTAGE);
    delayResponses(
        region.getFirst(),
        SyncResponse.Proofs.class,
        page -> new SyncResponse.Proofs(page.proofs().subList(0, 1)));

    region.getLast().start();
    runUntil(
        "the snapshot is installed",
        () -> region.getLast().getReplica().getLedger().getConfiguration(FRANKFURT).epoch() > 0);
    waitUntilComplete(region.getLast());

    assertThat(slowResponseCount).isBetween(1, 2);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 9, 25})
  void backfillFinishesWhenEverySourceIsSlowerThanTheFirstTimeout(int delaySeconds) {
    startNetwork(13, 10, 4);
    simulation.getBanks().stopTraffic();
    simulation.runFor(LONG_OUTAGE);
    var _ =
        simulation.getBackfillFaults().delayResponses(_ -> true, Duration.ofSeconds(delaySeconds));

    SimulatedReplica joiner = addMember(SAO_PAULO);
    waitUntilVoting(joiner);
    waitUntilComplete(joiner);

    assertThat(getEventCount("sync_request_timeout")).isPositive();
  }

  /**
   * The search for a snapshot asks for proofs on both topics, and must leave them to the backfill.
   */
  private static boolean isProofSearch(SyncInterceptor.Transmission transmission) {
    return transmission.getMessage() instanceof SyncRequest.GetProofs request
        && transmission
                .sender()
                .getReplica()
                .getLedger()
                .getConfiguration(request.clusterId())
                .epoch()
            == 0;
  }

  /** Delays the responses of {@code type} from {@code source}. Only the bulk topic has any. */
  private <T extends SyncResponse> void delayResponses(
      SimulatedReplica source, Class<T> type, UnaryOperator<T> alteration) {
    interceptor.setRule(
        transmission -> {
          if (isProofSearch(transmission)) {
            return;
          }
          if (!type.isInstance(transmission.getMessage())
              || (transmission.topic().isBulk() && !transmission.sender().equals(source))) {
            transmission.deliver();
          } else if (transmission.topic().isBulk()) {
            slowResponseCount++;
            transmission
                .environment()
                .scheduler()
                .schedule(
                    RESPONSE_DELAY_NANOS,
                    () ->
                        transmission.deliverInstead(
                            alteration.apply(type.cast(transmission.getMessage()))));
          }
        });
  }
}
