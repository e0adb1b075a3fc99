package io.kestrel.testkit.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Outcome;
import io.kestrel.client.TransferReceipt;
import io.kestrel.core.execution.snapshot.Snapshot;
import io.kestrel.core.store.EntryStore;
import io.kestrel.core.store.PositionRange;
import io.kestrel.core.sync.message.SyncMessage;
import io.kestrel.core.sync.message.SyncRequest;
import io.kestrel.core.sync.message.SyncResponse;
import io.kestrel.protocol.command.ArchivedRange;
import io.kestrel.protocol.command.HistoryStatement;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.storage.DirectoryStorage;
import io.kestrel.storage.archive.ObjectStores;
import io.kestrel.storage.disk.Directory;
import io.kestrel.testkit.disk.SimulatedObjectStore;
import io.kestrel.testkit.disk.SimulatedStorage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Archives that are down, wrong, shared or destroyed, and voters that lie about them. */
@Execution(ExecutionMode.CONCURRENT)
class ArchiveFaultTest extends ArchiveScenarioSteps {
  @ParameterizedTest
  @ValueSource(strings = {"no owner", "owner=singapore", "write-once"})
  void nothingIsRecordedInAnUnsafeStore(String problem) {
    startSmallNetwork(4);
    SimulatedObjectStore store = setNewArchive(FRANKFURT);
    store.setMutable(problem.equals("write-once"));
    if (problem.contains("owner")) {
      store.deleteObjects("owner");
    }
    if (problem.contains("singapore")) {
      var _ = ObjectStores.assignStore(store, "singapore");
    }
    growLedger(500);
    simulation.runFor(TIME_TO_VOTE);

    assertThat(getArchiveStatus(FRANKFURT).heldSize()).as("held size").isZero();
    assertThat(getArchiveStatus(FRANKFURT).problem()).contains(problem);
  }

  @ParameterizedTest
  @ValueSource(strings = {"segment-", "run-0.", "run-0-"})
  void lyingUploaderNeitherRecordsNorBlocksARange(String damagedPrefix) {
    TransferReceipt old = startSmallNetwork(4);
    growLedger(1_000);
    simulation.runFor(TIME_TO_VOTE);
    SimulatedReplica liar = simulation.getVoters(FRANKFURT).getFirst();
    SimulatedObjectStore store = setNewArchive(FRANKFURT);
    Set<ArchivedRange> forgedRanges = new HashSet<>();
    interceptor.setRule(
        transmission -> {
          if (!transmission.sender().equals(liar)
              || !(transmission.getMessage() instanceof SyncRequest.SignHistory request)) {
            transmission.deliver();
          } else if (forgedRanges.isEmpty()) {
            forgedRanges.add(request.statement().range());
            store.damageObject(damagedPrefix, simulation.getRandom());
          } else if (forgedRanges.contains(request.statement().range())) {
            transmission.deliver();
          }
        });

    runUntil("a record", () -> simulation.getArchives().getHistory(FRANKFURT).heldSize() > 0);

    assertThat(simulation.getArchives().getHistory(FRANKFURT).archive().ranges())
        .as("recorded ranges")
        .doesNotContainAnyElementsOf(forgedRanges);
    dropFirstRun(FRANKFURT);
    assertRetryKeepsPosition(old);
  }

  @Test
  void uploadsThatAreNeverRecordedAreReadBackLessAndLessOften() {
    startSmallNetwork(4);
    growLedger(200);
    simulation.getBanks().stopTraffic();
    setNewArchive(FRANKFURT);
    SimulatedReplica liar = simulation.getVoters(FRANKFURT).getFirst();
    interceptor.setRule(
        transmission -> {
          if (!(transmission.getMessage()
              instanceof SyncRequest.SignHistory(HistoryStatement real))) {
            transmission.deliver();
          } else if (transmission.sender().equals(liar)) {
            var range = new ArchivedRange(real.range().start(), real.range().end(), Hash.ZERO);
            transmission.deliverInstead(
                new SyncRequest.SignHistory(
                    new HistoryStatement(
                        FRANKFURT, real.epoch(), real.sequence(), range, real.root())));
          }
        });

    simulation.runFor(Duration.ofMinutes(4));

    assertThat(getEventCount("archive_read_back_failed")).as("read-backs").isBetween(3L, 3L * 9);
  }

