package io.kestrel.consensus;

import io.kestrel.consensus.message.CertificateMessage;
import io.kestrel.consensus.message.Round;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.batch.Vote;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.Signature;
import io.kestrel.protocol.evidence.Equivocation;
import io.kestrel.protocol.evidence.Phase;
import io.kestrel.protocol.evidence.SignedVote;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.SignatureSet;
import io.kestrel.protocol.membership.VoterSignature;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The votes of one phase of one round, at most one for each voter. It verifies a signature once,
 * and verifies neither this replica's own nor any beyond the quorum, except the leader's prepare
 * vote.
 */
final class VoteTally {
  /** Receives what a tally learns about single voters. */
  interface Listener {
    void onVote(SignedVote vote);

    /** Reports a verified equivocation, once for each voter. */
    void onEquivocation(Equivocation equivocation);
  }

  private final Phase phase;
  private final Round round;
  private final VoterSet voters;
  private final Listener listener;
  private final @Nullable SignedVote[] votes;
  private final Map<Hash, List<VoterSignature>> verifiedSignatures = new HashMap<>();
  private final BitSet equivocators = new BitSet();
  private @Nullable CertificateMessage certificate;

  VoteTally(Phase phase, Round round, VoterSet voters, Listener listener) {
    this.phase = phase;
    this.round = round;
    this.voters = voters;
    this.listener = listener;
    this.votes = new SignedVote[voters.getVoterCount()];
  }

  /** Returns the first quorum of verified votes for one batch, or null. */
  @Nullable CertificateMessage findCertificate() {
    return certificate;
  }

  @Nullable SignedVote findVote(int voterIndex) {
    return votes[voterIndex];
  }

  void addOwnVote(Hash headerHash, Signature signature) {
    if (votes[voters.getOwnIndex()] == null) {
      storeVote(createVote(headerHash, new VoterSignature(voters.getOwnIndex(), signature)));
    }
  }

  /** Adds another voter's vote, or throws {@link VerificationException}. */
  void addVote(Hash headerHash, VoterSignature signature) {
    SignedVote vote = createVote(headerHash, signature);
    if (signature.voterIndex() < votes.length && votes[signature.voterIndex()] != null) {
      detectEquivocation(vote);
      return;
    }
    if (certificate == null || isRelayed(signature)) {
      voters.verifySignature(phase.getDomain(), vote.vote(), signature);
    }
    storeVote(vote);
  }

  /** Adds as many of the votes in {@code message} as a quorum needs. */
  void addCertificate(CertificateMessage message) {
    for (VoterSignature signature : message.signatures().signatures()) {
      if (certificate == null) {
        addVote(message.headerHash(), signature);
      }
    }
    if (certificate == null) {
      // It is too short, or it needs the vote of an equivocator whose other vote was counted here.
      Configuration configuration = voters.getConfiguration();
      voters.verifySignatures(
          phase.getDomain(),
          round.createVote(configuration.clusterId(), message.headerHash()),
          message.signatures(),
          configuration.getQuorumSize());
      certificate = message;
    }
  }

  /** Reports {@code vote}, which is not counted, if it conflicts with its voter's counted vote. */
  void detectEquivocation(SignedVote vote) {
    int voterIndex = vote.getVoterIndex();
    SignedVote first = votes[voterIndex];
    if (first != null
        && !first.vote().headerHash().equals(vote.vote().headerHash())
        && !equivocators.get(voterIndex)) {
      Equivocation equivocation = new Equivocation(first, vote);
      voters.verifyEquivocation(equivocation);
      equivocators.set(voterIndex);
      listener.onEquivocation(equivocation);
    }
  }

  /** Voters compare their copies of this vote, and charge the sender of an invalid one. */
  private boolean isRelayed(VoterSignature signature) {
    return phase == Phase.PREPARE && signature.voterIndex() == voters.getLeaderIndex(round.view());
  }

  private SignedVote createVote(Hash headerHash, VoterSignature signature) {
    Vote vote = round.createVote(voters.getConfiguration().clusterId(), headerHash);
    return new SignedVote(phase, vote, signature);
  }

  private void storeVote(SignedVote vote) {
    votes[vote.getVoterIndex()] = vote;
    listener.onVote(vote);
    if (certificate != null) {
      return;
    }
    Hash headerHash = vote.vote().headerHash();
    List<VoterSignature> signatures =
        verifiedSignatures.computeIfAbsent(headerHash, _ -> new ArrayList<>());
    signatures.add(vote.signature());
    if (signatures.size() == voters.getConfiguration().getQuorumSize()) {
      certificate =
          new CertificateMessage(phase, round, headerHash, SignatureSet.createSorted(signatures));
    }
  }
}
