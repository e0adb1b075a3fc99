package io.kestrel.paymentfiles.iso20022;

/** Says why a transaction is not sent. The ledger records nothing of it. */
public final class RefusalException extends RuntimeException {
  private final TransactionStatus.State state;
  private final String reasonCode;

  /** {@code reasonCode} is of ExternalStatusReason1Code. */
  public RefusalException(String reasonCode, String detail) {
    this(TransactionStatus.State.REFUSED, reasonCode, detail);
  }

  public RefusalException(TransactionStatus.State state, String reasonCode, String detail) {
    super(detail, null, false, false);
    this.state = state;
    this.reasonCode = reasonCode;
  }

  public String getReasonCode() {
    return reasonCode;
  }

  public String getDetail() {
    return "not sent: " + getMessage();
  }

  public TransactionStatus toStatus() {
    return TransactionStatus.createUnrecorded(state, reasonCode, getDetail());
  }
}
