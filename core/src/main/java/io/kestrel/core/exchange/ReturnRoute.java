package io.kestrel.core.exchange;

import io.kestrel.core.chain.Chain;
import io.kestrel.core.chain.ChainStore;
import io.kestrel.core.exchange.ExchangeMessage.Content;
import io.kestrel.core.runtime.TimingPolicy;
import io.kestrel.core.runtime.Topic;
import io.kestrel.protocol.crypto.PublicKey;
import org.jspecify.annotations.Nullable;

/**
 * A relay's subscription to an absent region's chain at a voter of the coordinator. A returning
 * region's links recover seconds apart, and the coordinator orders its backlog as soon as its own
 * link has. This route then brings each batch ahead of the cut that covers it.
 */
final class ReturnRoute {
  private static final TimingPolicy POLICY = TimingPolicy.DEFAULT;

  private final ExchangeContext context;
  private final ChainRoles roles;
  private final ChainSubscriptions subscriptions;
  private @Nullable PublicKey source;
  private long endNanos = Long.MIN_VALUE;
  private long renewalNanos;
  private long reportedHeight;

  ReturnRoute(ExchangeContext context, ChainRoles roles, ChainSubscriptions subscriptions) {
    this.context = context;
    this.roles = roles;
    this.subscriptions = subscriptions;
  }

  /** Returns whether cuts may be waiting for the chain's backlog, so that it must be spread. */
  boolean isBacklogAwaited(Chain chain) {
    return source != null
        || (chain.isReturning(context.environment().scheduler().getMonotonicNanos())
            && findLiveCoordinator(chain) != null);
  }

  /** Starts or renews the subscription, or lets its lease end. */
  void updateRoute(Chain chain, int rank) {
    long nowNanos = context.environment().scheduler().getMonotonicNanos();
    Chain coordinator = rank == 0 && !roles.isOwnChain() ? findLiveCoordinator(chain) : null;
    if (coordinator != null
        && !context.roundTrips().wasRecentlyCongested(chain.getClusterId())
        && nowNanos - chain.getLastLink().getArrivalNanos() > POLICY.leaseNanos()) {
      endNanos = nowNanos + POLICY.getShortPenaltyNanos();
    } else if (context.timing().isRecent(chain.getTip().header())
        && subscriptions.isSenderDelivering()) {
      endNanos = Long.MIN_VALUE;
    }
    source =
        coordinator != null
                && nowNanos < endNanos
                && coordinator.getClusterId() != context.chains().getOwnClusterId()
            ? roles.selectSender(coordinator.getClusterId(), 0)
            : null;
    if (source != null
        && subscriptions.hasSpareCapacity(source)
        && (nowNanos >= renewalNanos
            || chain.getHeight() >= reportedHeight + Lease.MIN_WINDOW_BATCH_COUNT / 2)) {
      renewalNanos = nowNanos + POLICY.getRenewalNanos();
      reportedHeight = chain.getHeight();
      ExchangeMessage message =
          new ExchangeMessage.Subscribe(
              chain.getClusterId(),
              Content.BATCHES,
              reportedHeight,
              true,
              0,
              nowNanos,
              /* hasSpareCapacity= */ false);
      context.environment().network().send(source, Topic.EXCHANGE, message.toBytes());
    }
  }

  /** Returns the coordinator's chain if it is current, and is not {@code chain}. */
  private @Nullable Chain findLiveCoordinator(Chain chain) {
    ChainStore chains = context.chains();
    Chain own = chains.findOwnChain();
    Chain coordinator =
        own == null
            ? null
            : chains.findChain(own.getTip().header().merge().acceptedCut().clusterId());
    return coordinator != null
            && !coordinator.equals(chain)
            && context.timing().isRecent(coordinator.getTip().header())
        ? coordinator
        : null;
  }
}
