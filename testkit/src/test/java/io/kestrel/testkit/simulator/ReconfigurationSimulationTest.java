package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.client.CommandReceipt;
import io.kestrel.client.KestrelException;
import io.kestrel.client.Signer;
import io.kestrel.client.TransferReceipt;
import io.kestrel.core.command.ControlMessage;
import io.kestrel.core.runtime.Topic;
import io.kestrel.ledger.Ledger;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.command.MemberOperation;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.command.SignedCommand;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.entry.MembershipEntry;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.runtime.Cancellable;
import io.kestrel.testkit.fixture.SeededNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes of a cluster's voters, and of the set of clusters, under load. */
class ReconfigurationSimulationTest extends MembershipScenario {
  private static final Duration MAX_STALL = Duration.ofSeconds(1);

  @Test
  void replacesEveryVoterOfEveryClusterWhileAnOldClientContinues() {
    startNetwork(4, 4, 4);
    List<Integer> clusterIds = List.of(FRANKFURT, SINGAPORE, SAO_PAULO);
    List<TransferReceipt> receipts = clusterIds.stream().map(this::saveTransfer).toList();

    for (int index = 0; index < 4; index++) {
      List<SimulatedReplica> leavingVoters = new ArrayList<>();
      for (int clusterId : clusterIds) {
        leavingVoters.add(simulation.getReplicas(clusterId).get(index));
      }
      List<SimulatedReplica> joiners = leavingVoters.stream().map(this::replaceMember).toList();
      for (int attempt = 0; attempt < 15; attempt++) {
        assertThat(simulation.getBanks().awaitReceipts(clusterIds, TIMEOUT)).isLessThan(MAX_STALL);
      }
      joiners.forEach(this::waitUntilVoting);
      leavingVoters.forEach(this::switchOff);
    }

    for (TransferReceipt receipt : receipts) {
      assertThat(assertRetryKeepsPosition(receipt).getCheckpoint().epoch()).isEqualTo(4);
    }
    simulation.finish(TIMEOUT);
  }

  @Test
  void learnerIsPromotedOnlyAfterItsRestartNonceIsCertified() {
    startNetwork(4);
    SimulatedReplica learner = addMember(FRANKFURT);
    liars.put(
        learner,
        (environment, _) ->
            new InterceptedNetwork(
                environment.network(),
                (peer, topic, message) -> {
                  if (topic != Topic.CONTROL_RECORDS
                      || ByteReader.decode(message, ControlMessage::decode).nonces().isEmpty()) {
                    environment.network().send(peer, topic, message);
                  }
                }));
    restartReplica(learner);

    simulation.runFor(TIME_TO_VOTE);
    assertThat(learner.getReplica().getLedger().getSize()).isGreaterThan(100);
    assertThat(simulation.getVoters(FRANKFURT)).doesNotContain(learner);

    liars.remove(learner);
    restartReplica(learner);
    assertThat(waitUntilVoting(learner)).isLessThan(TIME_TO_VOTE);
    simulation.finish(TIMEOUT);
  }

  @Test
  void chainResumesAfterAPartitionWhileEveryFollowerIsLeaving() {
    startNetwork(4, 4, 4);
    for (SimulatedReplica follower : listFollowers(SINGAPORE)) {
      replaceMember(follower).kill();
    }
    runUntil("the replacements are pending", simulation.getOperator()::isIdle);
    Cancellable partition =
        simulation
            .getLinks()
            .cutLinks(
                (from, to) -> from.region().equals("singapore") != to.region().equals("singapore"));
    simulation.runFor(Duration.ofSeconds(5));

    partition.cancel();

    assertThat(measureTimeToReceipt(SINGAPORE)).isLessThan(Duration.ofSeconds(10));
  }

  @Test
  void threeReplacementsAtOnceNeverExceedOneIncompleteVoter() {
    startNetworkWithHistory(4, 4, 4);
    interceptor.blockBackfill();
    List<SimulatedReplica> leavingVoters = simulation.getVoters(SINGAPORE).subList(0, 3);

    List<SimulatedReplica> joiners = leavingVoters.stream().map(this::replaceMember).toList();
    simulation.runFor(TIME_TO_VOTE);

    assertThat(joiners).filteredOn(MembershipScenario::isVoting).hasSize(1);
    interceptor.clearRule();
    joiners.forEach(this::waitUntilVoting);
    leavingVoters.forEach(this::switchOff);
    simulation.finish(TIMEOUT);
    assertThat(joiners.getLast().getStorage().proofs().read(SINGAPORE, 0, 10))
        .hasSize(3)
        .allSatisfy(
            proof ->
                assertThat(proof.nextConfiguration().voters())
                    .filteredOn(voter -> !voter.complete())
                    .hasSizeLessThanOrEqualTo(1));
  }

