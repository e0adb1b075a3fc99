package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Outcome;
import io.kestrel.consensus.message.AgreementMessage;
import io.kestrel.consensus.message.Proposal;
import io.kestrel.core.acceptance.AcceptanceMessage;
import io.kestrel.core.exchange.ExchangeMessage;
import io.kestrel.core.runtime.Environment;
import io.kestrel.core.runtime.Topic;
import io.kestrel.core.store.ReplicaStorage;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.server.ServerHooks;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AcceptanceVoteTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(40);
  private static final int SINGAPORE = 1;
  private static final int SAO_PAULO = 2;
  private static final int LAGOS = 3;
  private static final int BARRIER_INTERVAL = 256;

  private final Set<Integer> stalledClusterIds = new HashSet<>();
  private final Set<String> voteRoutes = new HashSet<>();
  private Simulation simulation;

  /** In a cluster of 10, the votes reach the followers through their leader. */
  @ParameterizedTest
  @ValueSource(ints = {4, 10})
  void receiptWithoutAnAcceptingHeaderSurvivesAPowerLossAndTheCoordinator(int voterCount) {
    startSimulation(4, voterCount, 4);
    simulation
        .getLinks()
        .cutLinks(
            (sender, receiver) ->
                !stalledClusterIds.isEmpty() && receiver.region().equals("sao-paulo"));

    awaitReceiptWithoutAgreement(SINGAPORE, Set.of(SINGAPORE), Duration.ofMillis(160));

    simulation.getReplicas(0).forEach(SimulatedReplica::destroy);
    simulation.getReplicas(SINGAPORE).forEach(SimulatedReplica::losePower);
    simulation.getReplicas(SINGAPORE).forEach(SimulatedReplica::start);
    stalledClusterIds.clear();
    simulation.getBanks().awaitReceipts(List.of(SINGAPORE, SAO_PAULO), TIMEOUT);
    simulation.finish(TIMEOUT);
  }

  @Test
  void votesOfAThirdRegionCompleteTheMajority() {
    startSimulation(4, 4, 4, 4, 4);

    awaitReceiptWithoutAgreement(SAO_PAULO, Set.of(LAGOS), Duration.ofMillis(220));
  }

  @Test
  void votersWithSlowDisksCastNoVotes() {
    startSimulation(4, 4, 4);
    simulation.getReplicas().forEach(replica -> replica.setDiskDelayFactor(200));
    simulation.runFor(Duration.ofSeconds(2));
    long verifiedCount = simulation.getLog().getCount("acceptance_vote_verified");

    simulation.getBanks().awaitReceipts(List.of(SINGAPORE), TIMEOUT);

    assertThat(simulation.getLog().getCount("acceptance_vote_verified"))
        .isPositive()
        .isEqualTo(verifiedCount);
  }

  @Test
  void requestsDoNotWaitForTheNextCut() {
    createSimulation(4, 4, 4);
    simulation.getReplicas(0).forEach(replica -> replica.setBatchInterval(Duration.ofMillis(40)));
    awaitFirstReceipts();
    submitEachMillisecond(300);
    long firstCutHeight = getHeight(0);
    long firstOwnHeight = getHeight(SINGAPORE);

    submitEachMillisecond(300);

    assertThat(getHeight(SINGAPORE) - firstOwnHeight)
        .isGreaterThan((getHeight(0) - firstCutHeight) * 3 / 2);
  }

  /** Singapore's own acceptance precedes its majority by 85 ms, and Sydney's completes it. */
  @Test
  void votesSkipTheCoordinatorAndAClusterThatDoesNotWaitForItsOwn() {
    startSimulation(4, 4, 4, 4, 4);
    submitEachMillisecond(400);
    voteRoutes.clear();

    submitEachMillisecond(100);

    assertThat(voteRoutes)
        .contains("singapore to sydney", "sydney to singapore", "sydney to sydney")
        .doesNotContain("singapore to singapore", "singapore to frankfurt");
  }

  /**
   * The follower gets the proposal before a barrier late, as it does if it lacks a request of it.
   */
  @Test
  void followerThatIsOneBatchBehindRejectsNoBarrier() {
    createSimulation(4, 4, 4);
    List<SimulatedReplica> voters = simulation.getReplicas(SINGAPORE);
    PublicKey followerKey = voters.get(2).getMember().identityKey();
    ServerHooks hooks =
        new ServerHooks() {
          @Override
          public Environment decorateEnvironment(Environment environment, ReplicaStorage storage) {
            return environment.withNetwork(
                new InterceptedNetwork(
                    environment.network(),
                    (peer, topic, message) -> {
                      Runnable send = () -> environment.network().send(peer, topic, message);
                      if (peer.equals(followerKey) && isParentOfBarrier(topic, message)) {
                        environment.scheduler().schedule(Duration.ofMillis(25).toNanos(), send);
                      } else if (!peer.equals(followerKey) || !isOwnBatch(topic, message)) {
                        send.run();
                      }
                    }));
          }
        };
    voters.forEach(voter -> voter.setHooks(hooks));
    awaitFirstReceipts();

    while (getHeight(SINGAPORE) < 2 * BARRIER_INTERVAL + 20) {
      submitEachMillisecond(10);
    }

    assertThat(simulation.getLog().getCount("acceptance_vote_verified")).isPositive();
    assertThat(simulation.getLog().formatRecentLines()).doesNotContain("leave out a cut");
  }

  private static boolean isParentOfBarrier(Topic topic, byte[] message) {
    return topic == Topic.AGREEMENT
        && ByteReader.decode(message, AgreementMessage::decode) instanceof Proposal proposal
        && (proposal.round().height() + 1) % BARRIER_INTERVAL == 0;
  }

  private static boolean isOwnBatch(Topic topic, byte[] message) {
    return topic == Topic.EXCHANGE
        && ByteReader.decode(message, ExchangeMessage::decode)
            instanceof ExchangeMessage.BatchDelivery delivery
        && delivery.clusterId() == SINGAPORE;
  }

  private void submitEachMillisecond(int transferCount) {
    for (int count = 0; count < transferCount; count++) {
      var _ = simulation.getBanks().submitNew(SimulatedBanks.getFirstBankId(SINGAPORE));
      simulation.runFor(Duration.ofMillis(1));
    }
  }

  private long getHeight(int clusterId) {
    return simulation.findLeader(clusterId).getReplica().getStatus().ordering().height();
  }

  /** Stops the agreement of {@code clusterIds} once the transfer's own batch is certified. */
  private void awaitReceiptWithoutAgreement(
      int homeId, Set<Integer> clusterIds, Duration deadline) {
    CompletableFuture<Outcome> outcome =
        simulation.getBanks().submitNew(SimulatedBanks.getFirstBankId(homeId));
    simulation.runFor(Duration.ofMillis(40));
    stalledClusterIds.addAll(clusterIds);

    assertThat(simulation.await("the receipt", outcome, deadline))
        .isInstanceOf(Outcome.Saved.class);
  }

  private void startSimulation(int... voterCounts) {
    createSimulation(voterCounts);
    awaitFirstReceipts();
  }

  private void createSimulation(int... voterCounts) {
    simulation =
        new Simulation(SimulationSettings.create(1, voterCounts)).setAcceptanceVotes(_ -> true);
    simulation
        .getReplicas()
        .forEach(replica -> replica.setHooks(createStallingHooks(replica.getClusterId())));
  }

  private void awaitFirstReceipts() {
    simulation.start().runFor(Duration.ofSeconds(3));
    simulation.getBanks().awaitReceipts(List.of(SINGAPORE, SAO_PAULO), TIMEOUT);
  }

  private void recordVoteRoute(int senderClusterId, PublicKey peer, Topic topic, byte[] message) {
    if (topic == Topic.ACCEPTANCES
        && ByteReader.decode(message, AcceptanceMessage::decode)
            instanceof AcceptanceMessage.Votes(var votes)
        && votes.getFirst().acceptance().clusterId() == senderClusterId) {
      simulation.getReplicas().stream()
          .filter(replica -> replica.getMember().identityKey().equals(peer))
          .map(
              replica ->
                  simulation.getRegions().get(senderClusterId)
                      + " to "
                      + replica.getHost().region())
          .forEach(voteRoutes::add);
    }
  }

  private ServerHooks createStallingHooks(int clusterId) {
    return new ServerHooks() {
      @Override
      public Environment decorateEnvironment(Environment environment, ReplicaStorage storage) {
        return environment.withNetwork(
            new InterceptedNetwork(
                environment.network(),
                (peer, topic, message) -> {
                  recordVoteRoute(clusterId, peer, topic, message);
                  if (topic != Topic.AGREEMENT || !stalledClusterIds.contains(clusterId)) {
                    environment.network().send(peer, topic, message);
                  }
                }));
      }
    };
  }
}
