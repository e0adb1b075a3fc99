package io.kestrel.protocol.transfer;

import io.kestrel.protocol.codec.DecodeException;
import java.util.Locale;

/** The type of a transfer's {@link Action}. Ordinals and names are stored, and never change. */
public enum TransferKind {
  PAYMENT,
  CANCELLATION,
  MIGRATION,
  RESERVATION,
  COMMIT,
  REJECTION,
  EXPIRY,
  RETURN,
  GROUP,
  LEG;

  private static final TransferKind[] ALL = values();

  static TransferKind getByTag(int tag) {
    if (tag >= ALL.length) {
      throw new DecodeException(
          "transfer kind=%d, expected 0 to %d".formatted(tag, ALL.length - 1));
    }
    return ALL[tag];
  }

  /** Returns the lower-case name. */
  public String getName() {
    return name().toLowerCase(Locale.ROOT);
  }

  /**
   * Returns whether banks submit this kind. Execution creates the others, whose IDs are no keys.
   */
  public boolean isSubmitted() {
    return this != EXPIRY && this != LEG;
  }

  /** Returns whether a transfer of this kind must be the only one of its request. */
  public boolean requiresOwnRequest() {
    return this == MIGRATION || this == GROUP;
  }

  /** Returns false if the accounts and the amount are always 0, and the currency is XXX. */
  public boolean hasAccounts() {
    return this != CANCELLATION && this != MIGRATION && this != GROUP;
  }

  public boolean allowsAlternateId() {
    return this == PAYMENT || this == CANCELLATION || this == RESERVATION;
  }

  /** Returns whether the payee's bank submits this kind. */
  public boolean isSubmittedByPayee() {
    return this == COMMIT || this == REJECTION;
  }

  /** Returns whether this kind ends a reservation if it succeeds. */
  public boolean endsReservation() {
    return isSubmittedByPayee() || this == EXPIRY;
  }

  /** Returns whether the result depends on the network time, which the entry then records. */
  public boolean usesNetworkTime() {
    return this == RESERVATION || this == GROUP || endsReservation();
  }
}
