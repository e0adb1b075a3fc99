package io.kestrel.testkit.simulator;

import io.kestrel.protocol.runtime.Cancellable;
import io.kestrel.testkit.emulation.PacketLink;
import io.kestrel.testkit.workload.PacketConditions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import java.util.function.ToLongBiFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The delay and the faults of the links between hosts. */
public final class LinkModel {
  private static final long LOCAL_DELAY_NANOS = TimeUnit.MICROSECONDS.toNanos(150);

  private final RandomGenerator random;
  private final ToLongBiFunction<String, String> oneWayNanos;
  private final List<BiPredicate<Host, Host>> cuts = new ArrayList<>();
  private final Map<List<String>, PacketLink> packetLinksByRegions = new HashMap<>();
  private final HostPacketLoss hostLoss;
  private @Nullable PacketConditions packetConditions;
  private long jitterNanos = LOCAL_DELAY_NANOS;
  private double lossProbability;
  private double duplicationProbability;

  /** Creates links whose delay between two different regions is {@code oneWayNanos}. */
  public LinkModel(RandomGenerator random, ToLongBiFunction<String, String> oneWayNanos) {
    this.random = random;
    this.oneWayNanos = oneWayNanos;
    this.hostLoss = new HostPacketLoss(random);
  }

  HostPacketLoss getHostLoss() {
    return hostLoss;
  }

  /** Drops what each sender sends to each receiver that {@code isCut} selects, until cancelled. */
  public Cancellable cutLinks(BiPredicate<Host, Host> isCut) {
    cuts.add(isCut);
    return () -> cuts.remove(isCut);
  }

  /** Makes messages between replicas late by up to {@code extraJitterNanos}, lost or repeated. */
  public void setNoise(
      long extraJitterNanos, double lossProbability, double duplicationProbability) {
    this.jitterNanos = LOCAL_DELAY_NANOS + extraJitterNanos;
    this.lossProbability = lossProbability;
    this.duplicationProbability = duplicationProbability;
  }

  /**
   * Applies {@code conditions} between all regions. From then on, handshakes take their round
   * trips.
   */
  public void setPacketConditions(PacketConditions conditions) {
    packetConditions = conditions;
  }

  /**
   * Returns the size of the packets from one region to another, since conditions were first set.
   */
  public long getOfferedBytes(String senderRegion, String receiverRegion) {
    return getPacketLink(senderRegion, receiverRegion).getOfferedBytes();
  }

  public boolean isCut(Host sender, Host receiver) {
    for (BiPredicate<Host, Host> cut : cuts) {
      if (cut.test(sender, receiver)) {
        return true;
      }
    }
    return false;
  }

  boolean hasPacketConditions(Host sender, Host receiver) {
    return packetConditions != null && !sender.region().equals(receiver.region());
  }

  /** Returns the result of {@link PacketLink#admitPacket}, or 0 where no conditions apply. */
  long admitPacket(Host sender, Host receiver, long nowNanos, int sizeBytes, boolean isUdp) {
    if (hostLoss.drawLoss(sender, receiver)) {
      return PacketLink.LOST;
    }
    return hasPacketConditions(sender, receiver)
        ? getPacketLink(sender.region(), receiver.region())
            .admitPacket(Objects.requireNonNull(packetConditions), nowNanos, sizeBytes, isUdp)
        : 0;
  }

  private PacketLink getPacketLink(String senderRegion, String receiverRegion) {
    return packetLinksByRegions.computeIfAbsent(
        List.of(senderRegion, receiverRegion), _ -> new PacketLink(random));
  }

  long drawDelayNanos(Host sender, Host receiver) {
    long baseNanos =
        sender.region().equals(receiver.region())
            ? LOCAL_DELAY_NANOS + hostLoss.drawRetransmissionNanos(sender, receiver)
            : oneWayNanos.applyAsLong(sender.region(), receiver.region());
    return baseNanos + random.nextLong(jitterNanos);
  }

  /** Returns how many copies of the next message between replicas arrive. */
  int drawCopyCount() {
    if (lossProbability > 0 && random.nextDouble() < lossProbability) {
      return 0;
    }
    return duplicationProbability > 0 && random.nextDouble() < duplicationProbability ? 2 : 1;
  }
}
