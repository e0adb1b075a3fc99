package io.kestrel.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.ServerFrame;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The refusals of a backlog leave the connection's thread to its sockets and timers. */
class RefusalBacklogTest extends ScriptedTestBase {
  private static final int BACKLOG_COUNT = 6_000;
  private static final int MAX_REFUSALS_PER_TASK = 2_048;

  @TempDir private Path directory;

  private int refusalCount;
  private int previousRefusalCount;
  private int maxRefusalsPerTask;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesABacklogInSlices(boolean hasStateFile) {
    List<CompletableFuture<Outcome>> backlog = submitBacklog(openSlowConnection(hasStateFile));

    // The condition is evaluated after each task.
    scheduler.waitUntil(
        () -> {
          maxRefusalsPerTask = Math.max(maxRefusalsPerTask, refusalCount - previousRefusalCount);
          previousRefusalCount = refusalCount;
          return refusalCount == BACKLOG_COUNT;
        },
        Duration.ofSeconds(5));

    assertThat(maxRefusalsPerTask).isLessThanOrEqualTo(MAX_REFUSALS_PER_TASK);
    backlog.forEach(outcome -> assertRefused(outcome, ErrorCode.OVERLOADED, Duration.ZERO));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void closeEndsTheRefusalsThatWaitForASlice(boolean hasStateFile) {
    RegionConnection connection = openSlowConnection(hasStateFile);
    List<CompletableFuture<Outcome>> backlog = submitBacklog(connection);
    scheduler.waitUntil(() -> refusalCount > 0, Duration.ofSeconds(5));

    connection.close();
    scheduler.advance(Duration.ZERO);

    backlog.forEach(outcome -> assertRefused(outcome, ErrorCode.OVERLOADED, Duration.ZERO));
  }

  @Test
  void refusalAtTheLimitWaitsForASlowSyncUntilItsDeadline() {
    BankClient bank = openBankWithOneSlot();
    // Like System.nanoTime, the clock is now further from 0 than a timeout.
    scheduler.advance(ClientSettings.DEFAULT.timeout());
    workerExecutor = task -> scheduler.schedule(Duration.ofSeconds(1).toNanos(), task);
    assertThat(bank.submit(createTransfer(1))).isNotDone();

    assertRefused(bank.submit(createTransfer(1)), ErrorCode.OVERLOADED, Duration.ofSeconds(3));
  }

  @Test
  void refusalThatWaitsForTheStoreDoesNotCountAsOutstanding() {
    BankClient bank = openBankWithOneSlot();
    List<Runnable> blockedTasks = new ArrayList<>();
    workerExecutor = blockedTasks::add;
    CompletableFuture<Outcome> first =
        bank.withTimeout(Duration.ofSeconds(1)).submit(createTransfer(1));
    CompletableFuture<Outcome> excess = bank.submit(createTransfer(1));
    await(first, Duration.ofSeconds(2));

    CompletableFuture<Outcome> next = bank.submit(createTransfer(1));

    workerExecutor = scheduler;
    blockedTasks.forEach(scheduler::execute);
    assertRefused(excess, ErrorCode.OVERLOADED, Duration.ofSeconds(1));
    assertSaved(next, Duration.ofSeconds(1));
  }

  private BankClient openBankWithOneSlot() {
    return openActiveBank(
        openConnection(
            createBuilder()
                .settings(ClientSettings.DEFAULT.withMaxOutstandingTransfers(1))
                .stateFile(directory.resolve("client.state"))));
  }

  private RegionConnection openSlowConnection(boolean hasStateFile) {
    RegionConnection.Builder builder =
        createBuilder().settings(ClientSettings.DEFAULT.withMaxTransfersPerRequest(1));
    return openConnection(
        hasStateFile ? builder.stateFile(directory.resolve("client.state")) : builder);
  }

  /** Returns the outcomes of transfers that wait behind an unanswered request. */
  private List<CompletableFuture<Outcome>> submitBacklog(RegionConnection connection) {
    BankClient bank = openActiveBank(connection);
    getHome()
        .getVoters()
        .forEach(
            voter ->
                voter.overrideCalls(
                    call -> call.hasSubmit() ? ServerFrame.getDefaultInstance() : null));
    getHome().getVoters().forEach(voter -> voter.announceCredit(1));
    scheduler.advance(Duration.ofMillis(10));
    assertThat(bank.submit(createTransfer(1))).isNotDone();
    return Stream.generate(
            () -> bank.submit(createTransfer(1)).whenComplete((outcome, failure) -> refusalCount++))
        .limit(BACKLOG_COUNT)
        .toList();
  }
}
