package io.kestrel.ledger;

import static io.kestrel.ledger.LedgerDriver.FRANKFURT;
import static io.kestrel.ledger.LedgerDriver.createAdmission;
import static io.kestrel.ledger.LedgerDriver.createMember;
import static io.kestrel.ledger.LedgerDriver.getPrivateKey;
import static io.kestrel.ledger.LedgerDriver.getPublicKey;
import static io.kestrel.protocol.entry.ResultCode.ACCOUNT_EXISTS;
import static io.kestrel.protocol.entry.ResultCode.BANK_EXISTS;
import static io.kestrel.protocol.entry.ResultCode.CAPACITY_EXCEEDED;
import static io.kestrel.protocol.entry.ResultCode.INVALID_KEY;
import static io.kestrel.protocol.entry.ResultCode.INVALID_SIGNATURE;
import static io.kestrel.protocol.entry.ResultCode.KEY_IN_USE;
import static io.kestrel.protocol.entry.ResultCode.MALFORMED_COMMAND;
import static io.kestrel.protocol.entry.ResultCode.OK;
import static io.kestrel.protocol.entry.ResultCode.SEQUENCE_TOO_HIGH;
import static io.kestrel.protocol.entry.ResultCode.SEQUENCE_USED;
import static io.kestrel.protocol.entry.ResultCode.TOO_FEW_SIGNATURES;
import static io.kestrel.protocol.entry.ResultCode.UNAUTHORIZED_SIGNER;
import static io.kestrel.protocol.entry.ResultCode.UNKNOWN_ACCOUNT;
import static io.kestrel.protocol.entry.ResultCode.UNKNOWN_AUDITOR;
import static io.kestrel.protocol.entry.ResultCode.UNKNOWN_BANK;
import static io.kestrel.protocol.entry.ResultCode.UNKNOWN_KEY;
import static io.kestrel.protocol.entry.ResultCode.UNKNOWN_REGION;
import static io.kestrel.protocol.entry.ResultCode.UNKNOWN_SCOPE;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.batch.EncodedCommand;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.command.Command;
import io.kestrel.protocol.command.MemberOperation.AddMember;
import io.kestrel.protocol.command.MemberOperation.CancelChange;
import io.kestrel.protocol.command.Operation;
import io.kestrel.protocol.command.RegionOperation.RetireRegion;
import io.kestrel.protocol.command.RegistryOperation.AddAuditor;
import io.kestrel.protocol.command.RegistryOperation.AddBankKey;
import io.kestrel.protocol.command.RegistryOperation.OpenAccounts;
import io.kestrel.protocol.command.RegistryOperation.RemoveAuditor;
import io.kestrel.protocol.command.RegistryOperation.RevokeBankKey;
import io.kestrel.protocol.command.RegistryOperation.SetCreditLimit;
import io.kestrel.protocol.command.RegistryOperation.SuspendBank;
import io.kestrel.protocol.command.ReplicaOperation.ReportComplete;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.command.SetOperators;
import io.kestrel.protocol.command.SignedCommand;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.entry.CommandEntry;
import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.genesis.OperatorSet;
import io.kestrel.protocol.genesis.Rules;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class CommandTest {
  private static final String FIRST_OPERATOR = Scope.NETWORK + "/0";
  private static final String SECOND_OPERATOR = Scope.NETWORK + "/1";

  /** The neutral element, for which anyone can forge a signature. */
  private static final PublicKey SMALL_ORDER_KEY = PublicKey.parseHex("01" + "00".repeat(31));

  private LedgerDriver driver = new LedgerDriver(4);

  @Test
  void dropsCommandsThatAreNotAuthentic() {
    Command command = driver.createCommand(Scope.NETWORK, createAdmission(1, 0));
    Command unknownRegion =
        new Command(new Scope.RegionScope(7), 0, List.of(new CancelChange("f0")));
    Command unknownMember =
        new Command(
            new Scope.ReplicaScope(0, getPublicKey("l0")), 0, List.of(new ReportComplete()));

    assertThat(driver.executeCommand(new EncodedCommand(new byte[] {1, 2})))
        .isEqualTo(MALFORMED_COMMAND);
    assertThat(driver.executeCommand(driver.signCommand(unknownRegion))).isEqualTo(UNKNOWN_SCOPE);
    assertThat(driver.executeCommand(driver.signCommand(unknownMember, "l0")))
        .isEqualTo(UNKNOWN_SCOPE);
    assertThat(driver.executeCommand(driver.signCommand(command, FIRST_OPERATOR, FIRST_OPERATOR)))
        .isEqualTo(TOO_FEW_SIGNATURES);
    assertThat(driver.executeCommand(driver.signCommand(command, FIRST_OPERATOR, FRANKFURT + "/0")))
        .isEqualTo(UNAUTHORIZED_SIGNER);
    assertThat(
            driver.executeCommand(
                new LedgerDriver(5).signCommand(command, FIRST_OPERATOR, SECOND_OPERATOR)))
        .isEqualTo(INVALID_SIGNATURE);
    assertThat(driver.entries).isEmpty();
  }

  @Test
  void acceptsSignaturesCollectedOneAtATime() {
    byte[] file =
        SignedCommand.createUnsigned(driver.createCommand(Scope.NETWORK, createAdmission(1, 0)))
            .toBytes();
    for (String signer : List.of(Scope.NETWORK + "/2", FIRST_OPERATOR)) {
      file =
          ByteReader.decode(file, SignedCommand::decode)
              .addSignature(driver.signing, getPrivateKey(signer))
              .toBytes();
    }
    assertThat(driver.executeCommand(new EncodedCommand(file))).isEqualTo(OK);
  }

  @Test
  void executesOneOfRacingCommandsOnce() {
    EncodedCommand first = driver.signAsOperators(Scope.NETWORK, createAdmission(1, 0));
    EncodedCommand second = driver.signAsOperators(Scope.NETWORK, createAdmission(2, 0));
    Command later = new Command(Scope.NETWORK, 2, List.of(createAdmission(3, 0)));

    driver.executeCommands(first, second, first);

    assertThat(driver.ledger.listBanks()).extracting(Bank::bankId).containsExactly(1);
    assertThat(driver.executeCommand(first)).isEqualTo(SEQUENCE_USED);
    assertThat(driver.executeCommand(driver.signCommand(later, FIRST_OPERATOR, SECOND_OPERATOR)))
        .isEqualTo(SEQUENCE_TOO_HIGH);
  }

  @Test
  void undoesAllOperationsOfAFailedCommandAndConsumesItsSequence() {
    driver.runCommand(
        Scope.NETWORK, createAdmission(1, 0), new OpenAccounts(1, 1000, 100, "EUR", 0));
    byte[] registryBefore = encodeRegistry();
    EncodedCommand failing =
        driver.signAsOperators(
            Scope.NETWORK,
            createAdmission(2, 1),
            new SetCreditLimit(1000, 5),
            new AddAuditor(getPublicKey("auditor")),
            new RetireRegion(2, 0),
            new OpenAccounts(2, 0, 1001, "EUR", 0));

    assertThat(driver.executeCommand(failing)).isEqualTo(ACCOUNT_EXISTS);

    assertThat(((CommandEntry) driver.getEntry(1)).failedOperationIndex()).isEqualTo(4);
    assertThat(encodeRegistry()).isEqualTo(registryBefore);
    assertThat(driver.ledger.findAccount(0)).isNull();
    assertThat(
            driver.ledger.findOperationError(
                new Command(Scope.NETWORK, 0, List.of(new AddAuditor(getPublicKey("bank-2"))))))
        .isNull();
    assertThat(driver.getCluster(2).getStatus()).isEqualTo(ClusterStatus.ACTIVE);
    assertThat(driver.executeCommand(failing)).isEqualTo(SEQUENCE_USED);
    driver.assertReproducible();
  }

  @Test
  void recordsWhyARegistryOperationFails() {
    driver.runCommand(Scope.NETWORK, createAdmission(1, 0));
    assertThat(runAsNetwork(createAdmission(1, 0))).isEqualTo(BANK_EXISTS);
    assertThat(runAsNetwork(createAdmission(2, 9))).isEqualTo(UNKNOWN_REGION);
    assertThat(runAsNetwork(new SuspendBank(2))).isEqualTo(UNKNOWN_BANK);
    assertThat(runAsNetwork(new AddBankKey(1, SMALL_ORDER_KEY))).isEqualTo(INVALID_KEY);
    assertThat(runAsNetwork(new AddAuditor(getPublicKey("bank-1")))).isEqualTo(KEY_IN_USE);
    assertThat(runAsNetwork(new RevokeBankKey(1, 1))).isEqualTo(UNKNOWN_KEY);
    assertThat(runAsNetwork(new SetCreditLimit(5, 0))).isEqualTo(UNKNOWN_ACCOUNT);
    assertThat(runAsNetwork(new RemoveAuditor(getPublicKey("auditor")))).isEqualTo(UNKNOWN_AUDITOR);
    assertThat(
            runAsNetwork(
                new OpenAccounts(1, 0, 1, "EUR", 0),
                new OpenAccounts(1, 1, OpenAccounts.MAX_ACCOUNT_COUNT, "EUR", 0)))
        .isEqualTo(CAPACITY_EXCEEDED);
  }

  @Test
  void grantsAndWithdrawsAnAuditorsAccess() {
    PublicKey key = getPublicKey("auditor");
    runAsNetwork(new AddAuditor(key));
    assertThat(driver.ledger.isAuditor(key)).isTrue();
    runAsNetwork(new RemoveAuditor(key));
    assertThat(driver.ledger.isAuditor(key)).isFalse();
  }

  @Test
  void rotatesOperatorsWithoutTheirSignaturesUnderRules1() {
    driver = new LedgerDriver(4, Rules.V1);
    OperatorSet next = new OperatorSet(1, List.of(getPublicKey("next")));
    assertThat(
            runAsNetwork(new SetOperators(FRANKFURT, new OperatorSet(1, List.of(SMALL_ORDER_KEY)))))
        .isEqualTo(INVALID_KEY);
    assertThat(runAsNetwork(new SetOperators(new Scope.RegionScope(9), next)))
        .isEqualTo(UNKNOWN_REGION);
    assertThat(runAsNetwork(new SetOperators(FRANKFURT, next))).isEqualTo(OK);

    Operation addition = new AddMember(createMember("a"));
    assertThat(driver.runCommand(FRANKFURT, addition)).isEqualTo(UNAUTHORIZED_SIGNER);
    assertThat(
            driver.executeCommand(
                driver.signCommand(driver.createCommand(FRANKFURT, addition), "next")))
        .isEqualTo(OK);
    assertThat(driver.ledger.isOperator(getPublicKey("next"))).isTrue();
    assertThat(driver.ledger.isOperator(getPublicKey(FRANKFURT + "/0"))).isFalse();
  }

  @Test
  @ExpectedToFail(
      value = "A command of rules version 1 has no field for an expiry.",
      withExceptions = AssertionError.class)
  void dropsACommandThatWasSignedAYearAgoUnderRules1() {
    driver = new LedgerDriver(4, Rules.V1);
    EncodedCommand command = driver.signAsOperators(FRANKFURT, new AddMember(createMember("a")));

    driver.timestampMillis += Duration.ofDays(365).toMillis();

    assertThat(driver.executeCommand(command)).isNotEqualTo(OK);
  }

  @Test
  void remembersThePositionsOf64CommandsUnderRules1() {
    driver = new LedgerDriver(4, Rules.V1);
    driver.runCommand(FRANKFURT, new CancelChange("f0"));
    for (int count = 0; count <= 64; count++) {
      runAsNetwork(new SuspendBank(1));
    }
    OperatorState state = requireNonNull(driver.ledger.findOperatorState(Scope.NETWORK));
    assertThat(state.findCommandPosition(0)).isEqualTo(Entry.NO_POSITION);
    assertThat(state.findCommandPosition(1)).isEqualTo(2);
    assertThat(state.findCommandPosition(state.nextSequence())).isEqualTo(Entry.NO_POSITION);
  }

  private ResultCode runAsNetwork(Operation... operations) {
    return driver.runCommand(Scope.NETWORK, operations);
  }

  private byte[] encodeRegistry() {
    ByteWriter writer = new ByteWriter();
    driver.ledger.captureSnapshot().registry.encode(writer, LedgerSnapshot.VERSION);
    return writer.toByteArray();
  }
}
