package io.kestrel.core.compact;

import io.kestrel.core.pool.RequestBundle;
import io.kestrel.protocol.codec.BigEndian;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.transfer.Request;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The requests of recently sent and received bundles by digest, with the peers that hold each. A
 * request leaves with the proposal that names it; beyond its sender's limit, the oldest bundle
 * leaves.
 *
 * <p>No proposal names a retry of recorded transfers. Such a request would hold its bundle until
 * the collector promotes it, so an old bundle is trimmed to copies of its remaining requests
 * (journal/cost-per-session.md).
 */
final class RequestCache {
  private static final int MAX_SIZE_BYTES = 4 << 20;
  private static final int MAX_BUNDLE_COUNT = 1_024;
  static final long TRIM_AGE_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Map<Long, Entry> entriesByDigest = new HashMap<>();
  private final Map<PublicKey, SenderQueue> queuesBySender = new LinkedHashMap<>();
  private final SenderQueue sentQueue = new SenderQueue();

  private static final class SenderQueue {
    final Deque<CachedBundle> trimmedBundles = new ArrayDeque<>();
    final Deque<CachedBundle> wholeBundles = new ArrayDeque<>();
    int sizeBytes;

    boolean exceedsLimit() {
      return sizeBytes > MAX_SIZE_BYTES
          || trimmedBundles.size() + wholeBundles.size() > MAX_BUNDLE_COUNT;
    }
  }

  /**
   * Until it is trimmed, a bundle is charged whole, because each of its requests is a view of its
   * bytes.
   */
  static final class CachedBundle {
    private final List<PublicKey> holders = new ArrayList<>();
    private final long addedNanos;
    private long[] digests;
    private int sizeBytes;
    private final boolean spread;

    /** How many entries of the cache refer to this bundle. */
    private int entryCount;

    private CachedBundle(RequestBundle bundle, int sizeBytes, long addedNanos) {
      this.addedNanos = addedNanos;
      digests = new long[bundle.requests().size()];
      for (int index = 0; index < digests.length; index++) {
        digests[index] = computeDigest(bundle.requests().get(index));
      }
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
    return BigEndian.getLong(request.getBuffer(), request.getSignatureOffset());
  }

  CachedBundle addSentBundle(byte[] message, long nowNanos) {
    return addBundle(sentQueue, message, nowNanos);
  }

  void addReceivedBundle(
      PublicKey sender, byte[] message, Predicate<PublicKey> isMember, long nowNanos) {
    if (!queuesBySender.containsKey(sender)) {
      queuesBySender.forEach(
          (peer, queue) -> {
            if (!isMember.test(peer)) {
              queue.trimmedBundles.forEach(this::evictBundle);
              queue.wholeBundles.forEach(this::evictBundle);
            }
          });
      queuesBySender.keySet().removeIf(isMember.negate());
    }
    addBundle(queuesBySender.computeIfAbsent(sender, _ -> new SenderQueue()), message, nowNanos)
        .addHolder(sender);
  }

  /** The first request with a digest stays, so that a forged copy cannot displace it. */
  private CachedBundle addBundle(SenderQueue queue, byte[] message, long nowNanos) {
    RequestBundle bundle = ByteReader.decode(message, RequestBundle::decode);
    CachedBundle cached = new CachedBundle(bundle, message.length, nowNanos);
    for (Request request : bundle.requests()) {
      Long digest = computeDigest(request);
      Entry entry = new Entry(request, cached);
      Entry first = entriesByDigest.putIfAbsent(digest, entry);
      if (first == null) {
        cached.entryCount++;
      } else if (first.request.equals(request)) {
        entriesByDigest.put(digest, entry);
        first.bundle.entryCount--;
        cached.entryCount++;
      }
    }
    queue.wholeBundles.add(cached);
    queue.sizeBytes += cached.sizeBytes;
    trimOldBundles(queue, nowNanos);
    while (queue.exceedsLimit()) {
      CachedBundle oldest =
          (queue.trimmedBundles.isEmpty() ? queue.wholeBundles : queue.trimmedBundles).remove();
      queue.sizeBytes -= oldest.sizeBytes;
      evictBundle(oldest);
    }
    return cached;
  }

  private void trimOldBundles(SenderQueue queue, long nowNanos) {
    for (CachedBundle oldest = queue.wholeBundles.peek();
        oldest != null
            && (oldest.entryCount == 0 || nowNanos - oldest.addedNanos >= TRIM_AGE_NANOS);
        oldest = queue.wholeBundles.peek()) {
      queue.sizeBytes -= queue.wholeBundles.remove().sizeBytes;
      if (oldest.entryCount > 0) {
        trimBundle(oldest);
        queue.trimmedBundles.add(oldest);
        queue.sizeBytes += oldest.sizeBytes;
      }
    }
  }

  private void trimBundle(CachedBundle bundle) {
    LongStream.Builder remainingDigests = LongStream.builder();
    bundle.sizeBytes = 0;
    for (long digest : bundle.digests) {
      Entry entry = entriesByDigest.get(digest);
      if (entry != null && entry.bundle.equals(bundle)) {
        entriesByDigest.put(digest, new Entry(entry.request.trimBuffer(), bundle));
        remainingDigests.add(digest);
        bundle.sizeBytes += entry.request.getSizeBytes();
      }
    }
    bundle.digests = remainingDigests.build().toArray();
  }

  boolean contains(long digest) {
    return entriesByDigest.containsKey(digest);
  }

  @Nullable Request takeRequest(long digest) {
    Entry entry = removeEntry(digest);
    return entry == null ? null : entry.request;
  }

  /** Removes {@code request}, and returns the bundle that last carried it, or null. */
  @Nullable CachedBundle takeBundle(Request request) {
    Entry entry = removeEntry(computeDigest(request));
    return entry != null && entry.request.equals(request) ? entry.bundle : null;
  }

  static boolean isHeldBy(@Nullable CachedBundle bundle, PublicKey peer) {
    return bundle != null && (bundle.spread || bundle.holders.contains(peer));
  }

  private @Nullable Entry removeEntry(long digest) {
    Entry entry = entriesByDigest.remove(digest);
    if (entry != null) {
      entry.bundle.entryCount--;
    }
    return entry;
  }

  private void evictBundle(CachedBundle bundle) {
    if (bundle.entryCount == 0) {
      return;
    }
    for (long digest : bundle.digests) {
      entriesByDigest.computeIfPresent(
          digest, (_, entry) -> entry.bundle.equals(bundle) ? null : entry);
    }
  }
}
