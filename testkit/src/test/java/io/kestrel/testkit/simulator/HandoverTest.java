package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.admin.ChangeProgress;
import io.kestrel.client.admin.ChangeProgress.State;
import io.kestrel.core.command.ControlMessage;
import io.kestrel.core.runtime.Environment;
import io.kestrel.core.runtime.Network;
import io.kestrel.core.runtime.Topic;
import io.kestrel.core.store.ReplicaStorage;
import io.kestrel.core.sync.message.SyncRequest;
import io.kestrel.core.sync.message.SyncResponse;
import io.kestrel.ledger.ClusterStatus;
import io.kestrel.ledger.MemberState;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.batch.EncodedCommand;
import io.kestrel.protocol.batch.ReadinessProof;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.command.Command;
import io.kestrel.protocol.command.MemberOperation;
import io.kestrel.protocol.command.ReplicaOperation;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.command.SignedCommand;
import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.crypto.PrivateKey;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.genesis.Rules;
import io.kestrel.protocol.runtime.Cancellable;
import io.kestrel.server.ServerHooks;
import io.kestrel.storage.disk.DiskFile;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What releases the disk of a replica that has left, and what counts as a complete history. */
class HandoverTest extends MembershipScenario {
  private Cancellable blockedBackfill;

  /** The network of the member whose reports are withheld. */
  private Network unfilteredNetwork;

  @Test
  void silentVoterIsReleasedOnlyOnceItsSuccessorsStoreTheHistory() {
    startQuietNetwork(4, 4, 4);
    SimulatedReplica leaving = getLeader(SAO_PAULO);
    createGaps(listFollowers(SAO_PAULO));
    waitUntilVoting(replaceMember(leaving));
    leaving.setPaused(true);
    simulation.runFor(TIME_TO_VOTE);

    assertThat(readRemoval(leaving, SAO_PAULO).description())
        .as("progress")
        .contains("keep its disk");
    interceptor.clearRule();
    runUntil("the release", () -> readRemoval(leaving, SAO_PAULO).state() == State.COMPLETED);
    assertThat(readRemoval(leaving, SAO_PAULO).description()).contains("wipe its disk");
    leaving.wipeDisk();
  }

  @Test
  void replicasProtectAClientThatDoesNotCheckTheHistory() {
    startQuietNetwork(4, 4, 4);
    SimulatedReplica leaving = getLeader(SAO_PAULO);
    List<SimulatedReplica> followers = listFollowers(SAO_PAULO);
    createGaps(followers);
    waitUntilVoting(replaceMember(leaving));
    leaving.setPaused(true);
    simulation.runFor(TIME_TO_VOTE);
    FrameClient local = new FrameClient(simulation, followers.getFirst()).authenticateOperator();
    FrameClient remote = new FrameClient(simulation, getLeader(FRANKFURT)).authenticateOperator();
    Predicate<FrameClient> showsSilence =
        client ->
            !client
                .makeCall(Calls.getMembership())
                .getMembership()
                .getClusters(SAO_PAULO)
                .getMembersList()
                .getLast()
                .getResponsive();
    SignedCommand removal =
        SignedCommand.createUnsigned(
            new Command(
                new Scope.RegionScope(SAO_PAULO),
                1,
                List.of(new MemberOperation.RemoveMember(leaving.getName(), false))));

    for (int count = 0; count < 3; count++) {
      assertThat(showsSilence.test(local) || showsSilence.test(remote)).as("silence").isFalse();
      assertThat(local.getErrorCode(Calls.submitCommand(removal, true)))
          .as("second removal")
          .isEqualTo(ErrorCode.CATCHING_UP);
      simulation.runFor(Duration.ofSeconds(1));
    }
    interceptor.clearRule();
    runUntil("the release", () -> showsSilence.test(local));
    assertThat(local.makeCall(Calls.submitCommand(removal, true)).hasAcknowledgement()).isTrue();
    leaving.wipeDisk();
  }

