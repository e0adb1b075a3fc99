package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.AuditorClient;
import io.kestrel.client.ClientSettings;
import io.kestrel.client.KestrelException;
import io.kestrel.client.OperatorClient;
import io.kestrel.client.RegionConnection;
import io.kestrel.protocol.api.ListRegistry;
import io.kestrel.protocol.batch.Vote;
import io.kestrel.protocol.command.Command;
import io.kestrel.protocol.command.RegistryOperation;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.command.SignedCommand;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.Signature;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.evidence.Equivocation;
import io.kestrel.protocol.evidence.Phase;
import io.kestrel.protocol.evidence.SignedVote;
import io.kestrel.protocol.membership.VoterSignature;
import java.lang.reflect.Modifier;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Every call of an operator, an auditor or a connection ends on time. {@link CallLifecycleTest} has
 * the methods that they share with a bank.
 */
class OperatorCallLifecycleTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(1);
  private static final int BANK_ID = SimulatedBanks.getFirstBankId(0);
  private static final UUID ID = new UUID(7, 0);

  /** Each is named after its method. */
  enum Call {
    AWAIT_READY,
    CHECK_COMMAND,
    EXPORT_EVIDENCE,
    FIND_OUTCOMES,
    FIND_TRANSFER,
    GET_CLUSTER_ID,
    GET_CONFIGURATION,
    GET_IDENTITY,
    GET_MEMBERSHIP,
    GET_MEMBERSHIP_HISTORY,
    GET_STATUS,
    LIST_REGISTRY,
    MOVE_COORDINATOR,
    MOVE_LEADER,
    READ_MEMBERSHIP,
    SUBMIT_COMMAND
  }

  private record Clients(
      RegionConnection connection, OperatorClient operator, AuditorClient auditor) {}

  private final Simulation simulation = new Simulation(SimulationSettings.create(1, 4, 4)).start();
  private final FailingSigner signer =
      new FailingSigner(simulation.getKeys().getOperatorKeys(Scope.NETWORK).getFirst());
  private int connectionCount;

  @Test
  void listsEveryMethodThatReturnsAFuture() {
    assertThat(
            Stream.of(OperatorClient.class, AuditorClient.class, RegionConnection.class)
                .flatMap(type -> Arrays.stream(type.getDeclaredMethods()))
                .filter(method -> Modifier.isPublic(method.getModifiers()))
                .filter(method -> method.getReturnType().equals(CompletableFuture.class))
                .map(
                    method ->
                        method.getName().replaceAll("([A-Z])", "_$1").toUpperCase(Locale.ROOT)))
        .containsExactlyInAnyOrderElementsOf(Arrays.stream(Call.values()).map(Call::name).toList());
  }

  @ParameterizedTest
  @EnumSource
  void endsOnTimeUnderEachFaultAndIsAnsweredAfterIt(Call call) {
    var addition = List.of(new RegistryOperation.AddAuditor(signer.getPublicKey()));
    assertThat(await(simulation.getOperator().submit(Scope.NETWORK, addition)))
        .isEqualTo(ResultCode.OK);
    simulation.runUntilVotersAreCurrent(TIMEOUT);
    Clients clients = openClients(TIMEOUT);
    SignedCommand command = signCommand(clients.operator());

    simulation.getReplicas().forEach(replica -> replica.setPaused(true));
    Clients timedClients = openClients(CALL_TIMEOUT);
    assertEndOnTime(
        List.of(startCall(call, timedClients, command), startCall(call, timedClients, command)));
    simulation.getReplicas().forEach(replica -> replica.setPaused(false));
    simulation.runFor(Duration.ofSeconds(5));
    await(startCall(call, clients, command));

    CompletableFuture<?> cancelled = startCall(call, clients, command);
    CompletableFuture<?> concurrent = startCall(call, clients, command);
    cancelled.cancel(false);
    await(concurrent);

    signer.isFailing = true;
    Clients newClients = openClients(TIMEOUT);
    assertEndOnTime(List.of(startCall(call, openClients(CALL_TIMEOUT), command)));
    signer.isFailing = false;
    await(startCall(call, newClients, command));
  }

  private void assertEndOnTime(List<CompletableFuture<?>> calls) {
    simulation.runFor(CALL_TIMEOUT.plusMillis(500));
    for (CompletableFuture<?> call : calls) {
      assertThat(call).isDone();
      if (call.isCompletedExceptionally()) {
        assertThat(call.exceptionNow()).isInstanceOf(KestrelException.class);
      }
    }
  }

  private static CompletableFuture<?> startCall(Call call, Clients clients, SignedCommand command) {
    OperatorClient operator = clients.operator();
    return switch (call) {
      case AWAIT_READY -> clients.connection().awaitReady();
      case CHECK_COMMAND -> operator.checkCommand(command);
      case EXPORT_EVIDENCE -> operator.exportEvidence(createEquivocation());
      case FIND_OUTCOMES -> clients.auditor().findOutcomes(BANK_ID, List.of(ID));
      case FIND_TRANSFER -> clients.auditor().findTransfer(BANK_ID, ID);
      case GET_CLUSTER_ID -> clients.connection().getClusterId("frankfurt");
      case GET_CONFIGURATION -> clients.connection().getConfiguration(1, 0);
      case GET_IDENTITY -> clients.auditor().getIdentity(BANK_ID);
      case GET_MEMBERSHIP -> operator.getMembership();
      case GET_MEMBERSHIP_HISTORY -> operator.getMembershipHistory(0, 1);
      case GET_STATUS -> operator.getStatus();
      case LIST_REGISTRY -> operator.listRegistry(ListRegistry.getDefaultInstance());
      case MOVE_COORDINATOR -> operator.moveCoordinator(0, CALL_TIMEOUT);
      case MOVE_LEADER -> operator.moveLeader("frankfurt-0");
      case READ_MEMBERSHIP -> operator.readMembership();
      case SUBMIT_COMMAND -> operator.submitCommand(command);
    };
  }

  private Clients openClients(Duration timeout) {
    RegionConnection connection =
        simulation.openCustomConnection(
            "client-" + ++connectionCount,
            0,
            builder -> builder.settings(ClientSettings.DEFAULT.withTimeout(timeout)));
    return new Clients(connection, connection.openOperator(signer), connection.openAuditor(signer));
  }

  private SignedCommand signCommand(OperatorClient operator) {
    long sequence =
        await(operator.readMembership()).value().view().getNetworkOperators().getNextSequence();
    return simulation
        .getKeys()
        .createCommandSigner(simulation.getGenesis())
        .signCommand(
            new Command(
                Scope.NETWORK, sequence, List.of(new RegistryOperation.SuspendBank(BANK_ID))));
  }

  /** The export does not verify the votes. */
  private static Equivocation createEquivocation() {
    SignedVote vote =
        new SignedVote(
            Phase.PREPARE,
            new Vote(0, 0, 1, 0, Hash.ZERO),
            new VoterSignature(0, Signature.fromBytes(new byte[Signature.SIZE])));
    return new Equivocation(vote, vote);
  }

  private <T> T await(CompletableFuture<T> call) {
    return simulation.await("the call's end", call, TIMEOUT);
  }
}
