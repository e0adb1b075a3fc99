package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.KestrelException;
import io.kestrel.client.OperatorClient;
import io.kestrel.client.Signer;
import io.kestrel.core.command.ControlMessage;
import io.kestrel.core.runtime.Environment;
import io.kestrel.core.runtime.Network;
import io.kestrel.core.runtime.Topic;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.command.Command;
import io.kestrel.protocol.command.Operation;
import io.kestrel.protocol.command.RegistryOperation;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.command.SignedCommand;
import io.kestrel.protocol.command.WithdrawCommand;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.genesis.Rules;
import io.kestrel.protocol.runtime.Cancellable;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** A command's expiry is final only once no region can hold it in an earlier batch. */
class CommandExpiryTest extends MembershipScenario {
  private SignedCommand command;
  private OperatorClient operator;
  private long clockOffsetMillis;
  private final CompletableFuture<Void> commandOffer = new CompletableFuture<>();

  private void signCommand(int rulesVersion) {
    createNetwork(UnaryOperator.identity(), 4, 4, 4);
    for (SimulatedReplica voter : simulation.getReplicas(FRANKFURT)) {
      liars.put(voter, (environment, _) -> observeOffers(environment));
    }
    simulation.start();
    simulation
        .getReplicas(FRANKFURT)
        .forEach(voter -> voter.setClockOffsetMillis(clockOffsetMillis));
    simulation.runFor(Duration.ofSeconds(2));
    if (genesisRulesVersion < rulesVersion) {
      var activation =
          simulation
              .getOperator()
              .createActivation(rulesVersion, List.of(FRANKFURT, SINGAPORE, SAO_PAULO));
      simulation.await(
          "the activation",
          simulation.getOperator().submit(Scope.NETWORK, List.of(activation)),
          TIMEOUT);
      simulation.runFor(Duration.ofSeconds(1));
    }
    long sequence = simulation.getNewestLedger().findOperatorState(Scope.NETWORK).nextSequence();
    long expiryMillis =
        getLeader(FRANKFURT).getReplica().getStatus().ordering().chainTimeMillis() + 3_000;
    long signedOffsetMillis = rulesVersion >= Rules.V4 ? clockOffsetMillis : 0;
    command =
        simulation
            .getKeys()
            .createCommandSigner(simulation.getGenesis())
            .signCommand(
                new Command(
                    Scope.NETWORK,
                    sequence,
                    1,
                    expiryMillis - signedOffsetMillis,
                    signedOffsetMillis,
                    List.of(new WithdrawCommand(simulation.getGenesis().getNetworkId()))));
    operator = openOperator(FRANKFURT);
  }

  private OperatorClient openOperator(int clusterId) {
    return simulation
        .openConnection("operator", clusterId)
        .openOperator(
            Signer.create(
                FastSignatureScheme.INSTANCE,
                simulation.getKeys().getOperatorKeys(Scope.NETWORK).getFirst()));
  }