  @Test
  void formerStoreIsNeededUntilASnapshotNamesTheRefilledOne() {
    startSmallNetwork(4);
    setNewArchive(FRANKFURT);
    dropFirstRun(FRANKFURT);
    SimulatedReplica voter = getLeader(FRANKFURT);
    setNewArchive(FRANKFURT);

    runUntil("the refill", () -> getSyncStatus(voter).archive().refillEntryCount() > 0);
    runUntil("its end", () -> getSyncStatus(voter).archive().refillEntryCount() == 0);
    long refilledSize = voter.getReplica().getLedger().getSize();

    assertThat(
            Snapshot.fromBytes(
                    requireNonNull(
                        voter
                            .getStorage()
                            .snapshots()
                            .read(voter.getStorage().snapshots().listSequences().getLast())))
                .ledgerState()
                .getClusters()
                .getFirst()
                .getHistory()
                .holdsDroppedPrefix())
        .as("refilled at ledgerSize=%d", refilledSize)
        .isTrue();
  }

  @Test
  void votersSignNoShortRangeWhileABacklogRemains() {
    startSmallNetwork(4);
    growLedger(5_000);
    simulation.runFor(TIME_TO_VOTE);
    setNewArchive(FRANKFURT);
    Set<Long> requestIds = new HashSet<>();
    List<SyncMessage> responses = new ArrayList<>();
    interceptor.setRule(
        transmission -> {
          if (transmission.getMessage()
              instanceof SyncRequest.SignHistory(HistoryStatement whole)) {
            EntryStore entries = transmission.sender().getStorage().entries();
            var range =
                new ArchivedRange(0, entries.getSegmentEntryCount(), whole.range().nameSeed());
            requestIds.add(transmission.frame().requestId());
            transmission.deliverInstead(
                new SyncRequest.SignHistory(
                    new HistoryStatement(
                        FRANKFURT,
                        whole.epoch(),
                        whole.sequence(),
                        range,
                        entries.computeRoot(range.end()))));
          } else if (requestIds.contains(transmission.frame().requestId())) {
            responses.add(transmission.getMessage());
          } else {
            transmission.deliver();
          }
        });

    runUntil("repeated requests", () -> responses.size() > 60);

    assertThat(responses).as("responses").containsOnly(new SyncResponse.Unavailable());
  }

  @Test
  void otherRegionServesWhileTheArchiveIsDownAndNothingMoreIsDropped() {
    TransferReceipt old = startSmallNetwork(4, 4);
    SimulatedObjectStore store = setNewArchive(FRANKFURT);
    setNewArchive(SINGAPORE);
    dropFirstRun(FRANKFURT);
    dropFirstRun(SINGAPORE);

    store.setDown(true);
    assertRetryKeepsPosition(old);
    assertServesAllEntries(getLeader(FRANKFURT));
    simulation.runFor(TIME_TO_VOTE);
    long floor = getArchiveStatus(FRANKFURT).retentionFloor();
    growLedger(2_000);
    simulation.runFor(TIME_TO_VOTE);

    assertThat(getArchiveStatus(FRANKFURT).retentionFloor()).isEqualTo(floor);
    store.setDown(false);
    waitUntilDropped(FRANKFURT, 1_700);
  }

  @Test
  void hungArchiveDelaysAnOldRetryOnlyUntilAnotherRegionAnswers() {
    TransferReceipt old = startSmallNetwork(4, 4);
    setNewArchive(FRANKFURT);
    dropFirstRun(FRANKFURT);
    long startNanos = simulation.getEvents().getNowNanos();

    simulation.getArchives().setDelay(FRANKFURT, Duration.ofDays(1));
    assertRetryKeepsPosition(old);

    assertThat(Duration.ofNanos(simulation.getEvents().getNowNanos() - startNanos))
        .isLessThan(Duration.ofSeconds(5));
    assertThat(measureTimeToReceipt(FRANKFURT)).isLessThan(Duration.ofSeconds(1));
    assertServesAllEntries(getLeader(FRANKFURT));
    SimulatedReplica leaving = listFollowers(FRANKFURT).getFirst();
    SimulatedReplica joiner = replaceMember(leaving);
    waitUntilVoting(joiner);
    waitUntilComplete(joiner);
    switchOff(leaving);
    assertThat(getArchiveStatus(FRANKFURT).problem()).contains("not responded");
  }

  @Test
  void backlogOfRetriesOfArchivedEntriesCompletes() {
    runLayout = SimulatedStorage.SETTINGS.runLayout();
    assertBacklogOfRetriesCompletes();
  }

