package io.kestrel.ledger;

import static io.kestrel.ledger.LedgerDriver.FRANKFURT;
import static io.kestrel.ledger.LedgerDriver.getPublicKey;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.batch.EncodedCommand;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.command.Command;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.command.SetOperators;
import io.kestrel.protocol.command.WithdrawCommand;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.genesis.OperatorSet;
import io.kestrel.protocol.genesis.Rules;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** What can happen to a signed command before it is ordered. */
class PendingCommandTest {
  private final LedgerDriver driver = new LedgerDriver(4);

  @AfterEach
  void checkReplay() {
    driver.assertReproducible();
  }

  @Test
  void pendingCommandsExecuteInAnyOrderAndOnceEach() {
    Command first = createAdmissionCommand(1, 8);
    Command second = createAdmissionCommand(2, 8);

    assertThat(executeCommand(second)).isEqualTo(ResultCode.OK);
    driver.ledger.restore(
        ByteReader.decode(driver.ledger.captureSnapshot().toBytes(), LedgerSnapshot::decode));
    assertThat(executeCommand(first)).isEqualTo(ResultCode.OK);

    assertThat(executeCommand(first)).isEqualTo(ResultCode.SEQUENCE_USED);
    assertThat(
            driver.executeCommand(
                driver.signCommand(second, Scope.NETWORK + "/1", Scope.NETWORK + "/2")))
        .isEqualTo(ResultCode.SEQUENCE_USED);
  }

  @Test
  void commandIsVoidOnceOthersHaveTakenItsSequenceNumbers() {
    List<Command> commands =
        IntStream.range(0, 3).mapToObj(bankId -> createAdmissionCommand(bankId, 2)).toList();

    assertThat(commands.stream().map(this::executeCommand))
        .containsExactly(ResultCode.OK, ResultCode.OK, ResultCode.SEQUENCE_USED);
  }

  @Test
  void hashIsRememberedForTheLargestSequenceCount() {
    Hash hash = createAdmissionCommand(1, Command.MAX_SEQUENCE_COUNT).computeHash();
    OperatorState state = OperatorState.createInitial(LedgerDriver.createOperators(Scope.NETWORK));
    for (int position = 0; position < Command.MAX_SEQUENCE_COUNT; position++) {
      state =
          state.withCommand(
              new OperatorState.RecentCommand(
                  position, position == 0 ? hash : Hash.ZERO, List.of()),
              Rules.V2);
    }

    assertThat(state.findCommandPosition(hash)).isZero();
    assertThat(state.withCommand(state.recentCommands().getLast(), Rules.V2).recentCommands())
        .hasSize(Command.MAX_SEQUENCE_COUNT);
  }

  @Test
  void commandExecutesUntilItsExpiry() {
    Command timely = createAdmissionCommand(1, 8);
    Command late = createAdmissionCommand(2, 8);

    driver.timestampMillis = timely.expiryMillis();
    driver.executeCommands(signCommand(timely));
    driver.timestampMillis++;
    driver.executeCommands(signCommand(late));

    assertThat(driver.ledger.listBanks()).extracting(Bank::bankId).containsExactly(1);
    assertThat(driver.entries).hasSize(1);
  }

  @Test
  void withdrawalVoidsOnlyACommandThatHasNotExecuted() {
    Command executed = createAdmissionCommand(1, 8);
    Command withdrawn = createAdmissionCommand(2, 8);
    Command retained = createAdmissionCommand(3, 8);
    executeCommand(executed);

    assertThat(driver.runCommand(Scope.NETWORK, new WithdrawCommand(withdrawn.computeHash())))
        .isEqualTo(ResultCode.OK);
    assertThat(
            driver.runCommand(
                Scope.NETWORK,
                new WithdrawCommand(retained.computeHash()),
                new WithdrawCommand(executed.computeHash())))
        .isEqualTo(ResultCode.ALREADY_EXECUTED);

    assertThat(executeCommand(withdrawn)).isEqualTo(ResultCode.COMMAND_WITHDRAWN);
    assertThat(executeCommand(retained)).isEqualTo(ResultCode.OK);
  }

  @Test
  void newOperatorKeyMustSignAndDoesNotCountTowardTheThreshold() {
    Command rotation =
        driver.createCommand(
            FRANKFURT,
            new SetOperators(
                FRANKFURT,
                new OperatorSet(1, List.of(getPublicKey("next"), getPublicKey(FRANKFURT + "/2")))));
    String first = FRANKFURT + "/0";
    String second = FRANKFURT + "/1";

    assertThat(driver.executeCommand(driver.signCommand(rotation, first, second)))
        .isEqualTo(ResultCode.NEW_KEY_UNSIGNED);
    assertThat(driver.executeCommand(driver.signCommand(rotation, first, "next")))
        .isEqualTo(ResultCode.TOO_FEW_SIGNATURES);
    assertThat(driver.executeCommand(driver.signCommand(rotation, first, "other", "next")))
        .isEqualTo(ResultCode.UNAUTHORIZED_SIGNER);
    assertThat(driver.executeCommand(driver.signCommand(rotation, first, second, "next")))
        .isEqualTo(ResultCode.OK);
    assertThat(driver.ledger.isOperator(getPublicKey("next"))).isTrue();
    assertThat(driver.ledger.isOperator(getPublicKey(first))).isFalse();
  }

  private Command createAdmissionCommand(int bankId, int sequenceCount) {
    return new Command(
        Scope.NETWORK,
        0,
        sequenceCount,
        driver.timestampMillis + 1_000,
        List.of(LedgerDriver.createAdmission(bankId, 0)));
  }

  private EncodedCommand signCommand(Command command) {
    return driver.signCommand(command, Scope.NETWORK + "/0", Scope.NETWORK + "/1");
  }

  private ResultCode executeCommand(Command command) {
    return driver.executeCommand(signCommand(command));
  }
}
