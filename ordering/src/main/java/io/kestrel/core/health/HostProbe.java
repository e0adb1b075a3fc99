package io.kestrel.core.health;

import io.kestrel.protocol.crypto.PublicKey;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * What only the operating system, the JVM and the transport can measure. Used on the replica
 * thread.
 *
 * @param collectorPauseNanos returns the total time for which the collector stopped the process
 * @param lostNanos returns the total time in which the machine did not run the process
 * @param packetCounter returns the packets to a peer since the previous call for that peer
 * @param mismatchedPeers returns the peers that have another version of the peer protocol
 */
public record HostProbe(
    LongSupplier collectorPauseNanos,
    LongSupplier lostNanos,
    Function<PublicKey, PacketCounts> packetCounter,
    Supplier<Set<PublicKey>> mismatchedPeers) {
  static final HostProbe NONE = new HostProbe(() -> 0, _ -> PacketCounts.ZERO);

  /**
   * Creates the probe of a host that loses no time, and whose peers all have its protocol version.
   */
  public HostProbe(
      LongSupplier collectorPauseNanos, Function<PublicKey, PacketCounts> packetCounter) {
    this(collectorPauseNanos, () -> 0, packetCounter, Set::of);
  }

  /** The packets that were sent on a connection, and those that had to be sent again. */
  public record PacketCounts(long sentCount, long retransmittedCount) {
    public static final PacketCounts ZERO = new PacketCounts(0, 0);
  }
}
