package io.kestrel.testkit.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.client.AccountStatement;
import io.kestrel.client.BankClient;
import io.kestrel.client.Feed;
import io.kestrel.client.Signer;
import io.kestrel.client.TransferReceipt;
import io.kestrel.client.Verified;
import io.kestrel.client.state.ClientState;
import io.kestrel.client.state.ClientStateStore;
import io.kestrel.core.api.SessionAcceptor;
import io.kestrel.core.api.call.Failures;
import io.kestrel.core.store.BalanceIndex;
import io.kestrel.core.sync.message.SyncRequest;
import io.kestrel.core.sync.message.SyncResponse;
import io.kestrel.protocol.api.ServerFrame;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.merkle.TreeHead;
import io.kestrel.protocol.receipt.Checkpoint;
import io.kestrel.protocol.runtime.Cancellable;
import io.kestrel.server.ServerHooks;
import io.kestrel.testkit.disk.SimulatedObjectStore;
import io.kestrel.testkit.forwarding.ForwardingSink;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Regions move their history to archives, and back. */
@Execution(ExecutionMode.CONCURRENT)
class ArchiveTest extends ArchiveScenarioSteps {
  @Test
  void votersThatNeverStoredATransferServeItsRetryAndFeed() {
    TransferReceipt old = startSmallNetwork(4);
    setNewArchive(FRANKFURT);
    growLedger(3_000);
    waitUntilDropped(FRANKFURT, 2_700);

    for (SimulatedReplica voter : simulation.getVoters(FRANKFURT)) {
      SimulatedReplica joiner = replaceMember(voter);
      waitUntilVoting(joiner);
      waitUntilComplete(joiner);
      switchOff(voter);
      voter.wipeDisk();
      assertThat(joiner.getDisk().listPaths())
          .filteredOn(path -> path.endsWith(".segment"))
          .hasSizeLessThan(10);
    }

    assertRetryKeepsPosition(old);
    BankClient bank = simulation.getBanks().getClient(BANK_ID);
    try (Feed feed = bank.openFeed(old.getPosition())) {
      assertThat(awaitResult(feed.readNext()).getFirst().getTransfer())
          .isEqualTo(old.getTransfer());
    }
    assertServesAllEntries(getLeader(FRANKFURT));
    simulation.finish(TIMEOUT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void joinerGetsPastBalancesFromItsPeersOrFromTheArchive(boolean usesPeers) {
    startSmallNetwork(4);
    SimulatedObjectStore store = setNewArchive(FRANKFURT);
    growLedger(3_000);
    waitUntilDropped(FRANKFURT, 2_700);
    SimulatedReplica reference = simulation.getVoters(FRANKFURT).getFirst();
    SimulatedReplica liar = simulation.getVoters(FRANKFURT).getLast();
    runUntil(
        "the peers' index", () -> reference.getStorage().balanceIndex().getIndexedSize() >= 2_700);
    store.setDown(usesPeers);
    Set<Long> sampleRequestIds = new HashSet<>();
    interceptor.setRule(
        transmission -> {
          long requestId = transmission.frame().requestId();
          switch (transmission.getMessage()) {
            case SyncRequest.GetBalancePart _ when !usesPeers -> {}
            case SyncRequest.GetBalancePart request when !request.isState() -> {
              sampleRequestIds.add(requestId);
              transmission.deliver();
            }
            case SyncResponse.Chunk(byte[] bytes)
                when transmission.sender().equals(liar) && sampleRequestIds.contains(requestId) ->
                transmission.deliverInstead(new SyncResponse.Chunk(new byte[bytes.length]));
            default -> transmission.deliver();
          }
        });

    SimulatedReplica joiner = addMember(FRANKFURT);
    BalanceIndex index = joiner.getStorage().balanceIndex();
    runUntil("the joiner's index", () -> index.getIndexedSize() >= 2_048);

    for (long position = 0; position < 1_500; position += 100) {
      assertThat(index.findSample(BANK_ID, position))
          .as("balance sample")
          .isNotNull()
          .isEqualTo(reference.getStorage().balanceIndex().findSample(BANK_ID, position));
    }
    store.setDown(false);
    AccountStatement statement =
        awaitResult(simulation.getBanks().getClient(BANK_ID).getStatement(BANK_ID, 300, 300))
            .value();
    assertThat(statement.entries()).hasSizeGreaterThan(50);
    assertThat(statement.openingBalance()).isZero();
  }

  @Test
  void joinerWithoutAnArchiveCopiesTheBalanceIndexOfALongHistory() {
    startSmallNetwork(4);
    simulation.getBanks().startTraffic(2_000);
    runUntil("a long history", () -> simulation.getNewestLedger().getSize() >= 18_000);
    simulation.getBanks().startTraffic(100);
    interceptor.setRule(
        transmission -> {
          if (!(transmission.getMessage() instanceof SyncRequest.GetEntries)) {
            transmission.deliver();
          }
        });

    BalanceIndex index = addMember(FRANKFURT).getStorage().balanceIndex();

    runUntil("the joiner's index", () -> index.getIndexedSize() >= 16_384);
    assertThat(index.findSample(BANK_ID, 5_000))
        .isNotNull()
        .isEqualTo(getLeader(FRANKFURT).getStorage().balanceIndex().findSample(BANK_ID, 5_000));
  }

  @Test
  void idleClientWithAForeignLedgerReadsOnlyIfItSkipsOneConsistencyProof() {
    startSmallNetwork(4);
    var state = new MemoryStateStore();
    long oldSize = awaitResult(readLedgerHead("early", state, false)).value().size();
    ClientState saved = requireNonNull(state.load());
    state.save(saved.withReadHead(new TreeHead(oldSize + 1, Hash.ZERO)));
    setNewArchive(FRANKFURT);
    growLedger(3_000);
    waitUntilDropped(FRANKFURT, 2_700);

    var strictRead = readLedgerHead("strict", state, false);
    runUntil("the end of the read", strictRead::isDone);

    assertThatThrownBy(strictRead::join).hasMessageContaining("invalid reply");
    assertThat(awaitResult(readLedgerHead("skipping", state, true)).value().size())
        .isGreaterThan(2_700);
    assertThat(awaitResult(readLedgerHead("later", state, false)).value().size())
        .isGreaterThan(2_700);
  }

  @Test
  void idleClientReadsWithDefaultSettingsDuringAnOutageOfTheArchive() {
    startSmallNetwork(4);
    var state = new MemoryStateStore();
    awaitResult(readLedgerHead("early", state, false));
    archiveLedgerAndStopStore();

    var read = readLedgerHead("idle", state, false);
    runUntil("the end of the read", read::isDone);

    assertThat(read).isCompleted();
  }

  @Test
  void idleClientReadsAfterAnUnreachableArchiveIsDisabled() {
    startSmallNetwork(4);
    var state = new MemoryStateStore();
    awaitResult(readLedgerHead("early", state, false));
    archiveLedgerAndStopStore();
    disableArchive(FRANKFURT);

    var read = readLedgerHead("idle", state, false);
    runUntil("the end of the read", read::isDone);

    assertThat(read).isCompleted();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void droppedEntriesStayReadableDuringTheBackfillOfADisabledArchive(boolean isSetAgain) {
    TransferReceipt old = startSmallNetwork(4);
    setNewArchive(FRANKFURT);
    dropFirstRun(FRANKFURT);
    interceptor.blockBackfill();
    disableArchive(FRANKFURT);
    if (isSetAgain) {
      setNewArchive(FRANKFURT).setFull(true);
      simulation.runFor(TIME_TO_VOTE);
    }

    assertRetryKeepsPosition(old);
    assertServesAllEntries(getLeader(FRANKFURT));
    assertThat(getSyncStatus(getLeader(FRANKFURT)).missingEntryCount()).isPositive();
  }

  /** Replicas of 0.4.0 do not say that the proof is unavailable, so only the option helps. */
  @Test
  void idleClientOfEarlierReplicasReadsDuringAnOutageOnlyIfItSkipsOneConsistencyProof() {
    startSmallNetwork(4);
    var state = new MemoryStateStore();
    awaitResult(readLedgerHead("early", state, false));
    for (SimulatedReplica voter : simulation.getVoters(FRANKFURT)) {
      editReplies(
          voter,
          frame ->
              frame.hasFailure()
                  ? frame.toBuilder()
                      .setFailure(frame.getFailure().toBuilder().clearUnprovableSize())
                      .build()
                  : frame);
    }
    archiveLedgerAndStopStore();

    var strictRead = readLedgerHead("strict", state, false);
    runUntil("the end of the read", strictRead::isDone);

    assertThatThrownBy(strictRead::join).hasMessageContaining("lacks the entries that prove");
    assertThat(awaitResult(readLedgerHead("skipping", state, true)).value().size())
        .isGreaterThan(2_700);
    assertThat(awaitResult(readLedgerHead("later", state, false)).value().size())
        .isGreaterThan(2_700);
  }

  @Test
  void prefixIsNotVerifiedWithoutItsProofDuringAnOutageOfTheArchive() {
    startSmallNetwork(4);
    var state = new MemoryStateStore();
    long oldSize = awaitResult(readLedgerHead("early", state, false)).value().size();
    archiveLedgerAndStopStore();

    var read = openBank("idle", state, false).verifyPrefix(new TreeHead(oldSize, Hash.ZERO));
    runUntil("the end of the read", read::isDone);

    assertThatThrownBy(read::join).hasMessageContaining("lacks the entries that prove");
  }

  /** The case with f + 1 liars shows that the client hears their claims. */
  @ParameterizedTest
  @CsvSource({"0,2,false", "2,4,false", "5,7,false", "0,3,true"})
  void falseClaimsOfAnOutageWaiveTheProofOnlyBeyondTheFaultTolerance(
      int firstLiarIndex, int endLiarIndex, boolean isWaived) {
    startSmallNetwork(7);
    var state = new MemoryStateStore();
    long foreignSize = awaitResult(readLedgerHead("early", state, false)).value().size() + 1;
    state.save(requireNonNull(state.load()).withReadHead(new TreeHead(foreignSize, Hash.ZERO)));
    growLedger(foreignSize + 20);
    simulation.getBanks().stopTraffic();
    simulation.runFor(TIME_TO_VOTE);
    for (SimulatedReplica liar :
        simulation.getVoters(FRANKFURT).subList(firstLiarIndex, endLiarIndex)) {
      Iterator<Boolean> claimsOutage = Stream.iterate(true, claims -> !claims).iterator();
      editReplies(
          liar,
          frame -> {
            ServerFrame.Builder edited = frame.toBuilder();
            if (frame.hasEntries() && claimsOutage.next()) {
              edited.setFailure(Failures.createMissingConsistencyProof(foreignSize, true));
            } else if (frame.hasEntries()) {
              edited.getEntriesBuilder().clearConsistencyProof();
            }
            return edited.build();
          });
      restartReplica(liar);
      waitUntilVoting(liar);
    }

    var read = readLedgerHead("idle", state, false);
    runUntil("the end of the read", read::isDone);

    assertThat(read.isCompletedExceptionally()).as("%s", read).isEqualTo(!isWaived);
  }

  /** Takes effect at the replica's next start. */
  private static void editReplies(SimulatedReplica replica, UnaryOperator<ServerFrame> edit) {
    replica.setHooks(
        new ServerHooks() {
          @Override
          public SessionAcceptor decorateApi(SessionAcceptor api) {
            return sink ->
                api.openSession(
                    new ForwardingSink(sink) {
                      @Override
                      public void send(ServerFrame frame) {
                        super.send(edit.apply(frame));
                      }
                    });
          }
        });
  }

  private void archiveLedgerAndStopStore() {
    SimulatedObjectStore store = setNewArchive(FRANKFURT);
    growLedger(3_000);
    waitUntilDropped(FRANKFURT, 2_700);
    store.setDown(true);
    // A restart drops the entries that are still in memory.
    for (SimulatedReplica voter : simulation.getVoters(FRANKFURT)) {
      restartReplica(voter);
      waitUntilVoting(voter);
    }
  }

  private CompletableFuture<Verified<Checkpoint>> readLedgerHead(
      String name, ClientStateStore state, boolean skipsProof) {
    return openBank(name, state, skipsProof).getLedgerHead();
  }

  private BankClient openBank(String name, ClientStateStore state, boolean skipsProof) {
    Signer signer =
        Signer.create(FastSignatureScheme.INSTANCE, simulation.getKeys().getBankKey(BANK_ID));
    return simulation
        .openCustomConnection(
            name, FRANKFURT, builder -> builder.stateStore(state).skipConsistencyProof(skipsProof))
        .openBank(BANK_ID, 0, signer);
  }

  @Test
  void regionDropsNothingThatAnotherLacks() {
    startSmallNetwork(4, 4, 4);
    simulation.getReplicas(SAO_PAULO).forEach(SimulatedReplica::kill);
    setNewArchive(FRANKFURT);
    growLedger(1_000);
    runUntil("the upload", () -> getArchiveStatus(FRANKFURT).heldSize() > 600);
    Cancellable blocking = simulation.getBackfillFaults().dropResponses(_ -> true);
    simulation.runFor(LONG_OUTAGE);
    simulation.getReplicas(SAO_PAULO).forEach(SimulatedReplica::start);
    simulation.runFor(TIME_TO_VOTE);

    assertThat(getArchiveStatus(FRANKFURT).retentionFloor()).isZero();
    assertThat(getArchiveStatus(FRANKFURT).overdueEntryCount()).isGreaterThan(800);

    blocking.cancel();
    waitUntilDropped(FRANKFURT, 600);
    simulation.finish(TIMEOUT);
  }

  @Test
  void powerLossOfAllVotersLosesNoFloorAndFetchesNothingBack() {
    TransferReceipt old = startSmallNetwork(4);
    setNewArchive(FRANKFURT);
    dropFirstRun(FRANKFURT);
    List<SimulatedReplica> voters = simulation.getVoters(FRANKFURT);

    voters.forEach(SimulatedReplica::losePower);
    voters.forEach(SimulatedReplica::start);
    voters.forEach(this::waitUntilComplete);

    assertThat(voters).allMatch(voter -> getSyncStatus(voter).backfilledBytes() == 0);
    assertRetryKeepsPosition(old);
    voters.forEach(this::assertServesAllEntries);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void onlyRegionLeavesItsArchiveForAnotherOrForItsDisks(boolean hasNewArchive) {
    TransferReceipt old = startSmallNetwork(4);
    SimulatedObjectStore former = setNewArchive(FRANKFURT);
    dropFirstRun(FRANKFURT);
    setNewArchive(FRANKFURT).setFull(true);

    if (hasNewArchive) {
      setNewArchive(FRANKFURT);
    } else {
      var _ = simulation.getArchives().setArchive(FRANKFURT, null, 0);
    }
    waitUntilIntact(FRANKFURT);
    former.deleteObjects("");

    simulation.getVoters(FRANKFURT).forEach(this::waitUntilComplete);
    assertRetryKeepsPosition(old);
    assertServesAllEntries(getLeader(FRANKFURT));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void addedRegionGetsTheHistoryFromAnArchive(boolean hasOwnArchive) {
    startSmallNetwork(4);
    SimulatedObjectStore source = setNewArchive(FRANKFURT);
    dropFirstRun(FRANKFURT);
    source.setDown(hasOwnArchive);

    awaitResult(simulation.getOperator().addRegion("singapore", 4));
    if (hasOwnArchive) {
      setNewArchive(SINGAPORE);
    }
    runUntil("the addition", () -> simulation.getNewestLedger().getTopology().networkEpoch() > 0);
    source.setDown(false);
    waitUntilIntact(SINGAPORE);
    simulation.runUntilVotersAreCurrent(TIMEOUT);
    source.setDown(true);

    assertServesAllEntries(getLeader(SINGAPORE));
  }

  private static final class MemoryStateStore implements ClientStateStore {
    private @Nullable ClientState state;

    @Override
    public @Nullable ClientState load() {
      return state;
    }

    @Override
    public void save(ClientState newState) {
      state = newState;
    }
  }
}
