package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Outcome;
import io.kestrel.core.pool.PendingRequest;
import io.kestrel.core.runtime.Topic;
import io.kestrel.core.sync.message.SyncResponse;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.transfer.Request;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.testkit.disk.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The quorum needs voters that have installed a snapshot, and whose backfill does not end. */
class ReturningVoterTest extends MembershipScenario {
  private static final int BANK_ID = SimulatedBanks.getFirstBankId(FRANKFURT);

  @ParameterizedTest
  @CsvSource({"4, 1", "4, 100", "7, 1", "7, 100"})
  void quorumCommitsUnderEveryLeaderWhileVotersHaveAnIndexGap(int voterCount, int checkCostFactor) {
    startNetwork(voterCount);
    simulation.setCheckCostFactor(checkCostFactor);
    int faultTolerance = voterCount / 3;
    List<SimulatedReplica> followers = listFollowers(FRANKFURT);
    List<SimulatedReplica> returning = followers.subList(0, faultTolerance);
    returning.forEach(SimulatedReplica::kill);
    var original = saveTransfer(FRANKFURT);
    simulation.runFor(LONG_OUTAGE);
    simulation.getBanks().stopTraffic();
    var backfillFault = simulation.getBackfillFaults().dropResponses(_ -> true);

    followers.subList(faultTolerance, 2 * faultTolerance).forEach(SimulatedReplica::kill);
    returning.forEach(SimulatedReplica::start);
    returning.forEach(this::waitUntilVoting);

    for (int count = 0; count < voterCount; count++) {
      assertThat(measureTimeToReceipt(FRANKFURT)).isLessThan(Duration.ofSeconds(3));
      assertRetryKeepsPosition(original);
      simulation.runFor(Duration.ofSeconds(4));
      SimulatedReplica leader = getLeader(FRANKFURT);
      restartReplica(leader);
      waitUntilVoting(leader);
    }
    assertThat(returning).noneMatch(voter -> getSyncStatus(voter).historyComplete());
    backfillFault.cancel();
    simulation.finish(TIMEOUT);
  }

  @Test
  void quorumAcceptsWritesWhileTwoOfItsThreeVotersHaveAnIndexGap() {
    startNetwork(4);
    List<SimulatedReplica> followers = listFollowers(FRANKFURT);
    simulation.getBackfillFaults().dropResponses(_ -> true);
    for (SimulatedReplica returning : followers.subList(0, 2)) {
      returning.kill();
      simulation.runFor(LONG_OUTAGE.multipliedBy(2));
      returning.start();
      waitUntilVoting(returning);
    }
    simulation.getBanks().stopTraffic();
    followers.getLast().kill();
    simulation.runFor(Duration.ofSeconds(10));

    Outcome outcome = simulation.await("an outcome", simulation.getBanks().submitNew(0), TIMEOUT);

    assertThat(outcome).isInstanceOf(Outcome.Saved.class);
  }

  @Test
  void quorumAcceptsWritesWhileTwoOfItsThreeVotersHaveOverlappingGaps() {
    assertWriteIsSavedWithOverlappingGaps(
        () ->
            interceptor.setRule(
                SyncInterceptor.dropOldEntries(SyncInterceptor.Transmission::deliver)));
  }

  @Test
  @ExpectedToFail(
      value = "only f running voters have the IDs of the shared gap",
      withExceptions = AssertionError.class)
  void quorumAcceptsWritesWhileTwoOfItsThreeVotersHaveOverlappingGapsAndGetNoEntries() {
    assertWriteIsSavedWithOverlappingGaps(() -> interceptor.blockBackfill());
  }

  private void assertWriteIsSavedWithOverlappingGaps(Runnable backfillFault) {
    startNetwork(4);
    List<SimulatedReplica> followers = listFollowers(FRANKFURT);
    List<SimulatedDisk> oldDisks = followers.stream().map(voter -> voter.getDisk().copy()).toList();
    simulation.runFor(LONG_OUTAGE);
    backfillFault.run();
    for (int index = 0; index < 2; index++) {
      followers.get(index).restartOnDisk(oldDisks.get(index));
      waitUntilVoting(followers.get(index));
    }
    followers.getLast().kill();
    simulation.runFor(Duration.ofSeconds(10));

    Outcome outcome =
        simulation.await("an outcome", simulation.getBanks().submitNew(BANK_ID), TIMEOUT);

    assertThat(outcome).isInstanceOf(Outcome.Saved.class);
    assertThat(followers.subList(0, 2))
        .allMatch(voter -> getSyncStatus(voter).unindexedEntryCount() > 0);
  }

