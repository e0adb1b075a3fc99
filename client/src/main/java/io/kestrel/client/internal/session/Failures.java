package io.kestrel.client.internal.session;

import static java.util.Objects.requireNonNull;

import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.Failure;
import java.util.EnumSet;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.regex.Pattern;

/** Creates and classifies the failures of calls. */
public final class Failures {
  public static final Failure CLOSED =
      create(ErrorCode.CONNECTION_CLOSED, "the connection is closed");

  private static final int MAX_MESSAGE_LENGTH = 500;
  private static final Pattern CONTROL_CHARACTER = Pattern.compile("[\\p{C}\\p{Zl}\\p{Zp}]");

  private static final Set<ErrorCode> PERMANENT_CODES =
      EnumSet.range(ErrorCode.MALFORMED, ErrorCode.NOT_MIGRATED);

  private Failures() {}

  public static Failure create(ErrorCode code, String message) {
    return Failure.newBuilder().setCode(code).setMessage(message).build();
  }

  /**
   * Returns the failure of a future of {@link FailoverCall} or {@link VoterPoll}, or of a dependent
   * stage.
   */
  public static Failure fromThrowable(Throwable throwable) {
    Throwable cause = throwable instanceof CompletionException ? throwable.getCause() : throwable;
    return ((CallFailedException) requireNonNull(cause)).getFailure();
  }

  /** Returns whether a correct replica that reports {@code failure} would report it again. */
  public static boolean isPermanent(Failure failure) {
    return (PERMANENT_CODES.contains(failure.getCode()) && !failure.getBankMoved())
        || failure.getCode() == ErrorCode.SIGNER_FAILED
        || failure.getCode() == ErrorCode.ROLLED_BACK;
  }

  /** Returns whether {@code failure} reports a full queue or an exhausted quota. */
  public static boolean isOverload(Failure failure) {
    return failure.getCode() == ErrorCode.OVERLOADED
        || failure.getCode() == ErrorCode.QUOTA_EXCEEDED;
  }

  /** Makes a replica's failure safe to log: a known code, bounded length, no control characters. */
  static Failure sanitize(Failure failure) {
    return failure.toBuilder()
        .setCode(
            failure.getCode() == ErrorCode.UNRECOGNIZED
                ? ErrorCode.ERROR_CODE_UNSPECIFIED
                : failure.getCode())
        .setMessage(sanitizeText(failure.getMessage()))
        .build();
  }

  /** Bounds the length of a replica's {@code text}, and replaces its control characters. */
  public static String sanitizeText(String text) {
    return CONTROL_CHARACTER
        .matcher(text.substring(0, Math.min(text.length(), MAX_MESSAGE_LENGTH)))
        .replaceAll("?");
  }

  /** Returns the failure of a call whose state the store did not accept. */
  public static Failure createStateNotSaved(Throwable failure) {
    return create(
        ErrorCode.STATE_NOT_SAVED,
        "the client state could not be saved: " + describeCause(failure));
  }

  /** Describes the failure of a future, without the wrapper that a dependent stage adds. */
  public static String describeCause(Throwable failure) {
    return String.valueOf(failure instanceof CompletionException ? failure.getCause() : failure);
  }

  public static String describe(Failure failure) {
    return failure.getCode() + ": " + failure.getMessage();
  }
}
