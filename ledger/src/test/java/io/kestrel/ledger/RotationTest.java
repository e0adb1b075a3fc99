package io.kestrel.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.protocol.batch.EncodedCommand;
import io.kestrel.protocol.batch.Payload;
import io.kestrel.protocol.command.Command;
import io.kestrel.protocol.command.MemberOperation;
import io.kestrel.protocol.command.Observation;
import io.kestrel.protocol.command.Operation;
import io.kestrel.protocol.command.RegistryOperation;
import io.kestrel.protocol.command.RotationOperation.AdvanceRotation;
import io.kestrel.protocol.command.RotationOperation.ApproveSpares;
import io.kestrel.protocol.command.RotationOperation.CertifyObservation;
import io.kestrel.protocol.command.RotationOperation.PauseRotation;
import io.kestrel.protocol.command.RotationOperation.ReportReachable;
import io.kestrel.protocol.command.RotationOperation.RequestRetirement;
import io.kestrel.protocol.command.RotationOperation.ResumeRotation;
import io.kestrel.protocol.command.RotationOperation.RevokeSpare;
import io.kestrel.protocol.command.RotationOperation.SetRotationPolicy;
import io.kestrel.protocol.command.RotationPolicy;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.command.SetOperators;
import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.crypto.PrivateKey;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.genesis.Rules;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.Member;
import io.kestrel.protocol.membership.SignatureSet;
import io.kestrel.protocol.membership.Voter;
import io.kestrel.protocol.membership.VoterSignature;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The ledger's rules for spares and for the replacements that use them. */
class RotationTest {
  private static final Scope FRANKFURT = LedgerDriver.FRANKFURT;
  private static final Scope ANY_OPERATOR = new Scope.AnyOperatorScope(0);
  private static final long HOUR_MILLIS = TimeUnit.HOURS.toMillis(1);

  private LedgerDriver driver = new LedgerDriver(4);

  @AfterEach
  void checkAuditAndSnapshot() {
    driver.assertReproducible();
  }

  @Test
  void takesSparesInTheOrderOfApprovalWhicheverIsReadyFirst() {
    startRotation(20, "a", "b", "c");
    warmUp("b");
    assertThat(driver.runReport("f0", new RequestRetirement())).isEqualTo(ResultCode.OK);
    assertThat(getCluster().getPendingChanges()).isEmpty();
    warmUp("a");
    advanceRotation();
    assertThat(endEpoch()).containsExactly("f1", "f2", "f3", "a");
    assertThat(getCluster().findMemberByName("c")).isNull();
    advanceRotation();
    assertThat(driver.getMember("c").getRole()).isEqualTo(MemberRole.LEARNER);
    assertThat(advanceRotation()).isEqualTo(ResultCode.WRONG_ROTATION_STATE);
  }

  @Test
  void refusesARetirementWithoutAPolicyOrASpareOrAVote() {
    assertThat(driver.runReport("f0", new RequestRetirement()))
        .isEqualTo(ResultCode.NO_ROTATION_POLICY);
    startRotation(20, "a");
    assertThat(driver.runReport("a", new RequestRetirement()))
        .isEqualTo(ResultCode.WRONG_MEMBER_STATE);
    driver.runReport("f0", new RequestRetirement());
    int size = driver.entries.size();
    assertThat(driver.runReport("f0", new RequestRetirement()))
        .isEqualTo(ResultCode.WRONG_ROTATION_STATE);
    assertThat(driver.runReport("f1", new RequestRetirement())).isEqualTo(ResultCode.NO_SPARE_LEFT);
    assertThat(driver.entries).hasSize(size);
  }

  @Test
  void refusesUsedRevokedExpiredAndUnknownSpares() {
    startRotation(20, "a", "b");
    warmUp("a");
    driver.runReport("f0", new RequestRetirement());
    endEpoch();
    assertThat(runAsOneOperator(createRevocation("b"))).isEqualTo(ResultCode.OK);
    for (String name : List.of("a", "b", "f0", "f1")) {
      assertThat(approveSpares(name)).as(name).isEqualTo(ResultCode.SPARE_NOT_ELIGIBLE);
    }
    assertThat(approveSpares("l0")).isEqualTo(ResultCode.KEY_IN_USE);
    assertThat(runAsOneOperator(createRevocation("a"))).isEqualTo(ResultCode.UNKNOWN_SPARE);
    assertThat(runAsOneOperator(createRevocation("stranger"))).isEqualTo(ResultCode.UNKNOWN_SPARE);
    var expired =
        new ApproveSpares(List.of(LedgerDriver.createMember("c")), driver.timestampMillis - 1);
    assertThat(driver.runCommand(FRANKFURT, expired)).isEqualTo(ResultCode.SPARE_NOT_ELIGIBLE);
    assertThat(getCluster().getRotation().getSpares()).isEmpty();
  }

