package io.kestrel.client.pkcs11;

/** A token did not provide a key or a signature. The message never contains a PIN. */
public final class HsmException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final boolean isConfigurationError;

  private HsmException(Pkcs11Uri uri, String detail, boolean isConfigurationError) {
    super(uri + ": " + detail);
    this.isConfigurationError = isConfigurationError;
  }

  static HsmException createConfigurationError(Pkcs11Uri uri, String detail) {
    return new HsmException(uri, detail, true);
  }

  static HsmException createTokenError(Pkcs11Uri uri, String detail) {
    return new HsmException(uri, detail, false);
  }

  /** Returns whether the URI or the PIN must change before a retry can succeed. */
  public boolean isConfigurationError() {
    return isConfigurationError;
  }
}
