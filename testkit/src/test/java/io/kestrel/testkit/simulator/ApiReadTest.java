package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.kestrel.protocol.api.ClientFrame;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.Failure;
import io.kestrel.protocol.api.GetLinkedEntries;
import io.kestrel.protocol.api.GetTopologyProof;
import io.kestrel.protocol.api.ProvenEntries;
import io.kestrel.protocol.api.ScanStatement;
import io.kestrel.protocol.api.ServerFrame;
import io.kestrel.protocol.command.Command;
import io.kestrel.protocol.command.MemberOperation;
import io.kestrel.protocol.command.Operation;
import io.kestrel.protocol.command.RegionOperation;
import io.kestrel.protocol.command.RegistryOperation;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.command.SignedCommand;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.entry.TopologyEntry;
import io.kestrel.protocol.merkle.MerkleProof;
import io.kestrel.protocol.receipt.BalanceStatement;
import io.kestrel.protocol.receipt.Checkpoint;
import io.kestrel.protocol.receipt.FeedScan;
import io.kestrel.protocol.receipt.FrameBytes;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.testkit.fixture.CommandSigner;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

final class ApiReadTest extends ApiScenario {
  @Test
  void answersBalancesAtOlderSizes() {
    long first = settleTransfer(createTransfer(1, 5));
    long overdraft = settleTransfer(createTransfer(1, SimulatedBanks.CREDIT_LIMIT));
    long last = settleTransfer(createTransfer(1, 7));
    bank.authenticateBank(1);

    assertBalance(0, first, 0, Entry.NO_POSITION);
    assertBalance(0, overdraft, -5, first);
    assertBalance(0, last, -5, overdraft);
    assertBalance(0, last + 1, -12, last);
    assertBalance(1, last, 5, first);
    assertBalance(1, last + 1, 12, last);
  }

  @Test
  void acknowledgesAProbeOnlyIfTheFeedHasNoNewerEntry() {
    long position = settleTransfer(createTransfer(1, 5));
    Function<Long, ServerFrame> probeFeed =
        minPosition ->
            bank.makeCall(
                Calls.getLinkedEntries(
                    call ->
                        call.setBankId(0).setMinPosition(minPosition).setAcknowledgeIfEmpty(true)));

    assertThat(probeFeed.apply(position).getEntries().getRangesCount()).isEqualTo(1);
    assertThat(probeFeed.apply(position + 1).hasAcknowledgement()).isTrue();
  }

  @Test
  void readWaitsForItsMinimumSizeOrFails() {
    Checkpoint old = bank.verifyCheckpoint(bank.makeCall(Calls.getCheckpoint()).getEntries());
    long reachable =
        bank.startCall(
            Calls.getCheckpoint().setMinSize(old.size() + 1).setConsistencySize(old.size()));
    long unreachable = bank.startCall(Calls.getCheckpoint().setMinSize(old.size() + 2));
    long laterEpoch = bank.startCall(Calls.getCheckpoint().setMinEpoch(1));
    settleTransfer(createTransfer(1, 5));

    ProvenEntries answer = bank.awaitAnswer(reachable).getEntries();
    Checkpoint current = bank.verifyCheckpoint(answer);
    List<Hash> hashes =
        answer.getConsistencyProofList().stream()
            .map(hash -> FrameBytes.decode(hash, Hash::decode))
            .toList();
    new MerkleProof(hashes).verifyConsistency(old.getTreeHead(), current.getTreeHead());
    assertThat(current.size()).isEqualTo(old.size() + 1);
    assertThat(bank.awaitAnswer(unreachable).getFailure().getCode()).isEqualTo(ErrorCode.BEHIND);
    assertThat(bank.awaitAnswer(laterEpoch).getFailure().getCode()).isEqualTo(ErrorCode.BEHIND);
  }

