package io.kestrel.core.api.call;

import io.kestrel.core.stage.Refusal;
import io.kestrel.core.stage.RefusalCode;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.Failure;

/** Builds the failures that several kinds of call share. */
public final class Failures {
  private Failures() {}

  public static Failure create(ErrorCode code, String message) {
    return Failure.newBuilder().setCode(code).setMessage(message).build();
  }

  public static Failure convertRefusal(Refusal refusal) {
    ErrorCode code =
        switch (refusal.code()) {
          case INVALID_RETURN -> ErrorCode.MALFORMED;
          case NO_QUORUM -> ErrorCode.NO_QUORUM;
          case NOT_ORDERED -> ErrorCode.NOT_ORDERED;
          case NOT_READY -> ErrorCode.CATCHING_UP;
          case OVERLOADED -> ErrorCode.OVERLOADED;
          case QUOTA_EXCEEDED -> ErrorCode.QUOTA_EXCEEDED;
          case UNKNOWN_BANK -> ErrorCode.UNKNOWN_BANK;
          case BANK_SUSPENDED -> ErrorCode.BANK_SUSPENDED;
          case WRONG_REGION -> ErrorCode.WRONG_REGION;
          case UNKNOWN_KEY -> ErrorCode.UNKNOWN_KEY;
          case KEY_REVOKED -> ErrorCode.KEY_REVOKED;
          case INVALID_SIGNATURE -> ErrorCode.INVALID_SIGNATURE;
          // Clients before 0.4.0 retry a code that they do not know.
          case OUTDATED_REQUEST -> ErrorCode.PERMISSION_DENIED;
          case NOT_MIGRATED -> ErrorCode.NOT_MIGRATED;
          case EXPIRED -> ErrorCode.EXPIRED;
          case EXPIRY_TOO_DISTANT -> ErrorCode.EXPIRY_TOO_DISTANT;
        };
    return create(code, refusal.detail()).toBuilder()
        .setBankMigrated(refusal.code() == RefusalCode.OUTDATED_REQUEST)
        .build();
  }

  public static Failure createUnindexed(long indexedSize, long position) {
    return create(
        ErrorCode.SIZE_TOO_OLD,
        "this replica is still building its balance index: indexedSize=%d, expected beyond position=%d; use another replica, or repeat the call later"
            .formatted(indexedSize, position));
  }

  public static Failure createMissingConsistencyProof(long oldSize, boolean isArchived) {
    return create(
            ErrorCode.CATCHING_UP,
            "this replica lacks the entries that prove its ledger to extend the client's of size=%d; use another replica"
                .formatted(oldSize))
        .toBuilder()
        .setUnprovableSize(isArchived ? oldSize : 0)
        .build();
  }

  public static Failure createMissingHistory(long position) {
    return create(
        ErrorCode.CATCHING_UP,
        "this replica is still fetching the history at position=%d, or no archive serves it; use another replica"
            .formatted(position));
  }
}
