package io.kestrel.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.command.IdRun;
import io.kestrel.protocol.command.IdRunStatement;
import io.kestrel.protocol.command.ReplicaOperation;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.membership.SignatureSet;
import io.kestrel.protocol.membership.VoterSignature;
import io.kestrel.protocol.merkle.MerkleHashes;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CertifiedRunsTest {
  private final LedgerDriver driver = new LedgerDriver(4);

  @BeforeEach
  void appendEntries() {
    for (int bankId = 0; bankId < 8; bankId++) {
      driver.runCommand(Scope.NETWORK, LedgerDriver.createAdmission(bankId, 0));
    }
  }

  @Test
  void mergedRunReplacesItsInputsAndSurvivesASnapshot() {
    assertThat(certifyRuns(createRun(0, 2), createRun(2, 4), createRun(4, 6)))
        .isEqualTo(ResultCode.OK);
    assertThat(certifyRuns(createRun(0, 4))).isEqualTo(ResultCode.OK);

    Ledger restored = new Ledger(driver.genesis, LedgerDriver.SCHEME, (_, _, _) -> {});
    restored.restore(
        ByteReader.decode(driver.ledger.captureSnapshot().toBytes(), LedgerSnapshot::decode));

    assertThat(restored.getCertifiedRuns().runs())
        .containsExactly(createRun(0, 4), createRun(4, 6));
  }

  @ParameterizedTest
  @CsvSource({"0, 4", "0, 2", "2, 6", "5, 6", "4, 100"})
  void dropsRunThatRepeatsSplitsOverlapsSkipsOrExceedsTheLedger(long start, long end) {
    certifyRuns(createRun(0, 4));

    assertDropped(() -> certifyRuns(new IdRun(start, end, MerkleHashes.EMPTY_ROOT)));
  }

  @Test
  void dropsRunsWithoutTheSignaturesOfFPlusOneCurrentVoters() {
    IdRunStatement statement = new IdRunStatement(0, 0, List.of(createRun(0, 4)));
    IdRunStatement other = new IdRunStatement(0, 0, List.of(createRun(0, 2)));

    assertDropped(() -> submitStatement("f0", statement, signStatement(statement, 0)));
    assertDropped(() -> submitStatement("f0", statement, signStatement(statement, 0, 0)));
    assertDropped(() -> submitStatement("f0", statement, signStatement(other, 0, 1)));
    assertDropped(() -> submitStatement("l0", statement, signStatement(statement, 0, 1)));
    driver.runReport("f3", new ReplicaOperation.ReplaceEpochKeys(driver.generateKeys(1), true));
    driver.endEpoch(0);
    assertDropped(() -> submitStatement("f0", statement, signStatement(statement, 0, 1)));
  }

  private void assertDropped(Supplier<ResultCode> submission) {
    byte[] state = driver.ledger.captureSnapshot().toBytes();
    assertThat(submission.get()).isEqualTo(ResultCode.WRONG_MEMBER_STATE);
    assertThat(driver.ledger.captureSnapshot().toBytes()).isEqualTo(state);
  }

  private ResultCode certifyRuns(IdRun... runs) {
    IdRunStatement statement = new IdRunStatement(0, 0, List.of(runs));
    return submitStatement("f0", statement, signStatement(statement, 1, 3));
  }

  private ResultCode submitStatement(
      String memberName, IdRunStatement statement, SignatureSet signatures) {
    return driver.runReport(memberName, new ReplicaOperation.CertifyIdRuns(statement, signatures));
  }

  /** Signs with the first of each voter's six keys of the genesis. */
  private SignatureSet signStatement(IdRunStatement statement, int... voterIndexes) {
    return new SignatureSet(
        IntStream.of(voterIndexes)
            .mapToObj(
                index ->
                    new VoterSignature(
                        index,
                        driver.signing.sign(
                            LedgerDriver.getPrivateKey("epoch-key-" + 6 * index),
                            Domain.ID_RUN_STATEMENT,
                            statement)))
            .toList());
  }

  private static IdRun createRun(long start, long end) {
    return new IdRun(start, end, Hash.ZERO);
  }
}
