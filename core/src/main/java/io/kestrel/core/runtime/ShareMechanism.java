package io.kestrel.core.runtime;

/** How an overloaded replica expresses each bank's share. journal/admission.md compares them. */
public enum ShareMechanism {
  /** A limit on the cost of a bank's open requests. Every server uses it. */
  CREDITS,

  /**
   * A limit on the cost that a bank sends per second. A bank's throughput then does not depend on
   * the latency of its receipts. It is off, and has no setting, because banks keep sending while
   * the region slows down, which lengthens the slowest outcomes by half. The simulator turns it on
   * to repeat the comparison.
   */
  RATES
}