  @Test
  void feedStartsAtTheNewestEntryAndLinksLeadToTheEarlierOnes() {
    long first = settleTransfer(createTransfer(REMOTE_BANK, 1));
    long second = settleTransfer(createTransfer(REMOTE_BANK, 2));
    FrameClient payee = connect(REMOTE, 2).authenticateBank(REMOTE_BANK);
    long feed = payee.startCall(Calls.subscribeToFeed(REMOTE_BANK));
    settleTransfer(createTransfer(1, 3));
    long third = settleTransfer(createTransfer(REMOTE_BANK, 4));

    assertThat(payee.getPushedEntries(ServerFrame::getFeed, feed).keySet())
        .containsExactly(second, third);
    assertThat(readPositions(payee, read -> read.setBankId(REMOTE_BANK)))
        .containsExactly(third, second, first);
    assertThat(
            readPositions(
                payee,
                read -> read.setAccountId(REMOTE_BANK).setNewestPosition(second).setMaxCount(1)))
        .containsExactly(second);
    assertThat(readPositions(payee, read -> read.setBankId(REMOTE_BANK).setMinPosition(second)))
        .containsExactly(third, second);
  }

  @Test
  void scanProvesOnlyTheEntriesOfTheFeedWithOneRangePerRun() {
    long first = settleTransfer(createTransfer(REMOTE_BANK, 1));
    long second = settleTransfer(createTransfer(REMOTE_BANK, 2));
    long foreign = settleTransfer(createTransfer(1, 3));
    long third = settleTransfer(createTransfer(REMOTE_BANK, 4));
    FrameClient payee = connect(HOME, 2).authenticateBank(REMOTE_BANK);

    ProvenEntries answer =
        payee.makeCall(Calls.scanFeed(REMOTE_BANK, 0, FeedScan.MAX_POSITION_COUNT)).getEntries();

    assertThat(payee.verifyEntries(answer).keySet()).containsExactly(first, second, third);
    assertThat(answer.getRangesCount()).isEqualTo(2);
    ProvenEntries empty = payee.makeCall(Calls.scanFeed(REMOTE_BANK, foreign, 1)).getEntries();
    assertThat(payee.verifyEntries(empty)).isEmpty();
    assertThat(payee.getErrorCode(Calls.scanFeed(REMOTE_BANK, 0, FeedScan.MAX_POSITION_COUNT + 1)))
        .isEqualTo(ErrorCode.MALFORMED);
  }

  @Test
  void statementRangesSpanTheBanksOwnEntriesButNoForeignOne() {
    long first = settleTransfer(createTransfer(1, 1));
    FrameClient payee = connect(HOME, 2).authenticateBank(1);
    long size = simulation.getNewestLedger().getSize();
    var _ = payee.submit(1, List.of(new Transfer(new UUID(1, 1), 999, 0, 1, "EUR", new byte[0])));
    simulation.runUntil(
        "the failed transfer",
        () -> simulation.getNewestLedger().getSize() > size,
        Duration.ofSeconds(5));
    long second = settleTransfer(createTransfer(1, 2));
    settleTransfer(createTransfer(REMOTE_BANK, 3));
    long third = settleTransfer(createTransfer(1, 4));

    for (ClientFrame.Builder call :
        List.of(
            Calls.getLinkedEntries(read -> read.setAccountId(1).setMergeRanges(true)),
            ClientFrame.newBuilder()
                .setScanStatement(
                    ScanStatement.newBuilder().setAccountId(1).setEndPosition(third + 1)))) {
      ProvenEntries answer = payee.makeCall(call.setMinSize(third + 1)).getEntries();
      assertThat(payee.verifyEntries(answer)).containsOnlyKeys(first, size, second, third);
      assertThat(answer.getRangesCount()).isEqualTo(2);
    }
  }

  @Test
  void anyRegionProvesRetirement() {
    executeOperation(Scope.NETWORK, new RegionOperation.RetireRegion(2, REMOTE));

    ServerFrame answer =
        bank.makeCall(
            ClientFrame.newBuilder().setGetTopologyProof(GetTopologyProof.getDefaultInstance()));

    assertThat(bank.verifyEntries(answer.getEntries()).values())
        .flatExtracting(entry -> ((TopologyEntry) entry).retirements())
        .containsExactly(new TopologyEntry.Retirement(2, REMOTE));
  }

