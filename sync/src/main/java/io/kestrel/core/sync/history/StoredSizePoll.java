package io.kestrel.core.sync.history;

import io.kestrel.core.sync.message.SyncRequest;
import io.kestrel.core.sync.message.SyncResponse;
import io.kestrel.core.sync.request.SyncClient;
import io.kestrel.ledger.Ledger;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.Voter;
import io.kestrel.protocol.runtime.Scheduler;

/**
 * Finds out which clusters store the first entries of the ledger, without a gap. Used on the
 * execution stage.
 */
public final class StoredSizePoll {

  private final PublicKey identityKey;
  private final Ledger ledger;
  private final StoredHistory storedHistory;
  private final Confirmations confirmations;
  private final long ledgerSize;

  public StoredSizePoll(
      long ledgerSize,
      PublicKey identityKey,
      Ledger ledger,
      StoredHistory storedHistory,
      SyncClient client,
      Scheduler scheduler) {

    this.identityKey = identityKey;
    this.ledger = ledger;
    this.storedHistory = storedHistory;
    this.confirmations = new Confirmations(client, scheduler);
    this.ledgerSize = ledgerSize;
  }

  /** Returns whether f + 1 voters of the cluster have just confirmed, and asks the others again. */
  public boolean pollCluster(int clusterId) {
    Configuration configuration = ledger.getConfiguration(clusterId);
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
