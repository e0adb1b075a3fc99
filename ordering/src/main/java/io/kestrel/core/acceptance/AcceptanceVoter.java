package io.kestrel.core.acceptance;

import io.kestrel.core.acceptance.AcceptanceMessage.VoteRequest;
import io.kestrel.core.acceptance.AcceptanceMessage.Votes;
import io.kestrel.core.chain.Chain;
import io.kestrel.core.chain.ChainListener;
import io.kestrel.core.chain.ChainStore;
import io.kestrel.core.chain.LeaderLocator;
import io.kestrel.core.chain.PeerDirectory;
import io.kestrel.core.chain.ReplicaLog;
import io.kestrel.core.chain.ViewHolder;
import io.kestrel.core.stage.Peer;
import io.kestrel.protocol.batch.BatchHeader;
import io.kestrel.protocol.batch.CertifiedBatch;
import io.kestrel.protocol.batch.CutId;
import io.kestrel.protocol.batch.Payload;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.crypto.PrivateKey;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.VoterSignature;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Casts this replica's acceptance votes, which wait for no height and need no prepare phase.
 *
 * <ol>
 *   <li>The leader requests votes for each new cut, in the same write that spreads the cut.
 *   <li>A voter that holds the cut and its imports syncs its log.
 *   <li>It sends its vote to the other regions' relays. If its own region's commit may wait for the
 *       vote, it also sends it to the leader or to all voters.
 * </ol>
 *
 * <p>Safety does not need the request. It ensures that a correct leader's next barrier imports what
 * the voters have voted for, so that {@link AcceptanceGate} refuses none of its proposals.
 */
public final class AcceptanceVoter implements ChainListener {
  /** A larger cluster is limited by its messages and signatures, and not by message delays. */
  static final int MAX_VOTER_COUNT = 16;

  /** Above this size the leader collects the votes for its cluster. */
  static final int MAX_BROADCAST_VOTER_COUNT = 7;

  /**
   * On a slower disk, the sync for a vote would delay the next lock by more than the vote gains.
   */
  private static final long MAX_SYNC_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private final SigningContext signing;
  private final AcceptanceGate gate;
  private final AcceptanceCollector collector;
  private final ChainStore chains;
  private final ViewHolder views;
  private final ReplicaLog log;
  private final PeerDirectory directory;
  private final Roles roles;
  private final boolean requestsVotes;

  private @Nullable PendingRequest pendingRequest;

  /**
   * What the other components know about this replica.
   *
   * @param subscribers the replicas that receive the own chain from this one, and whose links have
   *     the capacity for votes
   * @param lockSyncNanos the duration of the last sync of a lock
   */
  public record Roles(
      LeaderLocator leaderLocator,
      Function<Configuration, @Nullable PrivateKey> signingKeys,
      Supplier<List<PublicKey>> subscribers,
      LongSupplier lockSyncNanos,
      BooleanSupplier isBehindLeader) {}

  private record PendingRequest(PublicKey leader, VoteRequest request) {}

  public AcceptanceVoter(
      SigningContext signing,
      AcceptanceGate gate,
      AcceptanceCollector collector,
      ChainStore chains,
      ViewHolder views,
      ReplicaLog log,
      PeerDirectory directory,
      Roles roles,
      boolean requestsVotes) {
    this.requestsVotes = requestsVotes;
    this.signing = signing;
    this.gate = gate;
    this.collector = collector;
    this.chains = chains;
    this.views = views;
    this.log = log;
    this.directory = directory;
    this.roles = roles;
  }

  public void onMessage(PublicKey sender, byte[] bytes) {
    switch (ByteReader.decode(bytes, AcceptanceMessage::decode)) {
      case VoteRequest request -> onVoteRequest(sender, request);
      case Votes votes -> collector.onVotes(sender, votes);
    }
  }

  private void onVoteRequest(PublicKey sender, VoteRequest request) {
    // A voter that is behind may have yet to validate a barrier that preceded the request.
    if (isLeader(sender) && !roles.isBehindLeader().getAsBoolean()) {
      pendingRequest = new PendingRequest(sender, request);
      answerPendingRequest();
    }
  }

