package io.kestrel.core.chain;

import io.kestrel.core.stage.CutResult;
import io.kestrel.core.stage.HistoryStatus;
import io.kestrel.core.stage.IndexCoverage;
import io.kestrel.core.stage.OrderingView;
import io.kestrel.ledger.LedgerView;
import io.kestrel.ledger.ReservationDeadlines;
import io.kestrel.protocol.batch.ChainHeights;
import io.kestrel.protocol.batch.CutId;

/**
 * The newest {@link OrderingView} that has reached the ordering stage, with the deadlines of its
 * open reservations. Both change only between that stage's tasks, so all reads of one task are of
 * one state.
 */
public final class ViewHolder {
  private final ReservationDeadlines deadlines = new ReservationDeadlines();
  private OrderingView view;
  private ChainHeights executedHeights = ChainHeights.EMPTY;

  public ViewHolder(OrderingView initialView) {
    view = initialView;
  }

  public void applyResult(CutResult result) {
    view = result.view();
    deadlines.applyDelta(result.reservations());
    executedHeights = ChainHeights.create(view.point().getHeights());
  }

  /** Takes a view that differs from the current one only in its coverage and history status. */
  public void refreshView(OrderingView refreshed) {
    view = refreshed;
  }

  public OrderingView getView() {
    return view;
  }

  public LedgerView getLedger() {
    return view.ledger();
  }

  public IndexCoverage getCoverage() {
    return view.coverage();
  }

  public HistoryStatus getHistory() {
    return view.history();
  }

  public CutId getExecutedCut() {
    return view.point().cut();
  }

  /** Returns the last cut of the previous network epoch. */
  public CutId getNetworkEpochStart() {
    return view.point().networkEpochStart();
  }

  /** Returns the height up to which the chain has executed, and the index has its keys. */
  public long getExecutedHeight(int clusterId) {
    return executedHeights.getHeight(clusterId);
  }

  /** Returns the network time. No command with an earlier expiry executes. */
  public long getNetworkTimeMillis() {
    return view.point().networkTimeMillis();
  }

  /** Returns by how much the chain's time is proved to be ahead of the network time. */
  public long getLeadMillis(int clusterId) {
    return view.point().clockLeads().getLeadMillis(clusterId);
  }

  /** Returns whether snapshots list the ended terms, which under rules version 1 a batch starts. */
  public boolean hasTermHistory() {
    return !view.point().termHistory().isEmpty() || getLedger().getRules().hasTermHistory();
  }

  /**
   * Returns the deadline of the reservation at {@code position}, or {@link
   * ReservationDeadlines#NOT_OPEN}. Only below the view's size does that mean that it has ended.
   */
  public long findDeadlineMillis(long position) {
    return deadlines.findDeadlineMillis(position);
  }
}
