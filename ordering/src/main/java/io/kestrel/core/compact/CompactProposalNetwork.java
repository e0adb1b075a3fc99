package io.kestrel.core.compact;

import io.kestrel.consensus.message.AgreementMessage;
import io.kestrel.consensus.message.Proposal;
import io.kestrel.core.runtime.Environment;
import io.kestrel.core.runtime.ForwardingListener;
import io.kestrel.core.runtime.Network;
import io.kestrel.core.runtime.NetworkListener;
import io.kestrel.core.runtime.TokenBucket;
import io.kestrel.core.runtime.Topic;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.DecodeException;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.runtime.Cancellable;
import io.kestrel.protocol.runtime.Diagnostics;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Keeps payloads out of a leader's proposals, as Bitcoin's compact blocks do (BIP 152).
 *
 * <ol>
 *   <li>Both ends of a link cache the requests of the bundles that cross it.
 *   <li>The leader replaces each request that a voter holds by its digest.
 *   <li>The voter restores the proposal from its cache. If a request does not arrive in time, or
 *       the hash differs, it asks for the whole proposal with an empty message.
 * </ol>
 *
 * <p>The replica sends and receives whole proposals only, so no voting rule depends on this class.
 * See journal/compact-proposals.md.
 */
public final class CompactProposalNetwork implements Network {
  /** A spread bundle takes one hop to a voter and its proposal two, so it is rarely this late. */
  private static final long MISSING_REQUEST_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private static final byte[] WHOLE_PROPOSAL_QUERY = {};

  /** Over 150,000 transfers a second. A voter repeats a request that its receiver has dropped. */
  private static final long MAX_BUNDLE_BYTES_PER_SECOND = 32 << 20;

  private final Network network;
  private final Scheduler scheduler;
  private final Diagnostics diagnostics;
  private final RequestCache cache = new RequestCache();

  // A multicast passes one array for all its receivers, so each array is decoded once.
  private byte @Nullable [] lastSentMessage;
  private RequestCache.@Nullable CachedBundle lastSentBundle;
  private @Nullable SentProposal sentProposal;

  private CompactProposalNetwork(Environment environment) {
    network = environment.network();
    scheduler = environment.scheduler();
    diagnostics = environment.diagnostics();
  }

  public static Environment wrapNetwork(Environment environment) {
    return environment.withNetwork(new CompactProposalNetwork(environment));
  }

  @Override
  public void start(NetworkListener listener) {
    network.start(new Receiver(listener));
  }

  @Override
  @SuppressWarnings("ReferenceEquality")
  public void send(PublicKey peer, Topic topic, byte[] message) {
    if (message != lastSentMessage) {
      recordSentMessage(topic, message);
    }
    if (lastSentBundle != null) {
      lastSentBundle.addHolder(peer);
    }
    byte[] compact =
        sentProposal != null && sentProposal.getMessage() == message
            ? sentProposal.compactFor(peer)
            : null;
    if (compact == null) {
      network.send(peer, topic, message);
    } else {
      network.send(peer, Topic.COMPACT_PROPOSALS, compact);
    }
  }

  @Override
  public void connectToSeed(String address) {
    network.connectToSeed(address);
  }

  private void recordSentMessage(Topic topic, byte[] message) {
    lastSentMessage = message;
    lastSentBundle = null;
    try {
      if (topic == Topic.REQUESTS) {
        lastSentBundle = cache.addSentBundle(message, scheduler.getMonotonicNanos());
      } else if (topic == Topic.AGREEMENT
          && ByteReader.decode(message, AgreementMessage::decode) instanceof Proposal proposal) {
        sentProposal = new SentProposal(message, proposal, cache);
      }
    } catch (DecodeException _) {
      // A network delivers any bytes, and their receiver rejects them.
    }
  }

  private static final class IncompleteProposal {
    final CompactProposal proposal;
    final Cancellable timer;
    int heldCount;

