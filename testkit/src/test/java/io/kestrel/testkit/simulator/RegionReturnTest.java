package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.BankClient;
import io.kestrel.client.ClientSettings;
import io.kestrel.client.Outcome;
import io.kestrel.client.Signer;
import io.kestrel.core.runtime.Topic;
import io.kestrel.core.sync.index.IndexState;
import io.kestrel.core.sync.message.SyncRequest;
import io.kestrel.core.sync.message.SyncResponse;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.genesis.SnapshotInterval;
import io.kestrel.protocol.runtime.Cancellable;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.testkit.byzantine.Liar;
import io.kestrel.testkit.workload.Action.Behavior;
import io.kestrel.testkit.workload.PacketConditions;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** A region returns after an absence, over links with loss, handshakes and congestion control. */
@Execution(ExecutionMode.CONCURRENT)
class RegionReturnTest extends MembershipScenario {
  private static final String REGION = "sao-paulo";
  private static final int BANK_ID = SimulatedBanks.getFirstBankId(SAO_PAULO);
  private static final int CLIENT_WINDOW_REQUEST_COUNT = 4_096;
  private static final Duration SUBMISSION_INTERVAL = Duration.ofMillis(20);
  private static final Duration SHORT_ABSENCE = Duration.ofSeconds(25);

  /** The load runs for this long at each end of an absence. */
  private static final Duration LOAD_DURATION = Duration.ofSeconds(2);

  /** As at peak with the default interval, 25 s of load fill one. */
  private static final SnapshotInterval SNAPSHOT_INTERVAL = new SnapshotInterval(4_000, 30_000);

  private long maxHealthyLatencyMillis;
  private long firstReceiptNanos;

