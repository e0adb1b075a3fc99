package io.kestrel.support;

/** A mistake in a user's file or argument. The message names the parameter and is shown as is. */
public final class InputException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public InputException(String message) {
    super(message);
  }

  /** Reports a constructor's or a parser's rejection of a value that the user gave. */
  public InputException(IllegalArgumentException cause) {
    super(cause.getMessage(), cause);
  }

  public InputException(String message, Throwable cause) {
    super(message, cause);
  }
}
