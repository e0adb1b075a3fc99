package io.kestrel.core.archive;

import io.kestrel.core.sync.history.Confirmations;
import io.kestrel.core.sync.message.SyncRequest;
import io.kestrel.ledger.Ledger;

/**
 * Asks the other active regions whether they hold a prefix. A region's record may be a whole
 * retention old, and its store lost since. Used on the execution stage.
 */
final class OtherRegionsPoll {
  private final ArchiveContext context;
  private final Confirmations confirmations;
  private long polledSize;

  OtherRegionsPoll(ArchiveContext context) {
    this.context = context;
    confirmations = new Confirmations(context.client(), context.environment().scheduler());
  }

  /**
   * Returns whether f + 1 voters of each have just confirmed {@code ledgerSize}, and asks again.
   */
  boolean pollPrefix(long ledgerSize) {
    if (ledgerSize > polledSize) {
      polledSize = ledgerSize;
      confirmations.clear();
    }
    Ledger ledger = context.signer().ledger();
    boolean areAllConfirmed = true;
    for (int clusterId : ledger.getTopology().clusterIds()) {
      areAllConfirmed &=
          clusterId == context.signer().clusterId()
              || confirmations.pollVoters(
                  ledger.getConfiguration(clusterId),
                  context.signer().identityKey(),
                  new SyncRequest.ConfirmStored(ledgerSize));
    }
    return areAllConfirmed;
  }
}
