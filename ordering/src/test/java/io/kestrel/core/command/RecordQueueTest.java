package io.kestrel.core.command;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.crypto.Ed25519;
import io.kestrel.protocol.crypto.PrivateKey;
import io.kestrel.protocol.crypto.PublicKey;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RecordQueueTest {
  @Test
  void dropsOnlyTheRecordsOfASenderAtItsLimit() {
    Random random = new Random(1);
    PublicKey sender = Ed25519.INSTANCE.derivePublicKey(PrivateKey.generate(random));
    RecordQueue<Integer> queue = new RecordQueue<>(2);

    IntStream.range(0, 4).forEach(number -> queue.add(number, sender, 0));
    queue.add(4, Ed25519.INSTANCE.derivePublicKey(PrivateKey.generate(random)), 0);

    assertThat(queue.listOldest(10)).containsExactly(0, 1, 4);
  }
}
