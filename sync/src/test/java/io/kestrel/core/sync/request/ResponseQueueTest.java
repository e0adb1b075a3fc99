package io.kestrel.core.sync.request;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.core.runtime.Environment;
import io.kestrel.core.runtime.Network;
import io.kestrel.core.runtime.NetworkListener;
import io.kestrel.core.runtime.Topic;
import io.kestrel.core.runtime.Workers;
import io.kestrel.core.sync.message.SnapshotManifest;
import io.kestrel.core.sync.message.SyncResponse;
import io.kestrel.protocol.crypto.Ed25519;
import io.kestrel.protocol.crypto.PrivateKey;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.runtime.Cancellable;
import io.kestrel.protocol.runtime.Diagnostics;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ResponseQueueTest implements Scheduler, Workers, Network, Diagnostics {
  private static final int BYTES_PER_SECOND = 4 << 20;
  private static final int CHUNK_BYTES = SnapshotManifest.CHUNK_SIZE_BYTES;
  private static final PublicKey JOINER = createKey(0);

  private final NavigableMap<Long, List<Runnable>> tasksByNanos = new TreeMap<>();
  private final ResponseQueue queue =
      new ResponseQueue(new Environment(this, this, this, null, null, this), BYTES_PER_SECOND, 32);
  private long nowNanos;
  private long sentBytes;
  private long joinerBytes;

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void peersThatFloodLeaveAJoinerItsShareOfTheBandwidth(int floodingPeerCount) {
    for (int index = 1; index <= floodingPeerCount; index++) {
      PublicKey peer = createKey(index);
      schedulePeriodically(1_000_000, () -> requestChunk(peer, 4 * CHUNK_BYTES));
    }
    schedule(100_000_000, () -> requestChunk(JOINER, CHUNK_BYTES));

    while (nowNanos < TimeUnit.SECONDS.toNanos(10)) {
      runNextTasks();
    }

    assertThat(sentBytes).isBetween(9L * BYTES_PER_SECOND, 11L * BYTES_PER_SECOND);
    assertThat(joinerBytes).isGreaterThan(sentBytes / (1 + 4 * floodingPeerCount) / 3);
  }

  @ParameterizedTest
  @CsvSource({"1, 8", "5, 33", "30, 48"})
  void boundsThePendingResponses(int peerCount, int expectedResponseCount) {
    for (int index = 0; index < 10 * peerCount; index++) {
      requestChunk(createKey(1 + index / 10), CHUNK_BYTES);
    }

    while (!tasksByNanos.isEmpty()) {
      runNextTasks();
    }

    assertThat(sentBytes / CHUNK_BYTES).isEqualTo(expectedResponseCount);
  }

  private void runNextTasks() {
    nowNanos = tasksByNanos.firstKey();
    tasksByNanos.remove(nowNanos).forEach(Runnable::run);
  }

  private void requestChunk(PublicKey peer, int sizeBytes) {
    queue.submit(
        new ResponseQueue.Recipient(peer, Topic.BULK_SYNC, 1),
        () -> new SyncResponse.Chunk(new byte[sizeBytes]));
  }

  private static PublicKey createKey(int seed) {
    return Ed25519.INSTANCE.derivePublicKey(PrivateKey.generate(new Random(seed)));
  }

  @Override
  public void send(PublicKey peer, Topic topic, byte[] message) {
    int chunkBytes = message.length < CHUNK_BYTES ? 0 : message.length;
    sentBytes += chunkBytes;
    if (peer.equals(JOINER)) {
      joinerBytes += chunkBytes;
      schedule(chunkBytes == 0 ? 500_000_000 : 1_500_000, () -> requestChunk(JOINER, CHUNK_BYTES));
    }
  }

  @Override
  public Cancellable schedule(long delayNanos, Runnable task) {
    tasksByNanos.computeIfAbsent(nowNanos + delayNanos, _ -> new ArrayList<>()).add(task);
    return () -> {};
  }

  @Override
  public <T> void submit(Pool pool, Supplier<T> task, Consumer<T> onResult) {
    schedule(10_000_000, () -> onResult.accept(task.get()));
  }

  @Override
  public long getMonotonicNanos() {
    return nowNanos;
  }

  @Override
  public long getWallClockMillis() {
    return 0;
  }

  @Override
  public void start(NetworkListener listener) {}

  @Override
  public void connectToSeed(String address) {}

  @Override
  public void countEvent(String name) {}

  @Override
  public void recordEvent(String name, String detailFormat, Object... arguments) {}

  @Override
  public void recordRejection(String name, String detailFormat, Object... arguments) {}
}
