package io.kestrel.paymentfiles;

/** What a recorded transfer is to the instruction that shares a key with it. */
public enum Match {
  OTHER_PAYMENT,
  /** The same payment, from a file with the same rows. */
  SAME_FILE,
  /** The same payment as far as the ledger shows, from a file with other rows or fractions. */
  OTHER_FILE,
  /** The same transfer from no known file, and the instruction has no details. */
  UNTAGGED,
  /** The same transfer, but only one side has details, so it may be another payment. */
  UNVERIFIED,
  /** The same transfer, with details that may or may not be those of the instruction. */
  UNDECIDED
}
