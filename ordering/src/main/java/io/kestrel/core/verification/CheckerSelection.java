package io.kestrel.core.verification;

import io.kestrel.core.chain.Chain;
import io.kestrel.core.chain.ChainStore;
import io.kestrel.core.chain.PeerDirectory;
import io.kestrel.core.runtime.ReplicaSettings;
import io.kestrel.core.runtime.Workers;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.Voter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the followers that check a leader's requests for the others: at least the first f
 * responsive, complete voters after the leader, who with the leader are as many as safety needs.
 * The next one is a spare, which checks only if they are late. The choice affects speed alone, and
 * replicas may disagree on it. See journal/bank-signature-checks.md.
 */
public final class CheckerSelection {
  /** A large cluster has more than f checkers, because the slowest of many is often late. */
  private static final int FAULTS_PER_EXTRA_CHECKER = 5;

  /** Bridges the pauses between the attestations of a spare that is needed again and again. */
  private static final long SPARE_RELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Below this, checking costs less than the attestations would. */
  private static final int MIN_ATTESTED_MICROS = 200;

  /** Receiving one attestation costs about this much. */
  private static final int ATTESTATION_MICROS = 40;

  private final ChainStore chains;
  private final PeerDirectory directory;
  private final Workers workers;
  private final boolean everyVoterChecks;
  private @Nullable PublicKey lastAttester;
  private long spareRelayEndNanos;
  private long dutyEndNanos = Long.MIN_VALUE;

  /**
   * The checkers of one leader.
   *
   * @param active receive the leader's requests ahead of the proposal, and check every batch
   */
  public record Checkers(List<PublicKey> active, @Nullable PublicKey spare) {}

  public CheckerSelection(
      ChainStore chains, PeerDirectory directory, ReplicaSettings settings, Workers workers) {
    this.workers = workers;
    this.chains = chains;
    this.directory = directory;
    this.everyVoterChecks = settings.everyVoterChecks();
  }

  public Checkers selectCheckers(PublicKey leader) {
    Configuration configuration = chains.getChain(chains.getOwnClusterId()).getConfiguration();
    List<Voter> voters = configuration.voters();
    int checkerCount =
        everyVoterChecks
            ? voters.size()
            : countActiveCheckers(configuration.getFaultTolerance()) + 1;
    int leaderIndex = configuration.findVoterIndex(leader);
    List<PublicKey> checkers = new ArrayList<>(checkerCount);
    List<PublicKey> deprioritizedVoters = new ArrayList<>();
    for (int step = 1; step < voters.size() && checkers.size() < checkerCount; step++) {
      Voter voter = voters.get((leaderIndex + step) % voters.size());
      PublicKey key = voter.getIdentityKey();
      if (everyVoterChecks || (voter.canLead() && directory.isResponsive(key))) {
        (directory.isDeprioritized(key) ? deprioritizedVoters : checkers).add(key);
      }
    }
    // A deprioritized voter attests late or not at all, so it comes last.
    deprioritizedVoters.stream().limit(checkerCount - checkers.size()).forEach(checkers::add);
    boolean hasSpare = checkers.size() == checkerCount;
    PublicKey spare = hasSpare ? checkers.removeLast() : null;
    return new Checkers(checkers, spare);
  }

  /** Records that this replica has to check a proposal's requests for the other voters. */
  void recordCheckDuty(long nowNanos) {
    dutyEndNanos = nowNanos + SPARE_RELAY_NANOS;
  }

  /** Returns whether this replica is likely to check the requests of the next proposal. */
  public boolean isCheckingAhead(long nowNanos) {
    return nowNanos < dutyEndNanos;
  }

  /**
   * Returns whether {@code checkMicros} of checks cost more than f + 1 attestations. Those add a
   * message delay. A large network has fewer batches, so a voter can check a larger one itself for
   * the same share of its time.
   */
  public boolean isWorthAttesting(long checkMicros) {
    Chain chain = chains.findOwnChain();
    long scaledMicros = checkMicros * workers.getCheckCostFactor();
    return chain != null
        && scaledMicros >= MIN_ATTESTED_MICROS
        && scaledMicros
            >= directory.scaleInterval(
                (long) ATTESTATION_MICROS * chain.getConfiguration().getWeakQuorumSize());
  }

  /** Returns whom this replica, as the leader, sends requests ahead of their proposal. */
  public List<PublicKey> selectRelayReceivers(long nowNanos) {
    Checkers checkers = selectCheckers(directory.getIdentityKey());
    List<PublicKey> receivers = new ArrayList<>(checkers.active());
    if (checkers.spare() != null
        && checkers.spare().equals(lastAttester)
        && nowNanos < spareRelayEndNanos) {
      receivers.add(checkers.spare());
    }
    return receivers;
  }

  /**
   * Records an attestation. Only a spare sends one to the leader, and then needs the relays too.
   */
  void recordAttester(PublicKey attester, long nowNanos) {
    lastAttester = attester;
    spareRelayEndNanos = nowNanos + SPARE_RELAY_NANOS;
  }

  private static int countActiveCheckers(int faultTolerance) {
    return faultTolerance + faultTolerance / FAULTS_PER_EXTRA_CHECKER;
  }
}
