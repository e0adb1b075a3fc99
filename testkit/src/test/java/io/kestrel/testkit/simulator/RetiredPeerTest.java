package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.core.chain.ChainStore;
import io.kestrel.core.chain.PeerDirectory;
import io.kestrel.core.exchange.BatchExchange;
import io.kestrel.core.replica.Replica;
import io.kestrel.core.runtime.Network;
import io.kestrel.core.runtime.Topic;
import io.kestrel.core.stage.Peer;
import io.kestrel.core.store.PositionRange;
import io.kestrel.core.sync.message.SyncFrame;
import io.kestrel.core.sync.message.SyncMessage;
import io.kestrel.core.sync.message.SyncRequest;
import io.kestrel.core.sync.message.SyncResponse;
import io.kestrel.protocol.batch.ChainHeights;
import io.kestrel.protocol.command.MemberOperation;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.genesis.SnapshotInterval;
import io.kestrel.protocol.membership.Member;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

final class RetiredPeerTest extends MembershipScenario {
  private static final long REQUEST_ID = 1L << 40;

  @Test
  void retiredVotersStopBeingPeersOnceTheirChainIsPruned() {
    startNetwork(4, 4, 4);
    saveTransfer(SAO_PAULO);
    SimulatedReplica retired = simulation.getReplicas(SAO_PAULO).getFirst();
    AtomicReference<Network> retiredNetwork = new AtomicReference<>();
    liars.put(
        retired,
        (environment, _) -> {
          retiredNetwork.set(environment.network());
          return environment.network();
        });
    restartReplica(retired);

    simulation.await(
        "retirement", simulation.getOperator().retireRegion(SAO_PAULO, FRANKFURT), TIMEOUT);
    simulation.runFor(LONG_OUTAGE);

    List<SyncMessage> answers = new ArrayList<>();
    interceptor.setRule(
        transmission -> {
          if (transmission.frame().requestId() == REQUEST_ID
              && !transmission.sender().equals(retired)) {
            answers.add(transmission.getMessage());
          }
          transmission.deliver();
        });
    byte[] request =
        new SyncFrame(REQUEST_ID, new SyncRequest.GetEntries(new PositionRange(0, 1), 1)).toBytes();
    for (SimulatedReplica voter : simulation.getVoters(FRANKFURT)) {
      retired
          .findProcess()
          .runTask(
              () ->
                  retiredNetwork
                      .get()
                      .send(voter.getMember().identityKey(), Topic.BULK_SYNC, request));
    }
    runUntil("all answers", () -> answers.size() == 4);

    assertThat(answers).hasOnlyElementsOfType(SyncResponse.Unavailable.class);
  }

  @Test
  void keyOfARetiredRegionJoinsAnotherRegion() throws ReflectiveOperationException {
    createNetwork(settings -> settings.withSnapshotInterval(SnapshotInterval.DEFAULT), 4, 4, 4);
    simulation.start();
    simulation.await(
        "retirement", simulation.getOperator().retireRegion(SAO_PAULO, FRANKFURT), TIMEOUT);
    PublicKey key = simulation.getReplicas(SAO_PAULO).getFirst().getMember().identityKey();
    Member member = new Member("reused", key, "reused:7000", "reused:7001");

    CompletableFuture<ResultCode> addition =
        simulation
            .getOperator()
            .submit(
                new Scope.RegionScope(FRANKFURT), List.of(new MemberOperation.AddMember(member)));
    assertThat(simulation.await("the addition", addition, TIMEOUT)).isEqualTo(ResultCode.OK);
    simulation.runUntilVotersAreCurrent(TIMEOUT);

    PeerDirectory directory =
        (PeerDirectory)
            ReviewScenario.readField(getLeader(FRANKFURT).getReplica(), "state", "directory");
    assertThat(directory.findPeer(key)).isEqualTo(new Peer(FRANKFURT, member));
  }

  @Test
  void exchangeIgnoresAChainAsSoonAsItIsPruned() throws Exception {
    startNetwork(4, 4, 4);
    saveTransfer(SAO_PAULO);
    Replica replica = getLeader(FRANKFURT).getReplica();
    BatchExchange exchange =
        (BatchExchange) ReviewScenario.readField(replica, "ordering", "exchange");
    ChainStore chains = (ChainStore) ReviewScenario.readField(replica, "state", "chains");

    chains.prune(ChainHeights.EMPTY, clusterId -> clusterId == SAO_PAULO);

    assertThat(exchange.isCatchingUp()).isFalse();
  }

