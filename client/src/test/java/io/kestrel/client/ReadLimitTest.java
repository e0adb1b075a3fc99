package io.kestrel.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.internal.read.ReadWindow;
import io.kestrel.client.scripted.ScriptedReplica;
import io.kestrel.protocol.api.ErrorCode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReadLimitTest extends ScriptedTestBase {
  private int readCallCount;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsAQuotaAfterFPlusOneVotersAndThenWithoutACall(boolean isBalance) {
    network = createNetwork(13);
    RegionConnection connection = openConnection(createBuilder());
    BankClient bank = openActiveBank(connection);
    failReads(getHome().getVoters(), ErrorCode.QUOTA_EXCEEDED);

    for (int index = 0; index < 10; index++) {
      assertFails(startRead(bank, isBalance), ErrorCode.QUOTA_EXCEEDED);
    }
    assertThat(readCallCount).isEqualTo(5);

    getHome().getVoters().forEach(voter -> voter.overrideCalls(call -> null));
    await(startRead(openBank(connection, 2), isBalance));
    scheduler.advance(Duration.ofMillis(100));
    await(startRead(bank, isBalance));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sendsFewRetriesToAnOverloadedCluster(boolean isBalance) {
    BankClient bank = openActiveBank();
    failReads(getHome().getVoters(), ErrorCode.OVERLOADED);

    List<CompletableFuture<?>> reads = startReads(bank, isBalance, 2_000);
    scheduler.advance(Duration.ofSeconds(5));

    assertThat(reads).noneMatch(CompletableFuture::isDone);
    assertThat(readCallCount).isLessThan(isBalance ? 6_000 : 3_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void failsOverAnyNumberOfReadsFromOneVoterThatClaimsAQuota(boolean isBalance) {
    BankClient bank = openActiveBank();
    failReads(List.of(getPreferredVoter()), ErrorCode.QUOTA_EXCEEDED);

    List<CompletableFuture<?>> reads = startReads(bank, isBalance, 2_000);
    scheduler.advance(Duration.ofMillis(50));

    assertThat(reads).allSatisfy(read -> assertThat(read).isCompleted());
  }

  @Test
  void refusesNewReadsOfABackloggedBankAtOnceAndAnswersItsQueuedOnes() {
    RegionConnection connection = openConnection(createBuilder());
    BankClient bank = openActiveBank(connection);
    failReads(getHome().getVoters(), ErrorCode.BEHIND);
    List<CompletableFuture<?>> reads =
        startReads(bank, /* isBalance= */ false, ReadWindow.MAX_OPEN_COUNT_PER_PRINCIPAL + 1);
    scheduler.advance(Duration.ofMillis(ReadWindow.MAX_QUEUE_DELAY_MILLIS + 50));

    CompletableFuture<?> refused = bank.getEntry(0);
    reads.add(openBank(connection, 2).getEntry(0));
    scheduler.advance(Duration.ofMillis(1));

    assertThat(refused).isDone();
    assertFails(refused, ErrorCode.OVERLOADED);
    getHome().getVoters().forEach(voter -> voter.overrideCalls(call -> null));
    reads.forEach(read -> await(read));
    await(bank.getEntry(0));
  }

  private List<CompletableFuture<?>> startReads(BankClient bank, boolean isBalance, int count) {
    List<CompletableFuture<?>> reads = new ArrayList<>();
    while (reads.size() < count) {
      reads.add(startRead(bank, isBalance));
      scheduler.advance(Duration.ofNanos(100_000));
    }
    return reads;
  }

  private static CompletableFuture<?> startRead(BankClient bank, boolean isBalance) {
    return isBalance ? bank.getBalance(PAYER) : bank.getEntry(0);
  }

  private void failReads(List<ScriptedReplica> voters, ErrorCode code) {
    for (ScriptedReplica voter : voters) {
      voter.overrideCalls(
          call -> {
            boolean isRead = call.getMinSize() > 0 && !call.hasGetCheckpoint();
            readCallCount += isRead ? 1 : 0;
            return isRead ? createFailure(code) : null;
          });
    }
  }
}