  @Test
  void reservesTheNameAndTheKeyOfAQueuedSpare() {
    approveSpares("a");
    Member spare = LedgerDriver.createMember("a");
    assertThat(driver.runCommand(FRANKFURT, new MemberOperation.AddMember(spare)))
        .isEqualTo(ResultCode.NAME_IN_USE);
    assertThat(driver.runCommand(new Scope.RegionScope(1), new MemberOperation.AddMember(spare)))
        .isEqualTo(ResultCode.KEY_IN_USE);
    assertThat(
            driver.runCommand(Scope.NETWORK, new RegistryOperation.AddAuditor(spare.identityKey())))
        .isEqualTo(ResultCode.KEY_IN_USE);
  }

  @Test
  void refusesAPolicyThatCannotWork() {
    assertThatThrownBy(() -> new RotationPolicy(0, 60_000, 0, 1))
        .hasMessageContaining("maxChangesPerHour=0");
    assertThatThrownBy(() -> new RotationPolicy(1, 100, 0, 1))
        .hasMessageContaining("unreachableMillis=100");
    assertThat(setPolicy(1, 4 * HOUR_MILLIS - 1)).isEqualTo(ResultCode.INVALID_ROTATION_POLICY);
    driver = new LedgerDriver(4, Rules.V5);
    assertThat(setPolicy(1, 0)).isEqualTo(ResultCode.RULES_NOT_ACTIVE);
  }

  @Test
  void allowsTheNextChangeAnHourAfterTheOneThatUsedUpTheRate() {
    startRotation(1, "a", "b");
    warmUp("a");
    warmUp("b");
    driver.runReport("f0", new RequestRetirement());
    endEpoch();
    driver.runReport("f1", new RequestRetirement());
    driver.timestampMillis += HOUR_MILLIS - 1;
    assertThat(advanceRotation()).isEqualTo(ResultCode.WRONG_ROTATION_STATE);
    driver.timestampMillis++;
    advanceRotation();
    assertThat(endEpoch()).containsExactly("f2", "f3", "a", "b");
  }

  @Test
  void spacesChangesForAgeAndPutsAnUnreachableVoterFirst() {
    startRotation(4, "a", "b");
    setPolicy(4, HOUR_MILLIS);
    warmUp("a");
    warmUp("b");
    driver.timestampMillis += HOUR_MILLIS;
    advanceRotation();
    assertThat(endEpoch()).doesNotContain("f0");
    assertThat(advanceRotation()).isEqualTo(ResultCode.WRONG_ROTATION_STATE);
    driver.runReport("f3", certifyObservation(Observation.Kind.VOTER_UNREACHABLE, "f2", 3));
    assertThat(endEpoch()).containsExactly("f1", "f3", "a", "b");
    assertThat(getCluster().getRotation().getFormerVoters())
        .map(FormerMember::reason)
        .containsExactly(DepartureReason.MAX_AGE, DepartureReason.UNREACHABLE);
  }

  @Test
  void acceptsOnlyARecentObservationOfAQuorumAndOnlyOnce() {
    startRotation(20, "a");
    assertThat(
            driver.runReport("f3", certifyObservation(Observation.Kind.VOTER_UNREACHABLE, "f0", 2)))
        .isEqualTo(ResultCode.WRONG_MEMBER_STATE);
    Operation old = certifyObservation(Observation.Kind.VOTER_UNREACHABLE, "f0", 3);
    driver.timestampMillis += RotationRules.MAX_OBSERVATION_AGE_MILLIS + 1;
    assertThat(driver.runReport("f3", old)).isEqualTo(ResultCode.WRONG_ROTATION_STATE);
    Operation recent = certifyObservation(Observation.Kind.VOTER_UNREACHABLE, "f0", 3);
    assertThat(driver.runReport("f3", recent)).isEqualTo(ResultCode.OK);
    assertThat(driver.runReport("f0", new ReportReachable())).isEqualTo(ResultCode.OK);
    assertThat(driver.runReport("f3", recent)).isEqualTo(ResultCode.WRONG_ROTATION_STATE);
  }

