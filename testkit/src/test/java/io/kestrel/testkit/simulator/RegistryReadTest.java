package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.core.runtime.Workers;
import io.kestrel.core.stage.StageRuntime;
import io.kestrel.protocol.api.ClientFrame;
import io.kestrel.protocol.api.GetDirectory;
import io.kestrel.protocol.api.ListRegistry;
import io.kestrel.protocol.api.RegisteredAccount;
import io.kestrel.protocol.command.RegistryOperation;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.directory.AgentId;
import io.kestrel.protocol.directory.DirectoryEntry;
import io.kestrel.server.ServerHooks;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The reads whose cost grows with the registry. */
final class RegistryReadTest extends ApiScenario {
  private int readTaskCount;

  @Test
  void buildsPagesOfAccountsBanksAndTheDirectoryOnAWorker() {
    countReadTasksOf(simulation.getReplicas(HOME).get(2));
    FrameClient operator = connect(HOME, 2).authenticateOperator();

    for (ClientFrame.Builder call :
        List.of(createListCall(true), createListCall(false), createDirectoryCall())) {
      readTaskCount = 0;
      assertThat(operator.makeCall(call).hasFailure()).isFalse();
      assertThat(readTaskCount).as("tasks of call=%s", call).isEqualTo(1);
    }
  }

  @Test
  void listsTheAccountsAsOfTheLastCommand() {
    FrameClient operator = connect(HOME, 1).authenticateOperator();
    assertThat(operator.makeCall(createListCall(true)).getRegistryPage().getAccountsCount())
        .isEqualTo(1);

    executeOperation(Scope.NETWORK, new RegistryOperation.OpenAccounts(0, 1_000, 1, "EUR", 7));

    assertThat(operator.makeCall(createListCall(true)).getRegistryPage().getAccountsList())
        .hasSize(2)
        .last()
        .extracting(RegisteredAccount::getAccountId, RegisteredAccount::getCreditLimit)
        .containsExactly(1_000L, 7L);
  }

  @Test
  void limitsTheBytesOfABanksDirectoryPages() {
    for (int bankId = 0; bankId < 4; bankId++) {
      String system = "S".repeat(34) + bankId;
      List<AgentId> agents =
          IntStream.range(0, DirectoryEntry.MAX_AGENT_COUNT)
              .mapToObj(index -> new AgentId(system + ":%035d".formatted(index)))
              .toList();
      executeOperation(
          Scope.NETWORK, new RegistryOperation.SetDirectoryEntry(bankId, agents, List.of()));
    }
    long startNanos = simulation.getEvents().getNowNanos();

    long sizeBytes =
        Stream.generate(() -> bank.startCall(createDirectoryCall())).limit(200).toList().stream()
            .mapToLong(callId -> bank.awaitAnswer(callId).getSerializedSize())
            .sum();

    long elapsedMillis =
        Duration.ofNanos(simulation.getEvents().getNowNanos() - startNanos).toMillis();
    assertThat(sizeBytes).isGreaterThan(14_000_000);
    // The burst is the bytes of 50 ms, and one batch of answers.
    assertThat(sizeBytes).isLessThan((32L << 20) * (elapsedMillis + 60) / 1_000);
  }

  private static ClientFrame.Builder createListCall(boolean listsAccounts) {
    return ClientFrame.newBuilder()
        .setListRegistry(ListRegistry.newBuilder().setAccounts(listsAccounts).setBankId(0));
  }

  private static ClientFrame.Builder createDirectoryCall() {
    return ClientFrame.newBuilder().setGetDirectory(GetDirectory.getDefaultInstance());
  }

  private void countReadTasksOf(SimulatedReplica voter) {
    voter.setHooks(
        new ServerHooks() {
          @Override
          public StageRuntime decorateStage(StageRuntime runtime) {
            Workers workers =
                (Workers)
                    Proxy.newProxyInstance(
                        Workers.class.getClassLoader(),
                        new Class<?>[] {Workers.class},
                        (_, method, arguments) -> {
                          if (arguments != null && arguments[0] == Workers.Pool.CLIENT_READS) {
                            readTaskCount++;
                          }
                          return method.invoke(runtime.workers(), arguments);
                        });
            return runtime.withWorkers(workers);
          }
        });
    voter.kill();
    voter.start();
    simulation.runFor(Duration.ofSeconds(5));
  }
}
