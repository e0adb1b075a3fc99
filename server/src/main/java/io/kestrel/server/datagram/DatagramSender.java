package io.kestrel.server.datagram;

import io.kestrel.core.runtime.DeliveryMode;
import io.kestrel.core.runtime.RoundTripEstimator;
import io.kestrel.core.runtime.Topic;
import io.kestrel.protocol.codec.DecodeException;
import io.kestrel.protocol.runtime.Diagnostics;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/**
 * Sends messages to one {@link DatagramReceiver}. Used on its scheduler's thread.
 *
 * <ol>
 *   <li>Messages take the fallback until the receiver has answered a probe of full size.
 *   <li>A message leaves as source symbols, which its parity follows at once. On a lossy path, more
 *       follows over {@link ParityPolicy#SPAN_NANOS}, unless that of later messages does.
 *   <li>A symbol that the receiver still lacks after all that parity is sent again.
 *   <li>When feedback stops on UDP, the unacknowledged messages take the fallback, and step 1
 *       applies.
 * </ol>
 */
public final class DatagramSender {
  private static final long MIN_PATH_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Packets that the pacing rate allows within this time leave in one wake-up. */
  private static final long PACING_QUANTUM_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  /** Longer than a batch interval, so that a live chain needs no probes. */
  private static final long PROBE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

  /** Takes the messages that this sender's path cannot carry. */
  public interface Fallback {
    void sendMessage(Topic topic, byte[] message, DeliveryMode mode);
  }

  private final PathType pathType;
  private final Scheduler scheduler;
  private final Diagnostics diagnostics;
  private final PacketSink packetSink;
  private final Fallback fallback;
  private final SymbolQueue queue = new SymbolQueue();
  private final ParityEncoder encoder = new ParityEncoder();
  private final PathState path;
  private boolean pathConfirmed;
  private boolean everConfirmed;
  private long probeCount;
  private long abandonedIndex;
  private long nextProbeNanos = Long.MIN_VALUE;
  private long lastSendNanos;
  private long trailingParityNanos;
  private double dueParityCount;
  private boolean flushScheduled;
  private boolean parityScheduled;
  private boolean tickScheduled;

  /** Counts ticks, so that a sender that was itself paused does not mistake the path for failed. */
  private int ticksSinceProgress;

  public DatagramSender(
      PathType pathType,
      Scheduler scheduler,
      Diagnostics diagnostics,
      PacketSink packetSink,
      Fallback fallback) {
    this.pathType = pathType;
    this.scheduler = scheduler;
    this.diagnostics = diagnostics;
    this.packetSink = packetSink;
    this.fallback = fallback;
    this.path = new PathState(pathType, scheduler.getMonotonicNanos());
  }

  /** Returns whether messages leave as datagrams. */
  public boolean isPathConfirmed() {
    return pathConfirmed;
  }

  /** Returns whether the first probe has timed out, and no later one has been answered. */
  public boolean isPathBlocked() {
    return !everConfirmed && probeCount > 1;
  }

  public long getRoundTripNanos() {
    return path.getRoundTrip().getSmoothedNanos();
  }

  public double getLossRate() {
    return path.getParityPolicy().getLossRate();
  }

  public void send(Topic topic, byte[] message, DeliveryMode mode) {
    int fragmentCount = Fragment.countFragments(message);
    if (!pathConfirmed || fragmentCount > Fragment.MAX_COUNT_PER_MESSAGE) {
      fallback.sendMessage(topic, message, mode);
      probePath();
    } else if (mode == DeliveryMode.BEST_EFFORT && fragmentCount == 1) {
      sendPacket(new Packet.BestEffort(topic, message));
    } else if (queue.offer(topic, message)) {
      flushQueue();
    } else {
      diagnostics.countEvent("peer_send_queue_full");
    }
  }

  /** Tests an unconfirmed path, at most once per timeout. */
  public void probePath() {
    long nowNanos = scheduler.getMonotonicNanos();
    if (!pathConfirmed && nowNanos >= nextProbeNanos) {
      nextProbeNanos = nowNanos + path.getRoundTrip().getTimeoutNanos();
      probeCount++;
      sendPacket(new Packet.Probe(abandonedIndex, Packet.MAX_SYMBOL_BYTES));
    }
  }

  /** Handles an authenticated packet of the receiver, or throws {@link DecodeException}. */
  public void onPacket(byte[] bytes) {
    if (!(Packet.fromBytes(bytes).body() instanceof Packet.Feedback feedback)) {
      throw new DecodeException("a sender's packet, expected type=FEEDBACK");
    }
    OptionalLong sentNanos =
        path.recordFeedback(
            feedback, packetSink.countRetransmissions(), scheduler.getMonotonicNanos());
    if (sentNanos.isPresent()) {
      pathConfirmed = true;
      everConfirmed = true;
      boolean progressed = queue.recordFeedback(feedback, sentNanos.getAsLong() - getRepairNanos());
      // A path that drops only large packets answers the small ones, and has failed all the same.
      if (progressed || queue.isEmpty()) {
        ticksSinceProgress = 0;
      }
      flushQueue();
    }
  }

  /**
   * Passes every unacknowledged message to the fallback, as it does new ones until a probe returns.
   */
  public void abandonPath() {
    pathConfirmed = false;
    abandonedIndex = queue.getNextIndex();
    dueParityCount = 0;
    encoder.clear();
    path.abandonPackets();
    queue.drainTo((topic, message) -> fallback.sendMessage(topic, message, DeliveryMode.UNORDERED));
  }

