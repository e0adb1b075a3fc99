package io.kestrel.core.merge;

import io.kestrel.core.chain.ChainStore;
import io.kestrel.core.chain.ViewHolder;
import io.kestrel.protocol.batch.BatchHeader;

/**
 * The age of the own chain's request for a term. A request that no majority has joined expires, or
 * the unrelated requests of many days would add up to a change of coordinator. Voters that still
 * need the term complain again.
 */
final class TermRequestAge {
  /** Exceeds the time in which every cluster complains of one fault. */
  private static final long LIFETIME_MILLIS = 10_000;

  /** A cluster with slow disks certifies its batches, and so its requests, many seconds apart. */
  private static final long LIFETIME_BATCH_COUNT = 20;

  private final ChainStore chains;
  private final ViewHolder views;
  private long lastHeight = -1;
  private long requestedTerm;

  /** The timestamp of the first header that this replica has seen with {@link #requestedTerm}. */
  private long startMillis;

  private long startHeight;

  /** Whether this replica has also seen that header's parent. */
  private boolean isStartKnown;

  TermRequestAge(ChainStore chains, ViewHolder views) {
    this.chains = chains;
    this.views = views;
  }

  void recordHeader(BatchHeader header) {
    if (header.clusterId() != chains.getOwnClusterId() || header.height() <= lastHeight) {
      return;
    }
    boolean isChild = header.height() == lastHeight + 1;
    if (!isChild || header.merge().requestedTerm() != requestedTerm) {
      requestedTerm = header.merge().requestedTerm();
      startMillis = header.timestampMillis();
      startHeight = header.height();
      isStartKnown = isChild;
    }
    lastHeight = header.height();
  }

  /** Returns whether a leader drops the request of {@code parent}. */
  boolean isExpired(BatchHeader parent) {
    return views.getLedger().getRules().expiresTermRequests()
        && isOpen(parent)
        && hasLifetimeEnded(parent);
  }

  /** Returns whether a correct leader may do so, which knows at most as early a start. */
  boolean mayBeExpired(BatchHeader parent) {
    return isOpen(parent) && (!isStartKnown || hasLifetimeEnded(parent));
  }

  private boolean isOpen(BatchHeader parent) {
    return parent.height() == lastHeight && parent.merge().requestedTerm() > parent.merge().term();
  }

  private boolean hasLifetimeEnded(BatchHeader parent) {
    return parent.timestampMillis() - startMillis >= LIFETIME_MILLIS
        && parent.height() - startHeight >= LIFETIME_BATCH_COUNT;
  }
}
