package io.kestrel.testkit.simulator;

import io.kestrel.testkit.emulation.PacketLink;
import java.util.ArrayDeque;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One direction of a TCP connection over a {@link PacketLink}. A lost segment is repeated after a
 * round trip, and blocks all later ones until then. The window starts at ten segments and, like
 * BBR's, ignores random loss. A full queue shrinks it as CUBIC does.
 */
final class SimulatedStream {
  private static final int SEGMENT_BYTES = 1_448;
  private static final int HEADER_BYTES = 52;

  private static final class Segment {
    int sizeBytes;
    boolean arrived;
    @Nullable Runnable onDelivered;
  }

  private final EventQueue events;
  private final LinkModel links;
  private final Host sender;
  private final Host receiver;
  private final ArrayDeque<Segment> unsent = new ArrayDeque<>();
  private final ArrayDeque<Segment> undelivered = new ArrayDeque<>();
  private BooleanSupplier isCut = () -> false;
  private double windowSegmentCount;
  private double plateauSegmentCount;
  private int flightBytes;
  private long retransmissionCount;
  private long decreaseNanos = Long.MIN_VALUE;

  /** Creates a stream that carries nothing during the {@code setupNanos} of its handshakes. */
  SimulatedStream(EventQueue events, LinkModel links, Host sender, Host receiver, long setupNanos) {
    this.events = events;
    this.links = links;
    this.sender = sender;
    this.receiver = receiver;
    events.schedule(
        setupNanos,
        () -> {
          windowSegmentCount = 10;
          sendSegments();
        });
  }

  void send(int messageBytes, Runnable onDelivered) {
    for (int offset = 0; offset <= messageBytes; offset += SEGMENT_BYTES) {
      Segment segment = new Segment();
      segment.sizeBytes = HEADER_BYTES + Math.min(SEGMENT_BYTES, messageBytes - offset);
      unsent.add(segment);
      undelivered.add(segment);
    }
    undelivered.getLast().onDelivered = onDelivered;
    sendSegments();
  }

  /** Loses every segment that is sent while {@code condition} holds. */
  void setCutCondition(BooleanSupplier condition) {
    isCut = condition;
  }

  /** Discards what has not been delivered. */
  void close() {
    unsent.clear();
    undelivered.clear();
  }

  long getRetransmissionCount() {
    return retransmissionCount;
  }

  boolean isWindowFull() {
    return flightBytes >= windowSegmentCount * SEGMENT_BYTES;
  }

  private void sendSegments() {
    while (!unsent.isEmpty() && !isWindowFull()) {
      Segment segment = unsent.removeFirst();
      flightBytes += segment.sizeBytes;
      long sentNanos = events.getNowNanos();
      long queueNanos =
          isCut.getAsBoolean()
              ? PacketLink.LOST
              : links.admitPacket(sender, receiver, sentNanos, segment.sizeBytes, false);
      long oneWayNanos = links.drawDelayNanos(sender, receiver);
      if (queueNanos >= 0) {
        events.schedule(queueNanos + oneWayNanos, () -> onArrived(segment));
      }
      events.schedule(
          Math.max(0, queueNanos) + 2 * oneWayNanos,
          () -> onFeedback(segment, sentNanos, queueNanos));
    }
  }

  private void onArrived(Segment segment) {
    segment.arrived = true;
    while (!undelivered.isEmpty() && undelivered.getFirst().arrived) {
      Runnable onDelivered = undelivered.removeFirst().onDelivered;
      if (onDelivered != null) {
        onDelivered.run();
      }
    }
  }

  private void onFeedback(Segment segment, long sentNanos, long queueNanos) {
    flightBytes -= segment.sizeBytes;
    if (queueNanos < 0 && !undelivered.isEmpty()) {
      unsent.addFirst(segment);
      retransmissionCount++;
    } else if (2.0 * flightBytes >= (windowSegmentCount - 2) * SEGMENT_BYTES) {
      double slowStartCount = windowSegmentCount + (double) segment.sizeBytes / SEGMENT_BYTES;
      windowSegmentCount =
          decreaseNanos == Long.MIN_VALUE
              ? slowStartCount
              : Math.min(slowStartCount, computeCubicSegmentCount());
    }
    if (queueNanos == PacketLink.OVERFLOWED && sentNanos > decreaseNanos) {
      decreaseNanos = events.getNowNanos();
      plateauSegmentCount =
          Math.max(6, Math.min(windowSegmentCount, (double) flightBytes / SEGMENT_BYTES));
      windowSegmentCount = computeCubicSegmentCount();
    }
    sendSegments();
  }

  /** RFC 9438, 4.2. */
  private double computeCubicSegmentCount() {
    double plateauSeconds = Math.cbrt(plateauSegmentCount * 0.3 / 0.4);
    return plateauSegmentCount
        + 0.4 * Math.pow((events.getNowNanos() - decreaseNanos) / 1e9 - plateauSeconds, 3);
  }
}
