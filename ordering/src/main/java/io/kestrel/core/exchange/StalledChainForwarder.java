package io.kestrel.core.exchange;

import io.kestrel.core.chain.Chain;
import io.kestrel.core.chain.ChainLink;
import io.kestrel.core.chain.ChainStore;
import io.kestrel.core.chain.PeerDirectory;
import io.kestrel.core.runtime.TimingPolicy;
import io.kestrel.protocol.crypto.PublicKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * In the coordinator, sends the last batches of a chain that has stopped to the subscribers of the
 * cuts. A region that fails may have sent those batches to only some regions, and the others would
 * need a round trip to fetch what the next cut covers.
 */
final class StalledChainForwarder {
  /** A live acceptor accepts each cut in a batch, so it has stalled once it skips this many. */
  private static final int SKIPPED_CUT_COUNT = 2;

  private static final int MAX_FORWARDED_BYTES = 256 << 10;

  private final ChainStore chains;
  private final PeerDirectory directory;
  private final BatchPublisher publisher;
  private final Map<Integer, Long> forwardedHeights = new HashMap<>();

  StalledChainForwarder(ChainStore chains, PeerDirectory directory, BatchPublisher publisher) {
    this.chains = chains;
    this.directory = directory;
    this.publisher = publisher;
  }

  /** Checks the other chains, after {@code ownChain} has grown by a cut. */
  void onCutAppended(Chain ownChain, TimingPolicy policy) {
    List<PublicKey> subscribers = publisher.listUncongestedSubscribers(ownChain.getClusterId());
    long skippedHeight = ownChain.getHeight() - SKIPPED_CUT_COUNT;
    if (subscribers.isEmpty() || !ownChain.holdsHeight(skippedHeight)) {
      return;
    }
    long nowNanos = ownChain.getLastLink().getArrivalNanos();
    long stallNanos =
        Math.min(
            nowNanos - policy.getRemoteJitterNanos(),
            ownChain.getLink(skippedHeight).getArrivalNanos());
    for (Chain chain : chains.getChains()) {
      long arrivalNanos = chain.getLastLink().getArrivalNanos();
      // The subscribers have fetched an older batch by now.
      if (!directory.getAcceptors().isNonAcceptor(chain.getClusterId())
          && arrivalNanos < stallNanos
          && arrivalNanos > nowNanos - policy.getRenewalNanos()) {
        forwardLastBatches(chain, arrivalNanos - policy.jitterNanos(), subscribers);
      }
    }
  }

  private void forwardLastBatches(Chain chain, long startNanos, List<PublicKey> subscribers) {
    int clusterId = chain.getClusterId();
    long forwardedHeight =
        Math.max(chain.getBaseHeight(), forwardedHeights.getOrDefault(clusterId, 0L));
    forwardedHeights.put(clusterId, chain.getHeight());
    long firstHeight = chain.getHeight() + 1;
    for (long sizeBytes = 0; firstHeight - 1 > forwardedHeight; firstHeight--) {
      ChainLink link = chain.getLink(firstHeight - 1);
      sizeBytes += link.getLocation().payloadSizeBytes();
      if (link.getArrivalNanos() < startNanos || sizeBytes > MAX_FORWARDED_BYTES) {
        break;
      }
    }
    List<PublicKey> receivers = new ArrayList<>(subscribers);
    receivers.removeAll(directory.getVoters(clusterId));
    receivers.removeIf(directory::isLocalPeer);
    publisher.pushBatches(receivers, clusterId, firstHeight, chain.getHeight());
  }
}
