package io.kestrel.ledger;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.batch.EncodedCommand;
import io.kestrel.protocol.batch.Payload;
import io.kestrel.protocol.command.MemberOperation.AddMember;
import io.kestrel.protocol.command.MemberOperation.CancelChange;
import io.kestrel.protocol.command.MemberOperation.ReplaceMember;
import io.kestrel.protocol.command.ReplicaOperation.RegisterEpochKeys;
import io.kestrel.protocol.command.ReplicaOperation.ReplaceEpochKeys;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.genesis.Rules;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.Member;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * The decisions of the current rules: alternatives that can be withdrawn, and take no voter's key.
 */
class DecisionTest {
  private static final Scope FRANKFURT = LedgerDriver.FRANKFURT;

  private LedgerDriver driver = new LedgerDriver(4);

  @Test
  void decidesEveryReadyChangeSoThatAnyCanTakeEffectFirst() {
    admitReadyReplacement("f0", "a");
    admitReadyReplacement("f1", "b");
    assertThat(getDecisions()).hasSize(2);

    driver.endEpoch(getDecisions().getLast().configuration());

    assertThat(MembershipTest.listNames(driver.ledger.getConfiguration(0)))
        .containsExactly("f0", "f2", "f3", "b");
    assertThat(MembershipTest.listNames(driver.endEpoch(0))).containsExactly("f2", "f3", "a", "b");
    assertThat(driver.getCluster(0).getPendingChanges()).isEmpty();
    driver.assertReproducible();
  }

  @Test
  void cancelsADecidedChangeOnlyFromTheChainOfItsCluster() {
    admitReadyReplacement("f0", "a");
    EncodedCommand cancellation = driver.signAsOperators(FRANKFURT, new CancelChange("a"));

    driver.executeBatch(
        1, new Payload(List.of(), List.of(cancellation), List.of(), List.of(), null));
    assertThat(getDecisions()).hasSize(1);

    assertThat(driver.executeCommand(cancellation)).isEqualTo(ResultCode.OK);
    assertThat(getDecisions()).isEmpty();
    assertThat(driver.getMember("f1").getEpochKeys()).hasSize(5);
  }

  @Test
  void keepsTheKeyOfAVoterThatRegistersNoneAndRenewsItAfterwards() {
    PublicKey lastKey = driver.getMember("f3").getEpochKeys().getLast();
    for (int round = 0; round < 30; round++) {
      driver.timestampMillis += ReplicaRules.REKEY_INTERVAL_MILLIS;
      driver.runReport("f0", new ReplaceEpochKeys(driver.generateKeys(1), true));
      driver.endEpoch(0);
    }
    assertThat(getKey(driver.ledger.getConfiguration(0), "f3")).isEqualTo(lastKey);

    List<PublicKey> keys = driver.generateKeys(2);
    driver.runReport("f3", new RegisterEpochKeys(keys));
    assertThat(getKey(driver.endEpoch(0), "f3")).isEqualTo(keys.getFirst());
    assertThat(getDecisions()).isEmpty();
  }

  @Test
  void listsAReplacementKeyOnlyInTheRenewalOfItsVoter() {
    admitReadyReplacement("f0", "a");
    PublicKey currentKey = getKey(driver.ledger.getConfiguration(0), "f1");
    List<PublicKey> keys = driver.generateKeys(2);
    driver.runReport("f1", new ReplaceEpochKeys(keys, true));

    assertThat(getDecisions())
        .map(Decision::renewedVoter)
        .containsExactly(LedgerDriver.getPublicKey("f1"), null);
    assertThat(getDecisions())
        .map(decision -> getKey(decision.configuration(), "f1"))
        .containsExactly(keys.getFirst(), currentKey);
    driver.endEpoch(getDecisions().getLast().configuration());
    assertThat(getKey(driver.endEpoch(0), "f1")).isEqualTo(keys.getFirst());
  }

  @Test
  void votersThatRegisterOneKeyInTurnCannotCauseEpochsWithoutLimit() {
    driver.runReport("f0", new ReplaceEpochKeys(driver.generateKeys(1), true));
    driver.endEpoch(0);
    driver.runReport("f1", new ReplaceEpochKeys(driver.generateKeys(1), true));
    for (int round = 0; round < 30 && !getDecisions().isEmpty(); round++) {
      driver.runReport("f" + round % 2, new RegisterEpochKeys(driver.generateKeys(1)));
      driver.endEpoch(0);
    }
    assertThat(driver.ledger.getConfiguration(0).epoch())
        .isEqualTo(2 * ReplicaRules.REKEY_BURST_COUNT);
  }

  @Test
  void refusesAnAddressThatCannotWorkFromRulesVersion2On() {
    AddMember addition =
        new AddMember(
            new Member("a", LedgerDriver.getPublicKey("a"), "a.test:7100", "frankfurt_5:7200"));
    assertThat(driver.runCommand(FRANKFURT, addition)).isEqualTo(ResultCode.INVALID_ADDRESS);

    driver = new LedgerDriver(4, Rules.V1);
    assertThat(driver.runCommand(FRANKFURT, addition)).isEqualTo(ResultCode.OK);
  }

  private void admitReadyReplacement(String voterName, String learnerName) {
    driver.runCommand(
        FRANKFURT, new ReplaceMember(voterName, LedgerDriver.createMember(learnerName)));
    driver.reportComplete(learnerName);
    driver.reportReady(learnerName);
  }

  private List<Decision> getDecisions() {
    return driver.getCluster(0).getDecisions();
  }

  private static PublicKey getKey(Configuration configuration, String name) {
    return requireNonNull(configuration.findSigningKey(LedgerDriver.getPublicKey(name)));
  }
}
