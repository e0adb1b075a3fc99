package io.kestrel.core.runtime;

/** How an overloaded replica expresses each bank's share. journal/admission.md compares them. */
public enum ShareMechanism {
  /** A limit on the cost of a bank's open requests. The default. */
  CREDITS,

  /**
   * A limit on the cost that a bank sends per second. A bank's throughput then does not depend on
   * the latency of its receipts. It is off because banks keep sending while the region stalls,
   * which lengthens the queues. Turn it on only to repeat the comparison.
   */
  RATES
}
