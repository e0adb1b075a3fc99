package io.kestrel.testkit.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Outcome;
import io.kestrel.client.TransferReceipt;
import io.kestrel.core.replica.Replica;
import io.kestrel.core.runtime.PinnedConfiguration;
import io.kestrel.core.store.PositionRange;
import io.kestrel.core.sync.message.SyncMessage;
import io.kestrel.core.sync.message.SyncRequest;
import io.kestrel.core.sync.message.SyncResponse;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.runtime.Cancellable;
import io.kestrel.storage.DirectoryStorage;
import io.kestrel.storage.disk.Directory;
import io.kestrel.storage.disk.DiskFile;
import io.kestrel.testkit.disk.SimulatedDisk;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.data.Percentage;
import org.junit.jupiter.api.Test;

/** Snapshots, catch-up and backfill, with deadlines on virtual time. */
class StateTransferSimulationTest extends MembershipScenario {
  @Test
  void snapshotsAreIdenticalInAllRegionsAndAnIdleDiskStopsGrowing() {
    startNetwork(4, 4, 4);
    simulation.runFor(Duration.ofSeconds(2));
    simulation.getBanks().stopTraffic();
    simulation.runFor(LONG_OUTAGE);
    SimulatedDisk disk = simulation.getReplicas().getFirst().getDisk();
    long earlierBytes = measureDiskBytes(disk);

    simulation.runFor(LONG_OUTAGE.multipliedBy(2));

    assertThat(measureDiskBytes(disk)).isCloseTo(earlierBytes, Percentage.withPercentage(25));
    long sequence = getSyncStatus(simulation.getReplicas().getFirst()).snapshotSequence() - 1;
    assertThat(simulation.getReplicas())
        .map(replica -> ByteBuffer.wrap(readSnapshot(replica, sequence)))
        .containsOnly(ByteBuffer.wrap(readSnapshot(simulation.getReplicas().getLast(), sequence)));
  }

  @Test
  void joinerVotesBeforeItsBackfillAndRetriesKeepTheirPositions() {
    startNetworkWithHistory(4, 4, 4);
    TransferReceipt original = saveTransfer(SINGAPORE);
    interceptor.blockBackfill();
    SimulatedReplica leavingVoter = listFollowers(SINGAPORE).getFirst();

    SimulatedReplica joiner = replaceMember(leavingVoter);

    assertThat(waitUntilVoting(joiner)).isLessThan(TIME_TO_VOTE);
    assertThat(getSyncStatus(joiner).missingEntryCount()).isPositive();
    switchOff(leavingVoter);
    // From here on no batch is certified without the joiner's vote.
    getLeader(SINGAPORE).kill();
    saveTransfer(SINGAPORE);
    assertRetryKeepsPosition(original);
    interceptor.clearRule();
    simulation.finish(TIMEOUT);
    assertIndexed(joiner, original);
  }

  @Test
  void pinnedJoinerVotesWithoutTheEarlierProofsAndFetchesThemLater() {
    PinnedConfiguration pin = startNetworkWithEpochs();
    interceptor.setRule(
        transmission -> {
          if (!(transmission.getMessage() instanceof SyncRequest.GetProofs request)
              || request.firstEpoch() >= pin.epoch() - 1) {
            transmission.deliver();
          }
        });

    SimulatedReplica joiner = addMember(FRANKFURT);
    joiner.setPinnedConfiguration(pin);
    restartReplica(joiner);

    assertThat(waitUntilVoting(joiner)).isLessThan(TIME_TO_VOTE);
    assertThat(getSyncStatus(joiner).historyComplete()).isFalse();
    assertThat(joiner.getStorage().proofs().read(FRANKFURT, pin.epoch() - 1, 1)).isEmpty();
    interceptor.clearRule();
    waitUntilComplete(joiner);
    assertThat(joiner.getStorage().proofs().findFirstMissingEpoch(FRANKFURT, 0))
        .isGreaterThan(pin.epoch());
    simulation.finish(TIMEOUT);
  }

  @Test
  void joinerInstallsNoSnapshotIfItsPinHasAnotherHash() {
    PinnedConfiguration pin = startNetworkWithEpochs();

    SimulatedReplica joiner = addMember(FRANKFURT);
    joiner.setPinnedConfiguration(new PinnedConfiguration(FRANKFURT, pin.epoch(), Hash.ZERO));
    restartReplica(joiner);
    simulation.runFor(TIME_TO_VOTE);

    assertThat(getEventCount("sync_response_invalid")).isPositive();
    assertThat(joiner.getReplica().getStatus().ledgerSize()).isZero();
  }

