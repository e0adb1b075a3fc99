package io.kestrel.client;

import java.util.Optional;

/**
 * The state of a group.
 *
 * @param receipt the group's own entry, if it settled or failed; its legs follow that position
 */
public record GroupStatus(State state, Optional<TransferReceipt> receipt) {
  /** Every state but {@code PENDING} is final about the money. */
  public enum State {
    /** It has no entry, and may still settle until its expiry. */
    PENDING,
    /** Every leg moved its amount. */
    SETTLED,
    /** No leg moved money. The receipt has the reason. */
    FAILED,
    /** It had no entry at its expiry. If it is submitted after that, it fails. */
    EXPIRED
  }
}
