package io.kestrel.core.sync.history;

import io.kestrel.ledger.Ledger;
import io.kestrel.ledger.NetworkEpoch;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether a majority of the current acceptors stores all that earlier network epochs have
 * ordered. Until then, their bounds on losses apply too. It asks the acceptors only while a client
 * needs the answer, so the first answer is no. Used on the execution stage.
 */
public final class LossBoundRenewal {
  private final Ledger ledger;
  private final LongFunction<StoredSizePoll> pollFactory;
  private int polledNetworkEpoch;

  /** Null once {@link #polledNetworkEpoch} is renewed, as the genesis is. */
  private @Nullable StoredSizePoll poll;

  public LossBoundRenewal(Ledger ledger, LongFunction<StoredSizePoll> pollFactory) {
    this.ledger = ledger;
    this.pollFactory = pollFactory;
  }

  public boolean confirmRenewal() {
    NetworkEpoch current = ledger.getNetworkEpochs().getLast();
    if (current.topology().networkEpoch() != polledNetworkEpoch) {
      polledNetworkEpoch = current.topology().networkEpoch();
      poll = pollFactory.apply(current.startPosition() + 1);
    }
    if (poll != null && current.topology().hasMajority(poll::pollCluster)) {
      poll = null;
    }
    return poll == null;
  }
}
