package io.kestrel.testkit.simulator;

import io.kestrel.core.health.HostProbe.PacketCounts;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/**
 * The packets that single machines lose, in both directions. A TCP message counts as one packet.
 */
final class HostPacketLoss {
  /** The delay if later segments or a tail loss probe reveal the loss. */
  private static final long FAST_RETRANSMISSION_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** Linux's minimum, which applies if the retransmission is lost too. */
  private static final long RETRANSMISSION_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private final RandomGenerator random;
  private final Map<Host, Double> ratesByHost = new HashMap<>();
  private final Map<List<String>, PacketCounts> countsByHostNames = new HashMap<>();

  HostPacketLoss(RandomGenerator random) {
    this.random = random;
  }

  void setRate(Host host, double lossRate) {
    ratesByHost.compute(host, (_, _) -> lossRate > 0 ? lossRate : null);
  }

  boolean drawLoss(Host sender, Host receiver) {
    double rate = getRate(sender, receiver);
    return rate > 0 && random.nextDouble() < rate;
  }

  /** Returns how much later than usual the next TCP message inside a region arrives. */
  long drawRetransmissionNanos(Host sender, Host receiver) {
    if (getRate(sender, receiver) == 0) {
      return 0;
    }
    boolean isLost = drawLoss(sender, receiver);
    countsByHostNames.merge(
        List.of(sender.name(), receiver.name()),
        new PacketCounts(1, isLost ? 1 : 0),
        (sum, added) ->
            new PacketCounts(
                sum.sentCount() + 1, sum.retransmittedCount() + added.retransmittedCount()));
    if (!isLost) {
      return 0;
    }
    return drawLoss(sender, receiver) ? RETRANSMISSION_TIMEOUT_NANOS : FAST_RETRANSMISSION_NANOS;
  }

  /** Returns the counts of a lossy connection since the previous call. */
  PacketCounts takeCounts(String senderName, String receiverName) {
    PacketCounts counts = countsByHostNames.remove(List.of(senderName, receiverName));
    return counts == null ? PacketCounts.ZERO : counts;
  }

  private double getRate(Host sender, Host receiver) {
    return ratesByHost.isEmpty()
        ? 0
        : Math.max(ratesByHost.getOrDefault(sender, 0.0), ratesByHost.getOrDefault(receiver, 0.0));
  }
}
