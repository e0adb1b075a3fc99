package io.kestrel.core.compact;

import io.kestrel.core.pool.RequestBundle;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.transfer.Request;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The requests of recently sent and received bundles by digest, with the peers that hold each. A
 * request leaves with the proposal that names it; beyond a limit, the oldest bundle leaves.
 */
final class RequestCache {
  static final int MAX_SIZE_BYTES = 16 << 20;
  private static final int MAX_BUNDLE_COUNT = 1_024;

  private final Map<Long, Entry> entriesByDigest = new HashMap<>();
  private final Deque<CachedBundle> bundles = new ArrayDeque<>();
  private int totalSizeBytes;

  /** A bundle is charged whole, because each of its requests is a view of its bytes. */
  static final class CachedBundle {
    private final List<PublicKey> holders = new ArrayList<>();
    private final long[] digests;
    private final int sizeBytes;
    private final boolean spread;

    private CachedBundle(RequestBundle bundle, int sizeBytes) {
      this.digests = bundle.requests().stream().mapToLong(RequestCache::computeDigest).toArray();
      this.sizeBytes = sizeBytes;
      this.spread = bundle.spread();
    }

    void addHolder(PublicKey peer) {
      holders.add(peer);
    }
  }

  private record Entry(Request request, CachedBundle bundle) {}

  /** The first bytes of a signature are a hash of the request. Only a forgery repeats them. */
  static long computeDigest(Request request) {
    return new ByteReader(request.getBuffer(), request.getSignatureOffset(), Long.BYTES).readLong();
  }

  /** The first request with a digest stays, so that a forged copy cannot displace it. */
  CachedBundle addBundle(byte[] message) {
    RequestBundle bundle = ByteReader.decode(message, RequestBundle::decode);
    CachedBundle cached = new CachedBundle(bundle, message.length);
    for (Request request : bundle.requests()) {
      entriesByDigest.merge(
          computeDigest(request),
          new Entry(request, cached),
          (first, second) -> first.request.equals(second.request) ? second : first);
    }
    bundles.add(cached);
    totalSizeBytes += cached.sizeBytes;
    while (totalSizeBytes > MAX_SIZE_BYTES || bundles.size() > MAX_BUNDLE_COUNT) {
      evictBundle(bundles.remove());
    }
    return cached;
  }

  boolean contains(long digest) {
    return entriesByDigest.containsKey(digest);
  }

  @Nullable Request takeRequest(long digest) {
    Entry entry = entriesByDigest.remove(digest);
    return entry == null ? null : entry.request;
  }

  /** Removes {@code request}, and returns the bundle that last carried it, or null. */
  @Nullable CachedBundle takeBundle(Request request) {
    Entry entry = entriesByDigest.remove(computeDigest(request));
    return entry != null && entry.request.equals(request) ? entry.bundle : null;
  }

  static boolean isHeldBy(@Nullable CachedBundle bundle, PublicKey peer) {
    return bundle != null && (bundle.spread || bundle.holders.contains(peer));
  }

  private void evictBundle(CachedBundle bundle) {
    totalSizeBytes -= bundle.sizeBytes;
    for (long digest : bundle.digests) {
      entriesByDigest.computeIfPresent(
          digest, (_, entry) -> entry.bundle.equals(bundle) ? null : entry);
    }
  }
}
