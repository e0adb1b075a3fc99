package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Outcome;
import io.kestrel.client.TransferReceipt;
import io.kestrel.core.replica.Replica;
import io.kestrel.core.store.TransferIdIndex;
import io.kestrel.core.sync.message.SyncMessage;
import io.kestrel.core.sync.message.SyncRequest;
import io.kestrel.core.sync.message.SyncResponse;
import io.kestrel.ledger.Ledger;
import io.kestrel.protocol.command.IdRun;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.entry.TransferEntry;
import io.kestrel.protocol.transfer.TransferKey;
import io.kestrel.storage.DirectoryStorage;
import io.kestrel.storage.disk.Directory;
import io.kestrel.testkit.byzantine.RunForger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Replicas check IDs by certified runs, while the backfill of the older entries never ends. */
class CertifiedRunTest extends MembershipScenario {
  private static final int BANK_ID = SimulatedBanks.getFirstBankId(FRANKFURT);
  private static final Duration RECEIPT_DEADLINE = Duration.ofSeconds(1);

  @Test
  void joinerKnowsEveryIdBeforeItsBackfillEndsAndThenBuildsTheSameRuns() {
    startNetworkWithHistory(4);
    interceptor.setRule(SyncInterceptor.dropOldEntries(SyncInterceptor.Transmission::deliver));

    SimulatedReplica joiner = addMember(FRANKFURT);
    waitUntilVoting(joiner);
    waitUntilIdsAreKnown(joiner);

    assertThat(getSyncStatus(joiner).missingEntryCount()).isGreaterThan(1_000);
    assertFindsEveryId(joiner);
    interceptor.clearRule();
    simulation.finish(TIMEOUT);
    runUntil(
        "no remote run",
        () -> joiner.getDisk().listPaths().stream().noneMatch(path -> path.endsWith(".filters")));
    assertThat(getEventCount("id_run_diverged")).isZero();
  }

