package io.kestrel.core.api.checkpoint;

import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.SignatureSet;
import io.kestrel.protocol.membership.VoterSignature;
import io.kestrel.protocol.merkle.TreeHead;
import io.kestrel.protocol.receipt.Certified;
import io.kestrel.protocol.receipt.Checkpoint;
import io.kestrel.protocol.receipt.SignedStatement;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One checkpoint that this replica computed, and the signatures that it has collected on it. */
final class CheckpointRound {
  private final Configuration configuration;
  private final Checkpoint checkpoint;
  private final StatementSigner signer;
  private final BitSet seenVoters = new BitSet();
  private final Deque<VoterSignature> unverified = new ArrayDeque<>();
  private final List<VoterSignature> verified = new ArrayList<>();
  private boolean signingAttempted;
  private int ownIndex = -1;
  private byte @Nullable [] ownShare;

  CheckpointRound(Configuration configuration, TreeHead head, StatementSigner signer) {
    this.configuration = configuration;
    this.checkpoint =
        new Checkpoint(configuration.clusterId(), configuration.epoch(), head.size(), head.root());
    this.signer = signer;
  }

  Checkpoint getCheckpoint() {
    return checkpoint;
  }

  Configuration getConfiguration() {
    return configuration;
  }

  /** Returns this replica's voter index if it has signed, and else -1. */
  int getOwnIndex() {
    return ownIndex;
  }

  /** Signs on first use. Returns the encoded share, or null if this replica cannot sign. */
  byte @Nullable [] findOwnShare() {
    if (!signingAttempted) {
      signingAttempted = true;
      SignedStatement<Checkpoint> signed = signer.trySign(configuration, checkpoint);
      if (signed != null) {
        verified.add(signed.signature());
        ownIndex = signed.signature().voterIndex();
        ownShare = new CheckpointMessage.Share(signed).toBytes();
      }
    }
    return ownShare;
  }

  /**
   * Keeps a voter's first signature, unverified.
   *
   * @return false if it is on another checkpoint, or is not the sender's own
   */
  boolean addShare(PublicKey sender, SignedStatement<Checkpoint> share) {
    int voterIndex = share.signature().voterIndex();
    if (!share.statement().equals(checkpoint)
        || voterIndex >= configuration.voters().size()
        || !getIdentityKey(voterIndex).equals(sender)) {
      return false;
    }
    if (!seenVoters.get(voterIndex)) {
      seenVoters.set(voterIndex);
      unverified.add(share.signature());
    }
    return true;
  }

  /** Returns whether the peers' signatures, with this replica's own, may reach the threshold. */
  boolean mayBeCertifiable() {
    return verified.size() + unverified.size() + (signingAttempted ? 0 : 1) >= getThreshold();
  }

  /** Verifies no more signatures than the threshold needs. Returns null if too few are valid. */
  @Nullable Certified<Checkpoint> tryCertify(
      SigningContext signing, Consumer<PublicKey> onInvalidSigner) {
    var _ = findOwnShare();
    while (verified.size() < getThreshold()) {
      if (!mayBeCertifiable()) {
        return null;
      }
      VoterSignature signature = unverified.remove();
      if (configuration.isValidSignature(signing, Domain.CHECKPOINT, checkpoint, signature)) {
        verified.add(signature);
      } else {
        onInvalidSigner.accept(getIdentityKey(signature.voterIndex()));
      }
    }
    return new Certified<>(checkpoint, SignatureSet.createSorted(verified));
  }

  private int getThreshold() {
    return checkpoint.getThreshold(configuration);
  }

  private PublicKey getIdentityKey(int voterIndex) {
    return configuration.voters().get(voterIndex).getIdentityKey();
  }
}