  @Override
  public void onBatchAppended(Chain chain, CertifiedBatch batch, Payload payload) {
    if (isLeader(directory.getIdentityKey())) {
      requestVotes();
    } else {
      answerPendingRequest();
    }
  }

  private void requestVotes() {
    List<PublicKey> voters = directory.getVoters(chains.getOwnClusterId());
    if (voters.size() > MAX_VOTER_COUNT
        || chains.getChains().size() > VoteRequest.MAX_RELAY_COUNT
        || !requestsVotes) {
      return;
    }
    CutId cut = gate.findNewestHeldCut();
    BatchHeader header = cut == null ? null : chains.findCutHeader(cut);
    if (cut == null || header == null || !coversUnexecutedRecords(header)) {
      return;
    }
    Acceptance acceptance = gate.tryAccept(cut);
    if (acceptance != null) {
      List<PublicKey> receivers = new ArrayList<>(selectRelays(cut.clusterId()));
      if (cut.height() < views.getExecutedCut().height() + AcceptanceCollector.MAX_CUTS_AHEAD) {
        receivers.addAll(
            voters.size() <= MAX_BROADCAST_VOTER_COUNT
                ? voters
                : List.of(directory.getIdentityKey()));
      }
      castVote(acceptance, receivers);
      collector.sendToOthers(voters, new VoteRequest(cut, receivers));
    }
  }

  private boolean coversUnexecutedRecords(BatchHeader cut) {
    return cut.merge().acceptedCut().isAfter(views.getExecutedCut())
        && chains.getChains().stream()
            .anyMatch(
                chain -> {
                  long height = cut.getCoveredHeight(chain.getClusterId());
                  return chain.holdsHeight(height)
                      && chain.hasLedgerRecordsBetween(
                          views.getExecutedHeight(chain.getClusterId()), height);
                });
  }

  /** The coordinator gets no votes: its banks have the shortest path, and its load delays all. */
  private List<PublicKey> selectRelays(int coordinatorId) {
    return roles.subscribers().get().stream()
        .filter(
            subscriber -> {
              Peer peer = directory.findPeer(subscriber);
              return peer != null
                  && peer.clusterId() != coordinatorId
                  && peer.clusterId() != chains.getOwnClusterId();
            })
        .limit(VoteRequest.MAX_RELAY_COUNT)
        .toList();
  }

  private void answerPendingRequest() {
    PendingRequest pending = pendingRequest;
    Acceptance acceptance =
        pending != null && isLeader(pending.leader())
            ? gate.tryAccept(pending.request().cut())
            : null;
    if (pending != null && acceptance != null) {
      pendingRequest = pending.request().cut().isAfter(acceptance.cut()) ? pending : null;
      castVote(acceptance, pending.request().receivers());
    }
  }

  private void castVote(Acceptance acceptance, List<PublicKey> receivers) {
    Configuration configuration = chains.getChain(acceptance.clusterId()).getConfiguration();
    if (roles.lockSyncNanos().getAsLong() <= MAX_SYNC_NANOS) {
      log.sync(() -> sendVote(acceptance, configuration, receivers));
    }
  }

  private void sendVote(
      Acceptance acceptance, Configuration configuration, List<PublicKey> receivers) {
    PrivateKey key = roles.signingKeys().apply(configuration);
    if (key == null) {
      return;
    }
    VoterSignature signature =
        new VoterSignature(
            configuration.findVoterIndex(directory.getIdentityKey()),
            signing.sign(key, Domain.ACCEPTANCE, acceptance));
    Votes votes = new Votes(List.of(new AcceptanceVote(acceptance, signature)));
    collector.sendToOthers(
        receivers.stream().filter(receiver -> directory.findPeer(receiver) != null).toList(),
        votes);
    collector.onVotes(directory.getIdentityKey(), votes);
  }

  private boolean isLeader(PublicKey replica) {
    return replica.equals(roles.leaderLocator().findLeader());
  }
}