  @Test
  void completeVoterWithAnIndexGapAbstainsWhileAtMostFVotersCanCheck() {
    startNetwork(4, 4, 4);
    List<SimulatedReplica> followers = listFollowers(SINGAPORE);
    SimulatedReplica returning = followers.getFirst();
    interceptor.blockBackfillAndRuns();
    TransferReceipt missed = createIndexGap(returning);
    createIndexGap(followers.get(1));

    followers.getLast().kill();
    var outcome = simulation.getBanks().submitNew(SimulatedBanks.getFirstBankId(SINGAPORE));
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(outcome).isNotDone();
    interceptor.clearRule();
    assertRetryKeepsPosition(missed);
    simulation.finish(TIMEOUT);
    assertIndexed(returning, missed);
  }

  @Test
  void brieflyPausedReplicaCatchesUpFromTheLogAndALongPausedOneFromASnapshot() {
    startNetwork(4, 4, 4);
    SimulatedReplica replica = listFollowers(SAO_PAULO).getFirst();

    pauseReplica(replica, Duration.ofSeconds(12));
    assertThat(getEventCount("snapshot_installed")).isZero();

    pauseReplica(replica, LONG_OUTAGE);
    assertThat(getEventCount("snapshot_installed")).isEqualTo(1);
    simulation.finish(TIMEOUT);
  }

  @Test
  void regionReturnsFromASnapshotOfAnotherRegionAcrossItsChangeOfEpoch() {
    startNetwork(4, 4, 4);
    TransferReceipt original = saveTransfer(SAO_PAULO);
    simulation.getReplicas(SAO_PAULO).forEach(SimulatedReplica::losePower);
    for (int clusterId : List.of(FRANKFURT, SINGAPORE)) {
      SimulatedReplica leavingVoter = listFollowers(clusterId).getFirst();
      replaceMember(leavingVoter);
      switchOff(leavingVoter);
    }
    simulation.runFor(LONG_OUTAGE);

    simulation.getReplicas(SAO_PAULO).forEach(SimulatedReplica::start);

    assertThat(measureTimeToReceipt(SAO_PAULO)).isLessThan(Duration.ofSeconds(15));
    assertRetryKeepsPosition(original);
    simulation.finish(TIMEOUT);
    assertThat(simulation.getReplicas(SAO_PAULO))
        .allMatch(replica -> replica.getStorage().proofs().read(SINGAPORE, 0, 1).size() == 1);
  }

  @Test
  void backfillOverACappedLinkResumesAfterAKillWithoutFetchingStoredEntriesAgain() {
    startNetworkWithHistory(4, 4, 4);
    var cappedLink = SyncInterceptor.createCappedLink(CAPPED_BYTES_PER_SECOND);
    interceptor.setRule(cappedLink);
    SimulatedReplica joiner = addMember(FRANKFURT);
    runUntil("its admission", () -> joiner.getReplica().getStatus().membership().role() != null);
    // It may have installed the previous snapshot while the voters wrote that of its admission.
    long installedCount = getEventCount("snapshot_installed");
    assertThat(installedCount).isBetween(1L, 2L);
    long halfCount = getSyncStatus(joiner).missingEntryCount() / 2;
    runUntil("half the backfill", () -> getSyncStatus(joiner).missingEntryCount() <= halfCount);
    List<PositionRange> missingAtKill = joiner.getStorage().entries().getMissingRanges();

    List<PositionRange> requested = new ArrayList<>();
    interceptor.setRule(
        cappedLink.andThen(
            transmission -> {
              if (transmission.getMessage() instanceof SyncRequest.GetEntries request) {
                requested.add(request.range());
              }
            }));
    restartReplica(joiner);
    simulation.finish(TIMEOUT);

    assertThat(requested).isNotEmpty().isSubsetOf(missingAtKill);
    assertThat(getEventCount("snapshot_installed")).isEqualTo(installedCount);
  }

