package io.kestrel.core.sync.history;

import io.kestrel.core.sync.message.SyncRequest;
import io.kestrel.core.sync.message.SyncResponse;
import io.kestrel.core.sync.request.SyncClient;
import io.kestrel.ledger.Ledger;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.Voter;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.List;

/**
 * Finds out whether f + 1 voters of one of the clusters that a retirement leaves store the history
 * up to the poll's start. Used on the execution stage.
 */
public final class RetirementPoll {
  private final List<Integer> retiredIds;
  private final PublicKey identityKey;
  private final Ledger ledger;
  private final StoredHistory storedHistory;
  private final Confirmations confirmations;
  private final long ledgerSize;

  public RetirementPoll(
      List<Integer> retiredIds,
      PublicKey identityKey,
      Ledger ledger,
      StoredHistory storedHistory,
      SyncClient client,
      Scheduler scheduler) {
    this.retiredIds = retiredIds;
    this.identityKey = identityKey;
    this.ledger = ledger;
    this.storedHistory = storedHistory;
    this.confirmations = new Confirmations(client, scheduler);
    this.ledgerSize = ledger.getSize();
  }

  /** Returns the answer so far, and asks the voters again. */
  public boolean confirmHistory() {
    return ledger.getTopology().clusterIds().stream()
        .filter(clusterId -> !retiredIds.contains(clusterId))
        .anyMatch(clusterId -> pollCluster(ledger.getConfiguration(clusterId)));
  }

  private boolean pollCluster(Configuration configuration) {
    int confirmedCount = 0;
    for (Voter voter : configuration.voters()) {
      PublicKey key = voter.getIdentityKey();
      if (key.equals(identityKey)) {
        confirmedCount +=
            storedHistory.confirmSize(key, ledgerSize) instanceof SyncResponse.Stored ? 1 : 0;
      } else if (confirmations.hasConfirmed(key)) {
        confirmedCount++;
      } else {
        confirmations.renewConfirmation(key, new SyncRequest.ConfirmStored(ledgerSize), () -> {});
      }
    }
    return confirmedCount >= configuration.getWeakQuorumSize();
  }
}
