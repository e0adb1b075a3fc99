package io.kestrel.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.batch.EncodedCommand;
import io.kestrel.protocol.command.MemberOperation;
import io.kestrel.protocol.command.RegistryOperation;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.membership.Member;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Two commands that each pass the checks before ordering, and conflict with each other. */
class ConcurrentCommandTest {
  @ParameterizedTest
  @CsvSource({"2,true,OK", "2,false,OK", "3,true,KEY_IN_USE", "3,false,KEY_IN_USE"})
  void keyGetsOnlyOneRole(int rulesVersion, boolean isMemberFirst, ResultCode expected) {
    LedgerDriver driver = new LedgerDriver(4, rulesVersion);
    Member member = LedgerDriver.createMember("a");
    List<EncodedCommand> commands =
        List.of(
            driver.signAsOperators(LedgerDriver.FRANKFURT, new MemberOperation.AddMember(member)),
            driver.signAsOperators(
                Scope.NETWORK, new RegistryOperation.AddAuditor(member.identityKey())));

    assertThat(
            (isMemberFirst ? commands : commands.reversed()).stream().map(driver::executeCommand))
        .containsExactly(ResultCode.OK, expected);
    driver.assertReproducible();
  }

  @ParameterizedTest
  @CsvSource({"2,OK", "3,LOWERS_FAULT_TOLERANCE"})
  void additionDoesNotBlockAPendingRemoval(int rulesVersion, ResultCode expected) {
    LedgerDriver driver = new LedgerDriver(6, rulesVersion);
    var addition = new MemberOperation.AddMember(LedgerDriver.createMember("a"));
    assertThat(
            driver.ledger.findRemovalConflict(
                driver.createCommand(LedgerDriver.FRANKFURT, addition)))
        .isNull();

    assertThat(
            driver.runCommand(
                LedgerDriver.FRANKFURT, new MemberOperation.RemoveMember("f5", false)))
        .isEqualTo(ResultCode.OK);

    assertThat(driver.runCommand(LedgerDriver.FRANKFURT, addition)).isEqualTo(expected);
    driver.assertReproducible();
  }
}
