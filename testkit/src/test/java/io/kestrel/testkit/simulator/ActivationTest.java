package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.core.runtime.Topic;
import io.kestrel.core.stage.StageId;
import io.kestrel.ledger.ClusterStatus;
import io.kestrel.ledger.Withdrawals;
import io.kestrel.protocol.command.MemberOperation;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.runtime.Cancellable;
import io.kestrel.testkit.disk.SimulatedDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When a decided configuration takes effect, and when it must not. */
class ActivationTest extends ReviewScenario {
  private static final Duration LONG_WAIT = Duration.ofSeconds(15);

  private final Map<SimulatedReplica, BiPredicate<PublicKey, Topic>> dropRules = new HashMap<>();

  @Test
  void joinerWaitsUntilItsApiAddressIsReachable() {
    startNetwork(4);
    SimulatedReplica learner = admitUnreachableLearner(FRANKFURT);
    simulation.runFor(LONG_WAIT);
    assertThat(getEpoch(FRANKFURT)).isZero();

    learner.setApiReachable(true);
    assertThat(waitUntilVoting(learner)).isLessThan(Duration.ofSeconds(2));
  }

  @Test
  void joinerThatLostItsDecidedKeyIsNotPromoted() {
    startNetwork(4);
    SimulatedReplica learner = admitUnreachableLearner(FRANKFURT);
    dropMessages(learner, (_, topic) -> topic == Topic.CONTROL_RECORDS);
    learner.restartOnDisk(new SimulatedDisk());
    simulation.runFor(LONG_WAIT);
    learner.setApiReachable(true);
    simulation.runFor(LONG_WAIT);
    assertThat(getEpoch(FRANKFURT)).isZero();

    dropRules.clear();
    waitUntilVoting(learner);
  }

  @Test
  void removalWaitsForAQuorumOfTheRemainingVoters() {
    startNetwork(7);
    List<SimulatedReplica> followers = listFollowers(FRANKFURT);
    for (SimulatedReplica voter : followers.subList(0, 2)) {
      dropMessages(voter, (_, topic) -> topic == Topic.READINESS);
    }
    simulation.runFor(Duration.ofSeconds(2));
    var removal = simulation.getOperator().removeMember(followers.getLast(), true);
    assertThat(simulation.await("the request", removal, TIMEOUT)).isEqualTo(ResultCode.OK);
    simulation.runFor(LONG_WAIT);
    assertThat(getEpoch(FRANKFURT)).as("epoch after proofs by 4 of 6 voters").isZero();

    dropRules.remove(followers.getFirst());
    switchOff(followers.getLast());
  }

  @Test
  void certifiedCancellationPreventsTheActivationBeforeItExecutes() {
    startNetwork(4, 4, 4);
    SimulatedReplica learner = admitUnreachableLearner(SAO_PAULO);
    List<Cancellable> partitions = new ArrayList<>();
    getLeader(SAO_PAULO)
        .getReplica()
        .addChainListener(
            (_, _, payload) -> {
              if (partitions.isEmpty()
                  && payload.commands().stream()
                      .anyMatch(command -> Withdrawals.findClusterId(command) == SAO_PAULO)) {
                partitions.add(partitionRegion(SAO_PAULO));
                learner.setApiReachable(true);
              }
            });
    var cancellation =
        simulation
            .getOperator()
            .submit(
                new Scope.RegionScope(SAO_PAULO),
                List.of(new MemberOperation.CancelChange(learner.getName())));
    runUntil("the cancellation is certified", () -> !partitions.isEmpty());
    simulation.runFor(LONG_WAIT);
    partitions.getFirst().cancel();

    assertThat(simulation.await("its result", cancellation, TIMEOUT)).isEqualTo(ResultCode.OK);
    simulation.finish(TIMEOUT);
    assertThat(getEpoch(SAO_PAULO)).isZero();
    assertThat(getEventCount("view_changed")).isZero();
  }

