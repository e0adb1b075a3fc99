package io.kestrel.core.membership;

/** How much of the history a replica holds and has indexed. */
public interface HistoryStatus {
  long missingEntryCount();

  long unindexedEntryCount();

  boolean knowsAllIds();

  boolean historyComplete();
}