  @Test
  void commandTakesEffectOnceAndDryRunNever() {
    FrameClient operator = connect(HOME, 1).authenticateOperator();
    SignedCommand command = signCommand(Scope.NETWORK, 1, new RegistryOperation.SuspendBank(1));
    SignedCommand competitor = signCommand(Scope.NETWORK, 1, new RegistryOperation.SuspendBank(0));
    long size = simulation.getNewestLedger().getSize();

    assertThat(
            operator
                .makeCall(
                    Calls.submitCommand(SignedCommand.createUnsigned(competitor.command()), true))
                .hasAcknowledgement())
        .isTrue();
    for (int attempt = 0; attempt < 2; attempt++) {
      ServerFrame answer = operator.makeCall(Calls.submitCommand(command, false));
      assertThat(operator.verifyEntries(answer.getEntries())).containsOnlyKeys(size);
    }

    assertThat(
            operator.makeCall(Calls.submitCommand(competitor, false)).getFailure().getResultCode())
        .isEqualTo(ResultCode.SEQUENCE_USED.getNumber());
    assertThat(simulation.getNewestLedger().getSize()).isEqualTo(size + 1);
  }

  @Test
  void linkedRangeThatCrossesTheNamedCheckpointFailsTheCall() {
    long checkpointSize = settleTransfer(createTransfer(1, 1)) + 1;
    settleTransfer(createTransfer(1, 1));

    assertThat(
            bank.getErrorCode(
                Calls.getLinkedEntries(read -> read.setAccountId(0).setMergeRanges(true))
                    .setCheckpointSize(checkpointSize)))
        .isEqualTo(ErrorCode.NOT_FOUND);
  }

  @Test
  void refusesRemovalsThatLeaveNoLiveQuorumOrMajority() {
    simulation.getReplicas(HOME).get(3).kill();
    simulation.getReplicas(HOME).get(4).kill();
    simulation.getReplicas(2).forEach(SimulatedReplica::kill);
    simulation.runFor(Duration.ofSeconds(6));
    FrameClient operator = connect(HOME, 1).authenticateOperator();
    Function<String, Failure> checkRemoval =
        name ->
            operator
                .makeCall(
                    Calls.submitCommand(
                        signCommand(
                            new Scope.RegionScope(HOME),
                            0,
                            new MemberOperation.RemoveMember(name, false)),
                        true))
                .getFailure();
    SignedCommand retirement =
        signCommand(Scope.NETWORK, 1, new RegionOperation.RetireRegion(REMOTE, HOME));

    assertThat(checkRemoval.apply("frankfurt-2").getMessage()).contains("responsiveVoterCount=2");
    assertThat(checkRemoval.apply("frankfurt-4")).isEqualTo(Failure.getDefaultInstance());
    assertThat(operator.makeCall(Calls.submitCommand(retirement, true)).getFailure().getMessage())
        .contains("majority=2");
  }

  private SignedCommand signCommand(Scope scope, long sequence, Operation operation) {
    return SignedCommand.createSigned(
        new SigningContext(FastSignatureScheme.INSTANCE, simulation.getGenesis().getNetworkId()),
        CommandSigner.addRequiredExpiry(
            new Command(scope, sequence, List.of(operation)),
            simulation.getGenesis().getRulesVersion()),
        simulation.getKeys().getOperatorKeys(scope));
  }

  private void assertBalance(long account, long ledgerSize, long balance, long lastPosition) {
    ByteString answer = bank.makeCall(Calls.getBalance(account, ledgerSize)).getStatement();
    assertThat(bank.verifyStatement(answer, BalanceStatement::decode))
        .isEqualTo(
            new BalanceStatement(HOME, 0, ledgerSize, account, "EUR", balance, lastPosition));
  }

  private static Set<Long> readPositions(
      FrameClient client, UnaryOperator<GetLinkedEntries.Builder> setFields) {
    return client
        .verifyEntries(client.makeCall(Calls.getLinkedEntries(setFields)).getEntries())
        .keySet();
  }
}
