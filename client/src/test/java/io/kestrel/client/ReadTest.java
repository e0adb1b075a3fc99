package io.kestrel.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.internal.read.EntryList;
import io.kestrel.client.scripted.ScriptedReplica;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.ProvenEntries;
import io.kestrel.protocol.api.ServerFrame;
import io.kestrel.protocol.api.TransferStatuses;
import io.kestrel.protocol.command.Command;
import io.kestrel.protocol.command.RegistryOperation;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.command.SignedCommand;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.receipt.AbsenceStatement;
import io.kestrel.protocol.receipt.BalanceStatement;
import io.kestrel.protocol.transfer.Transfer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReadTest extends ScriptedTestBase {
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void oneVoterDoesNotTruncateTheNewestEntriesOfAList(int liarIndex) {
    assertThat(readNewestPositions(10, liarIndex, List.of(2L))).containsExactly(2L, 1L, 0L);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void olderAndLongerPageOfOneVoterDoesNotBlockTheNewestEntry(int liarIndex) {
    assertThat(readNewestPositions(1, liarIndex, List.of(1L, 0L))).containsExactly(2L);
  }

  /** Reads a list of three entries, of which one voter returns {@code falsePositions}. */
  private List<Long> readNewestPositions(int maxCount, int liarIndex, List<Long> falsePositions) {
    BankClient bank = openActiveBank();
    network.recordTransfer(BANK_ID, createTransfer(2));
    network.recordTransfer(BANK_ID, createTransfer(3));
    getHome()
        .getVoters()
        .get(liarIndex)
        .overrideCalls(
            call ->
                call.hasGetLinkedEntries()
                    ? ServerFrame.newBuilder()
                        .setEntries(
                            network.proveEntries(
                                getHome(), 3, 0, call.getConsistencySize(), falsePositions))
                        .build()
                    : null);
    Verified<List<EntryReceipt>> page =
        await(
            bank.runRead(
                (callContext, head) ->
                    bank.core
                        .getReads()
                        .readNewestEntries(
                            callContext, head, new EntryList.Bank(BANK_ID), 0, maxCount)));
    return page.value().stream().map(EntryReceipt::getPosition).toList();
  }

  @Test
  void findsTransfersWhoseRepliesTakeSeconds() {
    BankClient bank = openActiveBank();
    Transfer transfer = createTransfer(2);
    assertSaved(bank.submit(transfer), Duration.ofSeconds(1));
    getHome().getVoters().forEach(voter -> voter.delayLookups(Duration.ofSeconds(4)));

    assertThat(await(bank.findTransfers(List.of(transfer.id(), createTransfer(3).id()))).value())
        .containsOnlyKeys(transfer.id());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lookupInAGrowingLedgerShowsExactlyTheEntriesOfItsPrefix(boolean findsOutcomes) {
    BankClient bank = openActiveBank();
    List<Transfer> transfers = Stream.generate(() -> createTransfer(1)).limit(8).toList();
    List<UUID> ids = transfers.stream().map(Transfer::id).toList();
    List<Long> positions = new ArrayList<>();
    for (ScriptedReplica voter : getHome().getVoters()) {
      voter.overrideCalls(
          call -> {
            if (call.hasFindTransfers() && positions.size() < 6) {
              positions.add(network.recordTransfer(BANK_ID, transfers.get(positions.size())));
            }
            return null;
          });
    }

    Verified<? extends Map<UUID, ?>> answer =
        findsOutcomes ? await(bank.findOutcomes(ids)) : await(bank.findEntries(ids));

    long prefixCount =
        positions.stream().filter(position -> position < answer.checkpoint().size()).count();
    assertThat(answer.value()).isNotEmpty().containsOnlyKeys(ids.subList(0, (int) prefixCount));
  }

  @Test
  void lookupDecidesAnAbsentKeyAgainOnceAnotherEntryExtendsItsPrefix() {
    BankClient bank = openActiveBank();
    List<Transfer> transfers = List.of(createTransfer(2), createTransfer(3));
    List<UUID> ids = transfers.stream().map(Transfer::id).toList();
    AbsenceStatement absence = new AbsenceStatement(0, 0, BANK_ID, 1, ids.subList(0, 1));
    AtomicInteger callCount = new AtomicInteger();
    for (ScriptedReplica voter : getHome().getVoters()) {
      voter.overrideCalls(
          call -> {
            if (!call.hasFindTransfers() || callCount.incrementAndGet() > 2) {
              return null;
            }
            if (callCount.get() == 2) {
              transfers.forEach(transfer -> network.recordTransfer(BANK_ID, transfer));
            }
            return ServerFrame.newBuilder()
                .setTransferStatuses(
                    TransferStatuses.newBuilder().setAbsence(voter.signStatement(absence)))
                .build();
          });
    }

    assertThat(await(bank.findOutcomes(ids)).value()).containsOnlyKeys(ids);
  }

  @Test
  void readsBalanceDespiteFFalseAnswers() {
    BankClient bank = openActiveBank();
    ScriptedReplica liar = getPreferredVoter();
    liar.overrideCalls(
        call -> {
          BalanceStatement lie =
              new BalanceStatement(
                  0, 0, call.getGetBalance().getLedgerSize(), PAYER, "EUR", 999, 0);
          return call.hasGetBalance()
              ? ServerFrame.newBuilder().setStatement(liar.signStatement(lie)).build()
              : null;
        });

    assertThat(await(bank.getBalance(PAYER)).value().balance()).isEqualTo(-1);
  }

  @Test
  void asksOnlyFPlusOneVotersForBalanceUntilOneIsSilent() {
    network = createNetwork(13);
    BankClient bank = openActiveBank();
    List<ScriptedReplica> askedVoters = new ArrayList<>();
    for (ScriptedReplica voter : getHome().getVoters()) {
      voter.overrideCalls(
          call -> {
            if (call.hasGetBalance()) {
              askedVoters.add(voter);
            }
            return null;
          });
    }
    assertThat(await(bank.getBalance(PAYER)).value().balance()).isEqualTo(-1);
    assertThat(askedVoters).hasSize(5);

    askedVoters.get(4).hang();

    assertThat(await(bank.getBalance(PAYER), Duration.ofMillis(100)).value().balance())
        .isEqualTo(-1);
  }

  @Test
  void acceptsPermanentFailureOnlyFromFPlusOneVoters() {
    BankClient bank = openActiveBank();
    getPreferredVoter().overrideCalls(call -> createFailure(ErrorCode.NOT_FOUND));

    assertThat(await(bank.getEntry(0)).value().getPosition()).isZero();
    assertFails(bank.getBalance(-1), ErrorCode.NOT_FOUND);
  }

  @Test
  void rejectsAnswerBelowAnEarlierReceipt() {
    BankClient bank = openActiveBank();
    assertSaved(bank.submit(createTransfer(2)), Duration.ofSeconds(1));
    ProvenEntries stale = network.proveEntries(getHome(), 1, 0, 0, List.of());
    getPreferredVoter().overrideCalls(call -> call.hasGetCheckpoint() ? createAnswer(stale) : null);

    assertThat(await(bank.getCheckpoint()).size()).isEqualTo(2);
    assertThat(events).contains("invalid_reply");
  }

  @Test
  void rejectsGenuineEntryAtAnotherPosition() {
    BankClient bank = openActiveBank();
    network.recordTransfer(BANK_ID, createTransfer(2));
    ProvenEntries other = network.proveEntries(getHome(), 2, 0, 0, List.of(0L));
    getPreferredVoter().overrideCalls(call -> call.hasGetEntries() ? createAnswer(other) : null);

    assertThat(await(bank.getEntry(1)).value().getPosition()).isEqualTo(1);
    assertThat(events).contains("invalid_reply");
  }

  @Test
  void rejectsLargerLedgerThatDoesNotExtendTheLastRead() {
    BankClient bank = openActiveBank();
    await(bank.getCheckpoint());

    network.forkLedger();
    recordTransfers(3);

    assertFails(bank.getCheckpoint(), ErrorCode.DEADLINE_EXCEEDED);
    assertThat(events).contains("invalid_reply");
  }

  @Test
  void newConnectionNamesTheLostQuorumOfItsOnlyRegion() {
    network = createNetwork(4);
    getHome().loseQuorum();
    getHome().getVoters().subList(2, 4).forEach(ScriptedReplica::crash);
    for (ScriptedReplica voter : getHome().getVoters()) {
      voter.overrideCalls(
          call -> call.hasConfirmProgress() ? createFailure(ErrorCode.BEHIND) : null);
    }

    var balance = openBank(createBuilder()).getBalance(1);

    assertFails(balance, ErrorCode.DEADLINE_EXCEEDED);
    assertThat(balance)
        .failsWithin(Duration.ZERO)
        .withThrowableThat()
        .withMessageContainingAll("0 of 4 voters", "no quorum");
  }

  @Test
  void neverReadsBackwardAfterRestart(@TempDir Path directory) {
    network = createNetwork(4);
    recordTransfers(3);
    RegionConnection.Builder builder = createBuilder().stateFile(directory.resolve("client.state"));
    assertThat(await(openBank(builder).getCheckpoint()).size()).isEqualTo(3);
    ProvenEntries stale = network.proveEntries(getHome(), 2, 0, 0, List.of());
    for (ScriptedReplica voter : getHome().getVoters()) {
      voter.overrideCalls(call -> call.hasGetCheckpoint() ? createAnswer(stale) : null);
    }

    assertFails(openBank(builder).getCheckpoint(), ErrorCode.DEADLINE_EXCEEDED);
    assertThat(await(openBank(createBuilder()).getCheckpoint()).size()).isEqualTo(2);
  }

  @Test
  void withholdsAnswerThatCannotBeMadeDurable(@TempDir Path directory) throws IOException {
    recordTransfers(1);
    BankClient bank = openBank(createBuilder().stateFile(directory.resolve("client.state")));
    Path conflictingDirectory = Files.createDirectory(directory.resolve("client.state.tmp"));

    assertFails(bank.getCheckpoint(), ErrorCode.STATE_NOT_SAVED);

    Files.delete(conflictingDirectory);
    assertThat(await(bank.getCheckpoint()).size()).isEqualTo(1);
  }

  @Test
  void findsRecordedTransferThatOneVoterDenies() {
    BankClient bank = openActiveBank();
    Transfer transfer = createTransfer(2);
    network.recordTransfer(BANK_ID, transfer);
    ScriptedReplica liar = getPreferredVoter();
    TransferStatuses.Builder denial =
        TransferStatuses.newBuilder()
            .setRecorded(network.proveEntries(getHome(), 2, 0, 0, List.of()))
            .setAbsence(
                liar.signStatement(
                    new AbsenceStatement(0, 0, BANK_ID, Long.MAX_VALUE, List.of(transfer.id()))));
    liar.overrideCalls(
        call ->
            call.hasFindTransfers()
                ? ServerFrame.newBuilder().setTransferStatuses(denial).build()
                : null);

    assertThat(await(bank.findTransfer(transfer.id())).value().map(TransferReceipt::getTransfer))
        .contains(transfer);
  }

  @Test
  void certifiesThatTransferIsNotRecorded() {
    Verified<Optional<TransferReceipt>> answer =
        await(openActiveBank().findTransfer(new UUID(0, 0)));

    assertThat(answer.value()).isEmpty();
    assertThat(answer.checkpoint().size()).isEqualTo(1);
  }

  @Test
  void readsStatementAtPositionAndThePageBeforeIt() {
    recordTransfers(200);
    BankClient bank = openBank(createBuilder());

    AccountStatement statement = await(bank.getStatement(PAYER, 100, 70)).value();
    AccountStatement previous = await(bank.getPreviousStatement(statement, 70)).value();

    assertThat(statement.entries())
        .extracting(TransferReceipt::getPosition)
        .containsExactlyElementsOf(LongStream.range(30, 100).boxed().toList());
    assertThat(statement.closingBalance()).isEqualTo(-100);
    assertThat(statement.openingBalance()).isEqualTo(-30).isEqualTo(previous.closingBalance());
    assertThat(previous.entries()).hasSize(30);
    assertThat(previous.openingBalance()).isZero();
    assertThat(previous.hasEarlierEntries()).isFalse();
  }

  @Test
  void rejectsStatementPageThatOmitsAnEntry() {
    BankClient bank = openActiveBank();
    recordTransfers(2);
    await(bank.getCheckpoint());
    ProvenEntries incomplete = network.proveEntries(getHome(), 3, 0, 3, List.of(2L, 0L));
    getPreferredVoter()
        .overrideCalls(call -> call.hasGetLinkedEntries() ? createAnswer(incomplete) : null);

    assertThat(await(bank.getStatement(PAYER, Long.MAX_VALUE, 10)).value().entries()).hasSize(3);
    assertThat(events).contains("invalid_reply");
  }

  @Test
  void continuesReadsWhileTheClusterHasNoQuorum() {
    network = createNetwork(4);
    BankClient bank = openActiveBank();
    getHome().loseQuorum();
    getHome().getVoters().subList(0, 2).forEach(ScriptedReplica::crash);
    scheduler.advance(Duration.ofSeconds(5));

    assertThat(await(bank.getBalance(PAYER), Duration.ofMillis(100)).value().balance())
        .isEqualTo(-1);
  }

  @Test
  void readsFromAnotherRegionWhenTheHomeCannotBeConfirmed() {
    recordTransfers(1);
    getHome().loseQuorum();
    getHome().getVoters().subList(0, 2).forEach(ScriptedReplica::crash);

    Verified<BalanceStatement> balance =
        await(openBank(createBuilder()).getBalance(PAYER), Duration.ofSeconds(3));

    assertThat(balance.checkpoint().clusterId()).isEqualTo(1);
  }

  @Test
  void reportsStatusOfEveryVoterWithoutQuorum() {
    getHome().loseQuorum();
    getHome().getVoters().get(0).crash();
    getHome().getVoters().get(1).hang();
    OperatorClient operator =
        openConnection(createBuilder()).openOperator(network.getBankSigner(9, 0));

    assertThat(await(operator.getStatus()))
        .extracting(report -> report.status() != null)
        .containsExactly(false, false, true, true);
  }

  @Test
  void rejectsEntryOfAnotherCommand() {
    OperatorClient operator =
        openConnection(createBuilder()).openOperator(network.getBankSigner(9, 0));
    assertThat(await(operator.submitCommand(createCommand(0))).getResult())
        .isEqualTo(ResultCode.OK);
    ProvenEntries first =
        network.proveEntries(getHome(), network.getLedger().getSize(), 0, 0, List.of(0L));
    for (ScriptedReplica voter : getHome().getVoters()) {
      voter.overrideCalls(call -> call.hasSubmitCommand() ? createAnswer(first) : null);
    }

    assertFails(operator.submitCommand(createCommand(1)), ErrorCode.DEADLINE_EXCEEDED);
  }

  private static SignedCommand createCommand(long sequence) {
    return SignedCommand.createUnsigned(
        new Command(Scope.NETWORK, sequence, List.of(new RegistryOperation.SuspendBank(BANK_ID))));
  }

  private void recordTransfers(int count) {
    IntStream.range(0, count).forEach(index -> network.recordTransfer(BANK_ID, createTransfer(1)));
  }

  private static ServerFrame createAnswer(ProvenEntries entries) {
    return ServerFrame.newBuilder().setEntries(entries).build();
  }
}