  @Test
  void backlogOfRetriesOfArchivedIdRunsCompletes() {
    assertBacklogOfRetriesCompletes();
  }

  /** The requests expire, so the client looks their IDs up together. */
  private void assertBacklogOfRetriesCompletes() {
    startSmallNetwork(4);
    setNewArchive(FRANKFURT);
    growLedger(RETAINED_ENTRY_COUNT);
    simulation.getBanks().stopTraffic();
    List<CompletableFuture<Outcome>> originals =
        Stream.generate(() -> simulation.getBanks().submitNew(BANK_ID)).limit(1_500).toList();
    originals.forEach(this::awaitResult);
    waitUntilDropped(FRANKFURT, 1_280);
    simulation.getArchives().setDelay(FRANKFURT, Duration.ofMillis(100));

    List<CompletableFuture<Outcome>> retries = new ArrayList<>();
    for (CompletableFuture<Outcome> original : originals) {
      retries.add(
          simulation
              .getBanks()
              .submit(BANK_ID, ((Outcome.Saved) original.join()).receipt().getTransfer()));
      simulation.runFor(Duration.ofMillis(5));
    }

    simulation.runUntil(
        "every retry's outcome",
        () -> retries.stream().allMatch(CompletableFuture::isDone),
        Duration.ofMinutes(10));
    assertThat(retries).allMatch(retry -> retry.join() instanceof Outcome.Saved);
  }

