package io.kestrel.core.sync.request;

import io.kestrel.core.runtime.Environment;
import io.kestrel.core.runtime.TokenBucket;
import io.kestrel.core.runtime.Topic;
import io.kestrel.core.runtime.Workers;
import io.kestrel.core.sync.message.SyncFrame;
import io.kestrel.core.sync.message.SyncResponse;
import io.kestrel.protocol.crypto.PublicKey;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Builds responses on workers and sends them within a bandwidth budget, to the peers in turn. A
 * request beyond its bounds is answered with {@link SyncResponse.Unavailable}. Used on the
 * execution stage.
 */
public final class ResponseQueue {
  /** Where a response goes. */
  public record Recipient(PublicKey peer, Topic topic, long requestId) {
    byte[] encodeFrame(SyncResponse response) {
      return new SyncFrame(requestId, response).toBytes();
    }
  }

  /**
   * Unused bandwidth is kept this long, so that responses that are ready together wait for none.
   */
  public static final long BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private static final int MAX_PENDING_COUNT_PER_PEER = 2 * PeerSelector.MAX_WINDOW_SIZE;

  /** Below the requester's timeout, so that it turns to another peer without waiting for that. */
  private static final long MAX_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** Beyond {@link #maxPendingCount}, this many peers can still have one response each. */
  private static final int RESERVED_PENDING_COUNT = 16;

  private final Environment environment;
  private final Workers.Pool pool;
  private final long bytesPerSecond;
  private final TokenBucket budget;
  private final int maxPendingCount;

  /** One element for each response that is being built or delayed. */
  private final List<PublicKey> pendingPeers = new ArrayList<>();

  /** The responses that wait for bandwidth. The first peer is the next to get one. */
  private final SequencedMap<PublicKey, Deque<BuiltResponse>> builtResponses =
      new LinkedHashMap<>();

  private boolean isSendScheduled;

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record BuiltResponse(Recipient recipient, byte[] frame) {}

  public ResponseQueue(Environment environment, long bytesPerSecond, int maxPendingCount) {
    this(environment, Workers.Pool.MAINTENANCE, bytesPerSecond, maxPendingCount);
  }

  public ResponseQueue(
      Environment environment, Workers.Pool pool, long bytesPerSecond, int maxPendingCount) {
    this.pool = pool;
    this.environment = environment;
    this.bytesPerSecond = bytesPerSecond;
    this.budget = new TokenBucket(environment.scheduler(), bytesPerSecond, BURST_NANOS);
    this.maxPendingCount = maxPendingCount;
  }

  /** Runs {@code responseBuilder} on a worker and sends its result. */
  public void submit(Recipient recipient, Supplier<SyncResponse> responseBuilder) {
    if (!hasCapacityFor(recipient.peer())) {
      environment.diagnostics().countEvent("sync_request_over_budget");
      sendUnavailable(recipient);
      return;
    }
    pendingPeers.add(recipient.peer());
    environment
        .workers()
        .submit(
            pool,
            () -> recipient.encodeFrame(responseBuilder.get()),
            frame -> sendWithinBudget(recipient, frame));
  }

  public void sendUnavailable(Recipient recipient) {
    sendFrame(recipient, recipient.encodeFrame(new SyncResponse.Unavailable()));
  }

  /** What other peers have requested refuses no peer's only request. */
  private boolean hasCapacityFor(PublicKey peer) {
    int ownCount = Collections.frequency(pendingPeers, peer);
    if (ownCount == 0) {
      return pendingPeers.size() < maxPendingCount + RESERVED_PENDING_COUNT;
    }
    long builtBytes =
        builtResponses.values().stream()
            .flatMap(Deque::stream)
            .mapToLong(response -> response.frame().length)
            .sum();
    return pendingPeers.size() < maxPendingCount
        && ownCount < MAX_PENDING_COUNT_PER_PEER
        && budget.getDelayNanos() + TimeUnit.SECONDS.toNanos(builtBytes) / bytesPerSecond
            <= MAX_DELAY_NANOS;
  }

  private void sendWithinBudget(Recipient recipient, byte[] frame) {
    builtResponses
        .computeIfAbsent(recipient.peer(), _ -> new ArrayDeque<>())
        .add(new BuiltResponse(recipient, frame));
    scheduleSend();
  }

  private void scheduleSend() {
    if (!isSendScheduled && !builtResponses.isEmpty()) {
      isSendScheduled = true;
      environment.scheduler().schedule(budget.getDelayNanos(), this::sendNextResponse);
    }
  }

  private void sendNextResponse() {
    Deque<BuiltResponse> responses = builtResponses.pollFirstEntry().getValue();
    BuiltResponse response = responses.removeFirst();
    PublicKey peer = response.recipient().peer();
    if (!responses.isEmpty()) {
      builtResponses.put(peer, responses);
    }
    pendingPeers.remove(peer);
    budget.charge(response.frame().length);
    sendFrame(response.recipient(), response.frame());
    isSendScheduled = false;
    scheduleSend();
  }

  private void sendFrame(Recipient recipient, byte[] frame) {
    environment.network().send(recipient.peer(), recipient.topic(), frame);
  }
}
