package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.core.runtime.DeliveryMode;
import io.kestrel.core.runtime.Topic;
import io.kestrel.testkit.workload.PacketConditions;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One stream of 24 kB every 16 ms, the largest chain at peak, over a round trip of 250 ms. */
class DatagramPathTest {
  private static final long MILLISECOND = 1_000_000;
  private static final int MESSAGE_BYTES = 24_000;
  private static final Host SENDER = new Host("sender", "frankfurt");
  private static final Host RECEIVER = new Host("receiver", "sydney");

  private final EventQueue events = new EventQueue();
  private final SplittableRandom random = new SplittableRandom(1);
  private final SimulationLog log = new SimulationLog(events);
  private long oneWayNanos = 125 * MILLISECOND;
  private final LinkModel links = new LinkModel(random, (_, _) -> oneWayNanos);
  private final Map<ByteBuffer, Long> sentNanosByMessage = new HashMap<>();
  private final List<Long> addedMillis = new ArrayList<>();
  private final List<Integer> receivedSizes = new ArrayList<>();
  private int fallbackCount;
  private final SimulatedDatagramSession session =
      new SimulatedDatagramSession(
          events,
          links,
          createEnd(SENDER),
          createEnd(RECEIVER),
          (_, message) -> recordArrival(message),
          (_, message) -> {
            fallbackCount++;
            recordArrival(message);
          });

  @ParameterizedTest
  @CsvSource({
    "0, 1, 3, 1.15",
    "0.001, 1, 3, 1.2",
    "0.01, 1, 3, 1.3",
    "0.001, 4, 5, 1.9",
    "0.01, 4, 20, 2.0",
    "0.05, 1, 20, 1.6"
  })
  void parityRepairsLossWithoutARoundTrip(
      double lossRate, double burstLength, long maxP99Millis, double maxCopyCount) {
    connect(new PacketConditions(lossRate, burstLength, 0, false));

    // The parity adapts only once the first bursts have been measured.
    sendStream(10, MESSAGE_BYTES);
    addedMillis.clear();
    sendStream(60, MESSAGE_BYTES);
    runFor(1_000);

    double copyCount = (double) getOfferedBytes() / receivedSizes.size() / MESSAGE_BYTES;
    assertThat(sentNanosByMessage).isEmpty();
    assertThat(fallbackCount).isZero();
    assertThat(getPercentileMillis(0.99)).isLessThanOrEqualTo(maxP99Millis);
    assertThat(getPercentileMillis(0.999)).isLessThan(80);
    assertThat(copyCount).isLessThan(maxCopyCount);
  }

  @ParameterizedTest
  @CsvSource({
    "0.001, 3300, 40, 1.4",
    "0.001, 24000, 40, 1.4",
    "0.001, 100000, 40, 1.9",
    "0.01, 24000, 150, 2.3"
  })
  void tunnelRepairsBlockedConnectionsWithoutARoundTrip(
      double lossRate, int messageBytes, long maxP99Millis, double maxCopyCount) {
    connect(new PacketConditions(lossRate, 1, 0, true));
    sendStream(8, messageBytes);
    addedMillis.clear();
    long startBytes = getOfferedBytes();

    sendStream(20, messageBytes);
    runFor(1_000);

    assertThat(sentNanosByMessage).isEmpty();
    assertThat(fallbackCount).isZero();
    assertThat(getPercentileMillis(0.99)).isLessThanOrEqualTo(maxP99Millis);
    assertThat((double) (getOfferedBytes() - startBytes) / addedMillis.size() / messageBytes)
        .isLessThan(maxCopyCount);
  }

  @ParameterizedTest
  @CsvSource({"0.001, 800, 2.4", "0.001, 24000, 1.2", "0.01, 24000, 1.4"})
  void repairsLossBetweenInfrequentBatchesWithLittleParity(
      double lossRate, int messageBytes, double maxCopyCount) {
    connect(new PacketConditions(lossRate, 1, 0, false));

    for (int index = 0; index < 2_000; index++) {
      sendMessage(messageBytes);
      runFor(100);
    }
    runFor(1_000);

    assertThat(sentNanosByMessage).isEmpty();
    assertThat(getPercentileMillis(0.99)).isLessThanOrEqualTo(3);
    assertThat((double) getOfferedBytes() / receivedSizes.size() / messageBytes)
        .isLessThan(maxCopyCount);
  }

  @Test
  void smallMessageOvertakesPayload() {
    connect(PacketConditions.REFERENCE);

    sendMessage(500_000);
    sendMessage(800);
    runFor(1_000);

    assertThat(receivedSizes).containsExactly(800, 500_000);
    assertThat(addedMillis.getFirst()).isLessThanOrEqualTo(2);
  }

  @Test
  void retransmitsWhatAShortOutageLost() {
    connect(PacketConditions.REFERENCE);
    events.schedule(
        1_000 * MILLISECOND,
        () -> events.schedule(400 * MILLISECOND, links.cutLinks((_, _) -> true)::cancel));

    sendStream(3, MESSAGE_BYTES);
    runFor(1_000);

    assertThat(sentNanosByMessage).isEmpty();
    assertThat(fallbackCount).isZero();
    assertThat(receivedSizes).hasSameSizeAs(addedMillis);
  }

