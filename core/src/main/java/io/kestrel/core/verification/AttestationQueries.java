package io.kestrel.core.verification;

import io.kestrel.core.runtime.Environment;
import io.kestrel.core.runtime.ExpiringSet;
import io.kestrel.core.runtime.Topic;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.Voter;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Gets attestations to a voter whose ID index has a gap, and that therefore cannot check requests.
 * It asks all voters, which then attest to it each proposal that they check, whatever its size. A
 * query causes no further check.
 */
final class AttestationQueries {
  private static final long LEASE_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long RENEWAL_NANOS = LEASE_NANOS / 8;

  private final PublicKey identityKey;
  private final Environment environment;
  private final ExpiringSet<PublicKey> queryingPeers;
  private @Nullable Attestation lastAttestation;
  private long nextQueryNanos = Long.MIN_VALUE;

  AttestationQueries(PublicKey identityKey, Environment environment) {
    this.identityKey = identityKey;
    this.environment = environment;
    this.queryingPeers = new ExpiringSet<>(environment.scheduler(), LEASE_NANOS);
  }

  void queryVoters(Configuration configuration) {
    if (getNowNanos() >= nextQueryNanos) {
      nextQueryNanos = getNowNanos() + RENEWAL_NANOS;
      for (Voter voter : configuration.voters()) {
        sendAttestation(voter.getIdentityKey(), Attestation.QUERY);
      }
    }
  }

  void onQuery(PublicKey sender) {
    queryingPeers.add(sender);
    if (lastAttestation != null) {
      sendAttestation(sender, lastAttestation);
    }
  }

  /** Reports a proposal whose signatures and duplicate marks this replica has all verified. */
  void onProposalChecked(Hash headerHash) {
    lastAttestation = new Attestation(headerHash);
    for (PublicKey peer : queryingPeers.getElements()) {
      sendAttestation(peer, lastAttestation);
    }
  }

  boolean isQuerying(PublicKey peer) {
    return queryingPeers.contains(peer);
  }

  private void sendAttestation(PublicKey receiver, Attestation attestation) {
    if (!receiver.equals(identityKey)) {
      environment.network().send(receiver, Topic.ATTESTATIONS, attestation.toBytes());
    }
  }

  private long getNowNanos() {
    return environment.scheduler().getMonotonicNanos();
  }
}
