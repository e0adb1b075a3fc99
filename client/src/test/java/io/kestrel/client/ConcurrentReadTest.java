package io.kestrel.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.internal.read.ReadWindow;
import io.kestrel.client.scripted.ScriptedReplica;
import io.kestrel.protocol.api.ClientFrame;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.ServerFrame;
import io.kestrel.protocol.receipt.BalanceList;
import io.kestrel.protocol.receipt.BalanceStatement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Many reads at once on one connection. */
class ConcurrentReadTest extends ScriptedTestBase {

  @Test
  void balancesShareOneSignaturePerVoter() {
    BankClient bank = openActiveBank();
    List<ClientFrame> balanceCalls = new ArrayList<>();
    for (ScriptedReplica voter : getHome().getVoters()) {
      voter.overrideCalls(
          call -> {
            if (call.hasGetBalance() || call.hasGetBalances()) {
              balanceCalls.add(call);
            }
            return null;
          });
    }

    List<CompletableFuture<Verified<BalanceStatement>>> reads =
        IntStream.range(0, 100)
            .mapToObj(index -> bank.getBalance(index % 2 == 0 ? PAYER : PAYEE))
            .toList();

    for (int index = 0; index < reads.size(); index++) {
      assertThat(await(reads.get(index)).value().balance()).isEqualTo(index % 2 == 0 ? -1 : 1);
    }
    assertThat(balanceCalls).hasSize(2);
  }

  @Test
  void unknownAccountFailsOnlyItsOwnRead() {
    BankClient bank = openActiveBank();

    CompletableFuture<Verified<BalanceStatement>> unknown = bank.getBalance(-1);
    CompletableFuture<Verified<BalanceStatement>> known = bank.getBalance(PAYER);

    assertFails(unknown, ErrorCode.NOT_FOUND);
    assertThat(await(known).value().balance()).isEqualTo(-1);
  }

  /** With 0 copies the liar omits the accounts, and with 2 it poses as f + 1 voters. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void oneVotersListDecidesNoBalance(int copyCount) {
    BankClient bank = openActiveBank();
    ScriptedReplica liar = getPreferredVoter();
    liar.overrideCalls(
        call -> {
          BalanceStatement lie =
              new BalanceStatement(
                  0, 0, call.getGetBalances().getLedgerSize(), PAYER, "EUR", 999, 0);
          BalanceList list = new BalanceList(0, 0, Collections.nCopies(copyCount, lie));
          return call.hasGetBalances()
              ? ServerFrame.newBuilder().setStatement(liar.signStatement(list)).build()
              : null;
        });

    List<CompletableFuture<Verified<BalanceStatement>>> reads =
        List.of(bank.getBalance(PAYER), bank.getBalance(PAYEE));

    assertThat(reads).map(read -> await(read).value().balance()).containsExactly(-1L, 1L);
  }

  @Test
  void unansweredReadsOfOneBankLeaveTheWindowOpenForAnother() {
    RegionConnection connection = openConnection(createBuilder());
    BankClient bank = openActiveBank(connection);
    Set<Integer> requestedCounts = new HashSet<>();
    for (ScriptedReplica voter : getHome().getVoters()) {
      voter.overrideCalls(
          call -> {
            if (!call.hasGetEntries()) {
              return null;
            }
            requestedCounts.add(call.getGetEntries().getCount());
            return createFailure(ErrorCode.BEHIND);
          });
    }

    var reads =
        IntStream.rangeClosed(1, 1_000).mapToObj(count -> bank.getEntries(0, count)).toList();

    assertThat(
            await(openBank(connection, 2).getBalance(PAYEE), Duration.ofSeconds(1))
                .value()
                .balance())
        .isEqualTo(1);
    assertThat(requestedCounts).hasSize(ReadWindow.MAX_OPEN_COUNT_PER_PRINCIPAL);
    assertFails(reads.get(reads.size() - 1), ErrorCode.DEADLINE_EXCEEDED);
    assertThat(await(bank.getBalance(PAYER), Duration.ofSeconds(1)).value().balance())
        .isEqualTo(-1);
  }

  @Test
  void readThatWaitedForTheWindowUsesANewCheckpoint() {
    BankClient bank = openActiveBank();
    getHome()
        .getVoters()
        .forEach(
            voter ->
                voter.overrideCalls(
                    call -> call.hasGetEntries() ? createFailure(ErrorCode.BEHIND) : null));
    var blockingReads =
        IntStream.range(0, ReadWindow.MAX_OPEN_COUNT_PER_PRINCIPAL)
            .mapToObj(index -> bank.getEntry(0))
            .toList();
    CompletableFuture<Verified<BalanceStatement>> queued = bank.getBalance(PAYER);
    await(openActiveBank().getBalance(PAYER));
    for (int count = 0; count < 20; count++) {
      assertSaved(bank.submit(createTransfer(1)), Duration.ofSeconds(1));
    }

    getHome().getVoters().forEach(voter -> voter.overrideCalls(call -> null));

    assertThat(await(queued).value().balance()).isEqualTo(-22);
    assertThat(blockingReads).anyMatch(CompletableFuture::isDone);
  }

  @Test
  void readThatWaitedForTheWindowHoldsItThroughNoFurtherRound() {
    RegionConnection connection = openConnection(createBuilder());
    BankClient bank = openActiveBank(connection);
    Set<ClientFrame.CallCase> failingCalls = EnumSet.of(ClientFrame.CallCase.GET_ENTRIES);
    for (ScriptedReplica voter : getHome().getVoters()) {
      voter.overrideCalls(
          call ->
              failingCalls.contains(call.getCallCase()) ? createFailure(ErrorCode.BEHIND) : null);
    }
    var blockingReads =
        IntStream.range(0, ReadWindow.MAX_OPEN_COUNT_PER_PRINCIPAL)
            .mapToObj(index -> bank.withTimeout(Duration.ofSeconds(1)).getEntry(0))
            .toList();
    CompletableFuture<Verified<BalanceStatement>> queued = bank.getBalance(PAYER);
    scheduler.advance(Duration.ofMillis(970));
    network.recordTransfer(BANK_ID, createTransfer(1));
    await(openBank(connection, 2).getBalance(PAYEE));
    assertThat(queued).isNotDone();

    failingCalls.add(ClientFrame.CallCase.CONFIRM_PROGRESS);

    Verified<BalanceStatement> answer = await(queued, Duration.ofMillis(150));
    assertThat(answer.value().balance()).isEqualTo(-2);
    assertThat(answer.freshness()).isEqualTo(Freshness.CURRENT);
    assertThat(blockingReads).allMatch(CompletableFuture::isDone);
  }

  @Test
  void balancesBeyondTheQuotaAllFailAtOnce() {
    BankClient bank = openActiveBank();
    for (ScriptedReplica voter : getHome().getVoters()) {
      ServerFrame emptyList =
          ServerFrame.newBuilder()
              .setStatement(voter.signStatement(new BalanceList(0, 0, List.of())))
              .build();
      voter.overrideCalls(
          call ->
              switch (call.getCallCase()) {
                case GET_BALANCES -> emptyList;
                case GET_BALANCE -> createFailure(ErrorCode.QUOTA_EXCEEDED);
                default -> null;
              });
    }

    var reads = IntStream.range(0, 100).mapToObj(bank::getBalance).toList();

    scheduler.waitUntil(
        () -> reads.stream().allMatch(CompletableFuture::isDone), Duration.ofMillis(20));
    reads.forEach(read -> assertFails(read, ErrorCode.QUOTA_EXCEEDED));
  }
}
