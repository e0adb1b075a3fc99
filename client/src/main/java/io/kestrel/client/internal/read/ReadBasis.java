package io.kestrel.client.internal.read;

import io.kestrel.client.EntryReceipt;
import io.kestrel.client.Verified;
import io.kestrel.client.internal.session.CheckpointVerifier;
import io.kestrel.client.internal.session.ClusterSession;
import io.kestrel.client.state.TrustedState;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.api.CallRange;
import io.kestrel.protocol.api.ClientFrame;
import io.kestrel.protocol.api.GetCheckpoint;
import io.kestrel.protocol.api.ProvenEntries;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.merkle.MerkleProof;
import io.kestrel.protocol.merkle.ParentHashCache;
import io.kestrel.protocol.merkle.TreeHead;
import io.kestrel.protocol.receipt.Certified;
import io.kestrel.protocol.receipt.Checkpoint;
import io.kestrel.protocol.receipt.FrameBytes;
import java.util.ArrayList;
import java.util.List;

/**
 * What the client had verified when a read began. The answer must be at least as large, and must
 * provably extend the ledger of the latest earlier read. If that proof needs an archive that is
 * down, the certificate suffices: one of its signers is correct, and all correct voters have one
 * ledger.
 */
public final class ReadBasis {
  private final TrustedState trustedState;
  private final long minSize;
  private final TreeHead previousHead;

  /** Whether a correct voter has certified {@link #previousHead}. */
  private final boolean isPreviousHeadTrusted;

  private boolean hasWaivedProof;

  public ReadBasis(TrustedState trustedState) {
    this(trustedState, trustedState.getLastReadHead(), /* isPreviousHeadTrusted= */ true);
  }

  ReadBasis(TrustedState trustedState, TreeHead untrustedHead) {
    this(trustedState, untrustedHead, /* isPreviousHeadTrusted= */ false);
  }

  private ReadBasis(
      TrustedState trustedState, TreeHead previousHead, boolean isPreviousHeadTrusted) {
    this.isPreviousHeadTrusted = isPreviousHeadTrusted;
    this.trustedState = trustedState;
    this.minSize = trustedState.getVerifiedSize();
    this.previousHead = previousHead;
  }

  long getMinSize() {
    return minSize;
  }

  ClientFrame.Builder createCheckpointCall(ClusterSession session) {
    return addLimits(
        ClientFrame.newBuilder().setGetCheckpoint(GetCheckpoint.getDefaultInstance()), session);
  }

  public ClientFrame.Builder addLimits(ClientFrame.Builder call, ClusterSession session) {
    return call.setMinSize(minSize)
        .setMinEpoch(session.getConfiguration().epoch())
        .setConsistencySize(isProofWaived() ? 0 : previousHead.size());
  }

  /** Verifies an answer and returns its entries. Throws as a {@code CallListener} may. */
  public Verified<List<EntryReceipt>> verifyEntries(ClusterSession session, ProvenEntries answer) {
    Certified<Checkpoint> certified = session.verifyCheckpoint(answer.getCheckpoint());
    Checkpoint checkpoint = certified.statement();
    if (checkpoint.size() < minSize) {
      throw new VerificationException(
          "answer has ledgerSize=%d, expected at least %d".formatted(checkpoint.size(), minSize));
    }
    boolean isProofOmitted =
        isProofWaived()
            && checkpoint.size() > previousHead.size()
            && answer.getConsistencyProofCount() == 0;
    if (previousHead.size() > 0 && !isProofOmitted) {
      List<Hash> hashes =
          answer.getConsistencyProofList().stream()
              .map(bytes -> FrameBytes.decode(bytes, Hash::decode))
              .toList();
      new MerkleProof(hashes).verifyConsistency(previousHead, checkpoint.getTreeHead());
    }
    Verified<List<EntryReceipt>> entries = verifyRanges(certified, answer);
    trustedState.advanceReadHead(checkpoint.getTreeHead());
    return entries;
  }

  /** Verifies the ranges of {@code answer} under a verified checkpoint. */
  static Verified<List<EntryReceipt>> verifyRanges(
      Certified<Checkpoint> certified, ProvenEntries answer) {
    List<EntryReceipt> entries = new ArrayList<>();
    ParentHashCache parents = new ParentHashCache();
    for (CallRange range : answer.getRangesList()) {
      entries.addAll(
          EntryReceipt.listEntries(CheckpointVerifier.verifyRange(certified, range, parents)));
    }
    return new Verified<>(entries, certified.statement());
  }

  private boolean isProofWaived() {
    // A call that asked for no proof must be accepted although another size has been recorded.
    hasWaivedProof |= isPreviousHeadTrusted && trustedState.isUnprovable(previousHead.size());
    return hasWaivedProof;
  }
}
