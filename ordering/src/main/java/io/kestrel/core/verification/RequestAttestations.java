package io.kestrel.core.verification;

import io.kestrel.core.chain.PeerDirectory;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.Voter;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets a voter prepare a proposal whose requests it cannot check, because it lacks IDs, an entry or
 * a bank's key. The result of that check is the same for every correct voter, so the attestations
 * of f + 1 voters replace it. A proposal counts as its leader's attestation.
 */
public final class RequestAttestations {
  private final AttestationQueries queries;
  private final PeerDirectory directory;
  private final Map<PublicKey, Hash> latestByPeer = new LinkedHashMap<>();

  /** Those who attested the last proposal after its check began. Each resumes that check once. */
  private final Set<PublicKey> proposalAttesters = new HashSet<>();

  private @Nullable Hash proposalHash;
  private Runnable changeListener = () -> {};

  /** This replica's own check of a proposal's requests. */
  public interface OwnCheck {
    /**
     * Returns true if the requests are valid, and false while this replica cannot tell.
     *
     * @throws VerificationException if a signature or a duplicate mark is wrong
     */
    boolean resume();

    /** Returns whether no duplicate check was skipped, so that others may rely on the result. */
    boolean isComplete();

    /** Returns whether {@link #resume} has met a request that this replica cannot check. */
    boolean isAbstaining();
  }

  public RequestAttestations(ClusterCoverage clusterCoverage, PeerDirectory directory) {
    this.queries = clusterCoverage.getQueries();
    this.directory = directory;
  }

  public void onMessage(PublicKey sender, byte[] message) {
    Attestation attestation = ByteReader.decode(message, Attestation::decode);
    if (attestation.equals(Attestation.QUERY)) {
      queries.onQuery(sender);
      return;
    }
    if (attestation.getFirstSkippedPosition() != 0) {
      queries.onCoverageReport(sender, attestation.getFirstSkippedPosition());
      return;
    }
    if (latestByPeer.put(sender, attestation.headerHash()) == null) {
      latestByPeer.keySet().removeIf(peer -> !directory.isLocalPeer(peer));
    }
    if (attestation.headerHash().equals(proposalHash) && proposalAttesters.add(sender)) {
      changeListener.run();
    }
  }

  /** Sets the task that runs when the proposal gains an attestation. */
  public void setChangeListener(Runnable listener) {
    changeListener = listener;
  }

  /** Returns a resumable check of the requests of a fresh proposal, which replaces the last one. */
  public BooleanSupplier createCheck(
      Hash headerHash, Configuration configuration, PublicKey leader, OwnCheck ownCheck) {
    proposalHash = headerHash;
    proposalAttesters.clear();
    return () -> {
      if (ownCheck.resume()) {
        if (ownCheck.isComplete()) {
          queries.onProposalChecked(headerHash);
        }
        return true;
      }
      if (!ownCheck.isAbstaining()) {
        return false;
      }
      queries.queryVoters(configuration);
      return isAttested(headerHash, configuration, leader);
    };
  }

  private boolean isAttested(Hash headerHash, Configuration configuration, PublicKey leader) {
    int attesterCount = 0;
    for (Voter voter : configuration.voters()) {
      PublicKey key = voter.getIdentityKey();
      if (key.equals(leader) || headerHash.equals(latestByPeer.get(key))) {
        attesterCount++;
      }
    }
    return attesterCount >= configuration.getWeakQuorumSize();
  }
}