  @Test
  void losesNoMessageWhenUdpIsBlockedAndReturnsToDatagramsAfterwards() {
    connect(PacketConditions.REFERENCE);
    sendStream(1, MESSAGE_BYTES);

    links.setPacketConditions(PacketConditions.REFERENCE.withUdpBlocked(true));
    sendStream(4, MESSAGE_BYTES);
    assertThat(sentNanosByMessage).isEmpty();
    links.setPacketConditions(PacketConditions.REFERENCE);
    sendStream(1, MESSAGE_BYTES);
    fallbackCount = 0;
    sendStream(1, MESSAGE_BYTES);
    runFor(1_000);

    assertThat(sentNanosByMessage).isEmpty();
    assertThat(fallbackCount).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void backsOffOnFullLinkAndRecoversWithItsCapacity(boolean udpBlocked) {
    PacketConditions conditions = PacketConditions.REFERENCE.withUdpBlocked(udpBlocked);
    connect(conditions.withCapacity(6));
    sendStream(10, MESSAGE_BYTES);
    long startBytes = getOfferedBytes();
    addedMillis.clear();

    sendStream(20, MESSAGE_BYTES);

    double capacityBytes = 20 * 6e6 / 8;
    assertThat((getOfferedBytes() - startBytes) / capacityBytes).isLessThan(1.03);
    assertThat(addedMillis.size() / capacityBytes * MESSAGE_BYTES).isGreaterThan(0.85);
    links.setPacketConditions(conditions);
    assertDelayIsNormalAfter(8, MESSAGE_BYTES);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sharesFullLinkWithTcpFlow(boolean udpBlocked) {
    connect(PacketConditions.REFERENCE.withCapacity(12).withUdpBlocked(udpBlocked));
    SimulatedStream tcp = new SimulatedStream(events, links, SENDER, RECEIVER, 0);
    AtomicInteger tcpMessageCount = new AtomicInteger();
    for (int index = 0; index < 4_000; index++) {
      tcp.send(MESSAGE_BYTES, tcpMessageCount::incrementAndGet);
    }

    sendStream(60, MESSAGE_BYTES);

    double tcpShare = tcpMessageCount.doubleValue() / (tcpMessageCount.get() + addedMillis.size());
    assertThat(tcpShare).isBetween(0.25, 0.75);
  }

  @Test
  void longerRouteIsNotMistakenForAQueue() {
    connect(new PacketConditions(0.01, 1, 0, false));
    sendStream(2, MESSAGE_BYTES);

    oneWayNanos += 30 * MILLISECOND;

    assertDelayIsNormalAfter(8, MESSAGE_BYTES);
  }

  @Test
  void windowGrowsTo150MegabitsPerSecond() {
    connect(PacketConditions.REFERENCE);

    assertDelayIsNormalAfter(4, 300_000);
  }

  private void assertDelayIsNormalAfter(int seconds, int messageBytes) {
    sendStream(seconds, messageBytes);
    addedMillis.clear();
    sendStream(2, messageBytes);
    assertThat(addedMillis).hasSizeGreaterThan(120);
    assertThat(getPercentileMillis(0.99)).isLessThan(20);
  }

  private SimulatedDatagramSession.End createEnd(Host host) {
    SimulatedProcess process =
        new SimulatedProcess(
            events,
            random,
            failure -> {
              throw failure;
            });
    return new SimulatedDatagramSession.End(host, process, log.createDiagnostics(host.name()));
  }

  private void connect(PacketConditions conditions) {
    links.setPacketConditions(new PacketConditions(0, 1, 0, conditions.udpBlocked()));
    session.completeHandshake();
    if (conditions.udpBlocked()) {
      sendStream(3, 100);
      fallbackCount = 0;
    }
    runFor(500);
    addedMillis.clear();
    links.setPacketConditions(conditions);
  }

  private void sendStream(int seconds, int messageBytes) {
    for (int elapsedMillis = 0; elapsedMillis < seconds * 1_000; elapsedMillis += 16) {
      sendMessage(messageBytes);
      runFor(16);
    }
  }

  private void sendMessage(int sizeBytes) {
    byte[] message = new byte[sizeBytes];
    random.nextBytes(message);
    sentNanosByMessage.put(ByteBuffer.wrap(message), events.getNowNanos());
    session.send(Topic.EXCHANGE, message, DeliveryMode.UNORDERED);
  }

  private void recordArrival(byte[] message) {
    receivedSizes.add(message.length);
    Long sentNanos = sentNanosByMessage.remove(ByteBuffer.wrap(message));
    if (sentNanos != null) {
      addedMillis.add((events.getNowNanos() - sentNanos - oneWayNanos) / MILLISECOND);
    }
  }

  private long getOfferedBytes() {
    return links.getOfferedBytes(SENDER.region(), RECEIVER.region());
  }

  private long getPercentileMillis(double fraction) {
    return addedMillis.stream().sorted().toList().get((int) (fraction * (addedMillis.size() - 1)));
  }

  private void runFor(long millis) {
    long endNanos = events.getNowNanos() + millis * MILLISECOND;
    while (events.runNext(endNanos)) {
      // The events do the work.
    }
  }
}
