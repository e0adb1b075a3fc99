package io.kestrel.core.sync.trust;

import io.kestrel.ledger.ClusterState;
import io.kestrel.ledger.ClusterStatus;
import io.kestrel.ledger.Ledger;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.runtime.Diagnostics;

/**
 * Reports that this replica's region was added under another cluster ID than its own, which keeps
 * the region pending. Used on the execution stage.
 */
public final class ClusterIdMonitor {
  private final int ownClusterId;
  private final PublicKey identityKey;
  private final Ledger ledger;
  private final Diagnostics diagnostics;
  private int reportedClusterId;

  public ClusterIdMonitor(
      int ownClusterId, PublicKey identityKey, Ledger ledger, Diagnostics diagnostics) {
    this.ownClusterId = ownClusterId;
    this.identityKey = identityKey;
    this.ledger = ledger;
    this.diagnostics = diagnostics;
    reportedClusterId = ownClusterId;
  }

  public void onTick() {
    for (ClusterState cluster : ledger.getClusters()) {
      int clusterId = cluster.getClusterId();
      if (cluster.getStatus() == ClusterStatus.PENDING
          && clusterId != ownClusterId
          && clusterId != reportedClusterId
          && cluster.findMember(identityKey) != null) {
        reportedClusterId = clusterId;
        diagnostics.recordEvent(
            "cluster_id_mismatch",
            "cluster_id=%d, but the ledger lists this replica under cluster_id=%d; cancel the"
                + " addition of region=%s, and repeat it with the ID of its replicas",
            ownClusterId,
            clusterId,
            cluster.getName());
      }
    }
  }
}
