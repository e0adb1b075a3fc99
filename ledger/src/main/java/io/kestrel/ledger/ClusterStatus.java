package io.kestrel.ledger;

/** The stage of a cluster's life cycle. Snapshots store the ordinal. */
public enum ClusterStatus {
  /** Its members are syncing. It has no configuration and is not in the topology. */
  PENDING,
  ACTIVE,
  /** It leaves the topology at the end of the current cut. */
  RETIRING,
  RETIRED,
  /** Dropped while pending. */
  CANCELLED
}
