package io.kestrel.ledger;

/** A member's relation to the executed configuration. Snapshots store the ordinal. */
public enum MemberRole {
  /** Admitted and syncing, or listed by a configuration that is decided and not yet executed. */
  LEARNER,
  VOTER,
  /** No longer a voter, and served until it has erased its last epoch key. */
  RETIRING
}
