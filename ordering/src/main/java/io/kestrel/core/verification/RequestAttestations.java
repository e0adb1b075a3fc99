package io.kestrel.core.verification;

import io.kestrel.core.chain.PeerDirectory;
import io.kestrel.core.runtime.Environment;
import io.kestrel.core.runtime.Network;
import io.kestrel.core.runtime.Topic;
import io.kestrel.protocol.batch.MarkedRequest;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.Voter;
import io.kestrel.protocol.runtime.Cancellable;
import io.kestrel.protocol.runtime.Diagnostics;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Saves most voters the check of a proposal's requests. Its result is the same for every correct
 * voter, so the word of f + 1 voters is as good as one's own check; a proposal is its leader's
 * word. A voter that gets too few attestations in time checks for itself.
 */
public final class RequestAttestations {
  // The timeout grows with the checkers' work and their wait for a core. Otherwise every voter of
  // an overloaded cluster would check, which triples the load.
  private static final long MIN_TIMEOUT_MICROS = 60_000;
  private static final long MAX_TIMEOUT_MICROS = 300_000;
  private static final int TIMEOUT_PER_CHECK_TIME = 3;

  /**
   * The spare checker waits so much less, and its attestation arrives before the others time out.
   */
  private static final int SPARE_TIMEOUT_DIVISOR = 4;

  /** After this many timeouts in a row, waiting costs more than it saves, so it is suspended. */
  private static final int MAX_TIMEOUT_COUNT = 3;

  private static final long SUSPENSION_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final CheckerSelection selection;
  private final AttestationQueries queries;
  private final PeerDirectory directory;
  private final LongSupplier intervalStretchNanos;
  private final Network network;
  private final Scheduler scheduler;
  private final Diagnostics diagnostics;
  private final Map<PublicKey, Hash> latestByPeer = new LinkedHashMap<>();

  /** Those who attested the last proposal after its check began. Each resumes that check once. */
  private final Set<PublicKey> proposalAttesters = new HashSet<>();

  private @Nullable Hash proposalHash;
  private Runnable changeListener = () -> {};
  private @Nullable Cancellable timer;
  private boolean waiting;
  private int timeoutCount;
  private long suspensionEndNanos = Long.MIN_VALUE;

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

  /** {@code intervalStretchNanos} gives what CPU pressure currently adds to the batch interval. */
  public RequestAttestations(
      CheckerSelection selection,
      ClusterCoverage clusterCoverage,
      PeerDirectory directory,
      LongSupplier intervalStretchNanos,
      Environment environment) {
    this.selection = selection;
    this.queries = clusterCoverage.getQueries();
    this.directory = directory;
    this.intervalStretchNanos = intervalStretchNanos;
    this.network = environment.network();
    this.scheduler = environment.scheduler();
    this.diagnostics = environment.diagnostics();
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
    selection.recordAttester(sender, scheduler.getMonotonicNanos());
    if (attestation.headerHash().equals(proposalHash) && proposalAttesters.add(sender)) {
      changeListener.run();
    }
  }

  /** Sets the task that runs when the proposal gains an attestation, or a wait for some ends. */
  public void setChangeListener(Runnable listener) {
    changeListener = listener;
  }

  /**
   * Returns a resumable check of the requests of a fresh proposal, which replaces the last one.
   *
   * @param ownCheck makes this replica's own check, unless attestations make that unnecessary
   */
  public BooleanSupplier createCheck(
      Hash headerHash,
      List<MarkedRequest> requests,
      Configuration configuration,
      PublicKey leader,
      OwnCheck ownCheck) {
    proposalHash = headerHash;
    proposalAttesters.clear();
    BooleanSupplier check =
        createCheckForRole(
            headerHash, CheckCost.estimateMicros(requests), configuration, leader, ownCheck);
    return () -> {
      if (check.getAsBoolean()) {
        return true;
      }
      if (!ownCheck.isAbstaining()) {
        return false;
      }
      queries.queryVoters(configuration);
      return isAttested(headerHash, configuration, leader);
    };
  }

  private BooleanSupplier createCheckForRole(
      Hash headerHash,
      long checkMicros,
      Configuration configuration,
      PublicKey leader,
      OwnCheck ownCheck) {
    if (!selection.isWorthAttesting(checkMicros)) {
      return () -> resumeOwnCheck(ownCheck, headerHash);
    }
    CheckerSelection.Checkers checkers = selection.selectCheckers(leader);
    BooleanSupplier attestingCheck =
        () -> {
          selection.recordCheckDuty(scheduler.getMonotonicNanos());
          if (!resumeOwnCheck(ownCheck, headerHash)) {
            return false;
          }
          if (ownCheck.isComplete()) {
            sendAttestation(headerHash, configuration, leader, checkers);
          }
          return true;
        };
    if (checkers.active().contains(directory.getIdentityKey())) {
      return attestingCheck;
    }
    boolean isSpare = directory.getIdentityKey().equals(checkers.spare());
    startWait(checkers.active().size() >= configuration.getFaultTolerance(), checkMicros, isSpare);
    return () -> {
      if (!isAttested(headerHash, configuration, leader)) {
        return !waiting
            && (isSpare ? attestingCheck.getAsBoolean() : resumeOwnCheck(ownCheck, headerHash));
      }
      timeoutCount = waiting ? 0 : timeoutCount;
      cancelWait();
      return true;
    };
  }

  /** Ends the wait for attestations of a proposal that needs them no more. */
  public void cancelWait() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
  }

  private boolean resumeOwnCheck(OwnCheck ownCheck, Hash headerHash) {
    boolean isValid = ownCheck.resume();
    if (isValid && ownCheck.isComplete()) {
      queries.onProposalChecked(headerHash);
    }
    return isValid;
  }

  private void sendAttestation(
      Hash headerHash,
      Configuration configuration,
      PublicKey leader,
      CheckerSelection.Checkers checkers) {
    byte[] message = new Attestation(headerHash).toBytes();
    PublicKey ownKey = directory.getIdentityKey();
    // The leader needs no attestation, but learns from the spare's that it should relay to it.
    boolean isSpare = ownKey.equals(checkers.spare());
    for (Voter voter : configuration.voters()) {
      PublicKey key = voter.getIdentityKey();
      if (!key.equals(ownKey)
          && !checkers.active().contains(key)
          && (isSpare || !key.equals(leader))) {
        network.send(key, Topic.ATTESTATIONS, message);
      }
    }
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

  private void startWait(boolean enoughCheckers, long checkMicros, boolean isSpare) {
    long stretchMicros = TimeUnit.NANOSECONDS.toMicros(intervalStretchNanos.getAsLong());
    long timeoutMicros =
        Math.min(
            MIN_TIMEOUT_MICROS + TIMEOUT_PER_CHECK_TIME * (checkMicros + stretchMicros),
            MAX_TIMEOUT_MICROS);
    if (isSpare) {
      timeoutMicros /= SPARE_TIMEOUT_DIVISOR;
    }
    cancelWait();
    waiting = enoughCheckers && scheduler.getMonotonicNanos() >= suspensionEndNanos;
    timer =
        waiting
            ? scheduler.schedule(
                TimeUnit.MICROSECONDS.toNanos(timeoutMicros), () -> onTimeout(isSpare))
            : null;
  }

  private void onTimeout(boolean isSpare) {
    diagnostics.countEvent(isSpare ? "spare_check_started" : "attestation_timeout");
    waiting = false;
    if (++timeoutCount >= MAX_TIMEOUT_COUNT) {
      suspensionEndNanos = scheduler.getMonotonicNanos() + SUSPENSION_NANOS;
    }
    changeListener.run();
  }
}