  @Test
  void gapThatOverlapsTwoDisjointGapsDelaysNoOtherRegion() {
    startNetwork(7, 4);
    List<SimulatedReplica> followers = listFollowers(FRANKFURT);
    followers.get(2).kill();
    createIndexGap(followers.get(0));
    createIndexGap(followers.get(1));
    startWithIndexGap(followers.get(2));
    killAfterTraffic(followers.subList(3, 5));

    var _ = simulation.getBanks().submitNew(BANK_ID);

    assertOtherRegionCommits();
  }

  @Test
  void retriesFromTwoDisjointGapsDelayNoOtherRegion() {
    startNetwork(4, 4);
    List<SimulatedReplica> followers = listFollowers(FRANKFURT);
    List<Transfer> transfers =
        List.of(
            createIndexGap(followers.get(0)),
            createIndexGap(followers.get(1)),
            simulation.getBanks().createTransfer(BANK_ID));
    killAfterTraffic(followers.subList(2, 3));

    // The client packs transfers into one request only while earlier requests are in flight.
    for (int count = 0; count < 20; count++) {
      var _ = simulation.getBanks().submitNew(BANK_ID);
    }
    for (Transfer transfer : transfers) {
      var _ = simulation.getBanks().submit(BANK_ID, transfer);
    }

    assertOtherRegionCommits();
  }

  @Test
  void transferThatNoQuorumCanCheckStopsNoOtherRegionAndEndsWithAnOutcome() {
    startNetwork(4, 4);
    List<SimulatedReplica> followers = listFollowers(FRANKFURT);
    createIndexGap(followers.get(0));
    createIndexGap(followers.get(1));

    followers.getLast().kill();
    Transfer transfer = simulation.getBanks().createTransfer(BANK_ID);
    simulation.getBanks().recordSigned(transfer);
    var bank = simulation.getBanks().getClient(BANK_ID);
    var call = bank.submit(transfer);
    simulation.runFor(Duration.ofSeconds(3));

    assertOtherRegionCommits();
    followers.getLast().start();
    Outcome outcome = simulation.await("the outcome", call, TIMEOUT);
    assertThat(outcome).isInstanceOfAny(Outcome.Saved.class, Outcome.Refused.class);
    assertThat(
            simulation
                .await("a look-up", bank.findTransfer(transfer.id()), TIMEOUT)
                .value()
                .isPresent())
        .isEqualTo(outcome instanceof Outcome.Saved);
  }

  @Test
  void leaderWithAGapKeepsOrderingWhileNoQuorumCanCheckAnAdmittedRequest() {
    startNetwork(4, 4);
    List<SimulatedReplica> followers = listFollowers(FRANKFURT);
    createIndexGap(followers.get(0));
    createIndexGap(followers.get(1));

    // A request that is submitted after the kill may go to the killed voter, and is never admitted.
    simulation.getBanks().stopTraffic();
    runUntil("no open submission", () -> simulation.getBanks().getOpenSubmissionCount() == 0);
    var outcome = simulation.getBanks().submitNew(BANK_ID);
    var leader = Objects.requireNonNull(simulation.findLeader(FRANKFURT)).getReplica();
    while (leader.getStatus().queueDepths().getOrDefault("pool_requests", 0L) == 0) {
      assertThat(outcome).isNotDone();
      simulation.runFor(Duration.ofNanos(100_000));
    }
    followers.getLast().kill();
    simulation.getBanks().startTraffic(CALLS_PER_SECOND);
    runUntil(
        "the leader is replaced",
        () -> followers.stream().anyMatch(voter -> voter.equals(simulation.findLeader(FRANKFURT))));
    simulation.runFor(Duration.ofMillis(500));

    assertOtherRegionCommits();
    assertThat(outcome).isNotDone();
    followers.getLast().start();
    assertThat(simulation.await("the outcome", outcome, TIMEOUT)).isInstanceOf(Outcome.Saved.class);
  }

