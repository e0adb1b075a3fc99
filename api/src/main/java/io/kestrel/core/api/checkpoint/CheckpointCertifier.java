package io.kestrel.core.api.checkpoint;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.Voter;
import io.kestrel.protocol.merkle.TreeHead;
import io.kestrel.protocol.receipt.Certified;
import io.kestrel.protocol.receipt.Checkpoint;
import io.kestrel.protocol.receipt.SignedStatement;
import io.kestrel.protocol.runtime.Cancellable;
import io.kestrel.protocol.runtime.Diagnostics;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Turns the executed ledger into checkpoints with f + 1 signatures, doing work only on demand.
 *
 * <ol>
 *   <li>Every replica computes a checkpoint after each cut that adds entries. All replicas execute
 *       the same cuts, so they compute the same checkpoints.
 *   <li>A replica that serves clients subscribes to its cluster. A replica signs a checkpoint only
 *       if it has subscribers, and sends the signature only to them. An occasional read subscribes
 *       to a single checkpoint.
 *   <li>The subscriber verifies signatures only on a checkpoint that someone waits for, and stops
 *       at the threshold.
 * </ol>
 *
 * A subscription is answered with the newest signature, so an idle or restarted cluster needs no
 * stored checkpoint. An epoch change discards the checkpoints of the ended epoch: clients that know
 * of it accept none of them, and the change's own entry gives the new epoch a first checkpoint.
 */
public final class CheckpointCertifier {
  /** How many checkpoints this replica may be ahead of its peers, or behind them. */
  static final int MAX_LAG_CHECKPOINTS = 512;

  /** How long after its last use a replica stays subscribed. */
  static final int DEMAND_TICKS = 20;

  /** More single subscriptions in one tick would cost as many messages as a lasting one. */
  static final int MAX_SINGLE_SUBSCRIPTIONS_PER_TICK = 8;

  /** How long a subscription lasts without renewal. */
  static final int SUBSCRIPTION_TICKS = 8;

  /** How long a peer's signatures are ignored after a false one, to save their verification. */
  static final int PENALTY_TICKS = 40;

  private static final class PeerState {
    /** Its signatures on checkpoints that this replica has yet to reach, in ascending size. */
    final Deque<SignedStatement<Checkpoint>> earlyShares = new ArrayDeque<>();

    long subscribedUntilTick;
    long ignoredUntilTick;

    /** The {@code minSize} of its open single subscription. */
    long singleMinSize = Long.MAX_VALUE;
  }

  private final SigningContext signing;
  private final StatementSigner signer;
  private final Supplier<List<PublicKey>> localPeers;
  private final BiConsumer<PublicKey, byte[]> sendToPeer;
  private final Diagnostics diagnostics;
  private final Map<PublicKey, PeerState> peers = new LinkedHashMap<>();
  private final WaitList<Checkpoint> waits = new WaitList<>();

  /** The current epoch's rounds above the certified size, by size. */
  private final NavigableMap<Long, CheckpointRound> openRounds = new TreeMap<>();

  private @Nullable CheckpointRound newestRound;
  private @Nullable Certified<Checkpoint> certified;
  private long tick;
  private long certifiedTick = -1;

  /** No open wait has a lower {@code minSize}. */
  private long awaitedSize;

  private long demandUntilTick;
  private int singleSubscriptionCount;

  public CheckpointCertifier(
      SigningContext signing,
      StatementSigner signer,
      Supplier<List<PublicKey>> localPeers,
      BiConsumer<PublicKey, byte[]> sendToPeer,
      Diagnostics diagnostics) {
    this.signing = signing;
    this.signer = signer;
    this.localPeers = localPeers;
    this.sendToPeer = sendToPeer;
    this.diagnostics = diagnostics;
  }

  /** Reports the ledger after a cut, with the cluster's configuration at that point. */
  public void advance(Configuration configuration, TreeHead head) {
    if (!isCurrentEpoch(configuration.epoch())) {
      openRounds.clear();
      certified = null;
    } else if (head.size() <= getNewestSize()) {
      return;
    }
    CheckpointRound round = new CheckpointRound(configuration, head, signer);
    newestRound = round;
    openRounds.put(head.size(), round);
    if (openRounds.size() > MAX_LAG_CHECKPOINTS) {
      openRounds.pollFirstEntry();
    }
    peers.forEach(
        (peer, state) -> {
          if (tick < state.subscribedUntilTick || head.size() >= state.singleMinSize) {
            state.singleMinSize = Long.MAX_VALUE;
            sendShare(peer, round);
          }
          while (!state.earlyShares.isEmpty()
              && state.earlyShares.getFirst().statement().size() <= head.size()) {
            addShare(peer, state.earlyShares.removeFirst());
          }
        });
    certifyIfAwaited(round);
    subscribeIfAwaited();
  }

  public boolean isCurrentEpoch(long epoch) {
    return newestRound != null && newestRound.getCheckpoint().epoch() == epoch;
  }

  public boolean hasWaits() {
    return !waits.isEmpty();
  }

  /** Subscribes ahead of a wait, so that the signatures are on their way when it starts. */
  public void expectDemand() {
    boolean subscribed = tick < demandUntilTick;
    demandUntilTick = tick + DEMAND_TICKS;
    if (!subscribed) {
      renewSubscriptions(localPeers.get());
    }
  }