  static LongStream listSeeds() {
    return LongStream.range(0, 20);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void regionHasReceiptsWithin5SecondsOfAShortAbsence(long seed) {
    startLoadedNetwork(seed, 4, 4, 4, 4, 4);
    simulation.getBackfillFaults().dropResponses(_ -> true);
    runAbsence(SHORT_ABSENCE, isolateRegion());
    if (seed % 2 == 0) {
      Cancellable lateLink =
          simulation
              .getLinks()
              .cutLinks(
                  (from, to) ->
                      List.of(from.region(), to.region()).containsAll(List.of(REGION, "sydney")));
      simulation.getEvents().schedule(Duration.ofSeconds(2).toNanos(), lateLink::cancel);
    }

    assertReturnWithin(Duration.ofSeconds(5));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void regionHasReceiptsWithin15SecondsOfAFiveMinuteAbsence(long seed) {
    startLoadedNetwork(seed, 4, 4, 4);
    simulation.getBackfillFaults().dropResponses(_ -> true);
    runAbsence(Duration.ofMinutes(5), seed % 2 == 0 ? isolateRegion() : powerOffRegion());

    assertReturnWithin(Duration.ofSeconds(15));
  }

  @Test
  void regionOf40VotersHasReceiptsWithin10Seconds() {
    startLoadedNetwork(1, 4, 4, 40);
    runAbsence(SHORT_ABSENCE, isolateRegion());

    assertReturnWithin(Duration.ofSeconds(10));
    simulation.finish(TIMEOUT);
  }

  @Test
  void regionOf40VotersThatIsShortOfCpuHasReceiptsWithin10Seconds() {

    for (int seed = 1; seed <= 5; seed++) {
      startLoadedNetwork(seed, 4, 4, 40);
      runAbsence(SHORT_ABSENCE, isolateRegion());
      setTaskDuration(Duration.ofNanos(220_000));

      assertOwnReceiptWithin(Duration.ofSeconds(10));
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void regionHasReceiptsWithin5SecondsWithoutUdpAndWithWithholdingVoters(long seed) {
    simulation =
        new Simulation(
            SimulationSettings.create(seed, 4, 4, 4).withSnapshotInterval(SNAPSHOT_INTERVAL));
    simulation.getLinks().setPacketConditions(PacketConditions.REFERENCE.withUdpBlocked(true));
    for (int clusterId : simulation.getGenesis().getTopology().clusterIds()) {
      Liar liar = new Liar(simulation.getGenesis(), clusterId);
      liar.setBehaviors(Set.of(Behavior.WITHHOLD));
      simulation.getReplicas(clusterId).get(1).setHooks(liar);
    }
    simulation.start();
    simulation.runFor(Duration.ofSeconds(3));
    Cancellable fault = isolateRegion();
    submitTransfers(Duration.ofSeconds(14));
    fault.cancel();
    setTaskDuration(Duration.ofNanos(700_000));

    assertOwnReceiptWithin(Duration.ofSeconds(5));
  }

  @Test
  void regionInstallsASnapshotOfItsReturnAlthoughTheLogIsRetained() {
    startLoadedNetwork(1, 4, 4, 4);
    Cancellable fault = isolateRegion();
    submitTransfers(Duration.ofSeconds(15));
    fault.cancel();
    simulation.getLinks().setPacketConditions(PacketConditions.REFERENCE.withCapacity(2));
    long sequence = getSyncStatus(getLeader(FRANKFURT)).snapshotSequence();

    submitTransfers(Duration.ofSeconds(5));

    assertThat(getSyncStatus(getLeader(FRANKFURT)).snapshotSequence()).isEqualTo(sequence + 1);
    assertThat(getEventCount("snapshot_installed")).isPositive();
    simulation.finish(TIMEOUT);
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 300, 500})
  void leaderStaysAlthoughItsFollowersInstallTheSnapshotFirst(int leaderDelayMillis) {
    createNetwork(settings -> settings.withSnapshotInterval(SNAPSHOT_INTERVAL), 4, 4, 4);
    simulation.start();
    runAbsence(Duration.ofSeconds(70), isolateRegion());

    assertLeaderStaysDespiteLateChunks(leaderDelayMillis);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 400})
  void leaderStaysAlthoughItsFollowersInstallAnOptionalSnapshotFirst(int leaderDelayMillis) {
    createNetwork(settings -> settings.withSnapshotInterval(SNAPSHOT_INTERVAL), 4, 4, 7);
    simulation.getLinks().setPacketConditions(PacketConditions.REFERENCE);
    simulation.start();
    simulation.runFor(Duration.ofSeconds(3));
    Cancellable fault = isolateRegion();
    submitTransfers(Duration.ofSeconds(15));
    fault.cancel();
    simulation.getLinks().setPacketConditions(PacketConditions.REFERENCE.withCapacity(5));

    assertLeaderStaysDespiteLateChunks(leaderDelayMillis);
  }

  @ParameterizedTest
  @ValueSource(classes = {SyncResponse.Chunk.class, SyncResponse.class})
  void leaderInstallsItsFollowersSnapshotIfItsOwnSourceIsSlow(Class<?> delayedType) {
    createNetwork(settings -> settings.withSnapshotInterval(SNAPSHOT_INTERVAL), 4, 4, 4);
    simulation.start();
    runAbsence(Duration.ofSeconds(70), isolateRegion());
    SimulatedReplica leader = getLeader(SAO_PAULO);
    interceptor.setRule(
        transmission -> {
          boolean isDelayed =
              transmission.receiver().equals(leader.getMember().identityKey())
                  && transmission.sender().getClusterId() != SAO_PAULO
                  && delayedType.isInstance(transmission.getMessage());
          transmission.deliverAfter(isDelayed ? Duration.ofSeconds(3).toNanos() : 0);
        });

    assertOwnReceiptWithin(Duration.ofSeconds(5));

    assertThat(getEventCount("snapshot_installed")).isGreaterThanOrEqualTo(4);
    assertThat(getEventCount("view_changed")).isZero();
  }

  /** The leader's heartbeat is due before its polls can have found its followers' snapshot. */
  @Test
  void leaderPostponesItsProposalsWhileItsFollowersFetchASnapshot() {
    runReturnWithLateOffers(Duration.ofMillis(600));

    assertThat(getEventCount("snapshot_installed")).isGreaterThanOrEqualTo(4);
    assertThat(getEventCount("agreement_proposal_rejected")).isZero();
  }

  @Test
  @ExpectedToFail(
      value =
          "Followers that have installed the snapshot wait for their leader only until a timeout.",
      withExceptions = AssertionFailedError.class)
  void leaderStaysAlthoughItHearsOfTheSnapshotLate() {
    runReturnWithLateOffers(Duration.ofSeconds(2));

    assertThat(getEventCount("view_changed")).isEqualTo(0);
  }

  private void runReturnWithLateOffers(Duration delay) {
    createNetwork(settings -> settings.withSnapshotInterval(SNAPSHOT_INTERVAL), 4, 4, 4);
    simulation.start();
    runAbsence(Duration.ofSeconds(70), isolateRegion());
    SimulatedReplica leader = getLeader(SAO_PAULO);
    interceptor.setRule(
        transmission -> {
          boolean isDelayed =
              transmission.receiver().equals(leader.getMember().identityKey())
                  && transmission.getMessage() instanceof SyncResponse.Offer;
          transmission.deliverAfter(isDelayed ? delay.toNanos() : 0);
        });

    assertOwnReceiptWithin(Duration.ofSeconds(5));
  }

  @Test
  void searchesAfterAStallOfTheNetworkPollEveryVoterAboutEquallyOften() {
    createNetwork(UnaryOperator.identity(), 13, 13, 13);
    simulation.start().runFor(Duration.ofSeconds(2));
    Map<PublicKey, Set<SimulatedReplica>> pollersByVoter = new HashMap<>();
    interceptor.setRule(
        transmission -> {
          if (transmission.getMessage() instanceof SyncRequest.GetOffer
              && simulation.getReplicas(transmission.sender().getClusterId()).stream()
                  .noneMatch(
                      local -> local.getMember().identityKey().equals(transmission.receiver()))) {
            pollersByVoter
                .computeIfAbsent(transmission.receiver(), _ -> new HashSet<>())
                .add(transmission.sender());
          }
          transmission.deliver();
        });
    var _ = simulation.getLinks().cutLinks((from, to) -> !from.region().equals(to.region()));

    runUntil("78 polls", () -> pollersByVoter.values().stream().mapToInt(Set::size).sum() >= 78);

    // Each poller of another region costs the voter a TLS handshake.
    assertThat(pollersByVoter.values()).allMatch(pollers -> pollers.size() <= 6);
  }

  @Test
  void endOfAStallOfTheNetworkOpensNoConnectionForASnapshot() {
    startNetwork(4, 4, 4);
    simulation.runFor(Duration.ofSeconds(2));
    Set<Topic> topics = new HashSet<>();
    interceptor.setRule(
        transmission -> {
          topics.add(transmission.topic());
          transmission.deliver();
        });

    Cancellable fault =
        simulation.getLinks().cutLinks((from, to) -> !from.region().equals(to.region()));
    simulation.runFor(Duration.ofSeconds(4));
    fault.cancel();
    saveTransfer(SAO_PAULO);
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(topics).containsExactly(Topic.SYNC);
  }

  private void assertLeaderStaysDespiteLateChunks(int leaderDelayMillis) {
    SimulatedReplica leader = getLeader(SAO_PAULO);
    interceptor.setRule(
        transmission -> {
          boolean isDelayed =
              transmission.receiver().equals(leader.getMember().identityKey())
                  && transmission.getMessage() instanceof SyncResponse.Chunk;
          transmission.deliverAfter(isDelayed ? Duration.ofMillis(leaderDelayMillis).toNanos() : 0);
        });

    assertOwnReceiptWithin(Duration.ofSeconds(5));

    assertThat(getEventCount("snapshot_installed")).isGreaterThanOrEqualTo(4);
    assertThat(getEventCount("view_changed")).isZero();
  }

  @Test
  void returnCostsAVoterFewMessagesForCheckpointsAndOffers() {
    simulation =
        new Simulation(
            SimulationSettings.create(1, 4, 4, 19).withSnapshotInterval(SnapshotInterval.DEFAULT));
    WorkCounters counters = new WorkCounters(simulation);
    simulation.start().runFor(Duration.ofSeconds(3));
    Cancellable fault = isolateRegion();
    submitTransfers(Duration.ofSeconds(8));
    fault.cancel();
    simulation.getBanks().startTraffic(150);

    counters.measureWork(Duration.ofSeconds(3));

    Map<String, Double> perRound =
        counters.computeMeans(replica -> replica.getClusterId() == SAO_PAULO);
    // Signing every old cut, and polling every local voter, cost 8.9 and 1.2.
    assertThat(perRound.get("CHECKPOINTS")).isLessThan(7);
    assertThat(perRound.get("SYNC")).isLessThan(0.8);
  }

  @Test
  void retryOfASkippedTransferIsNotRecordedAgain() {
    startLoadedNetwork(1, 4, 4, 4);
    Cancellable backfillFault = simulation.getBackfillFaults().dropResponses(_ -> true);
    Transfer skipped = skipOwnTransfer();
    CompletableFuture<Outcome> retry = simulation.getBanks().submit(BANK_ID, skipped);

    long laterPosition = saveTransfer(SAO_PAULO).getPosition();
    simulation.runFor(Duration.ofSeconds(3));
    assertThat(retry).isNotDone();
    backfillFault.cancel();

    assertThat(simulation.await("the retry's outcome", retry, TIMEOUT))
        .isInstanceOfSatisfying(
            Outcome.Saved.class,
            saved -> assertThat(saved.receipt().getPosition()).isLessThan(laterPosition));
    simulation.finish(TIMEOUT);
  }

  @Test
  void skippedRequestsDoNotFillTheClientsWindow() {
    startLoadedNetwork(1, 4, 4, 4);
    simulation.getBackfillFaults().dropResponses(_ -> true);
    SimulatedBanks banks = simulation.getBanks();
    BankClient client =
        simulation
            .openConnection(
                "unbatched", SAO_PAULO, ClientSettings.DEFAULT.withMaxTransfersPerRequest(1))
            .openBank(
                BANK_ID,
                0,
                Signer.create(
                    FastSignatureScheme.INSTANCE, simulation.getKeys().getBankKey(BANK_ID)));
    simulation.await(
        "a receipt", banks.submitThrough(client, banks.createTransfer(BANK_ID)), TIMEOUT);
    Cancellable fault = cutInboundLinks();
    for (int index = 0; index < CLIENT_WINDOW_REQUEST_COUNT; index++) {
      var _ = banks.submitThrough(client, banks.createTransfer(BANK_ID));
      simulation.runFor(Duration.ofNanos(200_000));
    }
    runAbsence(Duration.ofSeconds(70), fault);
    saveTransfer(SAO_PAULO);
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(
            simulation.await(
                "an outcome",
                banks.submitThrough(client, banks.createTransfer(BANK_ID)),
                Duration.ofSeconds(5)))
        .isInstanceOf(Outcome.Saved.class);
  }

  @Test
  void regionKeepsItsSkippedIdsThroughARollingRestart() {
    startLoadedNetwork(1, 4, 4, 4);
    Cancellable backfillFault = simulation.getBackfillFaults().dropResponses(_ -> true);
    Transfer skipped = skipOwnTransfer();
    simulation.runFor(Duration.ofSeconds(1));

    for (Duration delay : List.of(Duration.ZERO, LONG_OUTAGE)) {
      simulation.runFor(delay);
      for (SimulatedReplica voter : simulation.getReplicas(SAO_PAULO)) {
        voter.losePower();
        voter.start();
        waitUntilVoting(voter);
        assertThat(measureTimeToReceipt(SAO_PAULO)).isLessThan(Duration.ofSeconds(3));
      }
    }
    CompletableFuture<Outcome> retry = simulation.getBanks().submit(BANK_ID, skipped);
    simulation.runFor(Duration.ofSeconds(3));

    assertThat(retry).isNotDone();
    backfillFault.cancel();
    simulation.finish(TIMEOUT);
  }

  @Test
  void voterWithoutStoredSkippedIdsChecksNoIdsUntilItsBackfillEnds() {
    startLoadedNetwork(1, 4, 4, 4);
    Cancellable backfillFault = simulation.getBackfillFaults().dropResponses(_ -> true);
    skipOwnTransfer();
    SimulatedReplica restarted = listFollowers(SAO_PAULO).getFirst();
    IndexState.truncateIndex(
        restarted.getStorage().idIndex(), restarted.getReplica().getLedger().getSize());
    // Certified runs would close the first gap without any backfill.
    installHooks(restarted);
    interceptor.setRule(
        transmission -> {
          if (!(transmission.getMessage() instanceof SyncRequest.GetRunManifest)) {
            transmission.deliver();
          }
        });
    restartReplica(restarted);
    runAbsence(Duration.ofSeconds(70), isolateRegion());
    saveTransfer(SAO_PAULO);

    assertThat(restarted.getReplica().getStateSync().getIndexCoverage().isOwnClusterComplete())
        .isFalse();
    interceptor.clearRule();
    backfillFault.cancel();
    simulation.finish(TIMEOUT);
  }

  @Test
  void skippedEntriesCrossTheWideAreaLinksAboutOnce() {
    createNetwork(settings -> settings.withSnapshotInterval(SNAPSHOT_INTERVAL), 4, 4, 7);
    long[] remoteEntryCount = {0};
    interceptor.setRule(
        transmission -> {
          if (transmission.sender().getClusterId() != SAO_PAULO
              && transmission.getMessage() instanceof SyncResponse.Entries response) {
            remoteEntryCount[0] += response.entries().size();
          }
          transmission.deliver();
        });
    simulation.start();
    runAbsence(Duration.ofSeconds(70), isolateRegion());
    simulation.finish(TIMEOUT);

    assertThat(remoteEntryCount[0]).isBetween(1L, simulation.getNewestLedger().getSize());
  }

  @Test
  void backfillEndsAlthoughAnAssigneeWithholdsItsSegments() {
    startLoadedNetwork(1, 4, 4, 4);
    runAbsence(Duration.ofSeconds(70), isolateRegion());
    simulation.getBackfillFaults().dropResponses(sender -> sender.region().equals(REGION));

    simulation.finish(Duration.ofSeconds(30));

    assertThat(getEventCount("backfill_finished")).isGreaterThanOrEqualTo(4);
  }

  private void startLoadedNetwork(long seed, int... voterCounts) {
    simulation =
        new Simulation(
            SimulationSettings.create(seed, voterCounts).withSnapshotInterval(SNAPSHOT_INTERVAL));
    simulation.getLinks().setPacketConditions(PacketConditions.REFERENCE);
    simulation.start();
    // The return meets each phase of the periodic snapshots.
    simulation.runFor(Duration.ofMillis(2_000 + 1_500 * seed));
    submitTransfers(Duration.ofSeconds(1));
  }

  private void setTaskDuration(Duration duration) {
    simulation.getReplicas(SAO_PAULO).forEach(replica -> replica.setTaskDuration(duration));
  }

  private Cancellable isolateRegion() {
    return simulation
        .getLinks()
        .cutLinks((from, to) -> from.region().equals(REGION) != to.region().equals(REGION));
  }

  private Cancellable cutInboundLinks() {
    return simulation
        .getLinks()
        .cutLinks((from, to) -> !from.region().equals(REGION) && to.region().equals(REGION));
  }

  private Cancellable powerOffRegion() {
    simulation.getReplicas(SAO_PAULO).forEach(SimulatedReplica::losePower);
    return () -> simulation.getReplicas(SAO_PAULO).forEach(SimulatedReplica::start);
  }

  private void runAbsence(Duration duration, Cancellable fault) {
    submitTransfers(LOAD_DURATION);
    simulation.runFor(duration.minus(LOAD_DURATION.multipliedBy(2)));
    submitTransfers(LOAD_DURATION);
    fault.cancel();
  }

  /** Returns a transfer that the others ordered while its region received nothing. */
  private Transfer skipOwnTransfer() {
    Cancellable fault = cutInboundLinks();
    Transfer transfer = simulation.getBanks().createTransfer(BANK_ID);
    var _ = simulation.getBanks().submit(BANK_ID, transfer);
    runAbsence(Duration.ofSeconds(70), fault);
    saveTransfer(SAO_PAULO);
    return transfer;
  }

  private void assertReturnWithin(Duration deadline) {
    assertOwnReceiptWithin(deadline);
    assertThat(maxHealthyLatencyMillis).isLessThan(400);
    assertThat(getEventCount("term_changed")).isZero();
  }

  private void assertOwnReceiptWithin(Duration deadline) {
    long returnNanos = simulation.getEvents().getNowNanos();
    maxHealthyLatencyMillis = 0;
    firstReceiptNanos = Long.MAX_VALUE;
    while (firstReceiptNanos == Long.MAX_VALUE
        && simulation.getEvents().getNowNanos() - returnNanos < deadline.toNanos()) {
      var _ = simulation.getBanks().submitNew(BANK_ID).thenAccept(this::recordOwnOutcome);
      submitTransfers(SUBMISSION_INTERVAL.multipliedBy(5));
    }
    submitTransfers(Duration.ofSeconds(1));

    assertThat(Duration.ofNanos(firstReceiptNanos - returnNanos)).isLessThan(deadline);
  }

  private void recordOwnOutcome(Outcome outcome) {
    if (outcome instanceof Outcome.Saved) {
      firstReceiptNanos = Math.min(firstReceiptNanos, simulation.getEvents().getNowNanos());
    }
  }

  private void submitTransfers(Duration duration) {
    for (long round = duration.dividedBy(SUBMISSION_INTERVAL); round > 0; round--) {
      simulation.getGenesis().getTopology().clusterIds().forEach(this::submitTransfer);
      simulation.runFor(SUBMISSION_INTERVAL);
    }
  }

  private void submitTransfer(int clusterId) {
    long startNanos = simulation.getEvents().getNowNanos();
    var _ =
        simulation
            .getBanks()
            .submitNew(SimulatedBanks.getFirstBankId(clusterId))
            .thenAccept(
                outcome -> {
                  long millis = (simulation.getEvents().getNowNanos() - startNanos) / 1_000_000;
                  if (clusterId != SAO_PAULO) {
                    maxHealthyLatencyMillis =
                        Math.max(
                            maxHealthyLatencyMillis,
                            outcome instanceof Outcome.Saved ? millis : Long.MAX_VALUE);
                  }
                });
  }
}