  @Test
  void votersReplaceTheLeaderAndSaveAnAdmittedRequestAfterAKillUnderTraffic()
      throws ReflectiveOperationException {
    startNetwork(4, 4);
    List<SimulatedReplica> followers = listFollowers(FRANKFURT);
    createIndexGap(followers.get(0));
    createIndexGap(followers.get(1));

    Transfer transfer = simulation.getBanks().createTransfer(BANK_ID);
    var outcome = simulation.getBanks().submit(BANK_ID, transfer);
    while (!isPooled(getLeader(FRANKFURT), transfer)) {
      assertThat(outcome).isNotDone();
      simulation.runFor(Duration.ofNanos(100_000));
    }
    followers.getLast().kill();
    runUntil(
        "the leader is replaced",
        () -> followers.stream().anyMatch(voter -> voter.equals(simulation.findLeader(FRANKFURT))));
    simulation.runFor(Duration.ofMillis(500));

    assertOtherRegionCommits();
    assertThat(outcome).isNotDone();
    followers.getLast().start();
    assertThat(simulation.await("the outcome", outcome, TIMEOUT)).isInstanceOf(Outcome.Saved.class);
  }

  private static boolean isPooled(SimulatedReplica voter, Transfer transfer)
      throws ReflectiveOperationException {
    Object table =
        ReviewScenario.readField(
            voter.getReplica(), "ordering", "ownChain", "requests", "table", "requests");
    for (Object pending : ((Map<?, ?>) table).values()) {
      Request request = ((PendingRequest) pending).request;
      if (IntStream.range(0, request.getTransferCount())
          .anyMatch(index -> request.getTransfer(index).id().equals(transfer.id()))) {
        return true;
      }
    }
    return false;
  }

  @Test
  void leaderWithAGapKeepsOrderingAfterAVoterIsKilledUnderTraffic() {
    startNetwork(4, 4);
    List<SimulatedReplica> followers = listFollowers(FRANKFURT);
    createIndexGap(followers.get(0));
    createIndexGap(followers.get(1));

    followers.getLast().kill();
    Transfer transfer = simulation.getBanks().createTransfer(BANK_ID);
    var outcome = simulation.getBanks().submit(BANK_ID, transfer);
    getLeader(FRANKFURT).getReplica().handOverLeadership();
    runUntil(
        "the leader is replaced",
        () -> followers.stream().anyMatch(voter -> voter.equals(simulation.findLeader(FRANKFURT))));
    simulation.runFor(Duration.ofMillis(500));

    assertOtherRegionCommits();
    assertThat(simulation.findLeader(FRANKFURT)).isIn(followers.subList(0, 2));
    assertThat(outcome.getNow(null) instanceof Outcome.Saved).as("saved unchecked").isFalse();
    followers.getLast().start();
    waitUntilVoting(followers.getLast());
    saveTransfer(FRANKFURT);
    assertThat(
            simulation.await("the retry", simulation.getBanks().submit(BANK_ID, transfer), TIMEOUT))
        .isInstanceOf(Outcome.Saved.class);
  }

  @Test
  void voterThatWithholdsAttestationsFromTwoVotersWithGapsDelaysNoOtherRegion() {
    withholdAttestationsFromTwoVotersWithGaps(
        () ->
            interceptor.setRule(
                SyncInterceptor.dropOldEntries(SyncInterceptor.Transmission::deliver)));

    assertOtherRegionCommits();
  }

  @Test
  void voterThatWithholdsAttestationsFromTwoVotersThatGetNoEntriesDelaysNoOtherRegion() {
    withholdAttestationsFromTwoVotersWithGaps(() -> interceptor.blockBackfill());

    assertOtherRegionCommits();
  }

  @Test
  @ExpectedToFail(
      value = "voters count attesters by their announcements, and not by their attestations",
      withExceptions = AssertionError.class)
  void voterThatWithholdsAttestationsFromTwoVotersWithoutFiltersDelaysNoOtherRegion() {
    withholdAttestationsFromTwoVotersWithGaps(() -> interceptor.blockBackfillAndRuns());

    assertOtherRegionCommits();
  }

  @Test
  @ExpectedToFail(
      value = "a voter without the filters needs the attestations of f + 1 voters that have them",
      withExceptions = AssertionError.class)
  void quorumAcceptsWritesWhileTwoOfItsThreeVotersLackTheFilters() {
    startNetwork(4);
    List<SimulatedReplica> followers = listFollowers(FRANKFURT);
    createIndexGap(followers.get(0));
    createIndexGap(followers.get(1));
    killAfterTraffic(followers.subList(2, 3));

    Outcome outcome =
        simulation.await("an outcome", simulation.getBanks().submitNew(BANK_ID), TIMEOUT);

    assertThat(outcome).isInstanceOf(Outcome.Saved.class);
  }

