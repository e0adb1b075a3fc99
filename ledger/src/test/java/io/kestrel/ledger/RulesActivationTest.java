package io.kestrel.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.protocol.batch.EncodedCommand;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.command.ActivateRules;
import io.kestrel.protocol.command.Command;
import io.kestrel.protocol.command.MemberOperation.CancelChange;
import io.kestrel.protocol.command.MemberOperation.ReplaceMember;
import io.kestrel.protocol.command.ReplicaOperation.ReplaceEpochKeys;
import io.kestrel.protocol.command.RulesReport;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.command.SignedCommand;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.entry.CommandEntry;
import io.kestrel.protocol.entry.EntryOrigin;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.genesis.Rules;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.Member;
import io.kestrel.protocol.membership.Voter;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RulesActivationTest {
  private static final int FUTURE_VERSION = Rules.LATEST + 1;

  private final LedgerDriver driver = new LedgerDriver(4, Rules.V1);

  @Test
  void newRulesStartWithTheNextEntryOfTheSameBatch() {
    EncodedCommand expiring =
        driver.signCommand(
            new Command(
                Scope.NETWORK,
                0,
                8,
                driver.timestampMillis,
                List.of(LedgerDriver.createAdmission(1, 0))),
            Scope.NETWORK + "/0",
            Scope.NETWORK + "/1");
    assertThat(driver.executeCommand(expiring)).isEqualTo(ResultCode.RULES_NOT_ACTIVE);
    assertThat(driver.ledger.captureSnapshot().toBytes()[0]).isEqualTo((byte) 1);
    ActivateRules activation = new ActivateRules(2, createReports(2, "f0 f1 f2 l1 l2 l3"));

    driver.executeCommands(expiring, driver.signAsOperators(Scope.NETWORK, activation), expiring);

    assertThat(driver.ledger.getRulesVersion()).isEqualTo(2);
    assertThat(driver.entries).hasSize(2);
    assertThat(((CommandEntry) driver.getEntry(1)).signedCommand().toEncodedCommand())
        .isEqualTo(expiring);
    assertThat(driver.runCommand(Scope.NETWORK, activation))
        .isEqualTo(ResultCode.RULES_ALREADY_ACTIVE);
    driver.assertReproducible();
  }

  @Test
  void activationVoidsOperatorsCommandsWithoutAnExpiry() {
    EncodedCommand retained =
        driver.signAsOperators(
            LedgerDriver.FRANKFURT, new ReplaceMember("f0", LedgerDriver.createMember("a")));
    assertThat(driver.ledger.findCommandError(retained)).isNull();

    driver.runCommand(Scope.NETWORK, new ActivateRules(2, createReports(2, "f0 f1 f2 l1 l2 l3")));

    assertThat(driver.executeCommand(retained)).isEqualTo(ResultCode.COMMAND_EXPIRED);
    Command ranged =
        new Command(
            Scope.NETWORK, 0, 8, Command.NO_EXPIRY, List.of(LedgerDriver.createAdmission(1, 0)));
    assertThat(
            driver.executeCommand(
                driver.signCommand(ranged, Scope.NETWORK + "/0", Scope.NETWORK + "/1")))
        .isEqualTo(ResultCode.COMMAND_EXPIRED);
    assertThat(driver.entries).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "f0 f1 f2 f3",
        "f0 f1 f2 l0 l1",
        "f0 f1 f2 l0 l1 l1",
        "f0 f1 f2 l0 l1 l9",
        "f0 f1 f2 l0 l1 l2 s0"
      })
  void needsAQuorumInEachNamedClusterAndAMajorityOfClusters(String names) {
    assertTooFewReports(createReports(2, names));
  }

  @Test
  void reportCountsOnlyForTheVersionThatItsVoterSigned() {
    RulesReport old = createReports(1, "l2").getFirst();
    for (RulesReport report :
        List.of(old, new RulesReport(1, old.identityKey(), 2, old.signature()))) {
      List<RulesReport> reports = new ArrayList<>(createReports(2, "f0 f1 f2 l0 l1"));
      reports.add(report);
      assertTooFewReports(reports);
    }
  }

  @Test
  void replicaAndAuditorStopAtTheActivationOfUnknownRules() {
    EncodedCommand activation =
        driver.signAsOperators(
            Scope.NETWORK,
            new ActivateRules(FUTURE_VERSION, createReports(FUTURE_VERSION, "f0 f1 f2 l0 l1 l2")));
    byte[] entry =
        new CommandEntry(
                EntryOrigin.fromHeader(driver.createHeader(0)),
                SignedCommand.fromEncodedCommand(activation),
                ResultCode.OK,
                0)
            .toBytes();

    assertThatThrownBy(() -> driver.executeCommands(activation))
        .isInstanceOf(UnsupportedRulesException.class)
        .hasMessageContaining("rulesVersion=%d at position=1", FUTURE_VERSION);
    assertThat(driver.entries).isEmpty();
    assertThatThrownBy(
            () -> new EntryReplayer(driver.genesis, LedgerDriver.SCHEME).replayEntry(entry))
        .isInstanceOf(UnsupportedRulesException.class);
  }

  @Test
  void refusesAGenesisAndASnapshotWithUnknownRules() {
    LedgerSnapshot current = driver.ledger.captureSnapshot();
    Governance future = current.governance.createDraft();
    future.setRulesVersion(FUTURE_VERSION);

    assertThatThrownBy(() -> driver.ledger.restore(new LedgerSnapshot(1, future, current.registry)))
        .isInstanceOf(UnsupportedRulesException.class);
    assertThatThrownBy(() -> new LedgerDriver(4, FUTURE_VERSION))
        .isInstanceOf(UnsupportedRulesException.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void finalDecisionOfVersion1CanStillTakeEffectOrElseBeCancelled(boolean isCancelled) {
    driver.runCommand(
        LedgerDriver.FRANKFURT, new ReplaceMember("f0", LedgerDriver.createMember("a")));
    driver.reportReady("a");
    driver.runCommand(
        LedgerDriver.FRANKFURT, new ReplaceMember("a", LedgerDriver.createMember("b")));
    driver.reportReady("b");
    Configuration decided = driver.ledger.findDecidedConfiguration(0);
    driver.runCommand(Scope.NETWORK, new ActivateRules(2, createReports(2, "f0 f1 f2 l1 l2 l3")));
    driver.assertReproducible();

    if (isCancelled) {
      assertThat(driver.runCommand(LedgerDriver.FRANKFURT, new CancelChange("a")))
          .isEqualTo(ResultCode.OK);
      assertThat(driver.ledger.listMembers(0))
          .map(Member::name)
          .containsExactly("f0", "f1", "f2", "f3");
    } else {
      assertThat(driver.endEpoch(0)).isEqualTo(decided);
      assertThat(MembershipTest.listNames(driver.endEpoch(0)))
          .containsExactly("f1", "f2", "f3", "b");
    }
    assertThat(driver.getCluster(0).getPendingChanges()).isEmpty();
    assertThat(driver.getCluster(0).getDecisions()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void finalDecisionOfVersion1TakesEffectAfterAReplacementOfKeys(boolean isRestored) {
    driver.runCommand(
        LedgerDriver.FRANKFURT, new ReplaceMember("f0", LedgerDriver.createMember("a")));
    driver.reportReady("a");
    Configuration decided = driver.ledger.findDecidedConfiguration(0);
    driver.runCommand(Scope.NETWORK, new ActivateRules(2, createReports(2, "f0 f1 f2 l1 l2 l3")));
    List<PublicKey> keys = driver.generateKeys(4);
    driver.runReport("f1", new ReplaceEpochKeys(keys, true));
    if (isRestored) {
      driver.ledger.restore(
          ByteReader.decode(driver.ledger.captureSnapshot().toBytes(), LedgerSnapshot::decode));
    }
    List<Voter> otherVoters = new ArrayList<>(decided.voters());
    otherVoters.set(3, new Voter(LedgerDriver.createMember("b"), keys.getLast(), true));
    assertThatThrownBy(() -> driver.endEpoch(new Configuration(0, 1, otherVoters, 0)))
        .hasMessageContaining("not decided");

    driver.endEpoch(decided);

    assertThat(driver.getCluster(0).getPendingChanges()).isEmpty();
    assertThat(driver.endEpoch(0).findSigningKey(driver.getMember("f1").getIdentityKey()))
        .isEqualTo(keys.getFirst());
    driver.assertReproducible();
  }

  private void assertTooFewReports(List<RulesReport> reports) {
    assertThat(driver.runCommand(Scope.NETWORK, new ActivateRules(2, reports)))
        .isEqualTo(ResultCode.TOO_FEW_REPORTS);
    assertThat(driver.ledger.getRulesVersion()).isEqualTo(1);
  }

  private List<RulesReport> createReports(int rulesVersion, String names) {
    return Stream.of(names.split(" "))
        .map(
            name ->
                RulesReport.create(
                    driver.signing,
                    "fls".indexOf(name.charAt(0)),
                    LedgerDriver.getPrivateKey(name),
                    rulesVersion))
        .toList();
  }
}
