package io.kestrel.client;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.kestrel.client.scripted.ScriptedReplica;
import io.kestrel.client.state.ClientState;
import io.kestrel.client.state.ClientStateStore;
import io.kestrel.client.state.StateFile;
import io.kestrel.protocol.api.Acknowledgement;
import io.kestrel.protocol.api.ClientFrame;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.Failure;
import io.kestrel.protocol.api.ServerFrame;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.receipt.Checkpoint;
import io.kestrel.protocol.receipt.FrameBytes;
import io.kestrel.protocol.receipt.ProgressStatement;
import io.kestrel.protocol.transfer.Transfer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FreshnessTest extends ScriptedTestBase {
  /**
   * One correct voter and the liar have signed a receipt, and the other two have not executed it.
   */
  @Test
  void doesNotTakeAQuorumOfUndrainedVotersForCurrent() {
    BankClient bank = openActiveBank();
    await(bank.getLedgerHead());
    network.recordTransfer(BANK_ID, createTransfer(2));
    List<ScriptedReplica> voters = getHome().getVoters();
    stateProgress(voters.get(0), 1, /* isDrained= */ true);
    stateProgress(voters.get(1), 1, /* isDrained= */ false);
    stateProgress(voters.get(2), 1, /* isDrained= */ false);
    voters.get(3).hang();

    CompletableFuture<Verified<Checkpoint>> head = bank.getLedgerHead();
    scheduler.advance(Duration.ofSeconds(1));
    assertThat(head).isNotDone();
    voters.subList(1, 3).forEach(voter -> voter.overrideCalls(call -> null));

    assertThat(await(head).value().size()).isEqualTo(2);
    assertThat(head.join().freshness()).isEqualTo(Freshness.CURRENT);
  }

  @Test
  void doesNotTakeAllVotersUndrainedStatementsForCurrent() {
    BankClient bank = openActiveBank();
    for (ScriptedReplica voter : getHome().getVoters()) {
      voter.overrideCalls(
          call ->
              call.hasConfirmProgress()
                  ? signProgress(
                      voter,
                      FrameBytes.decode(call.getConfirmProgress().getNonce(), Hash::decode),
                      1,
                      /* isDrained= */ false)
                  : null);
    }

    assertThat(await(bank.getLedgerHead()).freshness().isStale()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1_000, Long.MAX_VALUE})
  void readsCurrentLedgerDespiteOneFalseSize(long falseSize) {
    BankClient bank = openActiveBank();
    await(bank.getLedgerHead());
    network.recordTransfer(BANK_ID, createTransfer(2));
    stateProgress(getPreferredVoter(), falseSize, /* isDrained= */ true);

    Verified<Checkpoint> head = await(bank.getLedgerHead(), Duration.ofMillis(50));

    assertThat(head.value().size()).isEqualTo(2);
    assertThat(head.freshness()).isEqualTo(Freshness.CURRENT);
  }

  @ParameterizedTest
  @ValueSource(ints = {4_000, 7_000})
  void confirmsTheFirstReadAfterSlowConnections(int delayMillis) {
    network = createNetwork(4);
    getHome().getVoters().forEach(voter -> voter.delaySessions(Duration.ofMillis(delayMillis)));

    assertThat(await(openBank(createBuilder()).getLedgerHead()).freshness())
        .isEqualTo(Freshness.CURRENT);
  }

  @Test
  void waitsForASlowConfirmationWhileTheHomeExecutes() {
    BankClient bank = openActiveBank();
    getHome().getVoters().forEach(voter -> stateProgress(voter, 1, /* isDrained= */ false));

    CompletableFuture<Verified<Checkpoint>> head = bank.getLedgerHead();
    scheduler.advance(Duration.ofSeconds(8));
    getHome().getVoters().forEach(voter -> voter.overrideCalls(call -> null));

    assertThat(await(head).freshness()).isEqualTo(Freshness.CURRENT);
  }

  @Test
  void waitsFourSecondsForAHomeThatExecutesNothing() {
    BankClient bank = openActiveBank();
    long executedMillis = scheduler.getWallClockMillis() + Duration.ofHours(1).toMillis();
    for (ScriptedReplica voter : getHome().getVoters()) {
      stateProgress(voter, 1, /* isDrained= */ false);
      voter.filterOutput(
          frame ->
              frame.hasState()
                  ? frame.toBuilder()
                      .setState(frame.getState().toBuilder().setExecutedTimeMillis(executedMillis))
                      .build()
                  : frame);
    }

    assertThat(await(bank.getLedgerHead(), Duration.ofMillis(4_200)).freshness().isStale())
        .isTrue();
  }

  @Test
  void rejectsAStatementOnAnotherNonce() {
    BankClient bank = openActiveBank();
    for (ScriptedReplica voter : getHome().getVoters()) {
      ServerFrame replay = signProgress(voter, Hash.ZERO, 1, /* isDrained= */ true);
      voter.overrideCalls(call -> call.hasConfirmProgress() ? replay : null);
    }

    assertThat(await(bank.getLedgerHead()).freshness().isStale()).isTrue();
    assertThat(events).contains("invalid_reply");
  }

  @Test
  void startsOneOverlappingRoundPerBatchInterval() {
    BankClient bank = openActiveBank();
    Set<ByteString> nonces = new HashSet<>();
    for (ScriptedReplica voter : getHome().getVoters()) {
      voter.overrideCalls(
          call -> {
            if (call.hasConfirmProgress()) {
              nonces.add(call.getConfirmProgress().getNonce());
            }
            return null;
          });
      voter.filterOutput(
          frame -> {
            if (frame.hasState()) {
              return frame.toBuilder()
                  .setState(frame.getState().toBuilder().setBatchIntervalMillis(100))
                  .build();
            }
            return frame.hasStatement() ? null : frame;
          });
    }
    scheduler.advance(Duration.ofSeconds(1));

    for (int index = 0; index < 500; index++) {
      assertThat(bank.getLedgerHead()).isNotDone();
      scheduler.advance(Duration.ofMillis(1));
    }

    assertThat(nonces).hasSizeBetween(5, 8);
  }

  @Test
  void sharesTheCheckAmongTwentyThousandReadsASecond() {
    network = createNetwork(13);
    BankClient bank = openActiveBank();
    List<ClientFrame> calls = new ArrayList<>();
    getPreferredVoter()
        .overrideCalls(
            call -> {
              calls.add(call);
              return null;
            });

    List<CompletableFuture<?>> reads = new ArrayList<>();
    for (int index = 0; index < 20_000; index++) {
      reads.add(bank.getLedgerHead());
      scheduler.advance(Duration.ofNanos(50_000));
    }
    scheduler.advance(Duration.ofMillis(30));

    assertThat(reads).allSatisfy(read -> assertThat(read).isCompleted());
    assertThat(calls).hasSizeLessThan(100);
  }

  @Test
  void givesTheAgeOfAnAnswerWithoutAQuorum() {
    network = createNetwork(4);
    BankClient bank = openActiveBank();
    getHome().loseQuorum();
    getPreferredVoter()
        .filterOutput(
            frame ->
                frame.hasState()
                    ? frame.toBuilder()
                        .setState(
                            frame.getState().toBuilder().setExecutedTimeMillis(Long.MAX_VALUE))
                        .build()
                    : frame);
    scheduler.advance(Duration.ofMinutes(10));

    Freshness freshness = await(bank.getBalance(PAYER)).freshness();

    assertThat(freshness.isStale()).isTrue();
    assertThat(freshness.age()).isBetween(Duration.ofMinutes(10), Duration.ofSeconds(601));
    assertFails(bank.getBalance(-1), ErrorCode.BEHIND);
  }

  @Test
  void givesTheAgeAlthoughOneOfTwoRemainingVotersClaimsNoTime() {
    network = createNetwork(4);
    BankClient bank = openActiveBank();
    scheduler.advance(Duration.ofSeconds(1));
    getHome().loseQuorum();
    List<ScriptedReplica> voters = getHome().getVoters();
    voters.subList(2, 4).forEach(ScriptedReplica::crash);
    voters
        .get(1)
        .filterOutput(
            frame ->
                frame.hasState()
                    ? frame.toBuilder()
                        .setState(
                            frame.getState().toBuilder()
                                .clearExecutedTimeMillis()
                                .clearLedgerSize())
                        .build()
                    : frame);
    scheduler.advance(Duration.ofSeconds(10));

    assertThat(await(bank.getLedgerHead()).freshness().age())
        .isBetween(Duration.ofSeconds(10), Duration.ofSeconds(11));
  }

  @Test
  void givesTheAgeOfAFirstAnswerThatLaterStatesHaveOvertaken() {
    network = createNetwork(4);
    getHome().loseQuorum();
    List<ScriptedReplica> voters = getHome().getVoters();
    for (ScriptedReplica voter : voters) {
      voter.overrideCalls(call -> call.hasGetCheckpoint() ? createFailure(ErrorCode.BEHIND) : null);
    }
    var head = openBank(createBuilder()).getLedgerHead();
    scheduler.advance(Duration.ofSeconds(2));
    for (ScriptedReplica voter : voters) {
      voter.filterOutput(
          frame ->
              frame.hasState()
                  ? frame.toBuilder()
                      .setState(
                          frame.getState().toBuilder()
                              .setLedgerSize(1)
                              .setExecutedTimeMillis(scheduler.getWallClockMillis()))
                      .build()
                  : frame);
    }
    scheduler.advance(Duration.ofSeconds(1));
    voters.forEach(voter -> voter.overrideCalls(call -> null));

    assertThat(await(head).freshness().age())
        .isBetween(Duration.ofSeconds(3), Duration.ofSeconds(5));
  }

  @Test
  void needsTheHomeOfTheBankToConfirmAReadInAnotherRegion() {
    ServerFrame wrongRegion =
        ServerFrame.newBuilder()
            .setAcknowledgement(
                Acknowledgement.newBuilder()
                    .setWriteRefusal(
                        Failure.newBuilder().setCode(ErrorCode.WRONG_REGION).setHomeClusterId(0)))
            .build();
    for (ScriptedReplica voter : network.getCluster(1).getVoters()) {
      voter.filterOutput(
          frame ->
              frame.hasAcknowledgement()
                  ? frame.toBuilder().mergeFrom(wrongRegion).build()
                  : frame);
    }
    BankClient bank = openBank(RegionConnection.builder(network.getGenesis(), "region-1"));
    assertThat(await(bank.getBalance(PAYER)).freshness()).isEqualTo(Freshness.CURRENT);

    getHome().getVoters().forEach(ScriptedReplica::hang);

    assertThat(await(bank.getBalance(PAYER)).freshness().isStale()).isTrue();
    assertThat(await(bank.getDrainedLedgerHead()).freshness().isStale()).isTrue();
    assertThat(await(bank.openFeed(0).readAvailable()).freshness().isStale()).isTrue();
  }

  @Test
  void readsWithARotatedKeyAfterTheOldOneIsRevoked() {
    BankClient bank = openActiveBank();
    bank.rotateKey(1, network.getBankSigner(BANK_ID, 1));
    for (ScriptedReplica voter : getHome().getVoters()) {
      AtomicBoolean hasValidKey = new AtomicBoolean();
      voter.overrideCalls(
          call -> {
            hasValidKey.compareAndSet(false, call.getAuthenticate().getKeyId() == 1);
            return hasValidKey.get() ? null : createFailure(ErrorCode.UNAUTHENTICATED);
          });
    }

    assertThat(await(bank.getBalance(PAYER)).freshness()).isEqualTo(Freshness.CURRENT);
  }

  @Test
  void endsNoFeedSilentlyWithoutAQuorum() {
    BankClient bank = openActiveBank();
    getHome().loseQuorum();
    scheduler.advance(Duration.ofSeconds(5));
    Feed feed = bank.openFeed(1);

    assertFails(feed.readNext(), ErrorCode.DEADLINE_EXCEEDED);
    assertThat(await(feed.readAvailable()).freshness().isStale()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void readsAFeedToItsEndAlthoughOneVoterOmitsIt(int liarIndex) {
    BankClient bank = openActiveBank();
    getHome()
        .getVoters()
        .forEach(voter -> voter.filterOutput(frame -> frame.hasFeed() ? null : frame));
    getHome()
        .getVoters()
        .get(liarIndex)
        .overrideCalls(
            call ->
                call.hasGetLinkedEntries()
                    ? ServerFrame.newBuilder()
                        .setEntries(
                            network.proveEntries(
                                getHome(), 1, 0, call.getConsistencySize(), List.of()))
                        .build()
                    : null);
    Feed feed = bank.openFeed(0);

    assertThat(await(feed.readAvailable()).value()).hasSize(1);
    assertThat(await(feed.readAvailable()).value()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void savesTheSizeOfAReceiptOrFeedPageBeforeReturningIt(boolean isFeed, @TempDir Path directory)
      throws IOException {
    network.recordTransfer(BANK_ID, createTransfer(1));
    Path path = directory.resolve("client.state");
    BankClient bank = openBank(createBuilder().stateFile(path));

    CompletableFuture<?> answer =
        isFeed ? bank.openFeed(0).readNext() : bank.submit(createTransfer(2));

    boolean wasSaved = await(answer.thenApply(value -> Files.exists(path)));
    assertThat(wasSaved).isTrue();
    assertThat(requireNonNull(new StateFile(path).load()).readHead().size())
        .isEqualTo(network.getLedger().getSize());
  }

  @Test
  void readsNothingBehindAReceiptWhoseSaveFailed(@TempDir Path directory) throws IOException {
    network = createNetwork(4);
    Path path = directory.resolve("client.state");
    Path conflictingDirectory = Files.createDirectory(directory.resolve("client.state.tmp"));
    Transfer transfer = createTransfer(1);
    try (RegionConnection connection = openConnection(createBuilder().stateFile(path))) {
      assertSaved(openBank(connection, BANK_ID).submit(transfer), Duration.ofSeconds(1));
    }
    scheduler.advance(Duration.ofSeconds(1));
    Files.delete(conflictingDirectory);

    // The same voters, before they have executed the transfer.
    network = createNetwork(4);
    getHome().loseQuorum();
    BankClient restarted = openBank(createBuilder().stateFile(path));
    assertFails(restarted.getLedgerHead(), ErrorCode.DEADLINE_EXCEEDED);
    assertFails(restarted.getCheckpoint(), ErrorCode.DEADLINE_EXCEEDED);
    assertFails(restarted.findTransfers(List.of(transfer.id())), ErrorCode.DEADLINE_EXCEEDED);

    network.recordTransfer(BANK_ID, transfer);
    assertThat(await(restarted.getLedgerHead()).value().size()).isEqualTo(1);
  }

  @Test
  void withholdsAReceiptWhoseSizeNoFileAccepts(@TempDir Path directory) throws IOException {
    Transfer transfer = createTransfer(1);
    StateFile file = new StateFile(directory.resolve("client.state"));
    ClientStateStore storeWithoutLog =
        new ClientStateStore() {
          @Override
          public @Nullable ClientState load() throws IOException {
            return file.load();
          }

          @Override
          public void save(ClientState state) throws IOException {
            file.save(state);
          }
        };
    BankClient bank = openBank(createBuilder().stateStore(storeWithoutLog));
    CompletableFuture<Outcome> outcome = bank.submit(transfer);
    scheduler.waitUntil(() -> countReceivedRequests() > 0, Duration.ofSeconds(1));
    Path conflictingDirectory = Files.createDirectory(directory.resolve("client.state.tmp"));

    assertThat(await(outcome))
        .isInstanceOfSatisfying(
            Outcome.Unknown.class, unknown -> assertThat(unknown.detail()).contains("is recorded"));

    Files.delete(conflictingDirectory);
    assertThat(assertSaved(bank.submit(transfer), Duration.ofSeconds(1)).getPosition()).isZero();
  }

  @Test
  void keepsAFeedPageThatCouldNotBeSaved(@TempDir Path directory) throws IOException {
    network.recordTransfer(BANK_ID, createTransfer(1));
    Feed feed = openBank(createBuilder().stateFile(directory.resolve("client.state"))).openFeed(0);
    Path conflictingDirectory = Files.createDirectory(directory.resolve("client.state.tmp"));

    assertFails(feed.readNext(), ErrorCode.STATE_NOT_SAVED);
    Files.delete(conflictingDirectory);

    assertThat(await(feed.readNext())).hasSize(1);
  }

  private static void stateProgress(ScriptedReplica voter, long size, boolean isDrained) {
    voter.overrideCalls(
        call -> {
          if (!call.hasConfirmProgress()) {
            return null;
          }
          Hash nonce = FrameBytes.decode(call.getConfirmProgress().getNonce(), Hash::decode);
          return call.getConfirmProgress().getAwaitDrained() && !isDrained
              ? createFailure(ErrorCode.BEHIND)
              : signProgress(voter, nonce, size, isDrained);
        });
  }

  private static ServerFrame signProgress(
      ScriptedReplica voter, Hash nonce, long size, boolean isDrained) {
    ProgressStatement statement =
        new ProgressStatement(0, 0, nonce, size, isDrained, /* isMonotonic= */ true);
    return ServerFrame.newBuilder().setStatement(voter.signStatement(statement)).build();
  }
}
