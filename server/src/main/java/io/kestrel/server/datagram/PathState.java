package io.kestrel.server.datagram;

import io.kestrel.core.runtime.RoundTripEstimator;
import java.util.ArrayDeque;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A sender's packets in flight, and what their feedback shows: round trip, loss and congestion. */
final class PathState {
  /** Bounds the records of packets that bypass the congestion window, and of very small ones. */
  private static final int MAX_FLIGHT_PACKET_COUNT = 2 * Packet.MAX_OUTSTANDING_SYMBOL_COUNT;

  private record SentPacket(long number, int sizeBytes, long sentNanos) {}

  private final ArrayDeque<SentPacket> flight = new ArrayDeque<>();
  private final RoundTripEstimator roundTrip = new RoundTripEstimator();
  private final PathType pathType;
  private final CongestionController congestion;
  private ParityPolicy parityPolicy;
  private Packet.@Nullable Feedback previousFeedback;
  private long previousRetransmissionCount;
  private long nextNumber;
  private long flightBytes;
  private long pacedUntilNanos;

  PathState(PathType pathType, long nowNanos) {
    this.pathType = pathType;
    parityPolicy = new ParityPolicy(pathType);
    congestion = new CongestionController(nowNanos);
    pacedUntilNanos = nowNanos;
  }

  RoundTripEstimator getRoundTrip() {
    return roundTrip;
  }

  ParityPolicy getParityPolicy() {
    return parityPolicy;
  }

  boolean isLinkFull() {
    return congestion.isLinkFull();
  }

  boolean limitsParity(long nowNanos) {
    return congestion.limitsParity(nowNanos);
  }

  boolean hasPacketsInFlight() {
    return !flight.isEmpty();
  }

  boolean admitsPacket() {
    return congestion.admitsPacket(flightBytes);
  }

  long getPacingDelayNanos(long nowNanos) {
    return pacedUntilNanos - nowNanos;
  }

  /** Gives {@code body} the next packet number, and counts it as sent. */
  byte[] encodePacket(Packet.Body body, long nowNanos) {
    byte[] bytes = new Packet(nextNumber, body).toBytes();
    if (flight.size() == MAX_FLIGHT_PACKET_COUNT) {
      flightBytes -= flight.removeFirst().sizeBytes();
    }
    flight.add(new SentPacket(nextNumber++, bytes.length, nowNanos));
    flightBytes += bytes.length;
    pacedUntilNanos =
        Math.max(pacedUntilNanos, nowNanos)
            + congestion.computePacingNanos(bytes.length, roundTrip.getSmoothedNanos());
    return bytes;
  }

  /**
   * Returns when the newest packet that {@code feedback} acknowledges left, unless it is outdated.
   *
   * @param retransmissionCount the result of {@link PacketSink#countRetransmissions}
   */
  OptionalLong recordFeedback(Packet.Feedback feedback, long retransmissionCount, long nowNanos) {
    Packet.requireAtMost("highestNumber", feedback.highestNumber(), nextNumber - 1);
    SentPacket newest = null;
    while (!flight.isEmpty() && flight.getFirst().number() <= feedback.highestNumber()) {
      newest = flight.removeFirst();
      flightBytes -= newest.sizeBytes();
    }
    if (newest == null) {
      return OptionalLong.empty();
    }
    long sampleNanos =
        Math.max(
            0,
            nowNanos - newest.sentNanos() - TimeUnit.MICROSECONDS.toNanos(feedback.delayMicros()));
    roundTrip.recordSample(sampleNanos);
    if (previousFeedback != null) {
      long packetCount = feedback.highestNumber() - previousFeedback.highestNumber();
      long lostCount =
          packetCount - Math.max(0, feedback.packetCount() - previousFeedback.packetCount());
      long burstCount =
          Math.clamp(feedback.gapCount() - previousFeedback.gapCount(), -packetCount, packetCount);
      if (pathType == PathType.TUNNEL) {
        // One lost segment makes many packets late, so only TCP knows the link's loss.
        long segmentCount = retransmissionCount - previousRetransmissionCount;
        congestion.recordFeedback(
            nowNanos, sampleNanos, packetCount + segmentCount, segmentCount, segmentCount);
      } else {
        congestion.recordFeedback(nowNanos, sampleNanos, packetCount, lostCount, burstCount);
      }
      if (congestion.isLinkFull()) {
        // More parity would answer the losses of a full queue with more losses.
        parityPolicy = new ParityPolicy(pathType);
      } else {
        parityPolicy.recordPackets(packetCount, lostCount, burstCount);
      }
    }
    previousFeedback = feedback;
    previousRetransmissionCount = retransmissionCount;
    return OptionalLong.of(newest.sentNanos());
  }

  /** Forgets the packets in flight. An outage says nothing about the loss rate after it. */
  void abandonPackets() {
    flight.clear();
    flightBytes = 0;
    previousFeedback = null;
  }
}
