package io.kestrel.server.datagram;

import java.util.concurrent.TimeUnit;

/** Derives the amount of parity from the measured loss rate and burst length of one path. */
final class ParityPolicy {
  /** All parity that a symbol needs follows it within this time. */
  static final long SPAN_NANOS = TimeUnit.MILLISECONDS.toNanos(60);

  /** The share of packets that may start a burst which the parity does not repair. */
  private static final double TARGET_FAILURE_RATE = 1e-6;

  /** Independent losses that fall into one window act like a burst. */
  private static final double MIN_CONTINUATION_PROBABILITY = 0.1;

  /** Up to this rate, under one message of 20 packets in 1,000 has two independent losses. */
  private static final double MAX_SINGLE_PARITY_LOSS_RATE = 0.002;

  private static final int MIN_DEPTH = 3;
  private static final int MAX_DEPTH = 32;
  private static final double DECAY_PACKET_COUNT = 8_192;

  /** Enough for one blocked connection of a tunnel, and half as much again. */
  private static final double MIN_TUNNEL_RATIO = 1.5 / PathType.TUNNEL_CONNECTION_COUNT;

  private static final double MAX_LIMITED_TUNNEL_RATIO = 0.25;

  /** The number of blocked connections rarely exceeds this multiple of its mean. */
  private static final int TUNNEL_PARITY_PER_LOSS = 6;

  private final PathType pathType;

  private double packetCount = 1;
  private double lostCount;
  private double burstCount;
  private int depth = MIN_DEPTH;

  ParityPolicy(PathType pathType) {
    this.pathType = pathType;
  }

  void recordPackets(long newPacketCount, long newLostCount, long newBurstCount) {
    double decay = Math.exp(-newPacketCount / DECAY_PACKET_COUNT);
    packetCount = packetCount * decay + newPacketCount;
    // A reordered packet first counts as lost, and then as a negative loss.
    lostCount = Math.max(0, lostCount * decay + newLostCount);
    burstCount = Math.clamp(burstCount * decay + newBurstCount, 0, lostCount);
    // Gilbert model: after each lost packet, a burst continues with a fixed probability.
    double continuation =
        Math.max(MIN_CONTINUATION_PROBABILITY, 1 - (burstCount + 1) / (lostCount + 1));
    double burstLength =
        Math.log(TARGET_FAILURE_RATE * packetCount / burstCount) / Math.log(continuation);
    depth = Math.clamp(Math.round(burstLength), MIN_DEPTH, MAX_DEPTH);
  }

  /** Returns how many parity symbols must cover each source symbol: the longest burst to repair. */
  int getDepth() {
    // The losses of a tunnel are evenly spaced, so its window is half of the matrix at any ratio.
    return pathType == PathType.TUNNEL
        ? (int) (getRatio(false) * Packet.Parity.MATRIX_SIZE / 4)
        : depth;
  }

  /** Returns how many parity symbols follow the last source symbol within {@link #SPAN_NANOS}. */
  int getTrailingCount() {
    if (pathType == PathType.TUNNEL) {
      return 2;
    }
    return depth == MIN_DEPTH && getLossRate() <= MAX_SINGLE_PARITY_LOSS_RATE ? 1 : depth;
  }

  /**
   * Returns the parity symbols per source symbol that reach the depth within half a window.
   *
   * @param limited whether the link was recently full
   */
  double getRatio(boolean limited) {
    if (pathType == PathType.TUNNEL) {
      return Math.min(
          limited ? MAX_LIMITED_TUNNEL_RATIO : 1,
          MIN_TUNNEL_RATIO + TUNNEL_PARITY_PER_LOSS * getLossRate());
    }
    return Math.min(1, 2.0 * depth / Packet.Parity.MATRIX_SIZE + 4 * getLossRate());
  }

  double getLossRate() {
    return lostCount / packetCount;
  }
}
