package io.kestrel.server.datagram;

import io.kestrel.core.runtime.MemoryBudget;
import io.kestrel.core.runtime.TokenBucket;
import io.kestrel.core.runtime.Topic;
import io.kestrel.protocol.codec.DecodeException;
import io.kestrel.protocol.runtime.Cancellable;
import io.kestrel.protocol.runtime.Diagnostics;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The receiving end of a {@link DatagramSender}. It delivers each message as soon as it is whole.
 */
public final class DatagramReceiver {
  private static final long FEEDBACK_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(40);

  /** Bounds the decoding that one sender can cause: 3% loss at 200 Mbit/s. */
  private static final int MAX_EQUATIONS_PER_SECOND = 600;

  /** The same for 0.1% loss at 70 Mbit/s and a round trip of 250 ms, with a margin. */
  private static final int MAX_TUNNEL_EQUATIONS_PER_SECOND = 2_400;

  /** Up to 42 MB. */
  private static final int MAX_TOTAL_FRAGMENT_COUNT =
      MessageAssembler.MAX_FRAGMENT_COUNT
          + new MemoryBudget(Runtime.getRuntime().maxMemory())
              .scaleLimit(2 * MessageAssembler.MAX_FRAGMENT_COUNT);

  private final PathType pathType;
  private final Scheduler scheduler;
  private final Diagnostics diagnostics;
  private final Consumer<byte[]> packetSink;
  private final BiConsumer<Topic, byte[]> messageSink;
  private final TokenBucket equationBudget;
  private final ReplayWindow replayWindow = new ReplayWindow();
  private final ParityDecoder decoder = new ParityDecoder();
  private final MessageAssembler assembler = new MessageAssembler();

  /** The received symbols above {@link #firstMissingIndex}. */
  private final NavigableSet<Long> receivedIndexes = new TreeSet<>();

  private long firstMissingIndex;
  private long abandonedIndex;
  private long highestArrivalNanos;
  private long packetCount;

  private long reportedNumber = -1;

  /** The highest packet number in the last feedback but one. */
  private long overdueNumber = -1;

  private long feedbackCount;
  private @Nullable Cancellable feedbackTimer;
  private boolean isFeedbackUrgent;

  public DatagramReceiver(
      PathType pathType,
      Scheduler scheduler,
      Diagnostics diagnostics,
      Consumer<byte[]> packetSink,
      BiConsumer<Topic, byte[]> messageSink) {
    this.pathType = pathType;
    this.scheduler = scheduler;
    this.diagnostics = diagnostics;
    this.packetSink = packetSink;
    this.messageSink = messageSink;
    this.equationBudget =
        new TokenBucket(
            scheduler,
            pathType == PathType.TUNNEL
                ? MAX_TUNNEL_EQUATIONS_PER_SECOND
                : MAX_EQUATIONS_PER_SECOND);
  }

  /**
   * Drops the incomplete messages of the receivers that have the most, until all are within their
   * limit.
   */
  public static void enforceFragmentLimit(List<DatagramReceiver> receivers) {
    ToIntFunction<DatagramReceiver> countFragments =
        receiver -> receiver.assembler.getFragmentCount();
    while (receivers.stream().mapToInt(countFragments).sum() > MAX_TOTAL_FRAGMENT_COUNT) {
      DatagramReceiver largest =
          Collections.max(receivers, Comparator.comparingInt(countFragments));
      largest.diagnostics.countEvent("datagram_receive_queue_full");
      largest.assembler.clear();
    }
  }