  @Test
  void joinerDoesNotServeARegionThatWasRetiredBeforeItsSnapshot() {
    SimulatedReplica retired = startNetworkWithRetiredVoter();
    long expectedSize = retired.getReplica().getLedger().getSize();

    replaceAllVoters(FRANKFURT);
    restartReplica(retired);
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(retired.getReplica().getLedger().getSize()).isEqualTo(expectedSize);
  }

  @Test
  void retiredVoterRepeatsItsHandoverAfterItsSuccessorsAreReplaced() {
    SimulatedReplica retired = startNetworkWithRetiredVoter();

    replaceAllVoters(FRANKFURT);
    restartReplica(retired);
    simulation.runFor(Duration.ofSeconds(30));

    assertThat(retired.getReplica().getStatus().membership().canBeSwitchedOff()).isTrue();
  }

  @Test
  void retiredVoterWaitsForAWeakQuorumOfTheNewVoters() {
    SimulatedReplica retired = startNetworkWithRetiredVoter();
    retired.kill();
    replaceAllVoters(FRANKFURT);

    retired.start();

    assertHandoverNeedsWeakQuorum(retired, FRANKFURT);
  }

  @Test
  void formerVoterRepeatsItsHandoverAfterItsSuccessorsAreReplaced() {
    startNetwork(4, 4, 4);
    SimulatedReplica former = listFollowers(FRANKFURT).getFirst();
    waitUntilVoting(replaceMember(former));
    simulation.runFor(LONG_OUTAGE);
    switchOff(former);
    replaceAllVoters(FRANKFURT);

    former.start();

    assertHandoverNeedsWeakQuorum(former, FRANKFURT);
  }

  @Test
  void retiredVoterRepeatsItsHandoverAfterAnotherRetirement() {
    SimulatedReplica retired = startNetworkWithRetiredVoter();
    simulation.await(
        "retirement", simulation.getOperator().retireRegion(SINGAPORE, FRANKFURT), TIMEOUT);
    simulation.getReplicas(SINGAPORE).forEach(this::switchOff);

    restartReplica(retired);
    simulation.runFor(Duration.ofSeconds(30));

    assertThat(retired.getReplica().getStatus().membership().canBeSwitchedOff()).isTrue();
  }

  private void assertHandoverNeedsWeakQuorum(SimulatedReplica replica, int clusterId) {
    List<SimulatedReplica> blockedVoters = simulation.getVoters(clusterId).subList(1, 4);
    interceptor.setRule(
        transmission -> {
          if (!(transmission.getMessage() instanceof SyncResponse.Stored)
              || !blockedVoters.contains(transmission.sender())) {
            transmission.deliver();
          }
        });
    simulation.runFor(Duration.ofSeconds(30));

    assertThat(replica.getReplica().getStatus().membership().canBeSwitchedOff()).isFalse();
    interceptor.clearRule();
    switchOff(replica);
  }

  private SimulatedReplica startNetworkWithRetiredVoter() {
    startNetwork(4, 4, 4);
    simulation.await(
        "retirement", simulation.getOperator().retireRegion(SAO_PAULO, FRANKFURT), TIMEOUT);
    simulation.runFor(LONG_OUTAGE);
    return simulation.getReplicas(SAO_PAULO).getFirst();
  }

  private void replaceAllVoters(int clusterId) {
    for (SimulatedReplica voter : simulation.getVoters(clusterId)) {
      waitUntilVoting(replaceMember(voter));
      switchOff(voter);
    }
  }

  @Test
  void retiredVoterInstallsASnapshotFromAfterItsRetirement() {
    startNetworkWithHistory(4, 4, 4);
    SimulatedReplica retired = listFollowers(SAO_PAULO).getFirst();
    simulation.runFor(LONG_OUTAGE);
    retired.kill();
    simulation.runFor(LONG_OUTAGE.multipliedBy(2));
    simulation.await(
        "retirement", simulation.getOperator().retireRegion(SAO_PAULO, FRANKFURT), TIMEOUT);
    long ledgerSize = simulation.getNewestLedger().getSize();
    simulation.runFor(Duration.ofSeconds(3));

    retired.start();

    runUntil(
        "it has the retirement", () -> retired.getReplica().getLedger().getSize() >= ledgerSize);
    assertThat(retired.getReplica().getLedger().getTopology().clusterIds())
        .doesNotContain(SAO_PAULO);
  }
}