  @ParameterizedTest
  @CsvSource({"0,ACTIVE", "1,PENDING"})
  void pendingRegionAcceptsNoUndatedProof(int undatedCount, ClusterStatus expected) {
    startQuietNetwork(4);
    var _ = simulation.getOperator().addRegion("nairobi", 4);
    for (SimulatedReplica member : simulation.getReplicas(1).subList(0, undatedCount)) {
      member.setHooks(
          new ServerHooks() {
            @Override
            public Environment decorateEnvironment(
                Environment environment, ReplicaStorage storage) {
              return environment.withNetwork(
                  new InterceptedNetwork(
                      environment.network(),
                      (peer, topic, message) ->
                          environment
                              .network()
                              .send(
                                  peer,
                                  topic,
                                  topic == Topic.READINESS
                                      ? removeTimestamps(message, storage)
                                      : message)));
            }
          });
      restartReplica(member);
    }
    simulation.runFor(LONG_OUTAGE);

    assertThat(simulation.getNewestLedger().getClusters().get(1).getStatus()).isEqualTo(expected);
  }

  @Test
  void anotherRegionDoesNotReleaseAVoter() {
    startQuietNetwork(4, 4, 4);
    SimulatedReplica leaving = getLeader(SAO_PAULO);
    createGaps(listFollowers(SAO_PAULO));
    waitUntilVoting(replaceMember(leaving));

    for (int count = 0; count < 5; count++) {
      simulation.runFor(Duration.ofSeconds(1));
      assertThat(readRemoval(leaving, FRANKFURT).state()).as("progress").isEqualTo(State.WAITING);
    }
  }

  @Test
  void voterThatWasAdmittedAgainHandsOverAgain() {
    startQuietNetwork(4, 4, 5);
    SimulatedReplica leaving = listFollowers(SAO_PAULO).getFirst();
    removeVoter(leaving);
    var _ =
        simulation
            .getOperator()
            .submit(
                new Scope.RegionScope(SAO_PAULO),
                List.of(new MemberOperation.AddMember(leaving.getMember())));
    waitUntilVoting(leaving);
    waitUntilListedAsComplete(leaving);
    createGaps(simulation.getVoters(SAO_PAULO).stream().filter(voter -> voter != leaving).toList());

    waitUntilVoting(replaceMember(leaving));
    simulation.runFor(TIME_TO_VOTE);

    assertThat(canBeSwitchedOff(leaving)).as("canBeSwitchedOff").isFalse();
    interceptor.clearRule();
    switchOff(leaving);
  }

  @Test
  void confirmationsAtDifferentTimesAreNoHandover() {
    startQuietNetwork(5);
    List<SimulatedReplica> followers = listFollowers(FRANKFURT);
    SimulatedReplica leaving = followers.getLast();
    var _ = simulation.getOperator().removeMember(leaving, false);

    for (SimulatedReplica confirming : followers.subList(0, 2)) {
      allowConfirmations(confirming::equals);
      allowConfirmations(_ -> false);
    }

    assertThat(canBeSwitchedOff(leaving)).as("canBeSwitchedOff").isFalse();
    interceptor.clearRule();
    switchOff(leaving);
  }

  @ParameterizedTest
  @CsvSource({"false,0", "false,100", "false,500", "true,0", "true,100", "true,500"})
  void voterThatCrashesJustAfterItsReleaseIsReleasedAgain(boolean losesPower, int delayMillis) {
    startNetwork(4);
    SimulatedReplica leaving = listFollowers(FRANKFURT).getFirst();
    var _ = replaceMember(leaving);
    runUntil(
        "the report of its erased keys",
        () ->
            simulation.getNewestLedger().findMember(FRANKFURT, leaving.getMember().identityKey())
                == null);
    simulation.runFor(Duration.ofMillis(delayMillis));

    if (losesPower) {
      leaving.losePower();
    } else {
      leaving.kill();
    }
    simulation.runFor(LONG_OUTAGE);
    leaving.start();
    allowConfirmations(_ -> false);

    assertThat(canBeSwitchedOff(leaving)).as("canBeSwitchedOff").isFalse();
    interceptor.clearRule();
    switchOff(leaving);
  }

  @Test
  void replicaOfARetiredRegionRepeatsItsHandoverAfterARestart() {
    startQuietNetwork(4, 4, 4);
    SimulatedReplica leaving = getLeader(SINGAPORE);
    var _ = simulation.getOperator().retireRegion(SINGAPORE, FRANKFURT);
    runUntil("the handover", () -> canBeSwitchedOff(leaving));
    simulation.runFor(LONG_OUTAGE);

    restartReplica(leaving);
    allowConfirmations(_ -> false);

    assertThat(canBeSwitchedOff(leaving)).isFalse();
    interceptor.clearRule();
    switchOff(leaving);
  }

