package io.kestrel.core.api.call;

import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.Failure;

/** Ends one call with a failure. Expected, so it has no stack trace. */
public final class CallException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final Failure failure;

  public CallException(Failure failure) {
    super(failure.getMessage(), null, false, false);
    this.failure = failure;
  }

  public CallException(ErrorCode code, String message) {
    this(Failures.create(code, message));
  }

  public Failure getFailure() {
    return failure;
  }
}
