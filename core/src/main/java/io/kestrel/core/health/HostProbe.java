package io.kestrel.core.health;

import io.kestrel.protocol.crypto.PublicKey;
import java.util.function.Function;
import java.util.function.LongSupplier;

/**
 * What only the operating system and the JVM can measure. Used on the replica thread.
 *
 * @param collectorPauseNanos returns the total time for which the collector stopped the process
 * @param packetCounter returns the packets to a peer since the previous call for that peer
 */
public record HostProbe(
    LongSupplier collectorPauseNanos, Function<PublicKey, PacketCounts> packetCounter) {
  static final HostProbe NONE = new HostProbe(() -> 0, _ -> PacketCounts.ZERO);

  /** The packets that were sent on a connection, and those that had to be sent again. */
  public record PacketCounts(long sentCount, long retransmittedCount) {
    public static final PacketCounts ZERO = new PacketCounts(0, 0);
  }
}
