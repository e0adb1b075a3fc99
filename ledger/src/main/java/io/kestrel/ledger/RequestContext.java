package io.kestrel.ledger;

import io.kestrel.protocol.entry.EntryOrigin;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.genesis.Rules;

/**
 * What the transfers of one request share.
 *
 * @param latestTimeMillis the latest real time at which the batch may have been built
 * @param bankRow {@link RowTable#NO_ROW} if the bank does not exist
 * @param isLegacy whether the request has version 1
 * @param result {@link ResultCode#OK}, or why all of the transfers fail
 */
record RequestContext(
    Rules rules,
    EntryOrigin origin,
    long networkTimeMillis,
    long latestTimeMillis,
    int bankId,
    int bankRow,
    boolean isLegacy,
    ResultCode result) {
  long getTimeMillis() {
    return Ledger.estimateTimeMillis(origin.timestampMillis(), networkTimeMillis);
  }

  /** After an outage of ordering, only {@link #latestTimeMillis} shows that time has passed. */
  boolean isAfterDeadline(long deadlineMillis) {
    return Math.max(getTimeMillis(), latestTimeMillis) > deadlineMillis;
  }

  RequestContext withBank(int newBankId, int newBankRow) {
    return new RequestContext(
        rules,
        origin,
        networkTimeMillis,
        latestTimeMillis,
        newBankId,
        newBankRow,
        isLegacy,
        result);
  }
}
