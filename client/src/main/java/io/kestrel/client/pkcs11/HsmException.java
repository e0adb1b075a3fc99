package io.kestrel.client.pkcs11;

/** A token did not provide a key or a signature. The message never contains a PIN. */
public final class HsmException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final boolean isConfigurationError;
  private final boolean isMatchError;

  private HsmException(
      Pkcs11Uri uri, String detail, boolean isConfigurationError, boolean isMatchError) {
    super(uri + ": " + detail);
    this.isConfigurationError = isConfigurationError;
    this.isMatchError = isMatchError;
  }

  static HsmException createConfigurationError(Pkcs11Uri uri, String detail) {
    return new HsmException(uri, detail, true, false);
  }

  /** Returns the configuration error of a URI that matches no object, or several. */
  static HsmException createMatchError(Pkcs11Uri uri, String detail) {
    return new HsmException(uri, detail, true, true);
  }

  boolean isMatchError() {
    return isMatchError;
  }

  static HsmException createTokenError(Pkcs11Uri uri, String detail) {
    return new HsmException(uri, detail, false, false);
  }

  /** Returns whether the URI or the PIN must change before a retry can succeed. */
  public boolean isConfigurationError() {
    return isConfigurationError;
  }
}
