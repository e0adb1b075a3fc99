package io.kestrel.consensus;

import static java.util.Objects.requireNonNull;

import io.kestrel.consensus.message.AgreementMessage;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.crypto.PrivateKey;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.Signature;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.evidence.Equivocation;
import io.kestrel.protocol.evidence.SignedVote;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.SignatureSet;
import io.kestrel.protocol.membership.Voter;
import io.kestrel.protocol.membership.VoterSignature;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** One epoch's voters as this replica sees them: indexes, leader rotation, keys and links. */
final class VoterSet {
  static final int NOT_A_VOTER = -1;

  private final AgreementHost host;
  private final SigningContext signing;
  private final Configuration configuration;
  private final Map<PublicKey, Integer> indexByIdentityKey = new HashMap<>();
  private final int ownIndex;
  private final @Nullable PrivateKey signingKey;

  VoterSet(
      AgreementHost host, SigningContext signing, Configuration configuration, PublicKey ownKey) {
    this.host = host;
    this.signing = signing;
    this.configuration = configuration;
    List<Voter> voters = configuration.voters();
    for (int index = 0; index < voters.size(); index++) {
      indexByIdentityKey.put(voters.get(index).getIdentityKey(), index);
    }
    this.ownIndex = indexByIdentityKey.getOrDefault(ownKey, NOT_A_VOTER);
    this.signingKey = ownIndex == NOT_A_VOTER ? null : host.findSigningKey(configuration);
  }

  Configuration getConfiguration() {
    return configuration;
  }

  int getVoterCount() {
    return configuration.voters().size();
  }

  /** Returns this replica's index, or {@link #NOT_A_VOTER}. */
  int getOwnIndex() {
    return ownIndex;
  }

  /** Returns the index of the voter with {@code identityKey}, or {@link #NOT_A_VOTER}. */
  int findIndex(PublicKey identityKey) {
    return indexByIdentityKey.getOrDefault(identityKey, NOT_A_VOTER);
  }

  PublicKey getIdentityKey(int voterIndex) {
    return configuration.voters().get(voterIndex).getIdentityKey();
  }

  int getLeaderIndex(long view) {
    return configuration.getLeaderIndex(view);
  }

  /** Returns whether this replica is a voter and holds its key for the epoch. */
  boolean canSign() {
    return signingKey != null;
  }

  Signature sign(Domain domain, Encodable message) {
    return signing.sign(requireNonNull(signingKey, "signingKey"), domain, message);
  }

  boolean isValid(SignedVote vote) {
    return vote.isValid(signing, configuration);
  }

  void verifySignature(Domain domain, Encodable message, VoterSignature signature) {
    verifySignatures(domain, message, new SignatureSet(List.of(signature)), 1);
  }

  void verifySignatures(Domain domain, Encodable message, SignatureSet signatures, int threshold) {
    signatures.verify(signing, configuration, threshold, domain, message);
  }

  void verifyPrepareCertificate(Lock lock) {
    verifySignatures(
        Domain.PREPARE_VOTE, lock.vote(), lock.signatures(), configuration.getQuorumSize());
  }

  void verifyEquivocation(Equivocation equivocation) {
    equivocation.verify(signing, configuration);
  }

  /** Sends {@code message} to the voter at {@code voterIndex}, unless that is this replica. */
  void send(int voterIndex, AgreementMessage message) {
    multicast(message, index -> index == voterIndex);
  }

  void broadcast(AgreementMessage message) {
    multicast(message, _ -> true);
  }

  /** Sends {@code message} to the other voters whose index {@code isRecipient} accepts. */
  void multicast(AgreementMessage message, IntPredicate isRecipient) {
    byte[] bytes = null;
    // The voters after a leader check its requests for the others, so they receive first.
    for (int step = 1; step <= getVoterCount(); step++) {
      int index = (ownIndex + step) % getVoterCount();
      if (index != ownIndex && isRecipient.test(index)) {
        if (bytes == null) {
          bytes = message.toBytes();
        }
        host.send(getIdentityKey(index), bytes);
      }
    }
  }
}
