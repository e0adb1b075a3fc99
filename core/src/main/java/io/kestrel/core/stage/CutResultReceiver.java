package io.kestrel.core.stage;

/** The ordering stage, as the consumer of execution's state. */
public interface CutResultReceiver {
  void onCutResult(CutResult result);

  /** Takes a view at the last result's cut, whose coverage or history status has changed. */
  void onViewRefreshed(OrderingView view);
}