  @Test
  void snapshotDownloadThatOutlastsNewerSnapshotsStillFinishes() {
    startNetwork(4, 4, 4);
    interceptor.setRule(
        transmission ->
            transmission.deliverAfter(
                transmission.getMessage() instanceof SyncResponse.Chunk
                    ? TimeUnit.SECONDS.toNanos(13)
                    : 0));
    simulation.runFor(LONG_OUTAGE);

    waitUntilVoting(addMember(FRANKFURT));

    assertThat(getEventCount("snapshot_installed")).isEqualTo(1);
    simulation.finish(TIMEOUT);
  }

  @Test
  void threeJoinersReplaceAPausedSourceWhileTransfersSettle() {
    startNetworkWithHistory(7, 4, 4);
    interceptor.setRule(SyncInterceptor.createCappedLink(CAPPED_BYTES_PER_SECOND));
    SimulatedReplica source = listFollowers(FRANKFURT).getFirst();
    List<SimulatedReplica> joiners = Stream.generate(() -> addMember(FRANKFURT)).limit(3).toList();
    runUntil("a backfill", () -> getSyncStatus(joiners.getLast()).backfilledBytes() > 0);

    Replica leader = getLeader(FRANKFURT).getReplica();
    AtomicLong maxUnorderedMillis = new AtomicLong();
    leader.addChainListener(
        (_, _, _) ->
            maxUnorderedMillis.accumulateAndGet(leader.getStatus().unorderedMillis(), Math::max));
    source.setPaused(true);

    // The region's banks prefer different voters, and the bound includes a failover.
    for (int attempt = 0; attempt < 20; attempt++) {
      assertThat(measureTimeToReceiptsOfAllBanks(FRANKFURT)).isLessThan(Duration.ofSeconds(1));
    }
    assertThat(maxUnorderedMillis).hasValueLessThan(500);
    joiners.forEach(this::waitUntilComplete);
    joiners.forEach(this::waitUntilVoting);
    source.setPaused(false);
    simulation.finish(TIMEOUT);
  }

  @Test
  void scrubRepairsADamagedSegmentThatNothingElseReads() {
    startNetwork(4, 4, 4);
    simulation.runFor(Duration.ofSeconds(15));
    SimulatedReplica replica = listFollowers(FRANKFURT).getFirst();
    damageOldestSegment(replica);

    runUntil("a backfill", () -> getEventCount("backfill_finished") > 0);

    // The replica's status follows that of its execution stage by up to a tick.
    assertThat(replica.getReplica().getStateSync().getStatus().backfilledBytes()).isPositive();
    simulation.finish(TIMEOUT);
  }

  @Test
  void replicaWithATruncatedSegmentReportsACompleteHistoryOnlyAfterItsRepair() {
    startNetwork(4, 4, 4);
    simulation.runFor(Duration.ofSeconds(15));
    SimulatedReplica replica = listFollowers(FRANKFURT).getFirst();
    replica.kill();
    Directory entries = replica.getDisk().getRoot().openSubdirectory("entries");
    try (DiskFile segment = entries.openForWriting(entries.listFiles(".segment").get(2))) {
      segment.truncate(segment.getSize() / 2);
    }
    replica.start();

    runUntil("a complete history", () -> getSyncStatus(replica).historyComplete());

    assertThat(getSyncStatus(replica).backfilledBytes()).isPositive();
    simulation.finish(TIMEOUT);
  }

  @Test
  void backfillSparesTheLeaderUntilNoFollowerServesIt() {
    startNetworkWithHistory(4, 4, 4);
    SimulatedReplica leader = getLeader(FRANKFURT);
    List<SimulatedReplica> sources = new ArrayList<>();
    Consumer<SyncInterceptor.Transmission> recordSource =
        transmission -> {
          if (transmission.getMessage() instanceof SyncResponse.Entries) {
            sources.add(transmission.sender());
          }
          transmission.deliver();
        };
    interceptor.setRule(recordSource);
    addMember(FRANKFURT);
    runUntil("the first backfill", () -> getEventCount("backfill_finished") == 1);
    assertThat(sources).isNotEmpty().doesNotContain(leader);

    sources.clear();
    SimulatedReplica laterLeader = getLeader(SINGAPORE);
    interceptor.setRule(
        transmission -> {
          if (transmission.getMessage() instanceof SyncResponse.Entries
              && !transmission.sender().equals(laterLeader)) {
            transmission.deliverInstead(new SyncResponse.Unavailable());
          } else {
            recordSource.accept(transmission);
          }
        });
    addMember(SINGAPORE);
    runUntil("the second backfill", () -> getEventCount("backfill_finished") == 2);
    assertThat(sources).containsOnly(laterLeader);
  }