  @Test
  void triesAtMostEightStalledSparesAtOnce() {
    startRotation(
        20, IntStream.range(0, 9).mapToObj(index -> "spare-" + index).toArray(String[]::new));
    driver.runReport("f0", new RequestRetirement());
    for (int index = 1; index <= 7; index++) {
      boolean isFull = index == 7;
      Operation drop = certifyObservation(Observation.Kind.SPARE_STALLED, "spare-" + index, 3);
      Operation admission =
          certifyObservation(Observation.Kind.FURTHER_SPARE_NEEDED, "spare-" + index, 3);
      assertThat(driver.runReport("f3", isFull ? admission : drop))
          .isEqualTo(ResultCode.WRONG_ROTATION_STATE);
      assertThat(driver.runReport("f3", isFull ? drop : admission)).isEqualTo(ResultCode.OK);
    }
    assertThat(getCluster().getRotation().getFormerSpares())
        .map(FormerMember::name)
        .containsExactly("spare-7");
  }

  @Test
  void withdrawsADecisionOnlyByACommandInTheOwnChain() {
    startDecidedRetirement();
    driver.timestampMillis += 1000 * HOUR_MILLIS;
    for (EncodedCommand command :
        List.of(
            signAsOneOperator(new PauseRotation()),
            signAsOneOperator(createRevocation("a")),
            driver.signAsMember("f3", new AdvanceRotation()))) {
      driver.executeBatch(1, new Payload(List.of(), List.of(command), List.of(), List.of(), null));
      assertThat(getCluster().getDecisions()).hasSize(1);
    }
    advanceRotation();
    assertThat(getCluster().getDecisions()).isEmpty();
    assertThat(getCluster().getRotation().getFormerSpares())
        .map(FormerMember::reason)
        .containsExactly(DepartureReason.EXPIRED, DepartureReason.EXPIRED);
    assertThat(getCluster().getMembers()).hasSize(4);
  }

  @Test
  void pausesWithOneKeyAndItsOwnSequenceAndResumesWithTheThreshold() {
    startDecidedRetirement();
    Command resumption = driver.createCommand(FRANKFURT, new ResumeRotation());
    Command pause = driver.createCommand(ANY_OPERATOR, new PauseRotation());
    assertThat(driver.executeCommand(driver.signCommand(pause, new Scope.RegionScope(1) + "/0")))
        .isEqualTo(ResultCode.UNAUTHORIZED_SIGNER);
    assertThat(runAsOneOperator(new PauseRotation())).isEqualTo(ResultCode.OK);
    assertThat(getCluster().getDecisions()).isEmpty();
    assertThat(advanceRotation()).isEqualTo(ResultCode.WRONG_ROTATION_STATE);
    assertThat(driver.executeCommand(driver.signCommand(resumption, FRANKFURT + "/0")))
        .isEqualTo(ResultCode.TOO_FEW_SIGNATURES);
    assertThat(
            driver.executeCommand(
                driver.signCommand(resumption, FRANKFURT + "/0", FRANKFURT + "/1")))
        .isEqualTo(ResultCode.OK);
    assertThat(driver.executeCommand(driver.signCommand(pause, FRANKFURT + "/2")))
        .isEqualTo(ResultCode.SEQUENCE_USED);
    advanceRotation();
    assertThat(endEpoch()).contains("a");
    assertThat(new ResumeRotation().isAllowedIn(ANY_OPERATOR)).isFalse();
  }

  @Test
  void changeOfOperatorsRevokesTheUnusedSpares() {
    startDecidedRetirement();
    driver.runCommand(
        Scope.NETWORK, new SetOperators(FRANKFURT, LedgerDriver.createOperators(FRANKFURT)));
    assertThat(getCluster().findMemberByName("b")).isNull();
    assertThat(getCluster().getDecisions()).hasSize(1);
    advanceRotation();
    assertThat(getCluster().getDecisions()).isEmpty();
    assertThat(getCluster().getRotation().getSpares()).isEmpty();
    assertThat(approveSpares("b")).isEqualTo(ResultCode.OK);
  }

