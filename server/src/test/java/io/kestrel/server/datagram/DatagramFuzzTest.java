package io.kestrel.server.datagram;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.kestrel.core.runtime.DeliveryMode;
import io.kestrel.core.runtime.Topic;
import io.kestrel.protocol.codec.DecodeException;
import io.kestrel.protocol.runtime.Cancellable;
import io.kestrel.protocol.runtime.Scheduler;
import io.kestrel.server.RecordingDiagnostics;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

/** The packets of an authenticated peer that lies. */
class DatagramFuzzTest {
  private final ArrayDeque<Runnable> timers = new ArrayDeque<>();
  private final List<byte[]> delivered = new ArrayList<>();
  private final RecordingDiagnostics diagnostics = new RecordingDiagnostics();
  private long nowNanos;

  private final Scheduler scheduler =
      new Scheduler() {
        @Override
        public long getMonotonicNanos() {
          return nowNanos;
        }

        @Override
        public long getWallClockMillis() {
          return 0;
        }

        @Override
        public Cancellable schedule(long delayNanos, Runnable task) {
          timers.add(task);
          return () -> timers.remove(task);
        }
      };

  @FuzzTest(maxDuration = "60s")
  void parsersFailOnlyWithDecodeException(byte[] input) {
    if (input != null) {
      assertHandledOrRejected(Fragment::fromSymbol, input);
      for (PathType pathType : PathType.values()) {
        assertHandledOrRejected(createReceiver(pathType, _ -> {})::onPacket, input);
      }
      timers.clear();
    }
  }

  @Property(tries = 400)
  void mutatedSessionsFailOnlyWithDecodeException(@ForAll long seed, @ForAll PathType pathType) {
    SplittableRandom random = new SplittableRandom(seed);
    ArrayDeque<byte[]> senderPackets = new ArrayDeque<>();
    ArrayDeque<byte[]> receiverPackets = new ArrayDeque<>();
    DatagramSender sender =
        new DatagramSender(pathType, scheduler, diagnostics, senderPackets::add, (_, _, _) -> {});
    DatagramReceiver receiver = createReceiver(pathType, receiverPackets::add);
    timers.clear();
    delivered.clear();

    for (int step = 0; step < 200; step++) {
      nowNanos += random.nextLong(100_000_000);
      sender.send(Topic.EXCHANGE, new byte[random.nextInt(8_000)], DeliveryMode.BEST_EFFORT);
      deliverMutated(senderPackets, receiver::onPacket, random);
      for (int count = timers.size(); count > 0; count--) {
        timers.remove().run();
      }
      deliverMutated(receiverPackets, sender::onPacket, random);
    }
  }

  @Test
  void deliversAReplayedPacketOnceHoweverOldItIs() {
    DatagramReceiver receiver = createReceiver(_ -> {});

    for (long number : new long[] {1, 0, 1, 0, 5_000, 0, 1, 5_000}) {
      receiver.onPacket(
          new Packet(number, new Packet.BestEffort(Topic.EXCHANGE, new byte[1])).toBytes());
    }

    assertThat(delivered).hasSize(3);
  }

  @Test
  void rejectsMoreIncompleteMessagesThanACorrectSenderHas() {
    DatagramReceiver receiver = createReceiver(_ -> {});
    for (int index = 0; index < MessageAssembler.MAX_FRAGMENT_COUNT; index++) {
      receiver.onPacket(encodeFirstFragment(index));
    }

    assertThatThrownBy(
            () -> receiver.onPacket(encodeFirstFragment(MessageAssembler.MAX_FRAGMENT_COUNT)))
        .isInstanceOf(DecodeException.class)
        .hasMessageContaining("incompleteFragmentCount");
  }

  @Test
  void rejectsSymbolBeyondTheWindow() {
    byte[] packet = encodeFirstFragment(Packet.MAX_OUTSTANDING_SYMBOL_COUNT);

    assertThatThrownBy(() -> createReceiver(_ -> {}).onPacket(packet))
        .hasMessage("index=8192, expected 0 to 8191");
  }

  @Property(tries = 100)
  void anyLostSymbolsAreRecoveredFromAsManyParitySymbols(@ForAll long seed) {
    Random random = new Random(seed);
    ParityEncoder encoder = new ParityEncoder();
    ParityDecoder decoder = new ParityDecoder();
    Map<Long, byte[]> lostByIndex = new HashMap<>();
    long firstIndex = random.nextInt(1_000);
    for (long index = firstIndex; index < firstIndex + Packet.Parity.MATRIX_SIZE; index++) {
      Packet.Source source = new Packet.Source(index, new byte[1 + random.nextInt(100)]);
      random.nextBytes(source.symbol());
      encoder.addSource(source);
      if (random.nextInt(4) == 0) {
        lostByIndex.put(index, source.symbol());
      } else {
        decoder.addSource(source);
      }
    }

    for (int count = lostByIndex.size(); count > 0; count--) {
      for (Packet.Source recovered :
          decoder.addParity(encoder.createParity(Packet.Parity.MATRIX_SIZE))) {
        assertThat(recovered.symbol()).startsWith(lostByIndex.remove(recovered.index()));
      }
    }

    assertThat(lostByIndex).isEmpty();
  }

  private DatagramReceiver createReceiver(Consumer<byte[]> packetSink) {
    return createReceiver(PathType.UDP, packetSink);
  }

  private DatagramReceiver createReceiver(PathType pathType, Consumer<byte[]> packetSink) {
    return new DatagramReceiver(
        pathType, scheduler, diagnostics, packetSink, (_, message) -> delivered.add(message));
  }

  private static byte[] encodeFirstFragment(int index) {
    Fragment fragment = new Fragment(index, Topic.EXCHANGE, 0, 1, new byte[1]);
    return new Packet(index, new Packet.Source(index, fragment.toBytes())).toBytes();
  }

  private static void deliverMutated(
      ArrayDeque<byte[]> packets, Consumer<byte[]> handler, RandomGenerator random) {
    while (!packets.isEmpty()) {
      byte[] packet = packets.remove();
      if (random.nextInt(20) == 0) {
        packet[random.nextInt(1, Math.min(packet.length, 16))] = (byte) random.nextInt();
      }
      if (random.nextInt(20) > 0) {
        assertHandledOrRejected(handler, packet);
      }
    }
  }

  private static void assertHandledOrRejected(Consumer<byte[]> handler, byte[] input) {
    try {
      handler.accept(input);
    } catch (DecodeException exception) {
      assertThat(exception).message().isNotBlank();
    }
  }
}
