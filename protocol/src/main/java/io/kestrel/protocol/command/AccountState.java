package io.kestrel.protocol.command;

import java.util.Locale;

/** Which movements an account allows. Ordinals and names are stored, and never change. */
public enum AccountState {
  OPEN,
  DEBITS_FROZEN,
  CREDITS_FROZEN,
  FROZEN,

  /** Final. The account's number is never reused. */
  CLOSED;

  public boolean allowsDebits() {
    return this == OPEN || this == CREDITS_FROZEN;
  }

  public boolean allowsCredits() {
    return this == OPEN || this == DEBITS_FROZEN;
  }

  /** Returns the lower-case name. */
  public String getName() {
    return name().toLowerCase(Locale.ROOT);
  }
}
