package io.kestrel.core.stage;

import io.kestrel.ledger.LedgerView;
import io.kestrel.protocol.genesis.Genesis;

/**
 * All that ordering knows of execution: the state after one cut or restore. It is immutable, and
 * may lag behind execution by any number of cuts. See journal/ordering-view.md.
 *
 * <p>Execution publishes a view only after the index has the keys of its cuts, so a look-up that
 * starts later finds them all. It may also find newer ones.
 */
public record OrderingView(
    LedgerView ledger, ExecutionPoint point, IndexCoverage coverage, HistoryStatus history) {
  /** Returns the view of a replica that has yet to restore its first state. */
  public static OrderingView createInitial(Genesis genesis, int clusterId, LedgerView ledger) {
    return new OrderingView(
        ledger,
        ExecutionPoint.createInitial(genesis.getNetworkId(), genesis.getConfigurations()),
        IndexCoverage.createUniform(clusterId, /* isComplete= */ false),
        HistoryStatus.UNKNOWN);
  }

  /** Returns whether the index holds every executed transfer ID of the bank. */
  public boolean isIndexComplete(int bankId) {
    return coverage.isComplete(ledger.findBank(bankId));
  }
}
