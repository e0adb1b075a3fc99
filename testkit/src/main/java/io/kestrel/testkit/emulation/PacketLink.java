package io.kestrel.testkit.emulation;

import io.kestrel.testkit.workload.PacketConditions;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** One direction between two regions: losses by the Gilbert model, then a queue of 100 ms. */
public final class PacketLink {
  /** The result for a packet that a full queue dropped. */
  public static final long OVERFLOWED = Bottleneck.DROPPED;

  /** The result for a packet that was lost or filtered. */
  public static final long LOST = -2;

  private static final long MAX_QUEUE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final RandomGenerator random;
  private final Bottleneck bottleneck = new Bottleneck(MAX_QUEUE_NANOS);
  private boolean inBurst;
  private long offeredBytes;

  public PacketLink(RandomGenerator random) {
    this.random = random;
  }

  /** Returns the packet's time in the queue, {@link #LOST} or {@link #OVERFLOWED}. */
  public long admitPacket(
      PacketConditions conditions, long nowNanos, int sizeBytes, boolean isUdp) {
    offeredBytes += sizeBytes;
    if (isUdp && conditions.udpBlocked()) {
      return LOST;
    }
    double lossRate = conditions.lossRate();
    double endProbability = Math.min(1 / conditions.burstLength(), 1 - lossRate);
    double lossProbability =
        inBurst ? 1 - endProbability : endProbability * lossRate / (1 - lossRate);
    inBurst = random.nextDouble() < lossProbability;
    bottleneck.setRate(conditions.megabitsPerSecond());
    return inBurst ? LOST : bottleneck.admitMessage(nowNanos, sizeBytes);
  }

  /** Returns the size of all packets so far, the dropped ones included. */
  public long getOfferedBytes() {
    return offeredBytes;
  }
}
