package io.kestrel.ledger;

import io.kestrel.protocol.entry.EntryOrigin;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.genesis.Rules;

/**
 * What the transfers of one request share.
 *
 * @param bankRow {@link RowTable#NO_ROW} if the bank does not exist
 * @param isLegacy whether the request has version 1
 * @param result {@link ResultCode#OK}, or why all of the transfers fail
 */
record RequestContext(
    Rules rules,
    EntryOrigin origin,
    long networkTimeMillis,
    int bankId,
    int bankRow,
    boolean isLegacy,
    ResultCode result) {
  /**
   * Returns the time against which deadlines are checked. The network time stops the batches of a
   * region that returns from an outage, and the batch's own time is the more recent otherwise.
   */
  long getTimeMillis() {
    return Math.max(origin.timestampMillis(), networkTimeMillis);
  }

  RequestContext withBank(int newBankId, int newBankRow) {
    return new RequestContext(
        rules, origin, networkTimeMillis, newBankId, newBankRow, isLegacy, result);
  }
}
