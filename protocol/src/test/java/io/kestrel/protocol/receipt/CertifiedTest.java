package io.kestrel.protocol.receipt;

import static io.kestrel.protocol.receipt.TestCluster.CLUSTER_ID;
import static io.kestrel.protocol.receipt.TestCluster.SIGNING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.crypto.Ed25519;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.membership.SignatureSet;
import io.kestrel.protocol.membership.VoterSignature;
import io.kestrel.protocol.merkle.MerkleHashes;
import java.util.List;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class CertifiedTest {
  private final TestCluster cluster = TestCluster.create(1, 4);
  private final Checkpoint checkpoint = new Checkpoint(CLUSTER_ID, 1, 10, Hash.ZERO);

  @ParameterizedTest
  @CsvSource({"4, 2, 3", "5, 2, 4", "6, 2, 5", "7, 3, 5", "13, 5, 9", "14, 5, 10"})
  void requiresWeakQuorumForCheckpointAndQuorumForConfirmation(
      int voterCount, int weakQuorumSize, int quorumSize) {
    TestCluster voters = TestCluster.create(1, voterCount);

    assertThreshold(voters, checkpoint, weakQuorumSize);
    assertThreshold(voters, new ConfigurationStatement(CLUSTER_ID, 1, Hash.ZERO), quorumSize);
  }

  @Test
  void rejectsOneVoterCountedTwice() {
    assertRejected(cluster.certify(checkpoint, 1, 1), "repeated");
  }

  @Test
  void rejectsStatementOfAnotherEpochOrCluster() {
    assertRejected(cluster.certify(new Checkpoint(CLUSTER_ID, 0, 10, Hash.ZERO), 0, 1), "epoch=0");
    assertRejected(cluster.certify(new Checkpoint(7, 1, 10, Hash.ZERO), 0, 1), "clusterId=7");
  }

  @Test
  void rejectsSignatureByKeyOfEarlierEpoch() {
    VoterSignature stale = TestCluster.create(0, 4).sign(1, Domain.CHECKPOINT, checkpoint);
    SignatureSet mixed =
        new SignatureSet(List.of(cluster.sign(0, Domain.CHECKPOINT, checkpoint), stale));

    assertRejected(new Certified<>(checkpoint, mixed), "voterIndex=1");
  }

  @Test
  void rejectsSignaturesOfAnotherDomainOrNetwork() {
    SigningContext otherNetwork = new SigningContext(Ed25519.INSTANCE, MerkleHashes.EMPTY_ROOT);

    assertRejected(
        new Certified<>(checkpoint, cluster.signAll(Domain.COMMIT_VOTE, checkpoint, 0, 1)),
        "invalid");
    assertThatThrownBy(
            () -> cluster.certify(checkpoint, 0, 1).verify(otherNetwork, cluster.configuration()))
        .isInstanceOf(VerificationException.class);
  }

  @Test
  void countsOnlyCompleteVotersTowardAbsence() {
    AbsenceStatement absence =
        new AbsenceStatement(CLUSTER_ID, 1, 9, 1000, List.of(new UUID(1, 2)));
    SignedStatement<AbsenceStatement> byIncompleteVoter =
        new SignedStatement<>(absence, cluster.sign(3, absence.getDomain(), absence));

    assertThreshold(cluster, absence, 2);
    assertRejected(cluster.certify(absence, 0, 3), "voterIndex=3");
    assertThatThrownBy(() -> byIncompleteVoter.verify(SIGNING, cluster.configuration()))
        .isInstanceOf(VerificationException.class);
  }

  @Test
  void decodesWhatItEncodes() {
    Certified<BalanceStatement> balance =
        cluster.certify(new BalanceStatement(CLUSTER_ID, 1, 10, 77, "EUR", -5, -1), 0, 2);
    Certified<AbsenceStatement> absence =
        cluster.certify(
            new AbsenceStatement(CLUSTER_ID, 1, 9, 1000, List.of(new UUID(-1, 2))), 0, 2);

    assertThat(decodeCertified(balance, BalanceStatement::decode)).isEqualTo(balance);
    assertThat(decodeCertified(absence, AbsenceStatement::decode)).isEqualTo(absence);
  }

  private static <T extends Statement> Certified<T> decodeCertified(
      Certified<T> value, Function<ByteReader, T> decoder) {
    return ByteReader.decode(value.toBytes(), reader -> Certified.decode(reader, decoder));
  }

  private static void assertThreshold(TestCluster voters, Statement statement, int threshold) {
    Certified<Statement> enough =
        voters.certify(statement, IntStream.range(0, threshold).toArray());
    Certified<Statement> tooFew =
        voters.certify(statement, IntStream.range(1, threshold).toArray());

    assertThatCode(() -> enough.verify(SIGNING, voters.configuration())).doesNotThrowAnyException();
    assertThatThrownBy(() -> tooFew.verify(SIGNING, voters.configuration()))
        .isInstanceOf(VerificationException.class)
        .hasMessageContaining("expected at least " + threshold);
  }

  private void assertRejected(Certified<?> certified, String reason) {
    assertThatThrownBy(() -> certified.verify(SIGNING, cluster.configuration()))
        .isInstanceOf(VerificationException.class)
        .hasMessageContaining(reason);
  }
}
