package io.kestrel.core.sync.trust;

import io.kestrel.core.runtime.Topic;
import io.kestrel.core.sync.message.SyncRequest;
import io.kestrel.core.sync.request.KnownPeers;
import io.kestrel.core.sync.request.SyncClient;
import io.kestrel.ledger.ClusterState;
import io.kestrel.ledger.ClusterStatus;
import io.kestrel.ledger.Ledger;
import io.kestrel.ledger.MemberState;
import io.kestrel.protocol.crypto.PublicKey;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * Connects to the unresponsive members of pending regions, which may know no address of a current
 * voter. Their {@code SnapshotLocator} requests configuration proofs from any connected peer. Used
 * on the execution stage.
 */
public final class PendingRegionConnector {
  private static final int INTERVAL_TICK_COUNT = 25;
  private static final long REQUEST_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final Ledger ledger;
  private final KnownPeers directory;
  private final SyncClient client;
  private long tickCount;

  public PendingRegionConnector(Ledger ledger, KnownPeers directory, SyncClient client) {
    this.ledger = ledger;
    this.directory = directory;
    this.client = client;
  }

  public void onTick() {
    if (++tickCount % INTERVAL_TICK_COUNT != 0) {
      return;
    }
    for (ClusterState cluster : ledger.getClusters()) {
      if (cluster.getStatus() == ClusterStatus.PENDING) {
        cluster.getMembers().stream()
            .map(MemberState::getIdentityKey)
            .filter(member -> !directory.isResponsive(member))
            .forEach(member -> openConnection(member, cluster.getClusterId()));
      }
    }
  }

  /**
   * Sends a request that unknown peers may send, and ignores its response. Unlike {@code
   * connectToSeed}, this accepts only {@code member}'s identity key at the address.
   */
  private void openConnection(PublicKey member, int clusterId) {
    client.sendRequest(
        member,
        Topic.SYNC,
        new SyncRequest.GetProofs(clusterId, 0),
        REQUEST_TIMEOUT_NANOS,
        Function.identity(),
        _ -> {});
  }
}
