package io.kestrel.paymentfiles.iso20022;

/** Says why a transaction is not sent. The ledger records nothing of it. */
public final class RefusalException extends RuntimeException {
  private final String reasonCode;

  /** {@code reasonCode} is of ExternalStatusReason1Code. */
  public RefusalException(String reasonCode, String detail) {
    super(detail, null, false, false);
    this.reasonCode = reasonCode;
  }

  public String getReasonCode() {
    return reasonCode;
  }

  public String getDetail() {
    return "not sent: " + getMessage();
  }
}
