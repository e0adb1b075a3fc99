/**
 * Unordered messages over a lossy path: fragments, parity, retransmission and congestion control.
 * The package has no socket, thread or clock of its own, so the simulator runs it too.
 */
@NullMarked
package io.kestrel.server.datagram;

import org.jspecify.annotations.NullMarked;