  @ParameterizedTest
  @ValueSource(ints = {Rules.V1, Rules.V2})
  void atMostOneOfTheLearnersThatFellBehindIsPromoted(int rulesVersion) {
    genesisRulesVersion = rulesVersion;
    startQuietNetwork(4);
    List<SimulatedReplica> learners =
        simulation.getVoters(FRANKFURT).stream().map(this::replaceMember).toList();
    learners.forEach(learner -> learner.setApiReachable(false));
    learners.forEach(this::waitUntilListedAsComplete);

    restartWithGaps(learners);
    learners.forEach(learner -> learner.setApiReachable(true));
    simulation.runFor(LONG_OUTAGE);

    assertThat(simulation.getVoters(FRANKFURT).stream().filter(learners::contains).count())
        .as("promoted learners")
        .isLessThanOrEqualTo(1);
    saveTransfer(FRANKFURT);
    blockedBackfill.cancel();
    learners.forEach(this::waitUntilVoting);
    simulation.finish(TIMEOUT);
  }

  @Test
  void learnerIsNotPromotedBeforeItsRetractionHasExecuted() {
    startQuietNetwork(4);
    simulation.runFor(LONG_OUTAGE);
    blockedBackfill = simulation.getBackfillFaults().dropResponses(_ -> true);
    List<SimulatedReplica> learners =
        listFollowers(FRANKFURT).stream().limit(2).map(this::replaceMember).toList();
    learners.forEach(learner -> learner.setApiReachable(false));
    runUntil(
        "decisions that list both learners as incomplete",
        () -> simulation.getNewestLedger().getClusters().get(FRANKFURT).getDecisions().size() == 2);
    assertThat(learners).noneMatch(this::isListedAsComplete);
    blockedBackfill.cancel();
    learners.forEach(this::waitUntilListedAsComplete);
    AtomicBoolean losesCommands = new AtomicBoolean(true);
    // Either retraction would withdraw both decisions.
    for (SimulatedReplica learner : learners) {
      liars.put(
          learner,
          (environment, _) ->
              new InterceptedNetwork(
                  environment.network(),
                  (peer, topic, message) -> {
                    if (topic != Topic.CONTROL_RECORDS
                        || !losesCommands.get()
                        || ByteReader.decode(message, ControlMessage::decode)
                            .commands()
                            .isEmpty()) {
                      environment.network().send(peer, topic, message);
                    }
                  }));
    }

    restartWithGaps(learners);
    learners.getFirst().setApiReachable(true);
    simulation.runFor(TIME_TO_VOTE);
    losesCommands.set(false);
    learners.getLast().setApiReachable(true);
    simulation.runFor(LONG_OUTAGE);

    assertThat(simulation.getVoters(FRANKFURT).stream().filter(learners::contains))
        .as("promoted learners")
        .hasSize(1);
    blockedBackfill.cancel();
    learners.forEach(this::waitUntilVoting);
    simulation.finish(TIMEOUT);
  }