  @Test
  void votersKeepKeysRegisteredAheadThroughMoreEpochsThanTheyHadKeys() {
    startNetwork(4, 4, 4);
    SimulatedReplica permanent = simulation.getVoters(FRANKFURT).getFirst();
    SimulatedReplica leavingVoter = simulation.getVoters(FRANKFURT).getLast();
    for (int change = 0; change < 10; change++) {
      SimulatedReplica joiner = replaceMember(leavingVoter);
      switchOff(leavingVoter);
      leavingVoter = joiner;
    }
    simulation.finish(TIMEOUT);

    List<PublicKey> heldKeys = permanent.getStorage().epochKeys().listPublicKeys();
    List<PublicKey> usedKeys =
        permanent.getStorage().proofs().read(FRANKFURT, 0, 20).stream()
            .map(proof -> proof.nextConfiguration().voters().getFirst().signingKey())
            .toList();
    assertThat(usedKeys).hasSize(10).doesNotContainNull().doesNotHaveDuplicates();
    assertThat(heldKeys)
        .startsWith(usedKeys.getLast())
        .doesNotContainAnyElementsOf(usedKeys.subList(0, 9));
  }

  /** The step of a replacement at which the leaving voter loses its links for a while. */
  enum Step {
    ADMITTED,
    DECIDED,
    CERTIFIED,
    EXECUTED
  }

  @ParameterizedTest
  @EnumSource
  void leaderLeavesWithAnotherVoterDownAndIsDestroyedAsSoonAsThatIsSafe(Step step) {
    startNetwork(4, 4, 4);
    SimulatedReplica leavingVoter = getLeader(SINGAPORE);
    listFollowers(SINGAPORE).getFirst().kill();
    SimulatedReplica joiner = replaceMember(leavingVoter);
    Ledger ledger = leavingVoter.getReplica().getLedger();
    BooleanSupplier isStepReached =
        switch (step) {
          case ADMITTED ->
              () -> ledger.findMember(SINGAPORE, joiner.getMember().identityKey()) != null;
          case DECIDED -> () -> ledger.findDecidedConfiguration(SINGAPORE) != null;
          case CERTIFIED -> () -> getChainEpoch(leavingVoter, SINGAPORE) == 1;
          case EXECUTED -> () -> ledger.getConfiguration(SINGAPORE).epoch() == 1;
        };
    stepUntil(isStepReached);

    Cancellable cut =
        simulation
            .getLinks()
            .cutLinks(
                (sender, receiver) -> List.of(sender, receiver).contains(leavingVoter.getHost()));
    simulation.runFor(Duration.ofSeconds(4));
    cut.cancel();
    switchOff(leavingVoter);

    assertThat(measureTimeToReceipt(SINGAPORE)).isLessThan(Duration.ofSeconds(5));
    simulation.finish(TIMEOUT);
  }

  @Test
  void atMostOneSideOfASplitCommitsAtEachSizeFromFourToSevenAndBack() {
    startNetwork(4, 4, 4);
    for (int step = 0; step < 3; step++) {
      assertAtMostOneSideCommits();
      SimulatedReplica joiner = addMember(SAO_PAULO);
      waitUntilVoting(joiner);
      waitUntilComplete(joiner);
    }
    for (int step = 0; step < 3; step++) {
      assertAtMostOneSideCommits();
      SimulatedReplica leavingVoter = listFollowers(SAO_PAULO).getFirst();
      var _ = simulation.getOperator().removeMember(leavingVoter, true);
      switchOff(leavingVoter);
    }
    simulation.finish(TIMEOUT);
  }

