package io.kestrel.client;

import io.kestrel.client.internal.session.Failures;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.Failure;
import io.kestrel.protocol.entry.ResultCode;

/** The cause with which a call's future fails. Transfers end with an {@link Outcome} instead. */
public final class KestrelException extends RuntimeException {
  private final Failure failure;

  public KestrelException(Failure failure) {
    super(Failures.describe(failure));
    this.failure = failure;
  }

  /** Returns a rejection of a command that the client has determined itself. */
  public static KestrelException createRejection(ResultCode result, String detail) {
    return new KestrelException(
        Failures.create(ErrorCode.COMMAND_REJECTED, result.getName() + ": " + detail).toBuilder()
            .setResultCode(result.getNumber())
            .build());
  }

  Failure getFailure() {
    return failure;
  }

  /** Returns the same failure, with {@code line} after its message. */
  public KestrelException appendLine(String line) {
    return new KestrelException(
        failure.toBuilder().setMessage(failure.getMessage() + "\n" + line).build());
  }

  /**
   * Returns whether the voters rejected a command that can never execute afterwards. After any
   * other failure, a replica that has received its signatures can have it ordered until its expiry.
   */
  public boolean isFinalRejection() {
    return isRejectedWith(ResultCode.SEQUENCE_USED)
        || isRejectedWith(ResultCode.COMMAND_EXPIRED)
        || isRejectedWith(ResultCode.COMMAND_WITHDRAWN);
  }

  public ErrorCode getCode() {
    return failure.getCode();
  }

  /** Returns whether the replicas rejected a command, and gave {@code result} as the reason. */
  public boolean isRejectedWith(ResultCode result) {
    // An absent result code reads as the number of OK.
    return result != ResultCode.OK
        && getCode() == ErrorCode.COMMAND_REJECTED
        && failure.getResultCode() == result.getNumber();
  }
}
