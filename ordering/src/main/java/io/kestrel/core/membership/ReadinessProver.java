package io.kestrel.core.membership;

import io.kestrel.core.chain.ChainStore;
import io.kestrel.core.command.ReadinessPool;
import io.kestrel.core.command.ReadinessPool.Claim;
import io.kestrel.core.runtime.AddressProber;
import io.kestrel.core.runtime.Environment;
import io.kestrel.core.store.EpochKeyStore;
import io.kestrel.ledger.ClusterState;
import io.kestrel.ledger.ClusterStatus;
import io.kestrel.ledger.Decision;
import io.kestrel.ledger.MemberRole;
import io.kestrel.ledger.MemberState;
import io.kestrel.protocol.batch.BatchHeader;
import io.kestrel.protocol.batch.ReadinessProof;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.crypto.PrivateKey;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.Signature;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.genesis.Rules;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.Member;
import io.kestrel.protocol.membership.Voter;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Signs and repeats this replica's {@link ReadinessProof}s while its cluster has a decided
 * configuration, or waits for its first one. Used on the ordering stage.
 */
public final class ReadinessProver {
  private static final long REPEAT_INTERVAL_NANOS = ReadinessPool.PROOF_LIFETIME_NANOS / 4;
  private static final long MAX_FIRST_VOTER_LAG_MILLIS = 5_000;

  private final SigningContext signing;
  private final ChainStore chains;
  private final EpochKeyStore keyStore;
  private final ReadinessPool pool;
  private final AddressMonitor addresses;
  private final Scheduler scheduler;
  private List<Member> reachedMembers = List.of();
  private Set<Claim> publishedClaims = Set.of();
  private long repeatAtNanos;

  /** The time of the last executed cut. A pending cluster has no chain time of its own. */
  private long cutTimeMillis;

  public ReadinessProver(
      SigningContext signing,
      ChainStore chains,
      EpochKeyStore keyStore,
      ReadinessPool pool,
      AddressProber prober,
      Environment environment) {
    this.signing = signing;
    this.chains = chains;
    this.keyStore = keyStore;
    this.pool = pool;
    this.addresses = new AddressMonitor(prober, environment);
    this.scheduler = environment.scheduler();
  }

  void recordCut(BatchHeader cut) {
    cutTimeMillis = cut.timestampMillis();
  }

  /**
   * Publishes the proofs that are new or due again. {@code onProgress} asks for another call.
   *
   * @param mayVote whether this replica could vote in a next epoch that began now
   * @param historyComplete whether it holds the whole history now, whatever the ledger lists
   */
  void proveReadiness(
      Rules rules,
      ClusterState cluster,
      MemberState self,
      boolean mayVote,
      boolean historyComplete,
      Runnable onProgress) {
    List<Member> addedMembers = new ArrayList<>();
    Set<Claim> claims = new LinkedHashSet<>();
    if (isAwaitingFirstEpoch(cluster)) {
      cluster.getMembers().forEach(member -> addedMembers.add(member.getMember()));
      if (historyComplete) {
        claims.add(createFirstKeyClaim(self));
      }
    }
    for (Decision decision : cluster.getDecisions()) {
      addedMembers.addAll(decision.configuration().listMembersNotIn(cluster.getConfiguration()));
      Voter listed = decision.configuration().findVoter(self.getIdentityKey());
      // The limit of f incomplete voters does not count a learner that is listed as complete.
      // The next decision lists one so too, with the same key, until its retraction has executed.
      boolean awaitsRetraction =
          rules.hasAlternativeDecisions()
              && !historyComplete
              && self.isComplete()
              && self.getRole() == MemberRole.LEARNER;
      if (listed != null
          && !awaitsRetraction
          && (historyComplete || !listed.complete() || self.getRole() != MemberRole.LEARNER)) {
        addClaim(claims, decision.configuration(), self, listed.member());
      }
    }
    if (!mayVote) {
      claims.clear();
    }
    addedMembers.removeIf(member -> member.identityKey().equals(self.getIdentityKey()));
    reachedMembers = addresses.probeMembers(addedMembers, onProgress);
    reachedMembers.forEach(member -> addClaim(claims, cluster.findConfiguration(), self, member));
    publishClaims(claims);
  }

  /**
   * Returns whether every member of a pending cluster proves its first key, and this replica
   * reaches all the others. Such a cluster has no current voters, so its first voters check each
   * other.
   */
  boolean areFirstVotersReady(ClusterState cluster) {
    return isAwaitingFirstEpoch(cluster)
        && reachedMembers.size() == cluster.getMembers().size() - 1
        && cluster.getMembers().stream().allMatch(this::hasRecentFirstKeyProof);
  }

  /** A member that is far behind may yet install a snapshot, and then lacks history. */
  private boolean hasRecentFirstKeyProof(MemberState member) {
    ReadinessProof proof = pool.findProof(createFirstKeyClaim(member));
    return proof != null && proof.timestampMillis() >= cutTimeMillis - MAX_FIRST_VOTER_LAG_MILLIS;
  }

  private static boolean isAwaitingFirstEpoch(ClusterState cluster) {
    return cluster.getStatus() == ClusterStatus.PENDING
        && cluster.getMembers().stream()
            .allMatch(member -> member.isComplete() && !member.getEpochKeys().isEmpty());
  }

  private static Claim createFirstKeyClaim(MemberState member) {
    return new Claim(member.getEpochKeys().getFirst(), member.getMember());
  }

  private static void addClaim(
      Set<Claim> claims,
      @Nullable Configuration configuration,
      MemberState signer,
      Member subject) {
    PublicKey key =
        configuration == null ? null : configuration.findSigningKey(signer.getIdentityKey());
    if (key != null) {
      claims.add(new Claim(key, subject));
    }
  }

  private void publishClaims(Set<Claim> claims) {
    long nowNanos = scheduler.getMonotonicNanos();
    if (publishedClaims.containsAll(claims) && nowNanos < repeatAtNanos) {
      return;
    }
    publishedClaims = claims;
    repeatAtNanos = nowNanos + REPEAT_INTERVAL_NANOS;
    long timestampMillis =
        chains.findOwnChain() == null ? cutTimeMillis : chains.getChainTimeMillis();
    List<ReadinessProof> proofs = new ArrayList<>();
    for (Claim claim : claims) {
      PrivateKey key = keyStore.findPrivateKey(claim.signingKey());
      if (key != null) {
        Encodable message = ReadinessProof.createSignedMessage(claim.member(), timestampMillis);
        Signature signature = signing.sign(key, Domain.READINESS, message);
        proofs.add(
            new ReadinessProof(claim.signingKey(), claim.member(), timestampMillis, signature));
      }
    }
    if (!proofs.isEmpty()) {
      pool.publishProofs(proofs);
    }
  }
}