  /**
   * Calls {@code callback}, possibly at once, with a certified checkpoint of the executed epoch
   * that has at least {@code minSize} entries.
   */
  public Cancellable awaitCheckpoint(long minSize, Consumer<Certified<Checkpoint>> callback) {
    if (certified != null && certified.statement().size() >= minSize) {
      callback.accept(certified);
      return () -> {};
    }
    boolean isFirstWait = waits.isEmpty();
    awaitedSize = isFirstWait ? minSize : Math.min(awaitedSize, minSize);
    Cancellable wait =
        waits.add(
            checkpoint -> checkpoint.size() >= minSize,
            _ -> callback.accept(Objects.requireNonNull(certified)));
    for (CheckpointRound round : openRounds.tailMap(minSize, true).sequencedValues().reversed()) {
      if (round.mayBeCertifiable() && certifyIfAwaited(round)) {
        break;
      }
    }
    if (isFirstWait) {
      subscribeIfAwaited();
    }
    return wait;
  }

  private void subscribeIfAwaited() {
    if (waits.isEmpty() || tick < demandUntilTick) {
      return;
    }
    if (++singleSubscriptionCount > MAX_SINGLE_SUBSCRIPTIONS_PER_TICK) {
      expectDemand();
    } else {
      sendSubscriptions(localPeers.get(), awaitedSize, /* single= */ true);
    }
  }

  /** Handles a message from a member of this cluster. */
  public void onMessage(PublicKey sender, byte[] bytes) {
    CheckpointMessage message = ByteReader.decode(bytes, CheckpointMessage::decode);
    PeerState state = peers.computeIfAbsent(sender, _ -> new PeerState());
    switch (message) {
      case CheckpointMessage.Subscription(long minSize, boolean single) -> {
        if (single) {
          state.singleMinSize = minSize;
        } else {
          state.subscribedUntilTick = tick + SUBSCRIPTION_TICKS;
        }
        if (newestRound != null && getNewestSize() >= minSize) {
          sendShare(sender, newestRound);
        }
      }
      case CheckpointMessage.Share(var share) -> onShare(sender, state, share);
    }
  }

  /** Renews the subscriptions, which also repairs lost messages, and forgets departed peers. */
  public void onTick() {
    tick++;
    peers.keySet().retainAll(localPeers.get());
    singleSubscriptionCount = 0;
    if (tick < demandUntilTick) {
      renewSubscriptions(certifiedTick == tick - 1 ? selectSigners() : localPeers.get());
    }
    subscribeIfAwaited();
  }

  private void onShare(PublicKey sender, PeerState state, SignedStatement<Checkpoint> share) {
    if (tick < state.ignoredUntilTick) {
      return;
    }
    long size = share.statement().size();
    if (size <= getNewestSize()) {
      addShare(sender, share);
      CheckpointRound round = openRounds.get(size);
      if (round != null) {
        certifyIfAwaited(round);
      }
      return;
    }
    Deque<SignedStatement<Checkpoint>> early = state.earlyShares;
    // A peer that restarted may report a lower size than before; its newest report counts.
    while (!early.isEmpty() && early.getLast().statement().size() >= size) {
      early.removeLast();
    }
    if (early.size() == MAX_LAG_CHECKPOINTS) {
      early.removeFirst();
    }
    early.addLast(share);
  }

  private void addShare(PublicKey sender, SignedStatement<Checkpoint> share) {
    CheckpointRound round = openRounds.get(share.statement().size());
    if (round != null && !round.addShare(sender, share)) {
      penalizePeer(sender);
    }
  }

  private boolean certifyIfAwaited(CheckpointRound round) {
    Checkpoint checkpoint = round.getCheckpoint();
    if (!round.mayBeCertifiable() || !waits.isAwaited(checkpoint)) {
      return false;
    }
    Certified<Checkpoint> result = round.tryCertify(signing, this::penalizePeer);
    if (result == null) {
      return false;
    }
    certified = result;
    certifiedTick = tick;
    openRounds.headMap(checkpoint.size(), true).clear();
    diagnostics.countEvent("checkpoint_certified");
    waits.release(checkpoint);
    return true;
  }

  private void penalizePeer(PublicKey peer) {
    diagnostics.recordRejection(
        "false_checkpoint_share",
        "identityKey=%s sent a checkpoint signature that is invalid or on another ledger",
        peer);
    PeerState state = peers.get(peer);
    if (state != null) {
      state.ignoredUntilTick = tick + PENALTY_TICKS;
    }
  }

  private void sendShare(PublicKey peer, CheckpointRound round) {
    byte[] share = round.findOwnShare();
    if (share != null) {
      sendToPeer.accept(peer, share);
    }
  }

  /**
   * Returns the voters after this one that make 2f + 1 with it, and so include f + 1 correct ones.
   * Subscribing to every peer would cost half as many messages again for each cut.
   */
  private List<PublicKey> selectSigners() {
    int ownIndex = newestRound == null ? -1 : newestRound.getOwnIndex();
    if (newestRound == null || ownIndex < 0) {
      return localPeers.get();
    }
    Configuration configuration = newestRound.getConfiguration();
    List<Voter> voters = configuration.voters();
    return IntStream.rangeClosed(ownIndex + 1, ownIndex + 2 * configuration.getFaultTolerance())
        .mapToObj(index -> voters.get(index % voters.size()).getIdentityKey())
        .toList();
  }

  private void renewSubscriptions(List<PublicKey> signers) {
    sendSubscriptions(
        signers, certified == null ? 0 : certified.statement().size() + 1, /* single= */ false);
  }

  private void sendSubscriptions(List<PublicKey> signers, long minSize, boolean single) {
    byte[] message = new CheckpointMessage.Subscription(minSize, single).toBytes();
    for (PublicKey peer : signers) {
      sendToPeer.accept(peer, message);
    }
  }

  private long getNewestSize() {
    return newestRound == null ? -1 : newestRound.getCheckpoint().size();
  }
}
