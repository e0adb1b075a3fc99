package io.kestrel.ledger;

import static io.kestrel.ledger.LedgerDriver.FRANKFURT;
import static io.kestrel.ledger.LedgerDriver.createMember;
import static io.kestrel.protocol.entry.ResultCode.CAPACITY_EXCEEDED;
import static io.kestrel.protocol.entry.ResultCode.CHANGE_PENDING;
import static io.kestrel.protocol.entry.ResultCode.INVALID_KEY;
import static io.kestrel.protocol.entry.ResultCode.KEY_IN_USE;
import static io.kestrel.protocol.entry.ResultCode.LOWERS_FAULT_TOLERANCE;
import static io.kestrel.protocol.entry.ResultCode.NAME_IN_USE;
import static io.kestrel.protocol.entry.ResultCode.NO_PENDING_CHANGE;
import static io.kestrel.protocol.entry.ResultCode.OK;
import static io.kestrel.protocol.entry.ResultCode.RATE_LIMITED;
import static io.kestrel.protocol.entry.ResultCode.SEQUENCE_USED;
import static io.kestrel.protocol.entry.ResultCode.TOO_FEW_EPOCH_KEYS;
import static io.kestrel.protocol.entry.ResultCode.TOO_FEW_VOTERS;
import static io.kestrel.protocol.entry.ResultCode.TOO_MANY_INCOMPLETE_VOTERS;
import static io.kestrel.protocol.entry.ResultCode.UNKNOWN_MEMBER;
import static io.kestrel.protocol.entry.ResultCode.WRONG_MEMBER_STATE;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.protocol.InvariantViolation;
import io.kestrel.protocol.batch.EncodedCommand;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.command.MemberOperation.AddMember;
import io.kestrel.protocol.command.MemberOperation.CancelChange;
import io.kestrel.protocol.command.MemberOperation.RemoveMember;
import io.kestrel.protocol.command.MemberOperation.ReplaceMember;
import io.kestrel.protocol.command.Operation;
import io.kestrel.protocol.command.ReplicaOperation.RegisterEpochKeys;
import io.kestrel.protocol.command.ReplicaOperation.ReplaceEpochKeys;
import io.kestrel.protocol.command.ReplicaOperation.ReportComplete;
import io.kestrel.protocol.command.ReplicaOperation.ReportKeysErased;
import io.kestrel.protocol.command.ReplicaOperation.ReportReady;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.entry.CommandEntry;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.genesis.Rules;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.Member;
import io.kestrel.protocol.membership.Voter;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class MembershipTest {
  private LedgerDriver driver = new LedgerDriver(4);

  @Test
  void promotesALearnerOnceItIsReady() {
    driver.runCommand(FRANKFURT, new AddMember(createMember("a")));
    assertThat(driver.ledger.listMembers(0)).contains(createMember("a"));
    assertThat(explainFirstWait()).contains("learner a has not reported");
    assertThat(driver.runReport("a", new ReportReady())).isEqualTo(TOO_FEW_EPOCH_KEYS);

    driver.reportReady("a");
    Configuration next = driver.endEpoch(0);

    assertThat(listNames(next)).containsExactly("f0", "f1", "f2", "f3", "a");
    assertThat(next.voters().getLast().complete()).isFalse();
    assertThat(driver.getMember("a").getRole()).isEqualTo(MemberRole.VOTER);
    assertThat(driver.getCluster(0).getEpochStartPosition()).isEqualTo(2);
    assertThat(driver.getEntry(2).origin().epoch()).isZero();
  }

  @Test
  void completesThreeReplacementsAtOnceWithAtMostOneIncompleteVoter() {
    driver.runCommand(
        FRANKFURT,
        new ReplaceMember("f0", createMember("a")),
        new ReplaceMember("f1", createMember("b")),
        new ReplaceMember("f2", createMember("c")));
    List.of("a", "b", "c").forEach(driver::reportReady);
    assertThat(listIncompleteNames(driver.endEpoch(0))).containsExactly("a");
    assertThat(driver.ledger.findDecidedConfiguration(0)).isNull();
    assertThat(explainFirstWait()).contains("[a, b] would be incomplete");

    driver.reportComplete("c");
    assertThat(listIncompleteNames(driver.endEpoch(0))).containsExactly("a");
    driver.reportComplete("a");
    Configuration last = driver.endEpoch(0);

    assertThat(listNames(last)).containsExactly("f3", "a", "b", "c");
    assertThat(listIncompleteNames(last)).containsExactly("b");
    driver.assertReproducible();
  }

  @ParameterizedTest
  @CsvSource({"1, WRONG_MEMBER_STATE", "2, CHANGE_PENDING"})
  void refusesUnsafeRemovals(int rulesVersion, ResultCode resultForDecidedRemoval) {
    assertThat(driver.runCommand(FRANKFURT, new RemoveMember("f0", true)))
        .isEqualTo(TOO_FEW_VOTERS);
    assertThat(driver.runCommand(FRANKFURT, new RemoveMember("x", true))).isEqualTo(UNKNOWN_MEMBER);

    driver = new LedgerDriver(7, rulesVersion);
    assertThat(driver.runCommand(FRANKFURT, new RemoveMember("f0", false)))
        .isEqualTo(LOWERS_FAULT_TOLERANCE);
    for (String name : List.of("f0", "f1", "f2")) {
      assertThat(driver.runCommand(FRANKFURT, new RemoveMember(name, true))).isEqualTo(OK);
    }
    assertThat(driver.runCommand(FRANKFURT, new RemoveMember("f0", true)))
        .isEqualTo(resultForDecidedRemoval);
    assertThat(driver.runCommand(FRANKFURT, new RemoveMember("f1", true)))
        .isEqualTo(CHANGE_PENDING);
    assertThat(driver.runCommand(FRANKFURT, new RemoveMember("f3", true)))
        .isEqualTo(TOO_FEW_VOTERS);
  }

  @Test
  void refusesARemovalThatWouldLowerFAfterAQueuedAddition() {
    driver = new LedgerDriver(6);
    driver.runCommand(FRANKFURT, new AddMember(createMember("a")));

    assertThat(driver.runCommand(FRANKFURT, new RemoveMember("f0", false)))
        .isEqualTo(LOWERS_FAULT_TOLERANCE);
    assertThat(driver.runCommand(FRANKFURT, new RemoveMember("f0", true))).isEqualTo(OK);
  }

  @Test
  void refusesARemovalThatLeavesMoreThanFIncompleteVoters() {
    driver = new LedgerDriver(6);
    driver.runCommand(
        FRANKFURT, new AddMember(createMember("a")), new ReplaceMember("f0", createMember("b")));
    for (String name : List.of("a", "b")) {
      driver.reportReady(name);
      driver.endEpoch(0);
    }
    assertThat(driver.runCommand(FRANKFURT, new RemoveMember("f1", true)))
        .isEqualTo(TOO_MANY_INCOMPLETE_VOTERS);
    assertThat(driver.runCommand(FRANKFURT, new RemoveMember("a", true))).isEqualTo(OK);
  }

  @Test
  void refusesNamesAndKeysInUse() {
    assertThat(driver.runCommand(FRANKFURT, new AddMember(createMember("f0"))))
        .isEqualTo(NAME_IN_USE);
    assertThat(driver.runCommand(FRANKFURT, new AddMember(createMember("l0"))))
        .isEqualTo(KEY_IN_USE);
    PublicKey currentKey =
        requireNonNull(driver.ledger.getConfiguration(0).voters().getFirst().signingKey());
    PublicKey registeredKey = driver.getMember("f0").getEpochKeys().getFirst();
    assertThat(driver.runReport("f0", new RegisterEpochKeys(List.of(currentKey))))
        .isEqualTo(KEY_IN_USE);
    assertThat(driver.runReport("f0", new RegisterEpochKeys(List.of(registeredKey))))
        .isEqualTo(KEY_IN_USE);
    assertThat(driver.runReport("f0", new RegisterEpochKeys(driver.generateKeys(12))))
        .isEqualTo(CAPACITY_EXCEEDED);
  }

  @Test
  void recordsAnInvalidEpochKeyAndValidatesNoMoreForAnInterval() {
    Operation invalid =
        new RegisterEpochKeys(List.of(PublicKey.fromBytes(new byte[PublicKey.SIZE])));
    assertThat(driver.runReport("f0", invalid, new ReportComplete())).isEqualTo(WRONG_MEMBER_STATE);
    assertThat(driver.runReport("f0", invalid)).isEqualTo(INVALID_KEY);
    assertThat(driver.runReport("f0", invalid)).isEqualTo(RATE_LIMITED);
    assertThat(driver.entries).hasSize(1);
    assertThat(driver.getMember("f0").getEpochKeys()).hasSize(5);

    driver.timestampMillis += ReplicaRules.REKEY_INTERVAL_MILLIS;
    assertThat(driver.runReport("f0", new RegisterEpochKeys(driver.generateKeys(1)))).isEqualTo(OK);
    driver.assertReproducible();
  }

  @Test
  void cancelsOnlyBeforeTheDecisionUnderRulesVersion1() {
    driver = new LedgerDriver(4, Rules.V1);
    driver.runCommand(
        FRANKFURT, new ReplaceMember("f0", createMember("a")), new AddMember(createMember("b")));
    driver.reportReady("b");

    assertThat(driver.runCommand(FRANKFURT, new CancelChange("f0"))).isEqualTo(OK);
    assertThat(driver.runCommand(FRANKFURT, new CancelChange("b"))).isEqualTo(NO_PENDING_CHANGE);
    assertThat(driver.ledger.listMembers(0))
        .extracting(Member::name)
        .containsExactly("f0", "f1", "f2", "f3", "b");
  }

  @Test
  void dropsAReportFromAnEarlierMembershipOfTheSameKey() {
    driver.runCommand(FRANKFURT, new AddMember(createMember("a")));
    EncodedCommand report = driver.signAsMember("a", new ReportComplete());
    driver.executeCommand(report);
    driver.runCommand(FRANKFURT, new CancelChange("a"), new AddMember(createMember("a")));

    assertThat(driver.executeCommand(report)).isEqualTo(SEQUENCE_USED);
  }

  @Test
  void servesARemovedVoterUntilItHasErasedItsKeys() {
    driver = new LedgerDriver(6);
    assertThat(driver.runReport("f0", new ReportKeysErased())).isEqualTo(WRONG_MEMBER_STATE);
    driver.runCommand(FRANKFURT, new RemoveMember("f0", false), new RemoveMember("f1", false));
    driver.endEpoch(0);
    driver.endEpoch(0);
    assertThat(driver.getMember("f0").getRole()).isEqualTo(MemberRole.RETIRING);

    driver.runReport("f0", new ReportKeysErased());
    driver.runCommand(FRANKFURT, new RemoveMember("f1", false));

    assertThat(driver.ledger.listMembers(0)).hasSize(4);
  }

  @Test
  void rekeysAVoterThatLostItsKeysAtOnce() {
    List<PublicKey> keys = driver.generateKeys(4);
    driver.runReport("f0", new ReplaceEpochKeys(keys, false));
    Configuration next = driver.endEpoch(0);

    assertThat(next.voters().getFirst())
        .isEqualTo(new Voter(createMember("f0"), keys.getFirst(), false));
    assertThat(next.firstLeaderIndex()).isEqualTo(1);
    assertThat(driver.ledger.findDecidedConfiguration(0)).isNull();

    driver.runReport("f1", new ReplaceEpochKeys(driver.generateKeys(2), false));
    assertThat(listIncompleteNames(driver.endEpoch(0))).containsExactly("f0");
  }

  @Test
  void rekeysAgainWhenTheDecidedConfigurationListsALostKeyUnderRulesVersion1() {
    driver = new LedgerDriver(4, Rules.V1);
    driver.runReport("f0", new ReplaceEpochKeys(driver.generateKeys(4), true));
    Configuration decided = driver.ledger.findDecidedConfiguration(0);
    List<PublicKey> keys = driver.generateKeys(2);
    driver.runReport("f1", new ReplaceEpochKeys(keys, true));

    assertThat(driver.endEpoch(0)).isEqualTo(decided);
    assertThat(driver.endEpoch(0).voters().get(1).signingKey()).isEqualTo(keys.getFirst());
  }

  @Test
  void limitsTheRateOfRekeying() {
    for (int count = 0; count < ReplicaRules.REKEY_BURST_COUNT; count++) {
      assertThat(replaceKeys("f0")).isEqualTo(OK);
    }
    assertThat(replaceKeys("f0")).isEqualTo(RATE_LIMITED);
    assertThat(replaceKeys("f1")).isEqualTo(OK);
    driver.timestampMillis += ReplicaRules.REKEY_INTERVAL_MILLIS;
    assertThat(replaceKeys("f0")).isEqualTo(OK);
    assertThat(replaceKeys("f0")).isEqualTo(RATE_LIMITED);
  }

  @Test
  void rekeyingCannotUseUpTheKeysOfAVoterThatIsDownUnderRulesVersion1() {
    driver = new LedgerDriver(4, Rules.V1);
    for (int round = 0; round < 30; round++) {
      driver.timestampMillis += ReplicaRules.REKEY_INTERVAL_MILLIS;
      assertThat(replaceKeys("f0")).isEqualTo(OK);
      if (driver.ledger.findDecidedConfiguration(0) != null) {
        driver.endEpoch(0);
        for (String name : List.of("f1", "f2")) {
          driver.runReport(name, new RegisterEpochKeys(driver.generateKeys(1)));
        }
      }
    }
    assertThat(driver.ledger.getConfiguration(0).voters().getLast().signingKey()).isNotNull();
    assertThat(driver.getMember("f3").getEpochKeys()).hasSize(2);

    driver.runReport("f3", new RegisterEpochKeys(driver.generateKeys(2)));

    assertThat(driver.endEpoch(0).voters()).allMatch(voter -> voter.signingKey() != null);
  }

  @Test
  @ExpectedToFail(
      value =
          "Only the voter that takes a command counts the keys, and concurrent commands pass it.",
      withExceptions = AssertionError.class)
  void changesCannotUseUpTheKeysOfAVoterThatIsDownUnderRulesVersion1() {
    driver = new LedgerDriver(4, Rules.V1);
    String voterName = "f0";
    for (int index = driver.getMember("f3").getEpochKeys().size(); index >= 0; index--) {
      for (String name : List.of("f1", "f2")) {
        driver.runReport(name, new RegisterEpochKeys(driver.generateKeys(1)));
      }
      String learnerName = "a" + index;
      driver.runCommand(FRANKFURT, new ReplaceMember(voterName, createMember(learnerName)));
      driver.reportReady(learnerName);
      driver.endEpoch(0);
      voterName = learnerName;
    }

    assertThat(
            driver
                .ledger
                .getConfiguration(0)
                .findSigningKey(driver.getMember("f3").getIdentityKey()))
        .as("signingKey")
        .isNotNull();
  }

  @Test
  void decidesNoEpochWithoutAKeyedQuorumUnderRulesVersion1() {
    driver = new LedgerDriver(4, Rules.V1);
    replaceKeys("f0");
    driver.endEpoch(0);
    replaceKeys("f1");
    driver.runCommand(FRANKFURT, new ReplaceMember("f2", createMember("b")));
    driver.reportReady("b");
    driver.reportComplete("b");
    driver.endEpoch(0);
    assertThat(driver.ledger.getConfiguration(0).voters().getFirst().signingKey()).isNull();
    driver.runCommand(FRANKFURT, new ReplaceMember("f3", createMember("a")));
    driver.reportReady("a");
    assertThat(explainFirstWait()).contains("fewer than a quorum");

    driver.runReport("f0", new RegisterEpochKeys(driver.generateKeys(2)));
    assertThat(listNames(driver.endEpoch(0))).contains("a");
    for (String name : List.of("f0", "a", "b", "f1")) {
      driver.runReport(name, new RegisterEpochKeys(driver.generateKeys(3)));
    }
    assertThat(driver.endEpoch(0).voters()).allMatch(voter -> voter.signingKey() != null);
  }

  @Test
  void executesOnlyTheDecidedConfiguration() {
    replaceKeys("f0");
    Configuration decided = requireNonNull(driver.ledger.findDecidedConfiguration(0));

    assertThatThrownBy(
            () -> driver.endEpoch(new Configuration(0, 1, decided.voters().reversed(), 0)))
        .isInstanceOf(InvariantViolation.class);
    driver.endEpoch(decided.withFirstLeaderIndex(2));
    assertThat(driver.ledger.getConfiguration(0).firstLeaderIndex()).isEqualTo(2);
  }

  @Property(tries = 25)
  void decidesOnlySafeConfigurationsAndNeverChangesOneUnderRulesVersion1(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    driver = new LedgerDriver(random.nextInt(4, 9), Rules.V1);
    Set<PublicKey> usedKeys = new HashSet<>();
    for (int step = 0; step < 120; step++) {
      Configuration decided = driver.ledger.findDecidedConfiguration(0);
      if (decided != null && random.nextInt(3) == 0) {
        assertSafe(driver.endEpoch(0), usedKeys);
        // Restoring at each epoch shows that the encoding omits nothing that the rules read.
        driver.ledger.restore(
            ByteReader.decode(driver.ledger.captureSnapshot().toBytes(), LedgerSnapshot::decode));
      } else {
        runRandomCommand(random, createMember("n" + step));
        assertThat(decided == null || decided.equals(driver.ledger.findDecidedConfiguration(0)))
            .isTrue();
      }
    }
    driver.assertReproducible();
  }

  @Property(tries = 25)
  void keepsEveryDecisionUntilAWithdrawalAndListsAKeyForEveryVoter(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    driver = new LedgerDriver(random.nextInt(4, 9));
    for (int step = 0; step < 120; step++) {
      List<Decision> decisions = driver.getCluster(0).getDecisions();
      if (!decisions.isEmpty() && random.nextInt(4) == 0) {
        Configuration next = decisions.get(random.nextInt(decisions.size())).configuration();
        assertSafe(next, new HashSet<>());
        assertThat(next.voters()).map(Voter::signingKey).doesNotContainNull();
        driver.ledger.restore(
            ByteReader.decode(driver.ledger.captureSnapshot().toBytes(), LedgerSnapshot::decode));
        driver.endEpoch(next);
        continue;
      }
      runRandomCommand(random, createMember("n" + step));
      if (!driver.getCluster(0).getDecisions().containsAll(decisions)) {
        CommandEntry entry = (CommandEntry) driver.getEntry(driver.entries.size() - 1L);
        assertThat(Withdrawals.findClusterId(entry.signedCommand().toEncodedCommand())).isZero();
      }
    }
    driver.assertReproducible();
  }

  private void runRandomCommand(SplittableRandom random, Member candidate) {
    List<Member> members = driver.ledger.listMembers(0);
    String name = members.get(random.nextInt(members.size())).name();
    driver.timestampMillis += random.nextInt(5000);
    switch (random.nextInt(12)) {
      case 0 -> driver.runCommand(FRANKFURT, new AddMember(candidate));
      case 1 -> driver.runCommand(FRANKFURT, new ReplaceMember(name, candidate));
      case 2 -> driver.runCommand(FRANKFURT, new RemoveMember(name, random.nextBoolean()));
      case 3 -> driver.runCommand(FRANKFURT, new CancelChange(name));
      case 4 ->
          driver.runReport(
              name, new ReplaceEpochKeys(driver.generateKeys(2), random.nextBoolean()));
      case 5 -> driver.runReport(name, new ReportKeysErased());
      case 6, 7 -> driver.runReport(name, new RegisterEpochKeys(driver.generateKeys(3)));
      case 8 -> driver.reportComplete(name);
      default -> driver.reportReady(name);
    }
  }

  private static void assertSafe(Configuration configuration, Set<PublicKey> usedKeys) {
    List<PublicKey> keys =
        configuration.voters().stream()
            .flatMap(voter -> Stream.ofNullable(voter.signingKey()))
            .toList();
    assertThat(configuration.voters()).hasSizeGreaterThanOrEqualTo(4);
    assertThat(listIncompleteNames(configuration))
        .hasSizeLessThanOrEqualTo(configuration.getFaultTolerance());
    assertThat(keys)
        .hasSizeGreaterThanOrEqualTo(configuration.getQuorumSize())
        .noneMatch(usedKeys::contains);
    assertThat(configuration.voters().get(configuration.firstLeaderIndex()).canLead()).isTrue();
    usedKeys.addAll(keys);
  }

  private ResultCode replaceKeys(String name) {
    return driver.runReport(name, new ReplaceEpochKeys(driver.generateKeys(1), true));
  }

  private String explainFirstWait() {
    ClusterState cluster = driver.getCluster(0);
    return cluster.explainWait(cluster.getPendingChanges().getFirst());
  }

  static List<String> listNames(Configuration configuration) {
    return configuration.voters().stream().map(voter -> voter.member().name()).toList();
  }

  private static List<String> listIncompleteNames(Configuration configuration) {
    return configuration.voters().stream()
        .filter(voter -> !voter.complete())
        .map(voter -> voter.member().name())
        .toList();
  }
}