  @Test
  void cancellationEndsARetirement() {
    startDecidedRetirement();
    driver.runReport("f1", new RequestRetirement());
    for (String name : List.of("f1", "f0")) {
      assertThat(driver.runCommand(FRANKFURT, new MemberOperation.CancelChange(name)))
          .isEqualTo(ResultCode.OK);
    }
    assertThat(new RotationPlan(getCluster(), driver.timestampMillis).listReplacements()).isEmpty();
  }

  @Test
  void admitsASpareWithAFormerVotersNameOnceThatIsReleased() {
    startDecidedRetirement();
    endEpoch();
    var namesake =
        new Member("f0", LedgerDriver.getPublicKey("second"), "f0.test:7100", "f0.test:7200");
    assertThat(driver.runCommand(FRANKFURT, new ApproveSpares(List.of(namesake), Long.MAX_VALUE)))
        .isEqualTo(ResultCode.OK);
    assertThat(advanceRotation()).isEqualTo(ResultCode.WRONG_ROTATION_STATE);
    assertThat(getCluster().getRotation().getFormerVoters().getFirst().isDiskReleased()).isFalse();
    driver.runReport("f3", certifyObservation(Observation.Kind.DISK_RELEASED, "f0", 3));
    assertThat(getCluster().getRotation().getFormerVoters().getFirst().isDiskReleased()).isTrue();
    advanceRotation();
    assertThat(driver.getMember("f0").getMember()).isEqualTo(namesake);
  }

  private void startDecidedRetirement() {
    startRotation(20, "a", "b");
    warmUp("a");
    driver.runReport("f0", new RequestRetirement());
    assertThat(getCluster().getDecisions()).hasSize(1);
  }

  private void startRotation(int maxChangesPerHour, String... spareNames) {
    assertThat(approveSpares(spareNames)).isEqualTo(ResultCode.OK);
    assertThat(setPolicy(maxChangesPerHour, RotationPolicy.NO_MAX_AGE)).isEqualTo(ResultCode.OK);
    assertThat(advanceRotation()).isEqualTo(ResultCode.OK);
  }

  private ResultCode approveSpares(String... names) {
    List<Member> members = Stream.of(names).map(LedgerDriver::createMember).toList();
    return driver.runCommand(
        FRANKFURT, new ApproveSpares(members, driver.timestampMillis + 100 * HOUR_MILLIS));
  }

  private ResultCode setPolicy(int maxChangesPerHour, long maxAgeMillis) {
    return driver.runCommand(
        FRANKFURT,
        new SetRotationPolicy(new RotationPolicy(maxChangesPerHour, 60_000, maxAgeMillis, 2)));
  }

  private ResultCode advanceRotation() {
    return driver.runReport("f3", new AdvanceRotation());
  }

  private void warmUp(String name) {
    driver.reportReady(name);
    driver.reportComplete(name);
  }

  private List<String> endEpoch() {
    return MembershipTest.listNames(driver.endEpoch(0));
  }

  private static Operation createRevocation(String name) {
    return new RevokeSpare(LedgerDriver.getPublicKey(name));
  }

  private EncodedCommand signAsOneOperator(Operation operation) {
    return driver.signCommand(driver.createCommand(ANY_OPERATOR, operation), FRANKFURT + "/2");
  }

  private ResultCode runAsOneOperator(Operation operation) {
    return driver.executeCommand(signAsOneOperator(operation));
  }

  private Operation certifyObservation(Observation.Kind kind, String name, int signerCount) {
    Configuration configuration = getCluster().getConfiguration();
    var observation =
        new Observation(
            0,
            configuration.epoch(),
            getCluster().getRotation().getRevision(),
            driver.timestampMillis,
            kind,
            LedgerDriver.getPublicKey(name));
    List<VoterSignature> signatures = new ArrayList<>();
    for (int index = 0; index < signerCount; index++) {
      PrivateKey key = findEpochKey(configuration.voters().get(index));
      signatures.add(
          new VoterSignature(index, driver.signing.sign(key, Domain.OBSERVATION, observation)));
    }
    return new CertifyObservation(observation, new SignatureSet(signatures));
  }

  private static PrivateKey findEpochKey(Voter voter) {
    return IntStream.range(0, 1000)
        .mapToObj(index -> "epoch-key-" + index)
        .filter(name -> LedgerDriver.getPublicKey(name).equals(voter.signingKey()))
        .map(LedgerDriver::getPrivateKey)
        .findFirst()
        .orElseThrow();
  }

  private ClusterState getCluster() {
    return driver.getCluster(0);
  }
}
