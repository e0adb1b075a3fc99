package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.client.Outcome;
import io.kestrel.core.execution.snapshot.Snapshot;
import io.kestrel.core.membership.MembershipStatus;
import io.kestrel.core.runtime.Topic;
import io.kestrel.core.store.SnapshotStore;
import io.kestrel.protocol.genesis.Rules;
import io.kestrel.protocol.genesis.SnapshotInterval;
import io.kestrel.protocol.runtime.Cancellable;
import io.kestrel.storage.disk.Directory;
import io.kestrel.testkit.disk.SimulatedDisk;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The last copies of an entry survive snapshot installs, removals and destroyed regions. */
class SavedDataTest extends MembershipScenario {
  private static final SnapshotInterval EVERY_ENTRY =
      new SnapshotInterval(1, Duration.ofDays(1).toMillis());

  /** More than the number of snapshots that a replica retains. */
  private static final int PRUNING_TRANSFER_COUNT = 12;

  @Test
  void snapshotsProveEarlierTermsUnderRulesVersion1() {
    genesisRulesVersion = Rules.V1;
    assertLockedCutSurvivesAChangeOfTerm();
  }

  @Test
  void coordinatorRestoresItsLastCutFromALockAfterAChangeOfTerm() {
    assertLockedCutSurvivesAChangeOfTerm();
  }

  private void assertLockedCutSurvivesAChangeOfTerm() {
    startWithSaoPauloBehindThePrunedLog();
    List<SimulatedReplica> frankfurt = simulation.getReplicas(FRANKFURT);
    // The cut is on its way to Singapore, and no later lock has synced its certificate.
    getLeader(FRANKFURT)
        .getReplica()
        .addChainListener(
            (_, _, payload) -> {
              if (!payload.requests().isEmpty()) {
                simulation
                    .getEvents()
                    .schedule(
                        Duration.ofMillis(2).toNanos(),
                        () -> frankfurt.forEach(SimulatedReplica::losePower));
              }
            });
    long position = simulation.getNewestLedger().getSize();
    CompletableFuture<Outcome> outcome =
        simulation.getBanks().submitNew(SimulatedBanks.getFirstBankId(FRANKFURT));
    runUntil("singapore executes the cut", () -> simulation.getNewestLedger().getSize() > position);
    simulation.runFor(Duration.ofSeconds(3));
    interceptor.blockBackfill();
    simulation.getReplicas(SAO_PAULO).forEach(SimulatedReplica::start);
    pruneLog(SINGAPORE);

    simulation.getReplicas(SINGAPORE).forEach(SimulatedReplica::destroy);
    interceptor.clearRule();
    for (SimulatedReplica replica : frankfurt) {
      replica.start();
      runUntil(
          replica.getName() + " installs a snapshot",
          () -> replica.getReplica().getLedger().getSize() > position + 1);
      replica.losePower();
    }
    frankfurt.forEach(SimulatedReplica::start);

    simulation.finish(TIMEOUT);
    assertThat(((Outcome.Saved) outcome.join()).receipt().getPosition()).isEqualTo(position);
  }

  @Test
  void downloadTurnsToAnOlderSnapshotWhenTheSignersOfTheNewestAreDestroyed() {
    startWithSaoPauloBehindThePrunedLog();
    var _ =
        simulation
            .getLinks()
            .cutLinks(
                (from, to) -> from.region().equals("singapore") && to.region().equals("frankfurt"));
    var _ = simulation.getBanks().submitNew(SimulatedBanks.getFirstBankId(FRANKFURT));
    simulation.runFor(Duration.ofSeconds(3));
    assertThat(getSyncStatus(getLeader(SINGAPORE)).snapshotSequence())
        .isGreaterThan(getSyncStatus(getLeader(FRANKFURT)).snapshotSequence());
    interceptor.setRule(
        transmission -> {
          if (!transmission.topic().isBulk()) {
            transmission.deliver();
          }
        });
    simulation.getReplicas(SAO_PAULO).forEach(SimulatedReplica::start);
    simulation.runFor(Duration.ofSeconds(8));

    simulation.getReplicas(SINGAPORE).forEach(SimulatedReplica::destroy);
    interceptor.clearRule();

    assertThat(measureTimeToReceipt(SAO_PAULO)).isLessThan(Duration.ofSeconds(30));
  }