  @Test
  void repeatedAndConflictingJoinRequestsTakeEffectOnceAndKeepTheLeader() {
    startNetwork(4, 4, 4);
    SimulatedReplica leader = getLeader(FRANKFURT);
    List<SimulatedReplica> candidates =
        Stream.generate(() -> simulation.createLearner(FRANKFURT)).limit(2).toList();
    Map<SimulatedReplica, List<CompletableFuture<CommandReceipt>>> receipts = new HashMap<>();
    for (SimulatedReplica candidate : candidates) {
      candidate.start();
      receipts.put(candidate, submitFirstCommandEverywhere(candidate));
    }
    runUntil(
        "answers", () -> receipts.values().stream().flatMap(List::stream).allMatch(Future::isDone));
    runUntil("a join", () -> candidates.stream().anyMatch(MembershipScenario::isVoting));

    for (SimulatedReplica candidate : candidates) {
      if (isVoting(candidate)) {
        assertThat(
                receipts.get(candidate).stream()
                    .map(receipt -> receipt.join().getPosition())
                    .distinct())
            .hasSize(1);
      } else {
        assertThat(receipts.get(candidate))
            .map(receipt -> (KestrelException) receipt.exceptionNow())
            .allMatch(failure -> failure.isRejectedWith(ResultCode.SEQUENCE_USED));
      }
    }
    // A joiner votes before the ledger has executed the batch that promotes it.
    runUntil("the join's entry", () -> simulation.getVoters(FRANKFURT).size() > 4);
    simulation.finish(TIMEOUT);
    assertThat(simulation.getVoters(FRANKFURT)).hasSize(5);
    assertThat(getLeader(FRANKFURT)).isEqualTo(leader);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void allRegionsAgreeOnAChangeThatReachedOneOfThemBeforeItsClusterFailed(
      boolean relayedDuringOutage) {
    startNetwork(4, 4, 4, 5, 4);
    SimulatedReplica witness = simulation.getReplicas(SAO_PAULO).getFirst();
    var _ = simulation.getOperator().removeMember(listFollowers(LAGOS).getFirst(), false);
    Ledger lagosLedger = getLeader(LAGOS).getReplica().getLedger();
    stepUntil(() -> lagosLedger.findDecidedConfiguration(LAGOS) != null);
    Cancellable lagosCut = cutOutgoingLinks("lagos", "sao-paulo");
    Cancellable witnessCut = cutOutgoingLinks("sao-paulo", "lagos");
    runUntil("the change reaches one region", () -> getChainEpoch(witness, LAGOS) == 1);
    simulation.getReplicas(LAGOS).forEach(SimulatedReplica::losePower);
    lagosCut.cancel();

    simulation.runFor(Duration.ofSeconds(5));
    assertThat(getChainEpoch(simulation.getReplicas(FRANKFURT).getFirst(), LAGOS)).isZero();
    assertExecutedLagosEpoch(0);
    if (relayedDuringOutage) {
      witnessCut.cancel();
      simulation.runFor(Duration.ofSeconds(5));
      assertExecutedLagosEpoch(1);
    }
    simulation.getReplicas(LAGOS).forEach(SimulatedReplica::start);
    measureTimeToReceipt(LAGOS);
    witnessCut.cancel();

    simulation.finish(TIMEOUT);
    assertExecutedLagosEpoch(1);
    assertThat(simulation.getOrderChecker().getEntries())
        .filteredOn(MembershipEntry.class::isInstance)
        .hasSize(1);
  }

  @Test
  void addedRegionTakesOverTheBanksAndTransferIdsOfALostOne() {
    startNetworkWithHistory(4, 4, 4);
    TransferReceipt original = saveTransfer(SAO_PAULO);
    int addedClusterId = 3;
    var _ = simulation.getOperator().addRegion("lagos", 4);
    simulation.getReplicas(addedClusterId).forEach(this::waitUntilVoting);

    simulation.getReplicas(SAO_PAULO).forEach(SimulatedReplica::losePower);
    simulation.await(
        "retirement", simulation.getOperator().retireRegion(SAO_PAULO, addedClusterId), TIMEOUT);

    assertThat(measureTimeToReceipt(SAO_PAULO)).isLessThan(Duration.ofSeconds(30));
    assertThat(assertRetryKeepsPosition(original).getCheckpoint().clusterId())
        .isEqualTo(addedClusterId);
    SimulatedReplica joiner = addMember(addedClusterId);
    assertThat(waitUntilVoting(joiner)).isLessThan(TIME_TO_VOTE);
    simulation.finish(TIMEOUT);
    waitUntilComplete(joiner);
    assertIndexed(joiner, original);
  }

  @Test
  void indexCheckRejectsAJoinerWithoutTheHistory() {
    startNetwork(4, 4, 4);
    TransferReceipt original = saveTransfer(SAO_PAULO);
    simulation.runFor(LONG_OUTAGE);
    interceptor.blockBackfill();
    SimulatedReplica joiner = addMember(SAO_PAULO);
    waitUntilVoting(joiner);
    simulation.getBanks().stopTraffic();

    assertThatThrownBy(() -> waitUntilComplete(joiner)).hasMessageContaining("is complete");
    assertThatThrownBy(() -> assertIndexed(joiner, original)).isInstanceOf(AssertionError.class);
  }

  /** Stops sooner after {@code condition} holds than a message takes within a region. */
  private void stepUntil(BooleanSupplier condition) {
    long deadlineNanos = simulation.getEvents().getNowNanos() + TIMEOUT.toNanos();
    while (!condition.getAsBoolean()) {
      assertThat(simulation.getEvents().getNowNanos()).isLessThan(deadlineNanos);
      simulation.runFor(Duration.ofNanos(100_000));
    }
  }

  /** One voter runs twice with the same keys, once on each side. */
  private void assertAtMostOneSideCommits() {
    List<SimulatedReplica> voters =
        simulation.getVoters(SAO_PAULO).stream().filter(SimulatedReplica::isRunning).toList();
    voters.forEach(this::waitUntilVoting);
    SimulatedReplica twin = simulation.createTwin(voters.getFirst());
    twin.start();
    waitUntilVoting(twin);
    Set<Host> firstSide = new HashSet<>();
    voters.subList(0, voters.size() / 2 + 1).forEach(voter -> firstSide.add(voter.getHost()));
    Cancellable split =
        simulation
            .getLinks()
            .cutLinks(
                (sender, receiver) -> firstSide.contains(sender) != firstSide.contains(receiver));
    simulation.runFor(Duration.ofSeconds(1));
    List<SimulatedReplica> observers = List.of(voters.get(1), voters.getLast());
    List<Long> heights =
        observers.stream().map(ReconfigurationSimulationTest::getOwnHeight).toList();

    simulation.runFor(Duration.ofSeconds(4));

    assertThat(List.of(0, 1))
        .filteredOn(side -> getOwnHeight(observers.get(side)) > heights.get(side))
        .hasSizeLessThanOrEqualTo(1);
    twin.losePower();
    split.cancel();
    measureTimeToReceipt(SAO_PAULO);
  }

  /** Each call signs with a new signer, so all its commands have the same sequence number. */
  private List<CompletableFuture<CommandReceipt>> submitFirstCommandEverywhere(
      SimulatedReplica learner) {
    Scope scope = new Scope.RegionScope(learner.getClusterId());
    SeededNetwork keys = simulation.getKeys();
    SignedCommand command =
        keys.createCommandSigner(simulation.getGenesis())
            .signCommand(scope, List.of(new MemberOperation.AddMember(learner.getMember())));
    Signer signer =
        Signer.create(FastSignatureScheme.INSTANCE, keys.getOperatorKeys(scope).getFirst());
    return IntStream.range(0, 6)
        .mapToObj(
            index -> simulation.openConnection(learner.getName() + "-operator-" + index, index % 3))
        .map(connection -> connection.openOperator(signer).submitCommand(command))
        .toList();
  }

  private Cancellable cutOutgoingLinks(String region, String exceptRegion) {
    return simulation
        .getLinks()
        .cutLinks(
            (sender, receiver) ->
                sender.region().equals(region)
                    && !List.of(region, exceptRegion).contains(receiver.region()));
  }

  private void assertExecutedLagosEpoch(long expectedEpoch) {
    assertThat(simulation.getReplicas())
        .filteredOn(SimulatedReplica::isRunning)
        .map(replica -> replica.getReplica().getLedger().getConfiguration(LAGOS).epoch())
        .containsOnly(expectedEpoch);
  }

  private static long getChainEpoch(SimulatedReplica replica, int clusterId) {
    return replica.getReplica().getStatus().chains().get(clusterId).epoch();
  }

  private static long getOwnHeight(SimulatedReplica replica) {
    return replica.getReplica().getStatus().chains().get(replica.getClusterId()).height();
  }
}
