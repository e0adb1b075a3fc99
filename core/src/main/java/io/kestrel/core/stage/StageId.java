package io.kestrel.core.stage;

import java.util.Locale;

/** The single-threaded state machines of a replica, which share no mutable state. */
public enum StageId {
  /** Agreement, the chains, the exchange, the commit rule and membership. It owns the sockets. */
  ORDERING,
  /** The ledger, its entries, IDs and snapshots, and state transfer. */
  EXECUTION,
  /** Clients' sessions, checkpoints, proofs and signed statements. */
  API;

  private final String label = name().toLowerCase(Locale.ROOT);

  public String getLabel() {
    return label;
  }
}
