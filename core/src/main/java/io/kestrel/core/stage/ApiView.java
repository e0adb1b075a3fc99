package io.kestrel.core.stage;

import io.kestrel.ledger.LedgerView;
import io.kestrel.protocol.batch.BatchHeader;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.membership.Configuration;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What the API knows of the state after one cut without a query. Immutable.
 *
 * @param directoryRevision the ledger's size after the directory's last change, or 0
 */
public record ApiView(
    LedgerView ledger, ExecutionPoint point, Set<PublicKey> auditors, long directoryRevision) {
  /** Returns the last executed header of a cluster of the topology, otherwise null. */
  public @Nullable BatchHeader findExecutedHeader(int clusterId) {
    for (ExecutionPoint.ChainPoint chain : point.chains()) {
      if (chain.header().clusterId() == clusterId) {
        return chain.header();
      }
    }
    return null;
  }

  /**
   * Returns the executed configuration; null before the cluster is added and once it is retired.
   */
  public @Nullable Configuration findConfiguration(int clusterId) {
    return ledger.getTopology().clusterIds().contains(clusterId)
        ? ledger.getConfiguration(clusterId)
        : null;
  }
}
