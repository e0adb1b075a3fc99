package io.kestrel.core.runtime;

/** The protocol that a peer message belongs to. Its ordinal is part of the wire format. */
public enum Topic {
  AGREEMENT(false),
  REQUESTS(false),
  CONTROL_RECORDS(false),
  EXCHANGE(false),
  CHECKPOINTS(false),
  SYNC(false),
  /** Snapshot chunks and history, which must not queue in front of ordering. */
  BULK_SYNC(true),
  ATTESTATIONS(false),
  STATE_REPORTS(false),
  READINESS(false),
  /** The handshakes of datagram sessions, which the transport itself consumes. */
  TRANSPORT(false),
  COMPACT_PROPOSALS(false),
  BUNDLE_ATTESTATIONS(false),
  BUNDLE_PROOFS(false),
  HEALTH(false),
  READ_BARRIERS(false),
  CLOCK_READINGS(false),
  CLOCK_BOUNDS(false),
  ROTATION(false);

  private final boolean bulk;

  Topic(boolean bulk) {
    this.bulk = bulk;
  }

  /** Returns whether the topic travels on a connection of its own. */
  public boolean isBulk() {
    return bulk;
  }
}
