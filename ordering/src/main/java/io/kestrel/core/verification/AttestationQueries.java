package io.kestrel.core.verification;

import io.kestrel.core.runtime.Environment;
import io.kestrel.core.runtime.ExpiringSet;
import io.kestrel.core.runtime.Topic;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.Voter;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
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
  private final LongSupplier firstSkippedPosition;

  /** A peer's report precedes each of its queries, unless the position is 0. */
  private final Map<PublicKey, Long> reportedPositionByPeer = new HashMap<>();

  private final Map<PublicKey, Long> firstSkippedPositionByPeer = new HashMap<>();

  private @Nullable Attestation lastAttestation;
  private long nextQueryNanos = Long.MIN_VALUE;

  AttestationQueries(
      PublicKey identityKey, LongSupplier firstSkippedPosition, Environment environment) {
    this.firstSkippedPosition = firstSkippedPosition;
    this.identityKey = identityKey;
    this.environment = environment;
    this.queryingPeers = new ExpiringSet<>(environment.scheduler(), LEASE_NANOS);
  }

  void queryVoters(Configuration configuration) {
    if (getNowNanos() >= nextQueryNanos) {
      nextQueryNanos = getNowNanos() + RENEWAL_NANOS;
      long position = firstSkippedPosition.getAsLong();
      for (Voter voter : configuration.voters()) {
        if (position > 0) {
          sendAttestation(voter.getIdentityKey(), Attestation.createCoverageReport(position));
        }
        sendAttestation(voter.getIdentityKey(), Attestation.QUERY);
      }
    }
  }

  void onCoverageReport(PublicKey sender, long position) {
    reportedPositionByPeer.put(sender, position);
  }

  void onQuery(PublicKey sender) {
    queryingPeers.add(sender);
    firstSkippedPositionByPeer.keySet().retainAll(queryingPeers.getElements());
    firstSkippedPositionByPeer.put(
        sender, Objects.requireNonNullElse(reportedPositionByPeer.remove(sender), 0L));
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

  /** Returns whether {@code peer} can check a bank that moved here at {@code movedPosition}. */
  boolean canCheckBank(PublicKey peer, long movedPosition) {
    return !queryingPeers.contains(peer)
        || movedPosition < firstSkippedPositionByPeer.getOrDefault(peer, 0L);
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