  @Test
  void voterThatKnowsEveryIdMayLeadButStillCountsAsIncomplete() {
    startNetworkWithHistory(4);
    interceptor.setRule(SyncInterceptor.dropOldEntries(SyncInterceptor.Transmission::deliver));
    SimulatedReplica joiner = addMember(FRANKFURT);
    PublicKey key = joiner.getMember().identityKey();
    waitUntilVoting(joiner);
    runUntil(
        "its report", () -> simulation.getNewestLedger().findMember(FRANKFURT, key).knowsAllIds());

    var _ = simulation.getOperator().removeMember(listFollowers(FRANKFURT).getFirst(), false);
    SimulatedReplica second = addMember(FRANKFURT);
    simulation.runFor(TIME_TO_VOTE.multipliedBy(2));

    assertThat(simulation.getNewestLedger().getConfiguration(FRANKFURT).findVoter(key).canLead())
        .isTrue();
    assertThat(simulation.getVoters(FRANKFURT)).hasSize(4).doesNotContain(second);
    interceptor.clearRule();
    waitUntilVoting(second);
    simulation.finish(TIMEOUT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void joinerFetchesWholeRunsAndBuildsThemOnlyIfEveryPeerLies(boolean isForged) {
    startNetworkWithHistory(4);
    simulation.getBanks().stopTraffic();
    simulation.runFor(Duration.ofSeconds(10));
    Set<IdRun> fetchedRuns = new HashSet<>();
    interceptor.setRule(
        transmission -> {
          if (isForged
              && transmission.getMessage() instanceof SyncResponse.RunPartition(byte[] bytes)) {
            bytes[bytes.length - Integer.BYTES - 1] ^= 1;
          } else if (transmission.getMessage() instanceof SyncRequest.GetRunPartition request) {
            fetchedRuns.add(request.run());
          }
          // So short a history could arrive before the joiner needs any run.
          if ((isForged && !fetchedRuns.isEmpty())
              || !(transmission.getMessage() instanceof SyncResponse.Entries)) {
            transmission.deliver();
          }
        });
    // A later certification can merge runs, so the list is read at each check.
    Ledger ledger = getLeader(FRANKFURT).getReplica().getLedger();

    SimulatedReplica joiner = addMember(FRANKFURT);
    runUntil(
        "the runs are local",
        () ->
            joiner
                .getStorage()
                .idIndex()
                .listLocalRuns()
                .containsAll(ledger.getCertifiedRuns().runs()));

    assertThat(fetchedRuns).isNotEmpty();
    assertThat(getEventCount("sync_response_invalid") > 0).isEqualTo(isForged);
    interceptor.clearRule();
    waitUntilComplete(joiner);
    assertFindsEveryId(joiner);
  }

  @Test
  void joinerRequestsWholeRunsOnlyAfterTheEntriesThatItsWritesNeed() {
    startNetworkWithHistory(4);
    Consumer<SyncInterceptor.Transmission> link =
        SyncInterceptor.createCappedLink(CAPPED_BYTES_PER_SECOND);
    List<Boolean> knewIdsAtRequest = new ArrayList<>();
    interceptor.setRule(
        transmission -> {
          if (transmission.getMessage() instanceof SyncRequest.GetRunPartition) {
            knewIdsAtRequest.add(transmission.sender().getStorage().idIndex().getGaps().isEmpty());
          }
          if (!(transmission.getMessage() instanceof SyncRequest.GetEntries request)
              || request.range().end()
                  > transmission.sender().getReplica().getLedger().getCertifiedRuns().getEnd()) {
            link.accept(transmission);
          }
        });

    addMember(FRANKFURT);
    runUntil("the requests", () -> knewIdsAtRequest.size() >= 20);

    assertThat(knewIdsAtRequest).containsOnly(true);
  }

  @Test
  void returningVoterReplacesRemoteRunsThatItsPeersHaveMerged() {
    startNetwork(4);
    interceptor.setRule(SyncInterceptor.dropOldEntries(SyncInterceptor.Transmission::deliver));
    SimulatedReplica returning = listFollowers(FRANKFURT).getFirst();
    runOutage(returning);
    List<IdRun> runs = returning.getReplica().getLedger().getCertifiedRuns().runs();

    simulation.runFor(Duration.ofMinutes(3));

    assertThat(getLeader(FRANKFURT).getStorage().idIndex().findManifest(runs.getLast())).isNull();
    assertFindsEveryId(returning);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void joinerRejectsForgedFiltersAndBlocks(boolean forgesFilters) {
    startNetworkWithHistory(7);
    Set<SimulatedReplica> forgers = new HashSet<>();
    interceptor.setRule(
        SyncInterceptor.dropOldEntries(
            transmission -> {
              SyncMessage forged =
                  switch (transmission.getMessage()) {
                    case SyncResponse.RunFilters(byte[] bytes) when forgesFilters ->
                        new SyncResponse.RunFilters(
                            RunForger.createEmptyFilters(
                                transmission.sender().getStorage().idIndex(), bytes));
                    case SyncResponse.RunBlocks response when !forgesFilters ->
                        new SyncResponse.RunBlocks(
                            response.blocks().stream().map(RunForger::replaceKeys).toList());
                    default -> null;
                  };
              // The first f peers that are asked are the liars.
              if (forged != null && forgers.size() < 2) {
                forgers.add(transmission.sender());
              }
              transmission.deliverInstead(
                  forged != null && forgers.contains(transmission.sender())
                      ? forged
                      : transmission.getMessage());
            }));

    SimulatedReplica joiner = addMember(FRANKFURT);
    waitUntilVoting(joiner);
    waitUntilIdsAreKnown(joiner);

    assertFindsEveryId(joiner);
    assertThat(getEventCount("sync_response_invalid")).isPositive();
  }

  @Test
  void twoReturningVotersCheckRetriesUnderEveryLeader() {
    startNetwork(4);
    interceptor.setRule(SyncInterceptor.dropOldEntries(SyncInterceptor.Transmission::deliver));
    List<SimulatedReplica> followers = listFollowers(FRANKFURT);
    List<TransferReceipt> missed = followers.subList(0, 2).stream().map(this::runOutage).toList();
    followers.getLast().kill();

    for (int count = 0; count < 4; count++) {
      simulation.runFor(Duration.ofSeconds(4));
      assertThat(measureTimeToReceipt(FRANKFURT)).isLessThan(Duration.ofSeconds(3));
      missed.forEach(this::assertRetryKeepsPosition);
      SimulatedReplica leader = getLeader(FRANKFURT);
      restartReplica(leader);
      waitUntilVoting(leader);
    }

    followers.subList(0, 2).forEach(this::assertFindsEveryId);
    assertThat(getEventCount("id_blocks_requested")).isPositive();
    interceptor.clearRule();
    simulation.finish(TIMEOUT);
  }

  @Test
  void retryWhoseBlockNoPeerServesIsNotRecordedAgainAndDelaysNoOtherBank() {
    startNetwork(4);
    interceptor.setRule(
        SyncInterceptor.dropOldEntries(
            transmission -> {
              if (!(transmission.getMessage() instanceof SyncRequest.GetRunBlocks request)
                  || request.keys().getFirst().bankId() != BANK_ID) {
                transmission.deliver();
              }
            }));
    SimulatedReplica returning = listFollowers(FRANKFURT).getFirst();
    TransferReceipt missed = runOutage(returning);
    simulation.getBanks().stopTraffic();
    while (!getLeader(FRANKFURT).equals(returning)) {
      restartReplica(getLeader(FRANKFURT));
      simulation.runFor(Duration.ofSeconds(5));
    }

    long requestCount = getEventCount("id_blocks_requested");

    // Any other receiver answers a retry itself.
    FrameClient client = new FrameClient(simulation, returning).authenticateBank(BANK_ID);

    for (int count = 0; count < 10; count++) {
      var _ = client.submit(BANK_ID, List.of(missed.getTransfer()));
      var _ = simulation.getBanks().submit(BANK_ID, missed.getTransfer());
      simulation.runFor(Duration.ofMillis(700));
      assertThat(
              simulation.await(
                  "another bank's outcome",
                  simulation.getBanks().submitNew(BANK_ID + 1),
                  RECEIPT_DEADLINE))
          .isInstanceOf(Outcome.Saved.class);
    }

    assertThat(getEventCount("id_blocks_requested"))
        .as("requests for blocks")
        .isGreaterThan(requestCount);
    assertThat(getEventCount("agreement_proposal_rejected")).as("invalid proposals").isZero();
    interceptor.clearRule();
    assertRetryKeepsPosition(missed);
    simulation.finish(TIMEOUT);
  }

  @Test
  void successorOfADestroyedRegionIndexesNothing() {
    startNetworkWithHistory(4, 4, 4);
    TransferReceipt original = saveTransfer(SAO_PAULO);
    List<SimulatedReplica> successors = simulation.getReplicas(SINGAPORE);

    simulation.getReplicas(SAO_PAULO).forEach(SimulatedReplica::destroy);
    var _ = simulation.getOperator().retireRegion(SAO_PAULO, SINGAPORE);
    Replica successor = successors.getFirst().getReplica();
    runUntil("the retirement", () -> successor.getLedger().getTopology().networkEpoch() > 0);

    assertThat(
            successor
                .getStateSync()
                .getIndexCoverage()
                .isComplete(successor.getLedger().findBank(original.getBankId())))
        .isTrue();
    successors.forEach(voter -> assertIndexed(voter, original));
    assertRetryKeepsPosition(original);
    simulation.finish(TIMEOUT);
  }

  @Test
  void runsThatEveryVoterHasLostAreBuiltAgainFromTheEntries() {
    startNetworkWithHistory(4);
    List<SimulatedReplica> voters = simulation.getReplicas(FRANKFURT);
    for (SimulatedReplica voter : voters) {
      voter.kill();
      Directory runs =
          voter.getDisk().getRoot().openSubdirectory(DirectoryStorage.ID_INDEX_DIRECTORY);
      runs.listFiles("").forEach(runs::delete);
    }

    voters.forEach(SimulatedReplica::start);
    voters.forEach(this::waitUntilComplete);

    voters.forEach(this::assertFindsEveryId);
    simulation.finish(TIMEOUT);
    assertThat(getEventCount("id_run_diverged")).isZero();
  }

  /**
   * Returns a transfer that {@code voter} has missed, and whose ID is in one of its remote runs.
   */
  private TransferReceipt runOutage(SimulatedReplica voter) {
    voter.kill();
    TransferReceipt missed = saveTransfer(FRANKFURT);
    simulation.runFor(LONG_OUTAGE.multipliedBy(2));
    voter.start();
    waitUntilVoting(voter);
    waitUntilIdsAreKnown(voter);
    assertThat(voter.getReplica().getStateSync().getIndexCoverage().hasAllIdsLocally()).isFalse();
    return missed;
  }

  private void waitUntilIdsAreKnown(SimulatedReplica replica) {
    runUntil(
        "every ID is known",
        () -> replica.getReplica().getStateSync().getIndexCoverage().areAllBanksComplete());
  }

  private void assertFindsEveryId(SimulatedReplica replica) {
    List<Entry> entries = simulation.getOrderChecker().getEntries();
    List<TransferKey> keys = new ArrayList<>();
    LongStream.Builder expected = LongStream.builder();
    for (int position = 0; position < replica.getReplica().getLedger().getSize(); position++) {
      if (entries.get(position) instanceof TransferEntry entry && entry.bankId() == BANK_ID) {
        keys.add(TransferKey.create(BANK_ID, entry.transfer().id()));
        keys.add(new TransferKey(BANK_ID, -1, position));
        expected.add(position).add(TransferIdIndex.ABSENT);
      }
    }
    CompletableFuture<long[]> resolved = IndexChecker.resolveKeys(replica.getReplica(), keys);
    assertThat(simulation.await("the look-up", resolved, TIMEOUT))
        .as("positions of recorded and new IDs")
        .isNotEmpty()
        .isEqualTo(expected.build().toArray());
  }
}
