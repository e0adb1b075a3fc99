package io.kestrel.core.command;

import io.kestrel.core.chain.PeerDirectory;
import io.kestrel.core.chain.VerificationBudgets;
import io.kestrel.core.chain.ViewHolder;
import io.kestrel.core.runtime.Environment;
import io.kestrel.core.runtime.Network;
import io.kestrel.core.runtime.Topic;
import io.kestrel.ledger.ClusterState;
import io.kestrel.ledger.MemberRole;
import io.kestrel.ledger.MemberState;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.batch.ReadinessProof;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.Member;
import io.kestrel.protocol.membership.Voter;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The verified {@link ReadinessProof}s of this replica's cluster. A proof stays only while its
 * signer repeats it and its member stays connected, so it ends with the process that it describes.
 */
public final class ReadinessPool {
  /** Measured on the local clock, since chain time stands still while a cluster is stalled. */
  public static final long PROOF_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final SigningContext signing;
  private final int clusterId;
  private final ViewHolder views;
  private final PeerDirectory directory;
  private final VerificationBudgets budgets;
  private final Network network;
  private final Scheduler scheduler;

  /**
   * Bounded by {@link #isExpected}: the members' listed keys, and the voters times the learners.
   */
  private final Map<Claim, HeldProof> proofs = new LinkedHashMap<>();

  private Runnable changeListener = () -> {};

  /** What a proof states, apart from its time. */
  public record Claim(PublicKey signingKey, Member member) {
    public static Claim fromProof(ReadinessProof proof) {
      return new Claim(proof.signingKey(), proof.member());
    }
  }

  private record HeldProof(ReadinessProof proof, long expiryNanos) {}

  public ReadinessPool(
      SigningContext signing,
      int clusterId,
      ViewHolder views,
      PeerDirectory directory,
      VerificationBudgets budgets,
      Environment environment) {
    this.signing = signing;
    this.clusterId = clusterId;
    this.views = views;
    this.directory = directory;
    this.budgets = budgets;
    this.network = environment.network();
    this.scheduler = environment.scheduler();
  }

  /** Sets the task that runs whenever proofs have arrived. */
  public void setChangeListener(Runnable listener) {
    changeListener = listener;
  }

  /** Keeps this replica's own proofs, and sends them to the other members. */
  public void publishProofs(List<ReadinessProof> ownProofs) {
    ownProofs.forEach(this::putProof);
    sendProofs(directory.getLocalPeers(), ownProofs);
    onProofsAdded();
  }

  public void sendProofs(List<PublicKey> peers, List<ReadinessProof> sentProofs) {
    Encodable message = writer -> writer.writeList(sentProofs);
    byte[] bytes = message.toBytes();
    peers.forEach(peer -> network.send(peer, Topic.READINESS, bytes));
  }

  public void onMessage(PublicKey sender, byte[] message) {
    for (ReadinessProof proof : ByteReader.decode(message, ReadinessProof::decodeList)) {
      ReadinessProof held = findProof(Claim.fromProof(proof));
      if (proof.equals(held)) {
        putProof(proof);
      } else if (held == null || proof.timestampMillis() > held.timestampMillis()) {
        budgets.chargeSignatures(sender, Topic.READINESS, 1);
        if (isExpected(proof)) {
          verifySignature(proof);
          putProof(proof);
        }
      }
    }
    onProofsAdded();
  }

  public void onPeerDisconnected(PublicKey peer) {
    proofs.keySet().removeIf(claim -> claim.member().identityKey().equals(peer));
  }

  public @Nullable ReadinessProof findProof(Claim claim) {
    HeldProof held = proofs.get(claim);
    return held == null || isExpired(held) ? null : held.proof();
  }

  /** Throws {@link VerificationException} unless {@code proof} is in the pool or is valid. */
  public void verifySignature(ReadinessProof proof) {
    if (!proof.equals(findProof(Claim.fromProof(proof))) && !proof.isValid(signing)) {
      throw new VerificationException(
          "the readiness proof by signingKey=%s has an invalid signature"
              .formatted(proof.signingKey()));
    }
  }

  /** Asks for no decision, because the sender may have executed one before this replica. */
  private boolean isExpected(ReadinessProof proof) {
    ClusterState cluster = views.getLedger().findCluster(clusterId);
    MemberState member = views.getLedger().findMember(clusterId, proof.member().identityKey());
    if (cluster == null || member == null) {
      return false;
    }
    boolean isMoved =
        cluster.getPendingChanges().stream()
            .anyMatch(change -> proof.member().equals(change.movedMember()));
    if (!isMoved && !member.getMember().equals(proof.member())) {
      return false;
    }
    Configuration current = cluster.findConfiguration();
    return cluster.listKeys(member).contains(proof.signingKey())
        || ((isMoved || member.getRole() == MemberRole.LEARNER)
            && current != null
            && current.voters().stream()
                .map(Voter::signingKey)
                .anyMatch(proof.signingKey()::equals));
  }

  private void putProof(ReadinessProof proof) {
    long expiryNanos = scheduler.getMonotonicNanos() + PROOF_LIFETIME_NANOS;
    proofs.put(Claim.fromProof(proof), new HeldProof(proof, expiryNanos));
  }

  private void onProofsAdded() {
    proofs.values().removeIf(this::isExpired);
    changeListener.run();
  }

  private boolean isExpired(HeldProof held) {
    return held.expiryNanos() <= scheduler.getMonotonicNanos();
  }
}