  @Test
  void retryWaitsWhileTheOnlyArchiveIsDownAndNewTransfersDoNot() {
    TransferReceipt old = startSmallNetwork(4);
    SimulatedObjectStore store = setNewArchive(FRANKFURT);
    dropFirstRun(FRANKFURT);
    simulation.getBanks().stopTraffic();
    store.setDown(true);

    CompletableFuture<Outcome> retry = simulation.getBanks().submit(BANK_ID, old.getTransfer());
    for (int bankId : List.of(BANK_ID + 1, BANK_ID)) {
      simulation.runFor(Duration.ofMillis(500));
      assertThat(
              simulation.await(
                  "a new transfer", simulation.getBanks().submitNew(bankId), Duration.ofSeconds(1)))
          .isInstanceOf(Outcome.Saved.class);
    }

    assertThat(retry).isNotDone();
    assertThat(OldEntryChecker.servesAllEntries(simulation, getLeader(FRANKFURT), TIMEOUT))
        .isFalse();
    store.setDown(false);
    assertRetryKeepsPosition(old);
    simulation.finish(TIMEOUT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void archiveIsRepairedFromAnotherRegion(boolean isDestroyed) {
    TransferReceipt old = startSmallNetwork(4, 4);
    SimulatedObjectStore store = setNewArchive(FRANKFURT);
    SimulatedObjectStore other = setNewArchive(SINGAPORE);
    dropFirstRun(FRANKFURT);
    dropFirstRun(SINGAPORE);
    ArchivedRange runRange =
        simulation
            .getArchives()
            .getHistory(FRANKFURT)
            .archive()
            .findRange(FINAL_RUN_ENTRY_COUNT - 1);

    for (String prefix :
        isDestroyed ? List.of("segment-", "run-") : List.of("segment-0.", "run-0-")) {
      store.damageObject(prefix, simulation.getRandom());
      if (isDestroyed) {
        store.deleteObjects(prefix);
      }
    }
    waitUntilIntact(FRANKFURT);
    runUntil(
        "the run's repair",
        () ->
            !simulation.getArchives().getHistory(FRANKFURT).archive().ranges().contains(runRange));
    simulation.runUntilVotersAreCurrent(TIMEOUT);
    other.setDown(true);

    assertRetryKeepsPosition(old);
    assertServesAllEntries(getLeader(SINGAPORE));
  }

  @Test
  void destroyedArchiveIsRefilledFromARetiredRegionThatStillRuns() {
    TransferReceipt old = startSmallNetwork(4, 4);
    SimulatedObjectStore store = setNewArchive(FRANKFURT);
    dropFirstRun(FRANKFURT);
    assertThat(awaitResult(simulation.getOperator().retireRegion(SINGAPORE, FRANKFURT)))
        .isEqualTo(ResultCode.OK);

    store.deleteObjects("segment-");
    store.deleteObjects("run-");
    waitUntilIntact(FRANKFURT);
    simulation.getReplicas(SINGAPORE).forEach(SimulatedReplica::destroy);

    assertRetryKeepsPosition(old);
    assertServesAllEntries(getLeader(FRANKFURT));
  }

  @Test
  void regionWithTheLastCopyIsNotRetiredBeforeTheRefill() {
    TransferReceipt old = startSmallNetwork(4, 4);
    SimulatedObjectStore store = setNewArchive(FRANKFURT);
    dropFirstRun(FRANKFURT);
    store.deleteObjects("segment-");
    store.setFull(true);
    simulation.runFor(TIME_TO_VOTE);

    CompletableFuture<ResultCode> retirement =
        simulation.getOperator().retireRegion(SINGAPORE, FRANKFURT);
    simulation.runFor(TIME_TO_VOTE.multipliedBy(2));

    assertThat(retirement).as("retirement").isNotDone();
    store.setFull(false);
    assertThat(awaitResult(retirement)).isEqualTo(ResultCode.OK);
    simulation.getReplicas(SINGAPORE).forEach(this::switchOff);
    assertRetryKeepsPosition(old);
    assertServesAllEntries(getLeader(FRANKFURT));
  }

  /** A disk that was restored from a backup has the entries, and no ID runs. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void voterWithTheLastCopyKeepsItUntilTheArchiveHasIt(boolean lacksIdRuns) {
    TransferReceipt old = startSmallNetwork(4);
    SimulatedReplica holder = stopVoterWithWholeHistory();
    SimulatedObjectStore store = setNewArchive(FRANKFURT);
    dropPrefixAndBlockRecords();
    store.deleteObjects("segment-");
    store.deleteObjects("run-");
    if (lacksIdRuns) {
      Directory runs =
          holder.getDisk().getRoot().openSubdirectory(DirectoryStorage.ID_INDEX_DIRECTORY);
      runs.listFiles("").forEach(runs::delete);
    }

    holder.start();
    simulation.runFor(TIME_TO_VOTE.multipliedBy(2));

    assertThat(holdsFirstEntry(holder)).as("the last copy").isTrue();
    interceptor.setRule(transmission -> transmission.deliver());
    if (lacksIdRuns) {
      var _ = simulation.getArchives().setArchive(FRANKFURT, null, 0);
    }
    waitUntilIntact(FRANKFURT);
    runUntil("the deletion", () -> lacksIdRuns || !holdsFirstEntry(holder));
    holder.destroy();
    assertRetryKeepsPosition(old);
    assertServesAllEntries(getLeader(FRANKFURT));
  }

  @Test
  void removedVoterWithTheLastCopyIsNotReleased() {
    startSmallNetwork(4);
    SimulatedReplica holder = stopVoterWithWholeHistory();
    SimulatedObjectStore store = setNewArchive(FRANKFURT);
    dropPrefixAndBlockRecords();
    store.setDown(true);
    holder.start();
    waitUntilComplete(holder);

    waitUntilVoting(replaceMember(holder));
    simulation.runFor(TIME_TO_VOTE.multipliedBy(2));

    assertThat(holder.getReplica().getStatus().membership().canBeSwitchedOff())
        .as("released")
        .isFalse();
    store.setDown(false);
    switchOff(holder);
  }

  private SimulatedReplica stopVoterWithWholeHistory() {
    growLedger(2_000);
    simulation.runFor(TIME_TO_VOTE);
    SimulatedReplica voter = listFollowers(FRANKFURT).getFirst();
    voter.kill();
    return voter;
  }

  /** The dropped prefix has a final ID run, and ends below the stopped voter's entries. */
  private void dropPrefixAndBlockRecords() {
    runUntil("a record", () -> simulation.getArchives().getHistory(FRANKFURT).heldSize() > 0);
    interceptor.setRule(
        transmission -> {
          if (!(transmission.getMessage() instanceof SyncRequest.SignHistory)) {
            transmission.deliver();
          }
        });
    waitUntilDropped(FRANKFURT, FINAL_RUN_ENTRY_COUNT);
    growLedger(3_000);
    simulation.runFor(LONG_OUTAGE);
  }

  private static boolean holdsFirstEntry(SimulatedReplica replica) {
    return !replica.getStorage().entries().readEntries(new PositionRange(0, 1), 1).isEmpty();
  }

  /** A detector of {@code MutationTest}. */
  void runLyingSegmentUploader() {
    lyingUploaderNeitherRecordsNorBlocksARange("segment-");
  }

  /** A detector of {@code MutationTest}. */
  void runSharedStore() {
    nothingIsRecordedInAnUnsafeStore("owner=singapore");
  }
}
