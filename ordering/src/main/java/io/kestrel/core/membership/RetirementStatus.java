package io.kestrel.core.membership;

/**
 * How far a replica is from the release of its machine.
 *
 * @param detail for an operator: why it is refused, or what it waits for
 */
public record RetirementStatus(Phase phase, String detail) {
  /** Returns whether the replica needs no further request. */
  public boolean isRecorded() {
    return phase == Phase.RECORDED || phase == Phase.RELEASING || phase == Phase.RELEASED;
  }

  /** The steps of a retirement. */
  public enum Phase {
    /** The ledger would not record the request. */
    REFUSED,
    /** The replica's ledger does not list it, and may be old. */
    UNLISTED,
    /** The replica does not answer, or its ledger is not recent. */
    UNKNOWN,
    /** The ledger has no request for its replacement. */
    NOT_RECORDED,
    RECORDED,
    /** The machine may be switched off and wiped. The ledger has yet to record that. */
    RELEASING,
    RELEASED
  }
}
