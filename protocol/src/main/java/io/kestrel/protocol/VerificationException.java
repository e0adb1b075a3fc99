package io.kestrel.protocol;

/** An invalid signature, certificate or proof. The message gives the reason. */
public class VerificationException extends RuntimeException {
  public VerificationException(String message) {
    super(message);
  }
}
