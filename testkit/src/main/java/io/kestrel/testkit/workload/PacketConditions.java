package io.kestrel.testkit.workload;

/**
 * What happens to the IP packets between two regions, in each direction.
 *
 * @param lossRate the share of packets that are lost, apart from those that a full queue drops
 * @param burstLength the mean number of consecutive losses; at least 1
 * @param megabitsPerSecond the capacity; 0 for no limit
 */
public record PacketConditions(
    double lossRate, double burstLength, double megabitsPerSecond, boolean udpBlocked) {
  /** A long-distance link in good order. */
  public static final PacketConditions REFERENCE = new PacketConditions(0.001, 1, 0, false);

  public PacketConditions withCapacity(double newMegabitsPerSecond) {
    return new PacketConditions(lossRate, burstLength, newMegabitsPerSecond, udpBlocked);
  }

  public PacketConditions withUdpBlocked(boolean blocked) {
    return new PacketConditions(lossRate, burstLength, megabitsPerSecond, blocked);
  }
}