  private void withholdAttestationsFromTwoVotersWithGaps(Runnable backfillFault) {
    startNetwork(4, 4);
    List<SimulatedReplica> followers = listFollowers(FRANKFURT);
    AtomicBoolean isWithholding = new AtomicBoolean();
    liars.put(
        followers.getLast(),
        (environment, _) ->
            new InterceptedNetwork(
                environment.network(),
                (peer, topic, message) -> {
                  if (!isWithholding.get()
                      || (topic != Topic.ATTESTATIONS && topic != Topic.AGREEMENT)) {
                    environment.network().send(peer, topic, message);
                  }
                }));
    restartReplica(followers.getLast());
    waitUntilVoting(followers.getLast());
    backfillFault.run();
    runOutage(followers.get(0));
    runOutage(followers.get(1));

    isWithholding.set(true);
    simulation.runFor(Duration.ofSeconds(10));
  }

  @Test
  void movedBankDelaysNoOtherBankWhileOneVoterHasItsIds() {
    startNetwork(4, 4, 4);
    List<SimulatedReplica> voters = simulation.getReplicas(SINGAPORE);
    PublicKey completeVoter = voters.getLast().getMember().identityKey();
    interceptor.setRule(
        transmission -> {
          if (!(transmission.getMessage() instanceof SyncResponse.Entries)
              || transmission.receiver().equals(completeVoter)) {
            transmission.deliver();
          }
        });
    voters.forEach(SimulatedReplica::losePower);
    simulation.runFor(LONG_OUTAGE.multipliedBy(2));
    voters.forEach(SimulatedReplica::start);
    saveTransfer(SINGAPORE);
    waitUntilComplete(voters.getLast());
    assertThat(voters.subList(0, 3))
        .allMatch(voter -> getSyncStatus(voter).unindexedEntryCount() > 0);
    simulation.getReplicas(SAO_PAULO).forEach(SimulatedReplica::destroy);
    simulation.await(
        "the retirement", simulation.getOperator().retireRegion(SAO_PAULO, SINGAPORE), TIMEOUT);
    long viewChangeCount = getEventCount("view_changed");

    simulation.runFor(Duration.ofSeconds(20));

    assertThat(getEventCount("view_changed")).isEqualTo(viewChangeCount);
    assertThat(measureTimeToReceipt(SINGAPORE)).isLessThan(Duration.ofSeconds(1));
    interceptor.clearRule();
    assertThat(measureTimeToReceipt(SAO_PAULO)).isLessThan(Duration.ofSeconds(60));
  }

  /** Returns a transfer whose ID is in the new gap of {@code voter}. */
  private Transfer createIndexGap(SimulatedReplica voter) {
    interceptor.blockBackfillAndRuns();
    return runOutage(voter);
  }

  private Transfer runOutage(SimulatedReplica voter) {
    voter.kill();
    Transfer missed = saveTransfer(FRANKFURT).getTransfer();
    simulation.runFor(LONG_OUTAGE);
    startWithIndexGap(voter);
    return missed;
  }

  private void startWithIndexGap(SimulatedReplica voter) {
    voter.start();
    waitUntilVoting(voter);
    assertThat(getSyncStatus(voter).unindexedEntryCount()).isPositive();
  }

  private void killAfterTraffic(List<SimulatedReplica> voters) {
    simulation.getBanks().stopTraffic();
    runUntil("no open submission", () -> simulation.getBanks().getOpenSubmissionCount() == 0);
    voters.forEach(SimulatedReplica::kill);
    simulation.runFor(Duration.ofSeconds(10));
  }

  /** With two regions, each receipt needs batches of both. */
  private void assertOtherRegionCommits() {
    long viewChangeCount = getEventCount("view_changed");
    for (int count = 0; count < 20; count++) {
      simulation.runFor(Duration.ofMillis(200));
      assertThat(measureTimeToReceipt(SINGAPORE)).isLessThan(Duration.ofSeconds(1));
    }
    assertThat(getEventCount("view_changed")).isEqualTo(viewChangeCount);
  }
}
