package io.kestrel.client;

import io.kestrel.client.session.Failures;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.Failure;
import io.kestrel.protocol.entry.ResultCode;

/** The cause with which a call's future fails. Transfers end with an {@link Outcome} instead. */
public final class KestrelException extends RuntimeException {
  private final Failure failure;

  KestrelException(Failure failure) {
    super(Failures.describe(failure));
    this.failure = failure;
  }

  public ErrorCode getCode() {
    return failure.getCode();
  }

  /** Returns whether the replicas rejected a command, and gave {@code result} as the reason. */
  public boolean isRejectedWith(ResultCode result) {
    // A refusal that is not final has no result code, which reads as the number of OK.
    return result != ResultCode.OK
        && getCode() == ErrorCode.COMMAND_REJECTED
        && failure.getResultCode() == result.getNumber();
  }
}