  /** Handles an authenticated packet, or throws {@link DecodeException}. */
  public void onPacket(byte[] bytes) {
    Packet packet = Packet.fromBytes(bytes);

    if (pathType == PathType.TUNNEL) {
      // TLS prevents replays. An overdue packet still counts as lost, so that the parity adapts.
      if (packet.number() > overdueNumber) {
        tryRecordPacket(packet.number());
      }
    } else if (!tryRecordPacket(packet.number())) {
      diagnostics.countEvent("datagram_replayed");
      return;
    }
    switch (packet.body()) {
      case Packet.Source source -> {
        acceptSymbol(source);
        decoder.addSource(source).forEach(this::acceptSymbol);
      }
      case Packet.Parity parity -> onParity(parity);
      case Packet.BestEffort single -> messageSink.accept(single.topic(), single.message());
      case Packet.Probe probe -> skipTo(probe.firstIndex());
      case Packet.Feedback _ ->
          throw new DecodeException("type=FEEDBACK, expected a sender's packet");
    }
    scheduleFeedback(/* isUrgent= */ !(packet.body() instanceof Packet.BestEffort));
  }

  /** Feedback on packets that are never repaired shares the wake-up of the senders' tick. */
  private void scheduleFeedback(boolean isUrgent) {
    if (feedbackTimer != null) {
      if (isFeedbackUrgent || !isUrgent) {
        return;
      }
      feedbackTimer.cancel();
    }
    long delayNanos = FEEDBACK_DELAY_NANOS;
    if (!isUrgent) {
      delayNanos +=
          Math.floorMod(-scheduler.getMonotonicNanos() - delayNanos, Scheduler.TICK_NANOS);
    }
    isFeedbackUrgent = isUrgent;
    feedbackTimer = scheduler.schedule(delayNanos, this::sendFeedback);
  }

  private boolean tryRecordPacket(long number) {
    if (!replayWindow.tryAccept(number)) {
      return false;
    }
    packetCount++;
    if (number == replayWindow.getHighestNumber()) {
      highestArrivalNanos = scheduler.getMonotonicNanos();
    }
    return true;
  }

  private void onParity(Packet.Parity parity) {
    if (decoder.isUseful(parity) && equationBudget.tryAcquire()) {
      for (Packet.Source source : decoder.addParity(parity)) {
        diagnostics.countEvent("datagram_recovered");
        acceptSymbol(source);
      }
    }
  }

  private void acceptSymbol(Packet.Source source) {
    Packet.requireAtMost(
        "index", source.index(), firstMissingIndex + Packet.MAX_OUTSTANDING_SYMBOL_COUNT - 1);
    if (source.index() == firstMissingIndex) {
      firstMissingIndex++;
    } else if (source.index() < firstMissingIndex || !receivedIndexes.add(source.index())) {
      return;
    }
    advanceFirstMissingIndex();
    Fragment fragment = Fragment.fromSymbol(source.symbol());
    byte[] message = assembler.addFragment(fragment);
    if (message != null) {
      messageSink.accept(fragment.topic(), message);
    }
  }

  private void skipTo(long index) {
    if (index > abandonedIndex) {
      abandonedIndex = index;
      assembler.clear();
      receivedIndexes.headSet(index).clear();
      firstMissingIndex = Math.max(firstMissingIndex, index);
      advanceFirstMissingIndex();
    }
  }

  private void advanceFirstMissingIndex() {
    while (!receivedIndexes.isEmpty() && receivedIndexes.remove(firstMissingIndex)) {
      firstMissingIndex++;
    }
  }

  private void sendFeedback() {
    feedbackTimer = null;
    overdueNumber = reportedNumber;
    reportedNumber = replayWindow.getHighestNumber();
    BitSet received = new BitSet();
    receivedIndexes.forEach(index -> received.set((int) (index - firstMissingIndex)));
    long delayMicros =
        TimeUnit.NANOSECONDS.toMicros(scheduler.getMonotonicNanos() - highestArrivalNanos);
    Packet.Feedback feedback =
        new Packet.Feedback(
            replayWindow.getHighestNumber(),
            delayMicros,
            packetCount,
            replayWindow.getGapCount(),
            firstMissingIndex,
            received);
    packetSink.accept(new Packet(feedbackCount++, feedback).toBytes());
  }
}