  /** The cancellation is committed and sent to execution, but no voter has its result. */
  @Test
  void committedCancellationPreventsTheActivationWhileExecutionStalls() {
    startNetwork(4, 4, 4);
    SimulatedReplica learner = admitUnreachableLearner(SAO_PAULO);
    simulation.runFor(Duration.ofSeconds(3));
    List<Cancellable> stalls =
        simulation.getReplicas(SAO_PAULO).stream()
            .map(member -> member.stallStage(StageId.EXECUTION))
            .toList();
    simulation.getOperator().selectRegion(FRANKFURT);
    var cancellation =
        simulation
            .getOperator()
            .submit(
                new Scope.RegionScope(SAO_PAULO),
                List.of(new MemberOperation.CancelChange(learner.getName())));
    assertThat(simulation.await("its result", cancellation, TIMEOUT)).isEqualTo(ResultCode.OK);

    learner.setApiReachable(true);
    simulation.runFor(LONG_WAIT);
    stalls.forEach(Cancellable::cancel);

    simulation.finish(TIMEOUT);
    assertThat(getEpoch(SAO_PAULO)).isZero();
    assertThat(getEventCount("view_changed")).isZero();
  }

  @Test
  void keysOfATemporaryDiskDoNotReplaceTheKeyOfTheRealOne() {
    startNetwork(4);
    List<SimulatedReplica> followers = listFollowers(FRANKFURT);
    SimulatedReplica voter = followers.getFirst();
    SimulatedDisk realDisk = voter.getDisk();
    dropMessages(voter, (_, topic) -> topic == Topic.READINESS);
    voter.restartOnDisk(new SimulatedDisk());
    runUntil("it has replaced its keys", () -> getMemberState(voter).getNextSequence() > 0);
    dropMessages(voter, (_, topic) -> topic == Topic.CONTROL_RECORDS);
    voter.restartOnDisk(realDisk);
    simulation.runFor(LONG_WAIT);

    waitUntilVoting(replaceMember(followers.getLast()));
    followers.get(1).destroy();
    dropRules.clear();
    assertThat(isAnyTransferSaved(FRANKFURT, TIMEOUT)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void commandOfAnEndedProcessIsNotOrdered(boolean endsSilently) {
    startNetwork(4, 4, 4);
    List<SimulatedReplica> voters = listFollowers(SAO_PAULO).subList(0, 2);
    List<SimulatedDisk> realDisks = voters.stream().map(SimulatedReplica::getDisk).toList();
    voters.forEach(voter -> voter.restartOnDisk(new SimulatedDisk()));
    simulation.runFor(Duration.ofSeconds(3));
    assertThat(getEventCount("member_report_submitted")).isGreaterThanOrEqualTo(2);
    voters.forEach(endsSilently ? SimulatedReplica::losePower : SimulatedReplica::kill);
    voters.forEach(voter -> voter.restartOnDisk(realDisks.get(voters.indexOf(voter))));

    assertThat(isAnyTransferSaved(SAO_PAULO, TIMEOUT)).isTrue();
    simulation.finish(TIMEOUT);
    assertThat(voters).map(voter -> getMemberState(voter).getNextSequence()).containsOnly(0L);
  }

  @Test
  void voterWhoseNextKeyIsCorruptedDelaysNoChangeAndRegainsItsVote() {
    startNetwork(4);
    List<SimulatedReplica> followers = listFollowers(FRANKFURT);
    SimulatedReplica voter = followers.getFirst();
    PublicKey nextKey = getMemberState(voter).getEpochKeys().getFirst();
    voter.losePower();
    voter.getDisk().flipBit("epoch-keys/0000000000000000001.key", 20, 0);
    Cancellable isolation =
        simulation.getLinks().cutLinks((sender, _) -> sender.equals(voter.getHost()));
    voter.start();
    assertThat(voter.getStorage().epochKeys().listPublicKeys()).doesNotContain(nextKey);
    simulation.runFor(LONG_WAIT);

    waitUntilVoting(replaceMember(followers.getLast()));
    runUntil("epoch 1", () -> getEpoch(FRANKFURT) == 1);
    assertThat(
            getClusterState(FRANKFURT)
                .getConfiguration()
                .findSigningKey(voter.getMember().identityKey()))
        .isEqualTo(nextKey);

    isolation.cancel();
    runUntil("the renewal", () -> getEpoch(FRANKFURT) == 2);
    waitUntilVoting(voter);
    followers.get(1).destroy();
    assertThat(isAnyTransferSaved(FRANKFURT, TIMEOUT)).isTrue();
  }

  @Test
  void proofThatIsWithheldFromTheLeaderCausesNoChangeOfLeader() {
    startNetwork(4);
    PublicKey leader = getLeader(FRANKFURT).getMember().identityKey();
    SimulatedReplica learner = addMember(FRANKFURT);
    dropMessages(learner, (peer, topic) -> topic == Topic.READINESS && peer.equals(leader));

    waitUntilVoting(learner);
    assertThat(getEventCount("leader_suspected")).isZero();
  }

  @Test
  void returningVoterErasesTheKeyThatItKeptThroughItsOutage() {
    startNetwork(4);
    SimulatedReplica stopped = listFollowers(FRANKFURT).getFirst();
    List<PublicKey> oldKeys = stopped.getStorage().epochKeys().listPublicKeys();
    stopped.kill();
    for (int count = 0; count <= oldKeys.size(); count++) {
      SimulatedReplica leaving = listFollowers(FRANKFURT).getLast();
      replaceMember(leaving);
      switchOff(leaving);
    }
    stopped.start();

    runUntil(
        "its old keys are erased",
        () -> Collections.disjoint(oldKeys, stopped.getStorage().epochKeys().listPublicKeys()));
    assertThat(isVoting(stopped)).isTrue();
  }

  @Test
  void addedRegionWaitsUntilAllItsVotersAreReachable() {
    startNetwork(4);
    var _ = simulation.getOperator().addRegion("singapore", 4);
    SimulatedReplica unreachable = simulation.getReplicas(SINGAPORE).getFirst();
    unreachable.setApiReachable(false);
    simulation.runFor(LONG_WAIT);
    assertThat(getClusterState(SINGAPORE).getStatus()).isEqualTo(ClusterStatus.PENDING);

    unreachable.setApiReachable(true);
    waitUntilVoting(unreachable);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void changeOfEpochAddsNoPauseToTheChain(boolean replacesLeader) {
    startNetwork(4, 4, 4);
    simulation.getBanks().startTraffic(1_000);
    simulation.runFor(Duration.ofSeconds(1));
    List<SimulatedReplica> followers = listFollowers(FRANKFURT);
    List<Long> arrivalsNanos = new ArrayList<>();
    followers
        .getFirst()
        .getReplica()
        .addChainListener(
            (chain, _, _) -> {
              if (chain.getClusterId() == FRANKFURT) {
                arrivalsNanos.add(simulation.getEvents().getNowNanos());
              }
            });
    simulation.runFor(Duration.ofSeconds(2));
    Duration usualMaxGap = computeMaxGap(arrivalsNanos);

    SimulatedReplica leaving = replacesLeader ? getLeader(FRANKFURT) : followers.getLast();
    replaceMember(leaving);
    switchOff(leaving);

    assertThat(computeMaxGap(arrivalsNanos))
        .isLessThan(usualMaxGap.plus(simulation.getSettings().batchInterval()));
  }

  private static Duration computeMaxGap(List<Long> arrivalsNanos) {
    return Duration.ofNanos(
        IntStream.range(1, arrivalsNanos.size())
            .mapToLong(index -> arrivalsNanos.get(index) - arrivalsNanos.get(index - 1))
            .max()
            .orElseThrow());
  }

  private SimulatedReplica admitUnreachableLearner(int clusterId) {
    SimulatedReplica learner = addMember(clusterId);
    learner.setApiReachable(false);
    runUntil("a decision", () -> getClusterState(clusterId).findDecidedConfiguration() != null);
    return learner;
  }

  /** Restarts {@code replica}, which then sends no message for which {@code rule} holds. */
  private void dropMessages(SimulatedReplica replica, BiPredicate<PublicKey, Topic> rule) {
    dropRules.put(replica, rule);
    liars.put(
        replica,
        (environment, _) ->
            new InterceptedNetwork(
                environment.network(),
                (peer, topic, message) -> {
                  if (!dropRules.getOrDefault(replica, (_, _) -> false).test(peer, topic)) {
                    environment.network().send(peer, topic, message);
                  }
                }));
    restartReplica(replica);
  }
}
