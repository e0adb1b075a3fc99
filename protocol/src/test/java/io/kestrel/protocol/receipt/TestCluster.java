package io.kestrel.protocol.receipt;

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
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.Member;
import io.kestrel.protocol.membership.SignatureSet;
import io.kestrel.protocol.membership.Voter;
import io.kestrel.protocol.membership.VoterSignature;
import io.kestrel.protocol.merkle.MerkleFrontier;
import io.kestrel.protocol.merkle.MerkleNodeSource;
import io.kestrel.protocol.merkle.MerkleProof;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** One configuration with its voters' private keys. */
record TestCluster(Configuration configuration, List<PrivateKey> keys) {
  static final SigningContext SIGNING = new SigningContext(Ed25519.INSTANCE, Hash.ZERO);
  static final int CLUSTER_ID = 2;

  /** Each epoch has its own keys. The last voter is incomplete. */
  static TestCluster create(long epoch, int voterCount) {
    SplittableRandom random = new SplittableRandom(epoch);
    List<PrivateKey> keys = new ArrayList<>();
    List<Voter> voters = new ArrayList<>();
    for (int index = 0; index < voterCount; index++) {
      keys.add(PrivateKey.generate(random));
      PublicKey key = Ed25519.INSTANCE.derivePublicKey(keys.get(index));
      Member member = new Member("voter-" + index, key, "peer:1", "api:1");
      voters.add(new Voter(member, key, index < voterCount - 1));
    }
    return new TestCluster(new Configuration(CLUSTER_ID, epoch, voters, 0), keys);
  }

  VoterSignature sign(int voterIndex, Domain domain, Encodable message) {
    return new VoterSignature(voterIndex, SIGNING.sign(keys.get(voterIndex), domain, message));
  }

  SignatureSet signAll(Domain domain, Encodable message, int... voterIndexes) {
    return new SignatureSet(
        Arrays.stream(voterIndexes).mapToObj(index -> sign(index, domain, message)).toList());
  }

  <T extends Statement> Certified<T> certify(T statement, int... voterIndexes) {
    return new Certified<>(statement, signAll(statement.getDomain(), statement, voterIndexes));
  }

  /** Returns the proof by which all voters hand over to {@code next}. */
  ConfigurationProof proveHandOver(TestCluster next) {
    long epoch = configuration.epoch();
    BatchHeader header =
        new BatchHeader(
            SIGNING.networkId(),
            CLUSTER_ID,
            epoch,
            configuration.computeHash(),
            epoch + 1,
            Hash.ZERO,
            0,
            Hash.ZERO,
            next.configuration.computeHash(),
            ChainHeights.EMPTY,
            MergeFields.INITIAL);
    Vote vote = new Vote(CLUSTER_ID, epoch, header.height(), 0, header.computeHash());
    SignatureSet votes =
        signAll(Domain.COMMIT_VOTE, vote, IntStream.range(0, keys.size()).toArray());
    return new ConfigurationProof(header, new Certificate(0, votes), next.configuration);
  }

  /** Returns a receipt for positions 3 to 5 of a ledger of 11 entries, signed by f + 1 voters. */
  Receipt createReceipt() {
    List<byte[]> entries =
        IntStream.range(0, 11).mapToObj(index -> new byte[] {(byte) index}).toList();
    MerkleNodeSource tree =
        (level, index) -> {
          MerkleFrontier subtree = new MerkleFrontier();
          entries
              .subList((int) index << level, (int) (index + 1) << level)
              .forEach(subtree::append);
          return subtree.getRoot();
        };
    Checkpoint checkpoint =
        new Checkpoint(CLUSTER_ID, configuration.epoch(), 11, tree.computeRoot(11));
    return new Receipt(
        certify(checkpoint, IntStream.range(0, configuration.getWeakQuorumSize()).toArray()),
        new ProvenRange(3, entries.subList(3, 6), MerkleProof.createRangeProof(tree, 3, 3, 11)));
  }
}
