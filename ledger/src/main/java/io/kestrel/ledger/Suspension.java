package io.kestrel.ledger;

/** Why a bank may not submit. Snapshots store the ordinal. */
public enum Suspension {
  NONE,
  BY_OPERATORS,

  /** Until the operators have repeated the commands that a recovery voided. */
  BY_RECOVERY
}
