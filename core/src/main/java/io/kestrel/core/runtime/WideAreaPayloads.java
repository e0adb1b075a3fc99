package io.kestrel.core.runtime;

/** How batches cross to this replica's region. journal/wide-area-payloads.md compares the ways. */
public enum WideAreaPayloads {
  /** One copy, and a repair if it is late. The default: it costs the least bandwidth and CPU. */
  ONE_COPY,

  /**
   * f + 1 copies. A sender or receiver that crashes or withholds then costs no round trip. It is
   * off because it multiplies the bytes, between regions and inside them, by f + 1. Turn it on in a
   * region with bandwidth and cores to spare whose latency must not rise during a relay's failure;
   * see journal/wide-area-payloads.md.
   */
  REDUNDANT_COPIES
}
