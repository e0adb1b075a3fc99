package io.kestrel.core.sync.history;

import io.kestrel.core.runtime.Topic;
import io.kestrel.core.sync.message.SyncRequest;
import io.kestrel.core.sync.message.SyncResponse;
import io.kestrel.core.sync.request.RequestOutcome;
import io.kestrel.core.sync.request.SyncClient;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.Voter;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** The voters that have just confirmed that they store a history. Used on the execution stage. */
public final class Confirmations {
  private static final long REQUEST_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long RENEWAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A voter that confirmed earlier may have lost its disk since. */
  private static final long MAX_AGE_NANOS = RENEWAL_NANOS + REQUEST_TIMEOUT_NANOS;

  private final SyncClient client;
  private final Scheduler scheduler;
  private final Set<PublicKey> pendingVoters = new HashSet<>();
  private final Map<PublicKey, Long> requestNanosByConfirmedVoter = new HashMap<>();
  private long clearCount;

  public Confirmations(SyncClient client, Scheduler scheduler) {
    this.client = client;
    this.scheduler = scheduler;
  }

  /** Drops all confirmations, and the answers to requests in flight. */
  public void clear() {
    requestNanosByConfirmedVoter.clear();
    clearCount++;
  }

  /** Asks the voters other than {@code ownKey}, and returns whether f + 1 have just confirmed. */
  public boolean pollVoters(Configuration configuration, PublicKey ownKey, SyncRequest request) {
    List<PublicKey> voters =
        configuration.voters().stream()
            .map(Voter::getIdentityKey)
            .filter(key -> !key.equals(ownKey))
            .toList();
    voters.forEach(voter -> renewConfirmation(voter, request, () -> {}));
    return voters.stream().filter(this::hasConfirmed).count() >= configuration.getWeakQuorumSize();
  }

  boolean hasConfirmed(PublicKey voter) {
    return hasConfirmedWithin(voter, MAX_AGE_NANOS);
  }

  /** Sends {@code request}, unless one is in flight or {@code voter} has just confirmed. */
  void renewConfirmation(PublicKey voter, SyncRequest request, Runnable onConfirmed) {
    if (hasConfirmedWithin(voter, RENEWAL_NANOS) || !pendingVoters.add(voter)) {
      return;
    }
    long requestNanos = scheduler.getMonotonicNanos();
    long requestClearCount = clearCount;
    client.sendRequest(
        voter,
        Topic.SYNC,
        request,
        REQUEST_TIMEOUT_NANOS,
        response -> response.requireType(SyncResponse.Stored.class),
        outcome -> {
          pendingVoters.remove(voter);
          requestNanosByConfirmedVoter.remove(voter);
          if (outcome instanceof RequestOutcome.Verified && requestClearCount == clearCount) {
            requestNanosByConfirmedVoter.put(voter, requestNanos);
            onConfirmed.run();
          }
        });
  }

  private boolean hasConfirmedWithin(PublicKey voter, long maxAgeNanos) {
    Long requestNanos = requestNanosByConfirmedVoter.get(voter);
    return requestNanos != null && scheduler.getMonotonicNanos() - requestNanos <= maxAgeNanos;
  }
}
