package io.kestrel.client;

import io.kestrel.protocol.api.ErrorCode;

/** How one submission of a transfer ended (docs/outcomes.md). */
public sealed interface Outcome {
  /**
   * The transfer is recorded, by this submission or an earlier one. Money moved only if the
   * receipt's result is OK; any other result is just as final.
   */
  record Saved(TransferReceipt receipt) implements Outcome {}

  /** A key belongs to another payment, which the receipt shows. This submission moved no money. */
  record Conflict(TransferReceipt receipt) implements Outcome {}

  /**
   * This submission will never be recorded, and neither will any earlier one of the ID by this
   * connection, or by one that shares its state file. Another client's may be, so call {@link
   * BankClient#cancelTransfer(PaymentKeys)} before paying in another way.
   */
  record Refused(ErrorCode code, String detail) implements Outcome {}

  /** The transfer may be recorded, now or later. Submit it again with the same ID. */
  record Unknown(String detail) implements Outcome {}
}