    IncompleteProposal(CompactProposal proposal, Cancellable timer) {
      this.proposal = proposal;
      this.timer = timer;
    }
  }

  private final class Receiver extends ForwardingListener {
    private final Map<PublicKey, IncompleteProposal> incompleteBySender = new LinkedHashMap<>();

    private final Map<PublicKey, TokenBucket> budgetByPeer = new HashMap<>();

    Receiver(NetworkListener listener) {
      super(listener);
    }

    @Override
    public void onMessage(PublicKey peer, Topic topic, byte[] message) {
      if (topic == Topic.REQUESTS && isLocalPeer(peer) && !tryChargeBundle(peer, message)) {
        diagnostics.countEvent("peer_bundle_over_budget");
        return;
      }
      if (topic != Topic.COMPACT_PROPOSALS) {
        super.onMessage(peer, topic, message);
      }
      try {
        if (topic == Topic.COMPACT_PROPOSALS && isLocalPeer(peer)) {
          onCompactMessage(peer, message);
        } else if (topic == Topic.REQUESTS && isLocalPeer(peer)) {
          cache.addReceivedBundle(peer, message, this::isLocalPeer, scheduler.getMonotonicNanos());
          List.copyOf(incompleteBySender.keySet()).forEach(this::deliverIfComplete);
        }
      } catch (DecodeException _) {
        diagnostics.countEvent("compact_message_invalid");
      }
    }

    /**
     * The cache and the pool each decode a bundle on the ordering thread, before any other limit.
     */
    private boolean tryChargeBundle(PublicKey peer, byte[] message) {
      if (!budgetByPeer.containsKey(peer)) {
        budgetByPeer.keySet().removeIf(known -> !isLocalPeer(known));
      }
      return budgetByPeer
          .computeIfAbsent(peer, _ -> new TokenBucket(scheduler, MAX_BUNDLE_BYTES_PER_SECOND))
          .tryAcquire(message.length);
    }

    private void onCompactMessage(PublicKey peer, byte[] message) {
      if (message.length == 0) {
        if (sentProposal != null && sentProposal.admitQuery(peer)) {
          network.send(peer, Topic.AGREEMENT, sentProposal.getMessage());
        }
        return;
      }
      CompactProposal proposal = ByteReader.decode(message, CompactProposal::decode);
      if (!isLeader(peer)) {
        // It may be a view ahead; but a liar's references would empty the cache.
        queryWholeProposal(peer);
        return;
      }
      discardIncomplete(peer);
      Cancellable timer =
          scheduler.schedule(MISSING_REQUEST_TIMEOUT_NANOS, () -> queryWholeProposal(peer));
      incompleteBySender.put(peer, new IncompleteProposal(proposal, timer));
      deliverIfComplete(peer);
    }

    private void deliverIfComplete(PublicKey sender) {
      IncompleteProposal incomplete = incompleteBySender.get(sender);
      if (incomplete == null) {
        return;
      }
      List<CompactProposal.Reference> references = incomplete.proposal.references();
      while (incomplete.heldCount < references.size()) {
        if (!cache.contains(references.get(incomplete.heldCount).digest())) {
          return;
        }
        incomplete.heldCount++;
      }
      // Taking each request from the cache bounds the bytes expanded by the bytes received.
      byte[] message = incomplete.proposal.tryExpand(cache::takeRequest);
      if (message == null) {
        queryWholeProposal(sender);
      } else {
        discardIncomplete(sender);
        super.onMessage(sender, Topic.AGREEMENT, message);
      }
    }

    private void queryWholeProposal(PublicKey sender) {
      discardIncomplete(sender);
      diagnostics.countEvent("whole_proposal_queried");
      network.send(sender, Topic.COMPACT_PROPOSALS, WHOLE_PROPOSAL_QUERY);
    }

    private void discardIncomplete(PublicKey sender) {
      IncompleteProposal incomplete = incompleteBySender.remove(sender);
      if (incomplete != null) {
        incomplete.timer.cancel();
      }
    }
  }
}