  @ParameterizedTest
  @ValueSource(ints = {Rules.V1, Rules.V2, Rules.V3})
  void commandOfAReturningRegionDoesNotExecuteAfterItsExpiry(int firstRulesVersion) {
    genesisRulesVersion = firstRulesVersion;
    signCommand(Rules.V3);

    assertNoEntryAfterOutage(submitBeforePartition(this::isolateFrankfurt));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 500, 1_500})
  void commandThatArrivesAfterOrderingHasStoppedDoesNotExecuteAfterItsExpiry(int delayMillis) {
    signCommand(Rules.V3);
    simulation.await("the connection", operator.getMembership(), TIMEOUT);
    Cancellable partition = isolateAllRegions();
    simulation.runFor(Duration.ofMillis(delayMillis));

    var _ = operator.submitCommand(command);

    assertNoEntryAfterOutage(partition);
  }

  @Test
  @ExpectedToFail(
      value = "A certified cut may have committed, so no later time can change its entries.",
      withExceptions = AssertionFailedError.class)
  void commandThatIsCertifiedAsOrderingStopsDoesNotExecuteAfterItsExpiry() {
    signCommand(Rules.V3);

    assertNoEntryAfterOutage(submitBeforePartition(this::isolateAllRegions));
  }

  @Test
  @ExpectedToFail(
      value = "Rules version 2 is released, and has no network time.",
      withExceptions = AssertionFailedError.class)
  void commandOfAReturningRegionExpiresUnderRulesVersion2() {
    genesisRulesVersion = Rules.V2;
    signCommand(Rules.V2);

    assertNoEntryAfterOutage(submitBeforePartition(this::isolateFrankfurt));
  }

  @Test
  void regionWithFastClocksOrdersACommandBeforeItsExpiry() {
    clockOffsetMillis = Duration.ofHours(1).toMillis();
    signCommand(Rules.V4);

    var receipt = simulation.await("the receipt", operator.submitCommand(command), TIMEOUT);

    assertThat(receipt.getEntry().origin().timestampMillis())
        .isGreaterThan(command.command().expiryMillis());
    simulation.finish(TIMEOUT);
  }

  @Test
  void commandOfAReturningRegionWithFastClocksDoesNotExecuteAfterItsExpiry() {
    clockOffsetMillis = Duration.ofHours(1).toMillis();
    signCommand(Rules.V4);

    assertNoEntryAfterOutage(submitBeforePartition(this::isolateFrankfurt));
  }

  @Test
  void noRegionRejectsAnExpiredCommandThatCanStillExecute() {
    signCommand(Rules.V4);
    OperatorClient remoteOperator = openOperator(SINGAPORE);
    Cancellable partition = submitBeforePartition(this::isolateAllRegions);
    simulation.runFor(TIME_TO_VOTE);

    for (OperatorClient client : List.of(operator, remoteOperator)) {
      for (var call : List.of(client.submitCommand(command), client.checkCommand(command))) {
        var failure =
            (KestrelException)
                simulation.await("the failure", call.handle((_, cause) -> cause), TIMEOUT);
        assertThat(failure.getCode()).isNotEqualTo(ErrorCode.COMMAND_REJECTED);
      }
    }

    partition.cancel();
    assertThat(
            simulation.await("the receipt", operator.submitCommand(command), TIMEOUT).getResult())
        .isEqualTo(ResultCode.OK);
  }

  @Test
  void commandOfARegionWithFastClocksExpiresOnTimeInOtherRegions() {
    assertExpiryInOtherRegions(Rules.V4);
  }

  @Test
  @ExpectedToFail(
      value = "Rules version 3 is released, and its results cannot change.",
      withExceptions = AssertionFailedError.class)
  void commandOfARegionWithFastClocksExpiresOnTimeUnderRulesVersion3() {
    genesisRulesVersion = Rules.V3;
    assertExpiryInOtherRegions(Rules.V3);
  }

  private void assertExpiryInOtherRegions(int rulesVersion) {
    clockOffsetMillis = Duration.ofHours(1).toMillis();
    signCommand(rulesVersion);
    simulation.runFor(TIME_TO_VOTE);

    var _ = openOperator(SINGAPORE).submitCommand(command);

    assertNoEntryAfterOutage(() -> {});
  }

  @Test
  void regionThatIsBehindPassesNoUsedSequenceOfACommandWithoutExpiry() {
    genesisRulesVersion = Rules.V1;
    signCommand(Rules.V1);
    List<Operation> operations = List.of(new RegistryOperation.SuspendBank(1));
    Command repetition = new Command(Scope.NETWORK, command.command().sequence(), operations);
    Cancellable partition = isolateFrankfurt();
    simulation.getOperator().selectRegion(SINGAPORE);
    simulation.await(
        "the command", simulation.getOperator().submit(Scope.NETWORK, operations), TIMEOUT);

    var dryRun = operator.checkCommand(SignedCommand.createUnsigned(repetition));
    simulation.runFor(Duration.ofSeconds(2));
    partition.cancel();

    assertThat(
            simulation.await(
                "the dry run", dryRun.<Throwable>handle((_, failure) -> failure), TIMEOUT))
        .hasMessageContaining("sequence_used");
  }

  @Test
  void expiryIsFinalOnceAMajorityHasPassedIt() {
    signCommand(Rules.V3);
    simulation.getReplicas(SAO_PAULO).forEach(SimulatedReplica::kill);
    simulation.runFor(TIME_TO_VOTE);

    assertThat(awaitRejection().isRejectedWith(ResultCode.COMMAND_EXPIRED)).isTrue();
  }

  @Test
  void expiryIsNotFinalWhileARegionIsAway() {
    genesisRulesVersion = Rules.V2;
    signCommand(Rules.V2);
    simulation.getReplicas(SAO_PAULO).forEach(SimulatedReplica::kill);
    simulation.runFor(TIME_TO_VOTE);

    KestrelException rejection = awaitRejection();

    assertThat(rejection.isRejectedWith(ResultCode.COMMAND_EXPIRED))
        .as("final rejection")
        .isFalse();
    assertThat(rejection.getCode()).isNotEqualTo(ErrorCode.COMMAND_REJECTED);
    assertThat(rejection).hasMessageContainingAll("may still execute", "sao-paulo");
    simulation.getReplicas(SAO_PAULO).forEach(SimulatedReplica::start);
    simulation.runFor(TIME_TO_VOTE);
    assertThat(awaitRejection().isRejectedWith(ResultCode.COMMAND_EXPIRED)).isTrue();
  }

  @Test
  void regionWithCorrectClocksReportsANetworkTimeThatIsAhead() {
    signCommand(Rules.V3);
    long stepMillis = Duration.ofHours(1).toMillis();
    for (int clusterId : List.of(SINGAPORE, SAO_PAULO)) {
      simulation.getReplicas(clusterId).forEach(voter -> voter.setClockOffsetMillis(stepMillis));
    }
    simulation.runFor(Duration.ofMillis(1_500));

    assertThat(awaitRejection().isRejectedWith(ResultCode.COMMAND_EXPIRED)).isTrue();
    assertThat(getLeader(FRANKFURT).getReplica().getStatus().ordering().chainTimeMillis())
        .isLessThan(command.command().expiryMillis());
    assertThat(
            simulation
                .await("the membership", operator.readMembership(), TIMEOUT)
                .value()
                .chainTimeMillis())
        .isGreaterThan(SimulatedProcess.START_MILLIS + stepMillis);
  }

  /** Starts the partition as a voter of Frankfurt offers the command to its leader. */
  private Cancellable submitBeforePartition(Supplier<Cancellable> startPartition) {
    var _ = operator.submitCommand(command);
    return simulation.await(
        "the offer of the command", commandOffer.thenApply(_ -> startPartition.get()), TIMEOUT);
  }

  private Network observeOffers(Environment environment) {
    return new InterceptedNetwork(
        environment.network(),
        (peer, topic, message) -> {
          if (topic == Topic.CONTROL_RECORDS
              && ByteReader.decode(message, ControlMessage::decode).commands().stream()
                  .anyMatch(offered -> SignedCommand.fromEncodedCommand(offered).equals(command))) {
            commandOffer.complete(null);
          }
          environment.network().send(peer, topic, message);
        });
  }

  private Cancellable isolateFrankfurt() {
    return simulation
        .getLinks()
        .cutLinks(
            (from, to) -> from.region().equals("frankfurt") != to.region().equals("frankfurt"));
  }

  private Cancellable isolateAllRegions() {
    return simulation.getLinks().cutLinks((from, to) -> !from.region().equals(to.region()));
  }

  private void assertNoEntryAfterOutage(Cancellable partition) {
    long expectedSize = simulation.getNewestLedger().getSize();
    simulation.runFor(TIME_TO_VOTE);
    partition.cancel();
    simulation.runFor(TIME_TO_VOTE);

    assertThat(simulation.getNewestLedger().getSize()).isEqualTo(expectedSize);
  }

  private KestrelException awaitRejection() {
    return (KestrelException)
        simulation.await(
            "the rejection",
            operator.submitCommand(command).handle((_, failure) -> failure),
            TIMEOUT);
  }
}
