package io.kestrel.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.kestrel.client.scripted.ScriptedCluster;
import io.kestrel.client.scripted.ScriptedReplica;
import io.kestrel.protocol.api.ProvenEntries;
import io.kestrel.protocol.api.ServerFrame;
import io.kestrel.protocol.membership.SignatureSet;
import io.kestrel.protocol.receipt.Certified;
import io.kestrel.protocol.receipt.Checkpoint;
import io.kestrel.protocol.receipt.FrameBytes;
import io.kestrel.protocol.receipt.ProvenRange;
import io.kestrel.protocol.transfer.Transfer;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FailoverTest extends ScriptedTestBase {
  @Test
  void leavesVoterThatRestartedWhileTheConnectionWasIdle() {
    BankClient bank = openActiveBank();
    ScriptedReplica restarted = getPreferredVoter();
    restarted.crash();
    scheduler.advance(Duration.ofSeconds(1));
    restarted.restart();
    scheduler.advance(Duration.ofSeconds(3));

    assertSaved(bank.submit(createTransfer(2)), Duration.ofMillis(300));

    assertThat(restarted.getReceivedRequests()).hasSize(1);
  }

  private static final Duration ONE_COMMIT = ScriptedCluster.COMMIT_DELAY.plusMillis(20);

  @Test
  void resendsTheSameRequestAtOnceAfterDisconnect() {
    BankClient bank = openActiveBank();
    ScriptedReplica preferred = getPreferredVoter();
    CompletableFuture<Outcome> outcome = bank.submit(createTransfer(1));
    scheduler.advance(Duration.ofMillis(100));

    preferred.crash();

    assertSaved(outcome, ONE_COMMIT);
    assertThat(
            getHome().getVoters().stream()
                .flatMap(voter -> voter.getReceivedRequests().stream())
                .distinct())
        .hasSize(2);
    assertThat(network.getLedger().getSize()).isEqualTo(2);
  }

  @Test
  void leavesHungVoter() {
    assertFaultCostsOneTimeout(ScriptedReplica::hang);
  }

  @Test
  void resendsOnceAHungVoterHasMissedOnePush() {
    BankClient bank = openActiveBank();
    getPreferredVoter().hang();

    assertSaved(bank.submit(createTransfer(7)), ONE_COMMIT.plusMillis(400));
  }

  @Test
  void resendsNothingWithinTheExtraDelayThatTheClusterClaims() {
    BankClient bank = openActiveBank();
    for (ScriptedReplica voter : getHome().getVoters()) {
      claimExtraDelay(voter, 1_500);
      voter.delayReceipts(Duration.ofSeconds(2));
    }
    scheduler.advance(Duration.ofSeconds(1));
    int requestCount = countReceivedRequests();

    assertSaved(bank.submit(createTransfer(7)), ONE_COMMIT.plusSeconds(2));

    assertThat(countReceivedRequests()).isEqualTo(requestCount + 1);
    assertThat(events).doesNotContain("replica_avoided");
  }

  @Test
  void oneVotersClaimOfAnExtraDelayExtendsNoTimeout() {
    BankClient bank = openActiveBank();
    claimExtraDelay(getPreferredVoter(), 60_000);
    scheduler.advance(Duration.ofSeconds(1));
    getPreferredVoter().hang();

    assertSaved(bank.submit(createTransfer(7)), ONE_COMMIT.plusMillis(400));
  }

  private static void claimExtraDelay(ScriptedReplica voter, int delayMillis) {
    voter.filterOutput(
        frame ->
            frame.hasState()
                ? frame.toBuilder()
                    .setState(frame.getState().toBuilder().setExtraDelayMillis(delayMillis))
                    .build()
                : frame);
  }

  @Test
  void avoidsVoterThatWithholdsReceipts() {
    assertFaultCostsOneTimeout(
        voter -> voter.filterOutput(frame -> frame.hasReceipts() ? null : frame));
  }

  @Test
  void avoidsVoterThatAltersTheEntry() {
    assertFaultCostsOneTimeout(
        voter ->
            alterReceipts(
                voter,
                receipts -> {
                  ProvenRange range =
                      FrameBytes.decode(receipts.getRanges(0).getRange(), ProvenRange::decode);
                  ProvenRange moved =
                      new ProvenRange(range.firstPosition() - 1, range.entries(), range.proof());
                  receipts.getRangesBuilder(0).setRange(FrameBytes.encode(moved));
                }));
    assertThat(events).contains("invalid_reply");
  }

  @Test
  void avoidsVoterWhoseCheckpointHasOnlyFSignatures() {
    assertFaultCostsOneTimeout(
        voter ->
            alterReceipts(
                voter,
                receipts -> {
                  Certified<Checkpoint> genuine =
                      FrameBytes.decode(receipts.getCheckpoint(), Checkpoint::decodeCertified);
                  SignatureSet tooFew =
                      new SignatureSet(genuine.signatures().signatures().subList(0, 1));
                  receipts.setCheckpoint(
                      FrameBytes.encode(new Certified<>(genuine.statement(), tooFew)));
                }));
    assertThat(events).contains("invalid_reply");
  }

  @Test
  void avoidsVoterThatSendsMalformedBytes() {
    assertFaultCostsOneTimeout(
        voter ->
            alterReceipts(
                voter, receipts -> receipts.setCheckpoint(ByteString.copyFromUtf8("garbage"))));
    assertThat(events).contains("invalid_reply");
  }

  @Test
  void ignoresGenuineReceiptOfAnotherTransfer() {
    assertFaultCostsOneTimeout(
        voter ->
            alterReceipts(
                voter,
                receipts -> {
                  long callId = receipts.getRanges(0).getCallId();
                  long size = network.getLedger().getSize();
                  receipts
                      .clear()
                      .mergeFrom(network.proveEntries(getHome(), size, callId, 0, List.of(0L)));
                }));
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 13})
  void avoidsVoterThatDelaysReceiptsBelowTheTimeout(int voterCount) {
    network = createNetwork(voterCount);
    RegionConnection connection = openConnection(createBuilder());
    List<BankClient> banks =
        IntStream.range(0, 4).mapToObj(id -> openBank(connection, id)).toList();
    findUsedVoter(() -> saveFromAll(banks)).delayReceipts(Duration.ofMillis(400));

    for (int round = 0; round < 8; round++) {
      submitFromAll(banks).forEach(outcome -> assertSaved(outcome, Duration.ofSeconds(1)));
    }

    List<CompletableFuture<Outcome>> outcomes = submitFromAll(banks);
    scheduler.advance(ONE_COMMIT);
    outcomes.forEach(outcome -> assertSaved(outcome, Duration.ZERO));
    assertThat(connection.getStatistics().failoverCount()).isZero();
  }

  @Test
  void avoidsLiarRatherThanVoterThatHasRecovered() {
    RegionConnection connection = openConnection(createBuilder());
    List<BankClient> banks =
        IntStream.range(0, 4).mapToObj(id -> openBank(connection, id)).toList();
    Runnable runRound =
        () -> {
          submitFromAll(banks).forEach(outcome -> assertSaved(outcome, Duration.ofSeconds(2)));
          scheduler.advance(Duration.ofSeconds(2));
        };
    ScriptedReplica recovered = findUsedVoter(runRound);
    recovered.filterOutput(frame -> frame.hasReceipts() ? null : frame);
    runRound.run();
    recovered.filterOutput(frame -> frame);
    assertThat(events).containsOnlyOnce("replica_avoided");

    alterReceipts(
        findUsedVoter(runRound),
        receipts -> receipts.setCheckpoint(ByteString.copyFromUtf8("garbage")));
    for (int round = 0; round < 3; round++) {
      runRound.run();
    }

    assertThat(events).containsOnlyOnce("invalid_reply");
  }

  @Test
  void stopsResendingWhenEveryVoterIsSlow() {
    RegionConnection connection = openConnection(createBuilder());
    List<BankClient> banks =
        IntStream.range(0, 4).mapToObj(id -> openBank(connection, id)).toList();
    getHome().getVoters().forEach(voter -> voter.delayReceipts(Duration.ofSeconds(1)));
    Runnable runTraffic =
        () -> {
          for (int round = 0; round < 15; round++) {
            assertThat(submitFromAll(banks)).hasSize(4);
            scheduler.advance(Duration.ofMillis(200));
          }
        };

    runTraffic.run();
    long failoverCount = connection.getStatistics().failoverCount();
    runTraffic.run();

    assertThat(connection.getStatistics().failoverCount()).isEqualTo(failoverCount);
    assertThat(events).doesNotContain("replica_avoided");
  }

  @Test
  void movesOnlyTheBanksOfTheFailedVoter() {
    network = createNetwork(13);
    RegionConnection connection = openConnection(createBuilder());
    List<BankClient> banks = List.of(openBank(connection, 0), openBank(connection, 4));
    List<ScriptedReplica> voters =
        banks.stream().map(bank -> findUsedVoter(() -> saveFromAll(List.of(bank)))).toList();

    voters.get(0).crash();
    scheduler.advance(Duration.ofMillis(100));

    assertThat(findUsedVoter(() -> saveFromAll(banks.subList(0, 1)))).isNotIn(voters);
    assertThat(findUsedVoter(() -> saveFromAll(banks.subList(1, 2)))).isEqualTo(voters.get(1));
  }

  @Test
  void resendsFewOfManyRequestsWhenALargeClusterIsSlow() {
    RegionConnection connection = openUnbatchedConnection();
    BankClient bank = openActiveBank(connection);
    getHome().getVoters().forEach(voter -> voter.delayReceipts(Duration.ofSeconds(1)));

    submitFromAll(Collections.nCopies(1000, bank))
        .forEach(outcome -> assertSaved(outcome, Duration.ofSeconds(2)));

    assertThat(connection.getStatistics().failoverCount()).isBetween(1L, 200L);
  }

  @Test
  void resendsAllOfManyRequestsThatOneVoterWithholds() {
    BankClient bank = openActiveBank(openUnbatchedConnection());
    getPreferredVoter().filterOutput(frame -> frame.hasReceipts() ? null : frame);

    List<CompletableFuture<Outcome>> outcomes = submitFromAll(Collections.nCopies(1000, bank));
    // The timeout, the probes' grace period and two ticks, and a commit for each of two rounds.
    scheduler.advance(Duration.ofMillis(750 + 200 + 2 * 100).plus(ONE_COMMIT.multipliedBy(2)));

    outcomes.forEach(outcome -> assertSaved(outcome, Duration.ZERO));
  }

  private RegionConnection openUnbatchedConnection() {
    network = createNetwork(7);
    return openConnection(
        createBuilder().settings(ClientSettings.DEFAULT.withMaxTransfersPerRequest(1)));
  }

  private void saveFromAll(List<BankClient> banks) {
    submitFromAll(banks).forEach(outcome -> assertSaved(outcome, Duration.ofSeconds(1)));
  }

  private List<CompletableFuture<Outcome>> submitFromAll(List<BankClient> banks) {
    return banks.stream().map(bank -> bank.submit(createTransfer(1))).toList();
  }

  private static void alterReceipts(ScriptedReplica voter, Consumer<ProvenEntries.Builder> change) {
    voter.filterOutput(
        frame -> {
          ServerFrame.Builder altered = frame.toBuilder();
          if (frame.hasReceipts()) {
            change.accept(altered.getReceiptsBuilder());
          }
          return altered.build();
        });
  }

  /** Checks that the fault delays one transfer by at most one timeout, and no later one at all. */
  private void assertFaultCostsOneTimeout(Consumer<ScriptedReplica> fault) {
    BankClient bank = openActiveBank();
    fault.accept(getPreferredVoter());
    Transfer transfer = createTransfer(7);

    TransferReceipt receipt = assertSaved(bank.submit(transfer), Duration.ofMillis(1200));

    assertThat(receipt.getTransfer()).isEqualTo(transfer);
    assertThat(receipt.getPosition()).isEqualTo(1);
    scheduler.advance(Duration.ofSeconds(5));
    assertSaved(bank.submit(createTransfer(8)), ONE_COMMIT);
  }

  /** Returns a voter that gets a request during {@code traffic}; a connection uses only some. */
  private ScriptedReplica findUsedVoter(Runnable traffic) {
    List<ScriptedReplica> voters = getHome().getVoters();
    List<Integer> counts =
        voters.stream().map(voter -> voter.getReceivedRequests().size()).toList();
    traffic.run();
    return voters.stream()
        .filter(voter -> voter.getReceivedRequests().size() > counts.get(voters.indexOf(voter)))
        .findFirst()
        .orElseThrow();
  }
}