  @Test
  void destroyedSourcesDoNotDelayABackfillThatWasLongBlocked() {
    startNetwork(7, 4, 4);
    simulation.getBanks().startTraffic(2);
    createGaps(simulation.getReplicas(SAO_PAULO));
    simulation.runFor(Duration.ofMinutes(5));

    simulation.getReplicas(FRANKFURT).forEach(SimulatedReplica::destroy);
    interceptor.clearRule();

    assertThat(
            runUntil(
                "sao-paulo is complete",
                () ->
                    simulation.getReplicas(SAO_PAULO).stream()
                        .allMatch(replica -> getSyncStatus(replica).historyComplete())))
        .isLessThan(Duration.ofSeconds(25));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 5})
  void backfillFindsTheSurvivorsAmongManyDestroyedSources(int responseDelaySeconds) {
    startNetwork(13, 13, 4, 4, 4);
    simulation.getBanks().startTraffic(2);
    List<SimulatedReplica> region = simulation.getReplicas(SAO_PAULO);
    createGaps(region);
    region.forEach(SimulatedReplica::kill);
    simulation.getReplicas(FRANKFURT).forEach(SimulatedReplica::destroy);
    simulation.getReplicas(SINGAPORE).forEach(SimulatedReplica::destroy);
    interceptor.clearRule();
    Duration responseDelay = Duration.ofSeconds(responseDelaySeconds);
    var _ = simulation.getBackfillFaults().delayResponses(_ -> true, responseDelay);

    // Each runs alone, so that it has no local source.
    for (SimulatedReplica replica : region) {
      replica.start();
      simulation.runFor(Duration.ofMillis(20));
      assertThat(getSyncStatus(replica).missingEntryCount()).isPositive();
      waitUntilComplete(replica);
      replica.kill();
    }
  }

  @Test
  void cutSurvivesOnDisksThatAreDetachedBeforeItsFirstExecution() {
    CompletableFuture<Outcome> outcome = certifyUnexecutedCut();
    List<Cancellable> faults =
        listFollowers(FRANKFURT).stream().map(SimulatedReplica::restartOnTemporaryDisk).toList();
    long position = simulation.getNewestLedger().getSize();
    runUntil("singapore executes the cut", () -> simulation.getNewestLedger().getSize() > position);

    faults.forEach(Cancellable::cancel);
    simulation.getReplicas().forEach(SimulatedReplica::start);

    simulation.finish(TIMEOUT);
    assertThat(((Outcome.Saved) outcome.join()).receipt().getPosition()).isEqualTo(position);
  }

  @Test
  void checkerRejectsACutWhoseDisksAreLostBeforeItsFirstExecution() {
    var _ = certifyUnexecutedCut();
    listFollowers(FRANKFURT).forEach(voter -> voter.restartOnDisk(new SimulatedDisk()));

    assertThatThrownBy(() -> simulation.runFor(Duration.ofSeconds(1)))
        .hasMessageContaining("is durable only in clusterIds=[1]");
  }

  @Test
  void checkerRejectsACutWhoseDetachedDisksReturnEmpty() {
    var _ = certifyUnexecutedCut();
    List<SimulatedReplica> followers = listFollowers(FRANKFURT);
    List<SimulatedDisk> disks = followers.stream().map(SimulatedReplica::getDisk).toList();
    List<Cancellable> faults =
        followers.stream().map(SimulatedReplica::restartOnTemporaryDisk).toList();
    long position = simulation.getNewestLedger().getSize();
    runUntil("singapore executes the cut", () -> simulation.getNewestLedger().getSize() > position);

    for (SimulatedDisk disk : disks) {
      Directory log = disk.getRoot().openSubdirectory("log");
      log.listFiles("").forEach(log::delete);
    }

    assertThatThrownBy(() -> faults.forEach(Cancellable::cancel))
        .hasMessageContaining("is durable only in clusterIds=[1]");
  }

  @Test
  void checkerDoesNotCreditASnapshotWithTheSizeOfAnotherOfItsSequence() {
    createNetwork(settings -> settings.withSnapshotInterval(EVERY_ENTRY), 4);
    simulation.start();
    saveTransfer(FRANKFURT);
    simulation.runFor(Duration.ofSeconds(2));
    Snapshot older = readNewestSnapshot();
    saveTransfer(FRANKFURT);
    simulation.runFor(Duration.ofSeconds(2));
    Snapshot newer = readNewestSnapshot();
    byte[] diverged =
        new Snapshot(
                newer.sequence(),
                newer.timestampMillis(),
                older.point(),
                older.frontier(),
                older.ledgerState())
            .toBytes();

    long ledgerSize =
        simulation
            .getDurabilityChecker()
            .decodeSnapshot(newer.sequence(), diverged, diverged.length)
            .ledgerSize();

    assertThat(ledgerSize)
        .isEqualTo(older.frontier().getSize())
        .isLessThan(newer.frontier().getSize());
  }

  private Snapshot readNewestSnapshot() {
    SnapshotStore snapshots = getLeader(FRANKFURT).getStorage().snapshots();
    return Snapshot.fromBytes(snapshots.read(Collections.max(snapshots.listSequences())));
  }

  /** Runs until exactly a quorum of Frankfurt holds a cut with a transfer. */
  private CompletableFuture<Outcome> certifyUnexecutedCut() {
    createNetwork(UnaryOperator.identity(), 4, 4);
    simulation.start().runFor(Duration.ofSeconds(3));
    listFollowers(FRANKFURT).getLast().kill();
    AtomicBoolean isCertified = new AtomicBoolean();
    getLeader(FRANKFURT)
        .getReplica()
        .addChainListener(
            (_, _, payload) -> isCertified.compareAndSet(false, !payload.requests().isEmpty()));
    CompletableFuture<Outcome> outcome =
        simulation.getBanks().submitNew(SimulatedBanks.getFirstBankId(FRANKFURT));
    runUntil("the cut is certified", isCertified::get);
    return outcome;
  }

  @Test
  void removedVoterStaysUntilItsSuccessorsStoreTheHistory() {
    startNetwork(4, 4, 4);
    SimulatedReplica leaving = getLeader(SAO_PAULO);
    createGaps(listFollowers(SAO_PAULO));

    waitUntilVoting(replaceMember(leaving));

    assertSwitchOffWaitsForTheBackfill(leaving);
  }

  @Test
  void voterThatIsDroppedFromTheRetiringMembersStillHandsOverItsHistory() {
    startNetwork(4);
    simulation.getBanks().startTraffic(2);
    SimulatedReplica oldest = listFollowers(FRANKFURT).getFirst();
    AtomicBoolean isHandoverBlocked = new AtomicBoolean();
    liars.put(
        oldest,
        (environment, _) ->
            new InterceptedNetwork(
                environment.network(),
                (peer, topic, message) -> {
                  if (topic != Topic.SYNC || !isHandoverBlocked.get()) {
                    environment.network().send(peer, topic, message);
                  }
                }));
    restartReplica(oldest);
    waitUntilVoting(oldest);
    isHandoverBlocked.set(true);

    SimulatedReplica leaving = oldest;
    for (int count = 0; count < 9; count++) {
      SimulatedReplica successor = replaceMember(leaving);
      waitUntilVoting(successor);
      waitUntilComplete(successor);
      simulation.runFor(Duration.ofSeconds(3));
      if (count < 8) {
        successor.destroy();
      }
      leaving = successor;
    }

    MembershipStatus status = oldest.getReplica().getStatus().membership();
    assertThat(status.role()).isNull();
    assertThat(status.canBeSwitchedOff()).as("canBeSwitchedOff").isFalse();
    isHandoverBlocked.set(false);
    switchOff(oldest);
  }

  @Test
  void retiredRegionStaysUntilAMajorityOfTheOthersStoresTheHistory() {
    startNetwork(4, 4, 4);
    createGaps(simulation.getReplicas(SAO_PAULO));
    SimulatedReplica leaving = getLeader(SINGAPORE);

    simulation.await(
        "the retirement", simulation.getOperator().retireRegion(SINGAPORE, FRANKFURT), TIMEOUT);

    assertSwitchOffWaitsForTheBackfill(leaving);
  }

  private void assertSwitchOffWaitsForTheBackfill(SimulatedReplica leaving) {
    simulation.runFor(LONG_OUTAGE);
    assertThat(leaving.getStorage().epochKeys().listPublicKeys()).isEmpty();
    assertThat(leaving.getReplica().getStatus().membership().canBeSwitchedOff())
        .as("canBeSwitchedOff")
        .isFalse();

    interceptor.clearRule();
    switchOff(leaving);
    simulation.finish(TIMEOUT);
  }

  private void startWithSaoPauloBehindThePrunedLog() {
    createNetwork(settings -> settings.withSnapshotInterval(EVERY_ENTRY), 4, 4, 4);
    simulation.start();
    simulation.runFor(Duration.ofSeconds(3));
    simulation.getReplicas(SAO_PAULO).forEach(SimulatedReplica::kill);
    pruneLog(FRANKFURT);
  }

  private void pruneLog(int clusterId) {
    for (int count = 0; count < PRUNING_TRANSFER_COUNT; count++) {
      saveTransfer(clusterId);
      simulation.runFor(Duration.ofSeconds(2));
    }
  }
}
