package io.kestrel.protocol;

import org.jspecify.annotations.Nullable;

/** A defect in the program, which stops the replica. Remote input must never cause one. */
public final class InvariantViolation extends RuntimeException {
  public InvariantViolation(String message) {
    super(message);
  }

  public InvariantViolation(String message, Throwable cause) {
    super(message, cause);
  }

  /**
   * Throws unless {@code condition} holds. Unlike {@code assert}, it is always on. The arguments
   * are boxed on every call, so per-transfer code uses an {@code if} and the constructor.
   */
  @SuppressWarnings("AnnotateFormatMethod")
  public static void check(boolean condition, String format, @Nullable Object... arguments) {
    if (!condition) {
      throw new InvariantViolation(String.format(format, arguments));
    }
  }
}
