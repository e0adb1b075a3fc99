package io.kestrel.consensus;

import io.kestrel.consensus.message.Round;
import io.kestrel.protocol.batch.Batch;
import io.kestrel.protocol.batch.BatchHeader;
import io.kestrel.protocol.batch.ChainHeights;
import io.kestrel.protocol.batch.MergeFields;
import io.kestrel.protocol.batch.Payload;
import io.kestrel.protocol.batch.RestartNonce;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.PrivateKey;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.Signature;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.evidence.Phase;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.Member;
import io.kestrel.protocol.membership.Voter;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The keys and configurations of numbered replicas. One key is a replica's identity and signs. */
final class TestKeys {
  static final int CLUSTER_ID = 3;

  private final FakeSignatureScheme scheme = new FakeSignatureScheme();
  private final SigningContext signing = new SigningContext(scheme, Hash.ZERO);

  static PrivateKey getPrivateKey(int replicaId) {
    byte[] seed = new byte[PrivateKey.SIZE];
    seed[0] = (byte) replicaId;
    return PrivateKey.fromSeed(seed);
  }

  static PublicKey getPublicKey(int replicaId) {
    return PublicKey.fromBytes(getPrivateKey(replicaId).getSeed());
  }

  static int getReplicaId(PublicKey key) {
    return key.toBytes()[0];
  }

  static List<Integer> listReplicaIds(int count) {
    return IntStream.range(0, count).boxed().toList();
  }

  static Voter createVoter(int replicaId, boolean complete) {
    PublicKey key = getPublicKey(replicaId);
    return new Voter(new Member("replica-" + replicaId, key, "", ""), key, complete);
  }

  static Configuration createConfiguration(long epoch, List<Integer> replicaIds) {
    List<Voter> voters = replicaIds.stream().map(id -> createVoter(id, true)).toList();
    return new Configuration(CLUSTER_ID, epoch, voters, 0);
  }

  /** Returns a child of {@code tip}; children with different {@code variant} values conflict. */
  static Batch createBatch(ChainTip tip, Payload payload, long variant) {
    Configuration configuration = tip.nextConfiguration();
    Configuration next = payload.nextConfiguration();
    return Batch.create(
        payload.toBytes(),
        payloadHash ->
            new BatchHeader(
                Hash.ZERO,
                CLUSTER_ID,
                configuration.epoch(),
                Hash.ZERO,
                tip.header().height() + 1,
                tip.headerHash(),
                variant,
                payloadHash,
                next == null ? null : next.computeHash(),
                ChainHeights.EMPTY,
                MergeFields.INITIAL));
  }

  static Payload createPayload(List<RestartNonce> nonces, @Nullable Configuration next) {
    return new Payload(List.of(), List.of(), List.of(), nonces, next);
  }

  SigningContext getSigningContext() {
    return signing;
  }

  long getVerificationCount() {
    return scheme.getVerificationCount();
  }

  Signature signVote(int replicaId, Phase phase, Round round, Hash headerHash) {
    return signing.sign(
        getPrivateKey(replicaId), phase.getDomain(), round.createVote(CLUSTER_ID, headerHash));
  }
}
