package io.kestrel.command;

import io.kestrel.client.internal.session.Failures;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.Failure;

/** Classifies the API's error codes. */
public final class ErrorCodes {
  private ErrorCodes() {}

  /**
   * Returns whether repeating the call cannot help until its arguments or the bank's state change.
   */
  public static boolean isCallerError(ErrorCode code) {
    return code != ErrorCode.EXPIRED
        && code != ErrorCode.SIGNER_FAILED
        && Failures.isPermanent(Failure.newBuilder().setCode(code).build());
  }
}
