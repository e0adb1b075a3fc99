package io.kestrel.protocol.evidence;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.batch.BatchHeader;
import io.kestrel.protocol.batch.Certificate;
import io.kestrel.protocol.batch.ChainHeights;
import io.kestrel.protocol.batch.ConfigurationProof;
import io.kestrel.protocol.batch.MergeFields;
import io.kestrel.protocol.batch.Vote;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.crypto.Ed25519;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.PrivateKey;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.Signature;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.evidence.EquivocationProof.Equivocator;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.genesis.GenesisCluster;
import io.kestrel.protocol.genesis.GenesisVoter;
import io.kestrel.protocol.genesis.OperatorSet;
import io.kestrel.protocol.genesis.SnapshotInterval;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.Member;
import io.kestrel.protocol.membership.SignatureSet;
import io.kestrel.protocol.membership.Voter;
import io.kestrel.protocol.membership.VoterSignature;
import io.kestrel.protocol.receipt.Issuer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class EquivocationProofTest {
  private static final int ACCUSED_INDEX = 2;

  private final SigningContext signing = new SigningContext(Ed25519.INSTANCE, Hash.ZERO);
  private final Genesis genesis = createGenesis();
  private final Configuration firstConfiguration = genesis.getConfigurations().get(0);
  private final Configuration secondConfiguration = createConfiguration(1);
  private final SignedVote firstVote = signVote(ACCUSED_INDEX, Phase.PREPARE, createVote(7, 3, 1));
  private final SignedVote secondVote = signVote(ACCUSED_INDEX, Phase.PREPARE, createVote(7, 3, 2));

  @Test
  void identifiesVoterOfLaterEpochFromGenesis() {
    byte[] bytes =
        new EquivocationProof(
                new Equivocation(firstVote, secondVote), List.of(createConfigurationProof()), null)
            .toBytes();

    EquivocationProof proof = ByteReader.decode(bytes, EquivocationProof::decode);

    assertThat(proof.verify(signing, genesis))
        .isEqualTo(
            new Equivocator(
                secondConfiguration.voters().get(ACCUSED_INDEX),
                new Issuer("lagos", secondConfiguration, null)));
  }

  @Test
  void rejectsVotesThatCorrectVoterCanSign() {
    for (SignedVote other :
        List.of(
            firstVote,
            signVote(1, Phase.PREPARE, createVote(7, 3, 2)),
            signVote(ACCUSED_INDEX, Phase.COMMIT, createVote(7, 3, 2)),
            signVote(ACCUSED_INDEX, Phase.PREPARE, createVote(8, 3, 2)),
            signVote(ACCUSED_INDEX, Phase.PREPARE, createVote(7, 4, 2)),
            signVote(ACCUSED_INDEX, Phase.PREPARE, new Vote(0, 2, 7, 3, Hash.ZERO)),
            new SignedVote(Phase.PREPARE, secondVote.vote(), firstVote.signature()))) {
      assertThatThrownBy(
              () -> new Equivocation(firstVote, other).verify(signing, secondConfiguration))
          .isInstanceOf(VerificationException.class);
    }
  }

  @Test
  void rejectsMissingConfigurationProof() {
    EquivocationProof proof =
        new EquivocationProof(new Equivocation(firstVote, secondVote), List.of(), null);

    assertThatThrownBy(() -> proof.verify(signing, genesis))
        .isInstanceOf(VerificationException.class)
        .hasMessageContaining("epoch=0");
  }

  private static PrivateKey createKey(long epoch, int voterIndex) {
    return PrivateKey.generate(new SplittableRandom(epoch * 100 + voterIndex));
  }

  private static PublicKey getPublicKey(long epoch, int voterIndex) {
    return Ed25519.INSTANCE.derivePublicKey(createKey(epoch, voterIndex));
  }

  private static Configuration createConfiguration(long epoch) {
    List<Voter> voters = new ArrayList<>();
    for (int index = 0; index < 4; index++) {
      PublicKey key = getPublicKey(epoch, index);
      voters.add(new Voter(new Member("replica-" + index, key, "peer:1", "api:1"), key, true));
    }
    return new Configuration(0, epoch, voters, 0);
  }

  private static Genesis createGenesis() {
    List<GenesisVoter> voters = new ArrayList<>();
    for (int index = 0; index < 4; index++) {
      Member identity = createConfiguration(2).voters().get(index).member();
      voters.add(
          new GenesisVoter(identity, List.of(getPublicKey(0, index), getPublicKey(1, index))));
    }
    OperatorSet operators = new OperatorSet(1, List.of(getPublicKey(3, 0)));
    return new Genesis(
        "test",
        new SnapshotInterval(1_000_000, 30_000),
        operators,
        List.of(new GenesisCluster("lagos", "linear", operators, voters)));
  }

  private static Vote createVote(long height, long view, int variant) {
    return new Vote(0, 1, height, view, Hash.compute(Domain.BATCH_HEADER, new byte[variant]));
  }

  private SignedVote signVote(int voterIndex, Phase phase, Vote vote) {
    Signature signature =
        signing.sign(createKey(vote.epoch(), voterIndex), phase.getDomain(), vote);
    return new SignedVote(phase, vote, new VoterSignature(voterIndex, signature));
  }

  private ConfigurationProof createConfigurationProof() {
    BatchHeader header =
        new BatchHeader(
            Hash.ZERO,
            0,
            0,
            firstConfiguration.computeHash(),
            1,
            Hash.ZERO,
            0,
            Hash.ZERO,
            secondConfiguration.computeHash(),
            ChainHeights.EMPTY,
            MergeFields.INITIAL);
    Vote vote = new Vote(0, 0, 1, 0, header.computeHash());
    List<VoterSignature> signatures =
        IntStream.range(0, 3)
            .mapToObj(index -> signVote(index, Phase.COMMIT, vote).signature())
            .toList();
    return new ConfigurationProof(
        header, new Certificate(0, new SignatureSet(signatures)), secondConfiguration);
  }
}
