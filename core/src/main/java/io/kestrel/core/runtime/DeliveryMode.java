package io.kestrel.core.runtime;

/** What a message needs from the {@link Network}. A connection satisfies every mode. */
public enum DeliveryMode {
  /** In order with the other messages of this mode, on a connection. */
  ORDERED,

  /** In any order, and without waiting a round trip for a lost packet: datagrams with parity. */
  UNORDERED,

  /** The next message of its kind supersedes it: one datagram, which is never repeated. */
  BEST_EFFORT
}
