package io.kestrel.ledger;

import java.util.Locale;

/** Why a voter or a spare leaves. Snapshots store the ordinal. */
public enum DepartureReason {
  UNREACHABLE,
  RETIREMENT,
  MAX_AGE,
  /** The operators removed or replaced the voter, or cancelled the spare's replacement. */
  OPERATOR_COMMAND,
  REVOKED,
  EXPIRED,
  STALLED,
  OPERATORS_CHANGED;

  public String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }
}