  /** Returns how long parity, and in a tunnel TCP's retransmission, may take to repair a loss. */
  private long getRepairNanos() {
    return pathType == PathType.TUNNEL
        ? RoundTripEstimator.MAX_TIMEOUT_NANOS
        : ParityPolicy.SPAN_NANOS;
  }

  private void flushQueue() {
    while ((isParityDue() || queue.hasLostSymbol() || queue.hasNewSymbol())
        && path.admitsPacket()) {
      long nowNanos = scheduler.getMonotonicNanos();
      long delayNanos = path.getPacingDelayNanos(nowNanos);
      if (delayNanos > PACING_QUANTUM_NANOS) {
        scheduleFlush(delayNanos - PACING_QUANTUM_NANOS / 2);
        return;
      }
      if (packetSink.isFull()) {
        scheduleFlush(PACING_QUANTUM_NANOS);
        return;
      }
      if (queue.hasLostSymbol()) {
        diagnostics.countEvent("datagram_retransmitted");
        sendPacket(queue.takeLostSymbol(nowNanos));
      } else if (dueParityCount < 1 && queue.hasNewSymbol()) {
        sendSource(queue.takeNewSymbol(nowNanos));
      } else {
        sendParity(nowNanos);
      }
    }
  }

  /** On UDP each message gets a whole parity symbol, unless the link is short of capacity. */
  private boolean isParityDue() {
    return dueParityCount >= 1
        || (dueParityCount > 0 && pathType == PathType.UDP && !path.limitsParity(lastSendNanos));
  }

  private void sendSource(Packet.Source source) {
    sendPacket(source);
    if (path.isLinkFull()) {
      encoder.clear();
      dueParityCount = 0;
    } else {
      boolean firstUncovered = !encoder.needsParity(1);
      encoder.addSource(source);
      dueParityCount += path.getParityPolicy().getRatio(path.limitsParity(lastSendNanos));
      if (pathType == PathType.UDP) {
        trailingParityNanos = lastSendNanos;
      } else if (firstUncovered) {
        trailingParityNanos = lastSendNanos;
        delayTrailingParity(lastSendNanos);
      }
    }
  }

  private void sendParity(long nowNanos) {
    sendPacket(encoder.createParity(path.getParityPolicy().getDepth()));
    dueParityCount = Math.max(0, dueParityCount - 1);
    delayTrailingParity(nowNanos);
  }

  private void delayTrailingParity(long nowNanos) {
    int trailingCount = path.getParityPolicy().getTrailingCount();
    trailingParityNanos += ParityPolicy.SPAN_NANOS / trailingCount;
    if (encoder.needsParity(trailingCount)) {
      scheduleTrailingParity(nowNanos);
    }
  }

  private void scheduleTrailingParity(long nowNanos) {
    if (!parityScheduled) {
      parityScheduled = true;
      scheduler.schedule(Math.max(0, trailingParityNanos - nowNanos), this::onParityTimer);
    }
  }

  private void onParityTimer() {
    parityScheduled = false;
    long nowNanos = scheduler.getMonotonicNanos();
    if (nowNanos < trailingParityNanos) {
      scheduleTrailingParity(nowNanos);
    } else if (!path.limitsParity(nowNanos)
        && encoder.needsParity(path.getParityPolicy().getTrailingCount())) {
      dueParityCount = 1;
      flushQueue();
    }
  }

  private void scheduleFlush(long delayNanos) {
    if (!flushScheduled) {
      flushScheduled = true;
      scheduler.schedule(
          delayNanos,
          () -> {
            flushScheduled = false;
            flushQueue();
          });
    }
  }

  private void sendPacket(Packet.Body body) {
    lastSendNanos = scheduler.getMonotonicNanos();
    packetSink.sendPacket(path.encodePacket(body, lastSendNanos));
    scheduleTick();
  }

  private void scheduleTick() {
    if (pathConfirmed && !tickScheduled) {
      tickScheduled = true;
      // The ticks of all senders share one wake-up.
      scheduler.schedule(
          Scheduler.TICK_NANOS - Math.floorMod(scheduler.getMonotonicNanos(), Scheduler.TICK_NANOS),
          this::onTick);
    }
  }

  private void onTick() {
    tickScheduled = false;
    if (!pathConfirmed || (queue.isEmpty() && !path.hasPacketsInFlight())) {
      return;
    }
    long timeoutNanos = path.getRoundTrip().getTimeoutNanos();
    long silenceNanos = ++ticksSinceProgress * Scheduler.TICK_NANOS;
    // The fallback of a tunnel is TCP too, so only its read timeout ends it.
    if (pathType == PathType.UDP
        && silenceNanos > Math.max(MIN_PATH_TIMEOUT_NANOS, 3 * timeoutNanos)) {
      diagnostics.countEvent("datagram_path_failed");
      abandonPath();
      return;
    }
    // Only the feedback on a later packet shows that the last ones are lost.
    if ((!queue.isEmpty() || silenceNanos > timeoutNanos)
        && scheduler.getMonotonicNanos() - lastSendNanos > PROBE_DELAY_NANOS) {
      sendPacket(new Packet.Probe(abandonedIndex, 0));
    }
    scheduleTick();
  }
}
