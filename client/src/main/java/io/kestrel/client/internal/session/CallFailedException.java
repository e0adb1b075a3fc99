package io.kestrel.client.internal.session;

import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.Failure;

/** Ends a call with a failure. Thrown while a reply is handled, it blames no replica. */
public final class CallFailedException extends RuntimeException {
  private final Failure failure;

  public CallFailedException(Failure failure) {
    super(Failures.describe(failure), null, false, false);
    this.failure = failure;
  }

  public CallFailedException(ErrorCode code, String message) {
    this(Failures.create(code, message));
  }

  public Failure getFailure() {
    return failure;
  }
}
