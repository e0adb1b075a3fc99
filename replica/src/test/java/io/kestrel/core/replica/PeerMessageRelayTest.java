package io.kestrel.core.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.core.runtime.MemoryBudget;
import io.kestrel.core.stage.StageId;
import io.kestrel.core.stage.StageLinks;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.runtime.Diagnostics;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class PeerMessageRelayTest {
  private static final byte[] MESSAGE = new byte[1 << 20];

  private final StageLinks links = new StageLinks();
  private final PeerMessageRelay relay =
      new PeerMessageRelay(
          StageId.EXECUTION,
          links,
          new MemoryBudget(4L << 30),
          (Diagnostics)
              Proxy.newProxyInstance(
                  getClass().getClassLoader(),
                  new Class<?>[] {Diagnostics.class},
                  (_, _, _) -> null));
  private final List<Integer> deliveredSenders = new ArrayList<>();

  @Test
  void floodsOfOnePeerAndOfAllUnknownPeersLeaveRoomForAnother() {
    for (int index = 0; index < 100; index++) {
      relayMessage(1, /* isKnown= */ true);
      relayMessage(10 + index, /* isKnown= */ false);
    }
    relayMessage(2, /* isKnown= */ true);
    links.deliverPending();

    assertThat(deliveredSenders).hasSizeLessThan(24).endsWith(2);

    relayMessage(1, /* isKnown= */ true);
    links.deliverPending();

    assertThat(deliveredSenders).endsWith(1);
  }

  private void relayMessage(int senderIndex, boolean isKnown) {
    byte[] keyBytes = new byte[32];
    Arrays.fill(keyBytes, (byte) senderIndex);
    relay.relayMessage(
        PublicKey.fromBytes(keyBytes), isKnown, MESSAGE, () -> deliveredSenders.add(senderIndex));
  }
}
