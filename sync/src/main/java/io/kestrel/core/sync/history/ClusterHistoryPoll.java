package io.kestrel.core.sync.history;

import io.kestrel.core.sync.message.SyncRequest;
import io.kestrel.ledger.Ledger;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.Voter;

/**
 * Finds out whether f + 1 voters of this replica's cluster store the history up to its latest
 * epoch. It asks them only while a client needs the answer, so the first answer is no. Used on the
 * execution stage.
 */
public final class ClusterHistoryPoll {
  private final int clusterId;
  private final PublicKey identityKey;
  private final Ledger ledger;
  private final StoredHistory storedHistory;
  private final Confirmations confirmations;
  private long polledEpoch;

  public ClusterHistoryPoll(
      int clusterId,
      PublicKey identityKey,
      Ledger ledger,
      StoredHistory storedHistory,
      Confirmations confirmations) {
    this.clusterId = clusterId;
    this.identityKey = identityKey;
    this.ledger = ledger;
    this.storedHistory = storedHistory;
    this.confirmations = confirmations;
  }

  /** Also requires this replica's own read-backs for the removal of {@code memberName}. */
  public boolean confirmHistory(String memberName) {
    Configuration configuration = ledger.getConfiguration(clusterId);
    if (configuration.epoch() != polledEpoch) {
      polledEpoch = configuration.epoch();
      confirmations.clear();
    }
    int confirmedCount = 0;
    for (Voter voter : configuration.voters()) {
      PublicKey key = voter.getIdentityKey();
      if (key.equals(identityKey)) {
        confirmedCount += storedHistory.confirmDepartures() ? 1 : 0;
      } else {
        confirmations.renewConfirmation(
            key, new SyncRequest.ConfirmEpochStored(polledEpoch), () -> {});
        confirmedCount += confirmations.hasConfirmed(key) ? 1 : 0;
      }
    }
    return confirmedCount >= configuration.getWeakQuorumSize()
        && !storedHistory.listAwaitedMembers().contains(memberName);
  }
}