  @Test
  void historySurvivesTheRetirementOfItsLastRegionThroughTheSdk() {
    startQuietNetwork(4, 4, 4);
    List<SimulatedReplica> remaining = simulation.getReplicas(SAO_PAULO);
    restartWithGaps(remaining);
    var _ = simulation.getOperator().retireRegion(SINGAPORE, FRANKFURT);
    var _ = simulation.getOperator().retireRegion(FRANKFURT, SAO_PAULO);
    simulation.runFor(LONG_OUTAGE);

    assertThat(simulation.getNewestLedger().getTopology().clusterIds())
        .as("regions")
        .containsExactly(FRANKFURT, SAO_PAULO);
    // The check of the history holds the call, which so never reaches that of the successor's IDs.
    assertThat(simulation.getLog().formatRecentLines()).doesNotContain("still fetching");

    blockedBackfill.cancel();
    remaining.forEach(this::waitUntilComplete);
    runUntil(
        "the retirement",
        () -> simulation.getNewestLedger().getTopology().clusterIds().size() == 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void backfillFetchesFromARetiredRegion(boolean restartsAll) {
    List<SimulatedReplica> remaining = retireRegionsWithTheHistory();
    SimulatedReplica retired = simulation.getReplicas(FRANKFURT).getFirst();
    if (restartsAll) {
      remaining.forEach(this::restartReplica);
      simulation.getReplicas(FRANKFURT).forEach(this::restartReplica);
    }
    assertThat(canBeSwitchedOff(retired)).isFalse();

    blockedBackfill.cancel();

    remaining.forEach(this::waitUntilComplete);
    switchOff(retired);
  }

  @Test
  void backfillFromARetiredRegionContinuesWithoutTheNodesOfEarlierResponses() {
    List<SimulatedReplica> remaining = retireRegionsWithTheHistory();
    Map<SimulatedReplica, Integer> syncedSizes = new HashMap<>();
    for (SimulatedReplica replica : remaining) {
      syncedSizes.put(replica, replica.getDisk().getFileSize("entries/nodes"));
    }
    long middlePosition = getSyncStatus(remaining.getFirst()).missingEntryCount() / 2;
    interceptor.setRule(
        transmission -> {
          if (!(transmission.getMessage() instanceof SyncRequest.GetEntries request)
              || request.range().end() > middlePosition) {
            transmission.deliver();
          }
        });
    blockedBackfill.cancel();
    for (SimulatedReplica replica : remaining) {
      runUntil("half the gap", () -> getSyncStatus(replica).missingEntryCount() <= middlePosition);
    }

    // A power loss keeps the fetched segments, and drops the nodes of their proofs.
    for (SimulatedReplica replica : remaining) {
      replica.kill();
      try (DiskFile nodes =
          replica.getDisk().getRoot().openSubdirectory("entries").openForWriting("nodes")) {
        nodes.truncate(syncedSizes.get(replica));
      }
    }
    interceptor.clearRule();
    remaining.forEach(SimulatedReplica::start);

    remaining.forEach(this::waitUntilComplete);
  }

  @Test
  void backfillRejectsFalseEntriesOfARetiredRegion() {
    SimulatedReplica replica = retireRegionsWithTheHistory().getFirst();
    long expectedCount = getSyncStatus(replica).missingEntryCount();
    interceptor.setRule(
        transmission ->
            transmission.deliverInstead(
                transmission.getMessage() instanceof SyncResponse.Entries response
                    ? new SyncResponse.Entries(
                        Collections.nCopies(response.entries().size(), new byte[] {1}),
                        response.proof())
                    : transmission.getMessage()));

    blockedBackfill.cancel();
    simulation.runFor(LONG_OUTAGE);

    assertThat(getEventCount("sync_response_invalid")).isPositive();
    assertThat(getSyncStatus(replica).missingEntryCount()).isEqualTo(expectedCount);
  }

  @Test
  void replicaWithoutAResponsivePeerFetchesFromARetiredRegion() {
    List<SimulatedReplica> remaining = retireRegionsWithTheHistory();
    remaining.forEach(SimulatedReplica::kill);
    blockedBackfill.cancel();

    remaining.getFirst().start();

    waitUntilComplete(remaining.getFirst());
  }

  @Test
  void delayedReportDoesNotActivateAPendingRegionThatFellBehind() {
    startQuietNetwork(4);
    var _ = simulation.getOperator().addRegion("nairobi", 4);
    List<SimulatedReplica> members = simulation.getReplicas(1);
    List<Runnable> delayedReports = withholdReadyReports(members.getFirst());
    members.subList(1, 4).forEach(SimulatedReplica::kill);
    simulation.runFor(LONG_OUTAGE);

    List.copyOf(delayedReports).forEach(Runnable::run);
    simulation.runFor(TIME_TO_VOTE);

    assertThat(simulation.getNewestLedger().getClusters().get(1).getStatus())
        .isEqualTo(ClusterStatus.PENDING);
  }

  @Test
  void lastReportOfALiarActivatesARegionOnlyWhileItsQuorumResponds() {
    startQuietNetwork(4);
    var _ = simulation.getOperator().addRegion("nairobi", 4);
    List<SimulatedReplica> members = simulation.getReplicas(1);
    SimulatedReplica liar = members.getFirst();
    var _ = withholdReadyReports(liar);
    members.subList(2, 4).forEach(SimulatedReplica::kill);
    simulation.runFor(LONG_OUTAGE);
    long suspicionCount = getEventCount("leader_suspected");

    assertThat(submitFreshReadyReport(liar)).isEqualTo(ClusterStatus.PENDING);
    assertThat(getEventCount("leader_suspected")).isEqualTo(suspicionCount);

    members.subList(2, 4).forEach(SimulatedReplica::start);
    simulation.runFor(LONG_OUTAGE);
    assertThat(submitFreshReadyReport(liar)).isEqualTo(ClusterStatus.ACTIVE);
  }

  @Test
  void lastReportThatHalfOfTheVotersCannotCheckCostsOneView() {
    startQuietNetwork(4);
    var _ = simulation.getOperator().addRegion("nairobi", 4);
    SimulatedReplica member = simulation.getReplicas(1).getFirst();
    var _ = withholdReadyReports(member);
    List<Host> cutOffHosts =
        listFollowers(0).subList(1, 3).stream().map(SimulatedReplica::getHost).toList();
    var partition =
        simulation
            .getLinks()
            .cutLinks((from, to) -> from.region().equals("nairobi") && cutOffHosts.contains(to));
    simulation.runFor(Duration.ofSeconds(3));
    long viewChangeCount = getEventCount("view_changed");

    assertThat(submitFreshReadyReport(member)).isEqualTo(ClusterStatus.PENDING);

    assertThat(getEventCount("view_changed") - viewChangeCount).as("of 4 voters").isEqualTo(4);
    partition.cancel();
    simulation.runFor(Duration.ofSeconds(20));
    assertThat(submitFreshReadyReport(member)).isEqualTo(ClusterStatus.ACTIVE);
  }

  @ParameterizedTest
  @CsvSource({"4, 2", "7, 3"})
  void lastReportsOfTwoMembersInOneBatchActivateNoRegionWithoutAQuorum(
      int memberCount, int killedCount) {
    startQuietNetwork(4);
    var _ = simulation.getOperator().addRegion("nairobi", memberCount);
    List<SimulatedReplica> members = simulation.getReplicas(1);
    var _ = withholdReadyReports(members.get(0), members.get(1));
    members.subList(2, 2 + killedCount).forEach(SimulatedReplica::kill);
    simulation.runFor(Duration.ofSeconds(3));

    assertThat(submitFreshReadyReport(members.get(0), members.get(1)))
        .isEqualTo(ClusterStatus.PENDING);
  }

  private EncodedCommand signReadyReport(SimulatedReplica member) {
    var identityKey = member.getMember().identityKey();
    Command report =
        new Command(
            new Scope.ReplicaScope(1, identityKey),
            simulation.getNewestLedger().findMember(1, identityKey).getNextSequence(),
            List.of(new ReplicaOperation.ReportReady()));
    SigningContext signing =
        new SigningContext(FastSignatureScheme.INSTANCE, simulation.getGenesis().getNetworkId());
    PrivateKey key = simulation.getKeys().getIdentityKey(member.getName());
    return SignedCommand.createSigned(signing, report, List.of(key)).toEncodedCommand();
  }

  /** Returns the status of the members' cluster afterwards. */
  private ClusterStatus submitFreshReadyReport(SimulatedReplica... members) {
    ControlMessage message =
        new ControlMessage(
            Stream.of(members).map(this::signReadyReport).toList(), List.of(), List.of());
    for (SimulatedReplica voter : simulation.getReplicas(0)) {
      unfilteredNetwork.send(
          voter.getMember().identityKey(), Topic.CONTROL_RECORDS, message.toBytes());
    }
    simulation.runFor(TIME_TO_VOTE);
    return simulation.getNewestLedger().getClusters().get(1).getStatus();
  }

  @ParameterizedTest
  @CsvSource({"0,1", "1,2", "1,3"})
  void pendingRegionBecomesActiveWhileRegionsHaveFastClocks(int firstClusterId, int endClusterId) {
    startQuietNetwork(4, 4, 4);
    simulation.getBanks().stopTraffic();
    for (int clusterId = firstClusterId; clusterId < endClusterId; clusterId++) {
      simulation
          .getReplicas(clusterId)
          .forEach(voter -> voter.setClockOffsetMillis(Duration.ofHours(1).toMillis()));
    }

    var _ = simulation.getOperator().addRegion("nairobi", 4);

    simulation.getReplicas(3).forEach(this::waitUntilVoting);
  }

  @Test
  void pendingRegionWaitsForReplicasThatFellBehind() {
    startQuietNetwork(4);
    var addition = simulation.getOperator().addRegion("nairobi", 4);
    List<SimulatedReplica> members = simulation.getReplicas(1);
    members.getFirst().setApiReachable(false);
    simulation.await("the addition", addition, TIMEOUT);
    members.forEach(this::waitUntilListedAsComplete);

    restartWithGaps(members.subList(0, 3));
    members.getFirst().setApiReachable(true);
    simulation.runFor(LONG_OUTAGE);

    assertThat(simulation.getNewestLedger().getClusters().get(1).getStatus())
        .as("status")
        .isEqualTo(ClusterStatus.PENDING);
    assertThat(isListedAsComplete(members.getFirst())).as("listed as complete").isFalse();
    blockedBackfill.cancel();
    members.forEach(this::waitUntilVoting);
  }

  @Test
  void pendingRegionWaitsForAReadyReplicaThatHasYetToInstallASnapshot() {
    startQuietNetwork(4);
    var addition = simulation.getOperator().addRegion("nairobi", 4);
    SimulatedReplica member = simulation.getReplicas(1).getFirst();
    member.setApiReachable(false);
    simulation.await("the addition", addition, TIMEOUT);
    simulation.runFor(LONG_OUTAGE);

    restartWithGaps(List.of(member));
    var _ =
        simulation
            .getLinks()
            .cutLinks(
                (from, to) -> to.equals(member.getHost()) && !from.region().equals("nairobi"));
    member.setApiReachable(true);
    simulation.runFor(LONG_OUTAGE);

    assertThat(simulation.getNewestLedger().getClusters().get(1).getStatus())
        .as("status")
        .isEqualTo(ClusterStatus.PENDING);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void damagedProofEndsCompletenessUntilItIsFetchedAgain(boolean restarts) {
    startQuietNetwork(4);
    for (int count = 0; count < 2; count++) {
      waitUntilVoting(addMember(FRANKFURT));
    }
    simulation.runFor(LONG_OUTAGE);
    SimulatedReplica voter = simulation.getReplicas(FRANKFURT).getFirst();
    blockedBackfill = simulation.getBackfillFaults().dropResponses(_ -> true);

    voter.getDisk().flipBit("configurations/proofs", 100, 0);
    if (restarts) {
      restartReplica(voter);
    }
    simulation.runFor(restarts ? Duration.ofSeconds(1) : TIME_TO_VOTE);

    assertThat(getSyncStatus(voter).historyComplete()).as("historyComplete").isFalse();
    blockedBackfill.cancel();
    waitUntilComplete(voter);
    assertThat(voter.getStorage().proofs().read(FRANKFURT, 0, 2)).hasSize(2);
  }

  /** Returns the replicas of the remaining region, whose backfill is blocked. */
  private List<SimulatedReplica> retireRegionsWithTheHistory() {
    startQuietNetwork(4, 4, 4);
    List<SimulatedReplica> remaining = simulation.getReplicas(SAO_PAULO);
    remaining.forEach(SimulatedReplica::kill);
    // The gap spans several segments and a configuration proof.
    simulation.getBanks().startTraffic(20);
    waitUntilVoting(addMember(FRANKFURT));
    simulation.runFor(LONG_OUTAGE);
    blockedBackfill = simulation.getBackfillFaults().dropResponses(_ -> true);
    remaining.forEach(SimulatedReplica::start);
    simulation.getOperator().allowIncompleteHistory();
    for (int clusterId : List.of(SINGAPORE, FRANKFURT)) {
      var _ = simulation.getOperator().retireRegion(clusterId, SAO_PAULO);
    }
    runUntil(
        "the retirements",
        () -> simulation.getNewestLedger().getTopology().clusterIds().size() == 1);
    simulation.getReplicas(SINGAPORE).forEach(SimulatedReplica::kill);
    simulation.runFor(LONG_OUTAGE);
    return remaining;
  }

  private void startQuietNetwork(int... voterCounts) {
    startNetwork(voterCounts);
    simulation.getBanks().startTraffic(2);
  }

  private byte[] removeTimestamps(byte[] message, ReplicaStorage storage) {
    SigningContext signing =
        new SigningContext(FastSignatureScheme.INSTANCE, simulation.getGenesis().getNetworkId());
    List<ReadinessProof> proofs = new ArrayList<>();
    for (ReadinessProof proof : ByteReader.decode(message, ReadinessProof::decodeList)) {
      PrivateKey key = storage.epochKeys().findPrivateKey(proof.signingKey());
      proofs.add(
          new ReadinessProof(
              proof.signingKey(),
              proof.member(),
              0,
              signing.sign(
                  key, Domain.READINESS, ReadinessProof.createSignedMessage(proof.member(), 0))));
    }
    Encodable undated = writer -> writer.writeList(proofs);
    return undated.toBytes();
  }

  /** Returns the tasks that send the reports, once the other members have reported. */
  private List<Runnable> withholdReadyReports(SimulatedReplica... members) {
    List<Runnable> delayedReports = new ArrayList<>();
    ServerHooks hooks =
        new ServerHooks() {
          @Override
          public Environment decorateEnvironment(Environment environment, ReplicaStorage storage) {
            Network network = environment.network();
            unfilteredNetwork = network;
            return environment.withNetwork(
                new InterceptedNetwork(
                    network,
                    (peer, topic, message) -> {
                      if (topic == Topic.CONTROL_RECORDS && reportsReady(message)) {
                        delayedReports.add(() -> network.send(peer, topic, message));
                      } else {
                        network.send(peer, topic, message);
                      }
                    }));
          }
        };
    for (SimulatedReplica member : members) {
      member.setHooks(hooks);
      restartReplica(member);
    }
    runUntil("the report", () -> !delayedReports.isEmpty());
    simulation.runFor(TIME_TO_VOTE);
    return delayedReports;
  }

  private static boolean reportsReady(byte[] message) {
    return ByteReader.decode(message, ControlMessage::decode).commands().stream()
        .flatMap(
            command -> SignedCommand.fromEncodedCommand(command).command().operations().stream())
        .anyMatch(ReplicaOperation.ReportReady.class::isInstance);
  }

  private void removeVoter(SimulatedReplica voter) {
    var _ = simulation.getOperator().removeMember(voter, false);
    runUntil("the handover", () -> canBeSwitchedOff(voter));
    simulation.runFor(TIME_TO_VOTE);
  }

  /** Runs for a while in which only the confirmations of some senders arrive. */
  private void allowConfirmations(Predicate<SimulatedReplica> isAllowed) {
    interceptor.setRule(
        transmission -> {
          if (!(transmission.getMessage() instanceof SyncResponse.Stored)
              || isAllowed.test(transmission.sender())) {
            transmission.deliver();
          }
        });
    simulation.runFor(TIME_TO_VOTE);
  }

  private void restartWithGaps(List<SimulatedReplica> replicas) {
    replicas.forEach(SimulatedReplica::kill);
    simulation.runFor(LONG_OUTAGE);
    blockedBackfill = simulation.getBackfillFaults().dropResponses(_ -> true);
    replicas.forEach(SimulatedReplica::start);
  }

  private void waitUntilListedAsComplete(SimulatedReplica replica) {
    runUntil(replica.getName() + " is listed as complete", () -> isListedAsComplete(replica));
  }

  private boolean isListedAsComplete(SimulatedReplica replica) {
    MemberState member =
        simulation
            .getNewestLedger()
            .findMember(replica.getClusterId(), replica.getMember().identityKey());
    return member != null && member.isComplete();
  }

  private ChangeProgress readRemoval(SimulatedReplica voter, int viaClusterId) {
    MemberOperation removal = new MemberOperation.RemoveMember(voter.getName(), false);
    return simulation.await(
        "the progress",
        simulation.getOperator().readProgress(voter.getClusterId(), removal, viaClusterId),
        TIMEOUT);
  }

  private static boolean canBeSwitchedOff(SimulatedReplica replica) {
    return replica.getReplica().getStatus().membership().canBeSwitchedOff();
  }
}
