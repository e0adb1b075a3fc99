package io.kestrel.testkit.simulator;

import io.kestrel.core.pool.IndexCoverage;
import io.kestrel.core.replica.Replica;
import io.kestrel.core.store.TransferIdIndex;
import io.kestrel.ledger.Bank;
import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.entry.TransferEntry;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * P4 before any ID is repeated: a replica that checks a bank's duplicates finds each of that bank's
 * IDs in the canonical ledger, up to its own size.
 */
final class IndexChecker {
  private IndexChecker() {}

  static void checkIndex(String name, Replica replica, int clusterId, List<Entry> canonical) {
    IndexCoverage coverage = replica.getStateSync().getIndexCoverage();
    if (!coverage.isOwnClusterComplete()) {
      return;
    }
    long size = Math.min(canonical.size(), replica.getLedger().getSize());
    for (int position = 0; position < size; position++) {
      if (canonical.get(position) instanceof TransferEntry entry
          && isHome(replica.getLedger().findBank(entry.bankId()), clusterId)
          && coverage.isComplete(entry.bankId())) {
        long[] actual =
            replica
                .getStateSync()
                .getIdIndex()
                .findPositions(entry.transfer().listKeys(entry.bankId()));
        SimulationFailure.check(
            Arrays.stream(actual).noneMatch(found -> found == TransferIdIndex.ABSENT),
            "P4",
            "%s claims a complete index, but lacks the ID of position=%d",
            name,
            position);
      }
    }
  }

  private static boolean isHome(@Nullable Bank bank, int clusterId) {
    return bank != null && bank.homeClusterId() == clusterId;
  }
}
