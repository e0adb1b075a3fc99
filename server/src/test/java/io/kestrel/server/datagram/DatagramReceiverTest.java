package io.kestrel.server.datagram;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.core.runtime.Topic;
import io.kestrel.server.RecordingDiagnostics;
import io.kestrel.server.runtime.EventLoops;
import io.kestrel.server.runtime.ReplicaThread;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class DatagramReceiverTest {
  @Test
  void dropsTheLargestBacklogOfFragmentsOnceAllExceedTheirLimit() {
    List<byte[]> messages = new ArrayList<>();
    try (EventLoops loops = new EventLoops()) {
      ReplicaThread stoppedThread = new ReplicaThread(loops.getReplicaLoop());
      stoppedThread.stop();
      List<DatagramReceiver> receivers = new ArrayList<>();
      for (int fragmentCount : new int[] {1, 9_000, 9_000, 9_000, 9_001}) {
        receivers.add(
            new DatagramReceiver(
                PathType.UDP,
                stoppedThread,
                new RecordingDiagnostics(),
                _ -> {},
                (_, message) -> messages.add(message)));
        for (int index = 0; index < fragmentCount; index++) {
          receivers.getLast().onPacket(createPacket(index, index, 0));
        }
      }

      DatagramReceiver.enforceFragmentLimit(receivers);

      receivers.getLast().onPacket(createPacket(9_001, 0, 1));
      assertThat(messages).isEmpty();
      receivers.getFirst().onPacket(createPacket(1, 0, 1));
      assertThat(messages).hasSize(1);
    }
  }

  /** Returns one of a message's two fragments. */
  private static byte[] createPacket(int number, int messageId, int fragmentIndex) {
    Fragment fragment = new Fragment(messageId, Topic.EXCHANGE, fragmentIndex, 1, new byte[1]);
    return new Packet(number, new Packet.Source(number, fragment.toBytes())).toBytes();
  }
}
