package io.kestrel.server.transport;

import io.kestrel.core.runtime.MemoryBudget;
import io.kestrel.core.runtime.Network;

/**
 * The bounds of the transport, for each traffic class. Timeouts count ticks of the event loop, so a
 * replica that was itself paused does not mistake its peers for dead.
 *
 * @param keepaliveTicks how long a connection may send nothing before it sends an empty frame
 * @param readTimeoutTicks how long a connection may receive nothing before it is closed
 * @param idleTimeoutTicks how long a link may carry no message before it is closed
 * @param maxQueuedBytes the size of one peer's send queue; further messages are dropped
 * @param maxUnknownPeerCount how many peers without a known address may be connected
 * @param maxUnknownPeerMessageBytes the largest message that such a peer may send
 * @param maxRecordsPerKey after how many datagrams a session is replaced
 */
record TransportLimits(
    long tickMillis,
    int keepaliveTicks,
    int readTimeoutTicks,
    int idleTimeoutTicks,
    int maxQueuedBytes,
    int maxUnknownPeerCount,
    int maxUnknownPeerMessageBytes,
    long maxRecordsPerKey) {
  /** Half of what one AES-GCM key may encrypt in records of a datagram's size (RFC 8446, 5.5). */
  private static final long MAX_RECORDS_PER_KEY = 1L << 27;

  /**
   * The send queue of a peer that is not a member: the pages of proofs that may be pending, and
   * one.
   */
  static final int MAX_UNKNOWN_PEER_QUEUED_BYTES = 5 * Network.MAX_UNKNOWN_PEER_MESSAGE_BYTES;

  static final TransportLimits DEFAULT =
      new TransportLimits(
          500,
          3,
          12,
          240,
          Network.MAX_MESSAGE_BYTES
              + new MemoryBudget(Runtime.getRuntime().maxMemory())
                  .scaleLimit(3 * Network.MAX_MESSAGE_BYTES),
          16,
          Network.MAX_UNKNOWN_PEER_MESSAGE_BYTES);

  TransportLimits(
      long tickMillis,
      int keepaliveTicks,
      int readTimeoutTicks,
      int idleTimeoutTicks,
      int maxQueuedBytes,
      int maxUnknownPeerCount,
      int maxUnknownPeerMessageBytes) {
    this(
        tickMillis,
        keepaliveTicks,
        readTimeoutTicks,
        idleTimeoutTicks,
        maxQueuedBytes,
        maxUnknownPeerCount,
        maxUnknownPeerMessageBytes,
        MAX_RECORDS_PER_KEY);
  }

  /** Returns the memory that the send queues of all peers may retain from one tick to the next. */
  long getMaxTotalQueuedBytes() {
    return 3L * maxQueuedBytes;
  }
}
