package io.kestrel.client.scripted;

import io.kestrel.protocol.batch.BatchHeader;
import io.kestrel.protocol.batch.Certificate;
import io.kestrel.protocol.batch.ChainHeights;
import io.kestrel.protocol.batch.ConfigurationProof;
import io.kestrel.protocol.batch.MergeFields;
import io.kestrel.protocol.batch.Vote;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.crypto.Ed25519;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.PrivateKey;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.Member;
import io.kestrel.protocol.membership.SignatureSet;
import io.kestrel.protocol.membership.Voter;
import io.kestrel.protocol.membership.VoterSignature;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** A configuration with the signing keys of all its voters. */
public record EpochKeys(Configuration configuration, List<PrivateKey> keys) {
  /**
   * Returns the configuration of {@code members} in an epoch, with keys drawn from {@code random}.
   */
  public static EpochKeys generate(
      int clusterId, long epoch, List<Member> members, RandomGenerator random) {
    List<PrivateKey> keys = new ArrayList<>();
    List<Voter> voters = new ArrayList<>();
    for (Member member : members) {
      PrivateKey key = PrivateKey.generate(random);
      keys.add(key);
      voters.add(new Voter(member, Ed25519.INSTANCE.derivePublicKey(key), true));
    }
    return new EpochKeys(new Configuration(clusterId, epoch, voters, 0), keys);
  }

  public VoterSignature sign(
      SigningContext signing, int voterIndex, Domain domain, Encodable message) {
    return new VoterSignature(voterIndex, signing.sign(keys.get(voterIndex), domain, message));
  }

  /** Returns the signatures of the first {@code count} voters. */
  public SignatureSet signWithFirst(
      SigningContext signing, int count, Domain domain, Encodable message) {
    return new SignatureSet(
        IntStream.range(0, count)
            .mapToObj(index -> sign(signing, index, domain, message))
            .toList());
  }

  /** Returns the proof by which a quorum of this epoch hands over to {@code next}. */
  public ConfigurationProof createProof(SigningContext signing, Configuration next) {
    int quorumSize = configuration.getQuorumSize();
    return createProof(
        signing, next, vote -> signWithFirst(signing, quorumSize, Domain.COMMIT_VOTE, vote));
  }

  /** Returns a proof of the end of this epoch, with the signatures that {@code signer} chooses. */
  public ConfigurationProof createProof(
      SigningContext signing, Configuration next, Function<Vote, SignatureSet> signer) {
    BatchHeader header =
        new BatchHeader(
            signing.networkId(),
            configuration.clusterId(),
            configuration.epoch(),
            configuration.computeHash(),
            configuration.epoch() + 1,
            Hash.ZERO,
            0,
            Hash.ZERO,
            next.computeHash(),
            ChainHeights.EMPTY,
            MergeFields.INITIAL);
    Vote vote =
        new Vote(header.clusterId(), header.epoch(), header.height(), 0, header.computeHash());
    return new ConfigurationProof(header, new Certificate(0, signer.apply(vote)), next);
  }
}
