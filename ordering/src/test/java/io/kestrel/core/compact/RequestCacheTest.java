package io.kestrel.core.compact;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.core.pool.RequestBundle;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.Signature;
import io.kestrel.protocol.transfer.Request;
import io.kestrel.protocol.transfer.Transfer;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class RequestCacheTest {
  private static final PublicKey SENDER = PublicKey.fromBytes(new byte[PublicKey.SIZE]);
  private static final int BUNDLE_REQUEST_COUNT = 50;

  private final RequestCache cache = new RequestCache();
  private long nowNanos;
  private int requestCount;

  @Test
  void unproposedRequestOutlivesItsBundleAsACopy() {
    Request unproposed = addBundleAndProposeAllButOne();
    addBundleAndProposeAllButOne();

    Request cached = requireNonNull(cache.takeRequest(RequestCache.computeDigest(unproposed)));

    assertThat(cached).isEqualTo(unproposed);
    assertThat(cached.getBuffer()).hasSize(unproposed.getSizeBytes());
  }

  @Test
  void trimmedBundleKeepsItsHolder() {
    Request unproposed = addBundleAndProposeAllButOne();
    addBundleAndProposeAllButOne();

    assertThat(RequestCache.isHeldBy(cache.takeBundle(unproposed), SENDER)).isTrue();
  }

  @Test
  void evictsTheOldestTrimmedBundlesBeyondTheLimit() {
    List<Request> unproposed =
        IntStream.range(0, 1_030).mapToObj(_ -> addBundleAndProposeAllButOne()).toList();

    assertThat(unproposed)
        .filteredOn(request -> cache.contains(RequestCache.computeDigest(request)))
        .isEqualTo(unproposed.subList(6, 1_030));
  }

  private Request addBundleAndProposeAllButOne() {
    List<Request> requests =
        IntStream.range(0, BUNDLE_REQUEST_COUNT).mapToObj(_ -> createRequest()).toList();
    nowNanos += RequestCache.TRIM_AGE_NANOS;
    cache.addReceivedBundle(
        SENDER, new RequestBundle(requests, /* checked= */ true).toBytes(), _ -> true, nowNanos);
    for (Request proposed : requests.subList(1, requests.size())) {
      assertThat(cache.takeRequest(RequestCache.computeDigest(proposed))).isEqualTo(proposed);
    }
    return requests.getFirst();
  }

  private Request createRequest() {
    byte[] signature = ByteBuffer.allocate(Signature.SIZE).putInt(++requestCount).array();
    Transfer transfer = new Transfer(new UUID(1, requestCount), 1, 2, 1, "EUR", new byte[0]);
    return Request.create(0, 1, 0, 1, List.of(transfer), _ -> Signature.fromBytes(signature));
  }
}