  @Test
  void damagedSegmentIsRepairedWhenAReadFindsIt() {
    startNetwork(4, 4, 4);
    TransferReceipt original = saveTransfer(FRANKFURT);
    simulation.runFor(Duration.ofSeconds(15));
    SimulatedReplica replica = listFollowers(FRANKFURT).getFirst();
    replica.kill();
    damageOldestSegment(replica);
    Directory index =
        replica.getDisk().getRoot().openSubdirectory(DirectoryStorage.ID_INDEX_DIRECTORY);
    index.listFiles("").forEach(index::delete);

    // Rebuilding the lost index reads every segment.
    replica.start();
    simulation.finish(TIMEOUT);

    assertThat(getSyncStatus(replica).backfilledBytes()).isPositive();
    assertThat(getEventCount("snapshot_installed")).isZero();
    assertIndexed(replica, original);
  }

  @Test
  void replicaThatWasNotAdmittedGetsNoLedgerData() {
    startNetwork(4, 4, 4);
    SimulatedReplica unlistedReplica = simulation.createLearner(FRANKFURT);
    Set<SyncMessage.Type> answers = new HashSet<>();
    interceptor.setRule(
        transmission -> {
          if (transmission.receiver().equals(unlistedReplica.getMember().identityKey())) {
            answers.add(transmission.getMessage().getType());
          }
          transmission.deliver();
        });

    unlistedReplica.start();
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(answers).containsOnly(SyncMessage.Type.UNAVAILABLE);
    assertThat(unlistedReplica.getReplica().getStatus().ledgerSize()).isZero();
  }

  /** Returns the pin of Frankfurt's configuration after two additions. */
  private PinnedConfiguration startNetworkWithEpochs() {
    startNetwork(4, 4, 4);
    waitUntilVoting(addMember(FRANKFURT));
    waitUntilVoting(addMember(FRANKFURT));
    simulation.runFor(LONG_OUTAGE);
    return PinnedConfiguration.create(simulation.getNewestLedger().getConfiguration(FRANKFURT));
  }

  private Duration measureTimeToReceiptsOfAllBanks(int clusterId) {
    List<CompletableFuture<Outcome>> outcomes =
        IntStream.range(
                SimulatedBanks.getFirstBankId(clusterId),
                SimulatedBanks.getFirstBankId(clusterId + 1))
            .mapToObj(simulation.getBanks()::submitNew)
            .toList();
    return runUntil(
        "a receipt for each bank",
        () -> outcomes.stream().allMatch(outcome -> outcome.getNow(null) instanceof Outcome.Saved));
  }

  private void pauseReplica(SimulatedReplica replica, Duration duration) {
    Cancellable cut =
        simulation.getLinks().cutLinks((_, receiver) -> receiver.equals(replica.getHost()));
    replica.setPaused(true);
    simulation.runFor(duration);
    cut.cancel();
    replica.setPaused(false);
    long size = simulation.getNewestLedger().getSize();
    runUntil("catch-up", () -> replica.getReplica().getLedger().getSize() >= size);
    simulation.runFor(Duration.ofSeconds(3));
  }

  private static byte[] readSnapshot(SimulatedReplica replica, long sequence) {
    return requireNonNull(replica.getStorage().snapshots().read(sequence));
  }

  private static long measureDiskBytes(SimulatedDisk disk) {
    return disk.listPaths().stream().mapToLong(disk::getFileSize).sum();
  }

  private static void damageOldestSegment(SimulatedReplica replica) {
    String segment =
        replica.getDisk().listPaths().stream()
            .filter(path -> path.endsWith(".segment"))
            .findFirst()
            .orElseThrow();
    replica.getDisk().flipBit(segment, replica.getDisk().getFileSize(segment) / 4, 0);
  }

  /** Returns a transfer that {@code voter} has missed. */
  private TransferReceipt createIndexGap(SimulatedReplica voter) {
    voter.kill();
    TransferReceipt missed = saveTransfer(voter.getClusterId());
    simulation.runFor(LONG_OUTAGE);
    voter.start();
    waitUntilVoting(voter);
    assertThat(getSyncStatus(voter).unindexedEntryCount()).isPositive();
    return missed;
  }
}
