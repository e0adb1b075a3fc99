package io.kestrel.testkit.emulation;

import io.kestrel.testkit.workload.PacketConditions;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/**
 * Routes IPv4 packets between one {@link NetworkNamespace} per region, so that TCP and UDP
 * themselves see the delay, the loss and the capacity. Region i has the address 198.18.i.1 (RFC
 * 2544).
 */
public final class PacketRouter implements AutoCloseable {
  private static final int PROTOCOL_OFFSET = 9;
  private static final int DESTINATION_REGION_OFFSET = 18;
  private static final int UDP_PROTOCOL = 17;

  private final double[][] roundTripMillis;
  private final PacketConditions conditions;
  private final List<NetworkNamespace> namespaces = new ArrayList<>();
  private final AtomicLong sentBytes = new AtomicLong();
  private final ScheduledThreadPoolExecutor deliveries =
      new ScheduledThreadPoolExecutor(
          1,
          Thread.ofPlatform().name("packet-delivery").daemon().factory(),
          new ThreadPoolExecutor.DiscardPolicy());

  public PacketRouter(double[][] roundTripMillis, PacketConditions conditions) throws IOException {
    this.roundTripMillis = roundTripMillis;
    this.conditions = conditions;
    deliveries.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
    for (int index = 0; index < roundTripMillis.length; index++) {
      namespaces.add(new NetworkNamespace(getAddress(index)));
    }
    IntStream.range(0, namespaces.size())
        .forEach(
            index ->
                Thread.ofPlatform()
                    .name("packet-router")
                    .daemon()
                    .start(() -> routePackets(index)));
  }

  public static String getAddress(int regionIndex) {
    return "198.18." + regionIndex + ".1";
  }

  public NetworkNamespace getNamespace(int regionIndex) {
    return namespaces.get(regionIndex);
  }

  /** Returns the size of all packets between regions, the lost ones included. */
  public long getSentBytes() {
    return sentBytes.get();
  }

  @Override
  public void close() throws IOException {
    deliveries.close();
    for (NetworkNamespace namespace : namespaces) {
      namespace.close();
    }
  }

  private void routePackets(int sourceIndex) {
    SplittableRandom random = new SplittableRandom();
    List<PacketLink> links = namespaces.stream().map(_ -> new PacketLink(random)).toList();
    NetworkNamespace source = namespaces.get(sourceIndex);
    for (byte[] next = source.readPacket(); next != null; next = source.readPacket()) {
      byte[] packet = next;
      int targetIndex = Byte.toUnsignedInt(packet[DESTINATION_REGION_OFFSET]);
      boolean isIpv4 = (packet[0] >> 4) == 4;
      if (!isIpv4 || targetIndex >= namespaces.size()) {
        continue;
      }
      sentBytes.addAndGet(packet.length);
      long queueNanos =
          links
              .get(targetIndex)
              .admitPacket(
                  conditions,
                  System.nanoTime(),
                  packet.length,
                  packet[PROTOCOL_OFFSET] == UDP_PROTOCOL);
      if (queueNanos >= 0) {
        long delayNanos =
            queueNanos + Math.round(roundTripMillis[sourceIndex][targetIndex] * 1e6 / 2);
        var _ =
            deliveries.schedule(
                () -> namespaces.get(targetIndex).writePacket(packet),
                delayNanos,
                TimeUnit.NANOSECONDS);
      }
    }
  }
}
