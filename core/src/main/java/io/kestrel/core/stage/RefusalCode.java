package io.kestrel.core.stage;

/** Why a replica did not accept a write. One replica's refusal proves nothing, since it may lie. */
public enum RefusalCode {
  /** The cluster has certified no batch recently. */
  NO_QUORUM,
  /** The cluster's batches are not reaching the global order. */
  NOT_ORDERED,
  /** This replica is not a voter, is catching up, or lacks IDs or entries that the check needs. */
  NOT_READY,
  OVERLOADED,
  /** The bank has too many transfers waiting at this replica. */
  QUOTA_EXCEEDED,
  UNKNOWN_BANK,
  BANK_SUSPENDED,
  WRONG_REGION,
  UNKNOWN_KEY,
  KEY_REVOKED,
  INVALID_SIGNATURE,
  /** A return misstates its original or the previous return, or the request has too many. */
  INVALID_RETURN,
  EXPIRED,
  EXPIRY_TOO_DISTANT,
  /** The request has version 1, and its bank has migrated. */
  OUTDATED_REQUEST,
  NOT_MIGRATED
}
