package io.kestrel.core.api;

import io.kestrel.core.api.call.CallMemory;
import io.kestrel.core.api.call.FrameSink;
import io.kestrel.core.api.call.Outbox;
import io.kestrel.core.api.checkpoint.CheckpointCertifier;
import io.kestrel.core.api.session.ClientSession;
import io.kestrel.core.api.session.Credential;
import io.kestrel.core.api.session.HolderTable;
import io.kestrel.core.api.session.Principal;
import io.kestrel.core.api.session.SessionCredentials;
import io.kestrel.core.runtime.Environment;
import io.kestrel.core.runtime.MemoryBudget;
import io.kestrel.core.runtime.TokenBucket;
import io.kestrel.core.store.EntryStore;
import io.kestrel.protocol.api.ClientFrame;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.Hello;
import io.kestrel.protocol.api.ServerFrame;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.receipt.FrameBytes;
import io.kestrel.protocol.receipt.SessionChallenge;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The open sessions of one replica, and the principals that they have authenticated. */
final class SessionTable {
  static final int PROTOCOL_VERSION = 1;
  static final int MAX_SESSION_COUNT = 20_000;

  /** About 20 MB, over all sessions. */
  static final int MAX_UNSENT_RANGE_COUNT = 524_288;

  /** Less than the 8 s of silence after which a client replaces its connection. */
  private static final long EVICTABLE_SILENCE_NANOS = TimeUnit.SECONDS.toNanos(7);

  private final PublicKey identityKey;
  private final SigningContext signing;
  private final CallRouter router;
  private final CheckpointCertifier certifier;
  private final EntryStore store;
  private final Environment environment;
  private final Set<ClientSession> sessions = new LinkedHashSet<>();

  /** Includes each session that has an unsent range, so that a tick visits no idle one. */
  private final Set<ClientSession> sendingSessions = new LinkedHashSet<>();

  private final HolderTable<ClientSession> holders = new HolderTable<>();
  private final TokenBucket anonymousWastedCallBudget;
  private final StatePusher statePusher;
  private final CallMemory callMemory;
  private final int maxSessionCount;
  private final int maxUnsentRangeCount;
  private @Nullable String closeReason;

  /** Only a key that the ledger lists adds one, so the ledger's registry bounds their number. */
  private final Map<String, Principal> principals = new HashMap<>();

  SessionTable(
      PublicKey identityKey,
      SigningContext signing,
      CallRouter router,
      CheckpointCertifier certifier,
      EntryStore store,
      Environment environment) {
    this.identityKey = identityKey;
    this.signing = signing;
    this.router = router;
    this.certifier = certifier;
    this.store = store;
    this.environment = environment;
    MemoryBudget budget = new MemoryBudget(environment.workers().getMaxHeapBytes());
    this.callMemory = new CallMemory(budget);
    this.maxSessionCount = budget.scaleLimit(MAX_SESSION_COUNT);
    this.maxUnsentRangeCount = budget.scaleLimit(MAX_UNSENT_RANGE_COUNT);
    this.anonymousWastedCallBudget = Principal.createWastedCallBudget(environment.scheduler());
    this.statePusher = new StatePusher(router.state(), environment, sessions, this::removeSession);
  }

  Session openSession(FrameSink sink) {
    byte[] challengeBytes = new byte[Hash.SIZE];
    environment.random().nextBytes(challengeBytes);
    SessionChallenge challenge = new SessionChallenge(identityKey, Hash.fromBytes(challengeBytes));
    ClientSession session =
        new ClientSession(
            new Outbox(sink, environment.diagnostics()),
            new SessionCredentials(signing, challenge, router.state(), this::admitPrincipal),
            certifier,
            store,
            sendingSessions::add,
            environment);
    if (closeReason != null) {
      session.outbox.closeWithFailure(ErrorCode.CATCHING_UP, closeReason);
      return new TransportHandle(session);
    }
    if (sessions.size() == maxSessionCount) {
      evictSession(holders.selectByCount(), "sessions", maxSessionCount);
    }
    sessions.add(session);
    updateHolder(session);
    session.outbox.send(ServerFrame.newBuilder().setHello(createHello(challenge)));
    statePusher.pushFirstState(session);
    return new TransportHandle(session);
  }

  /** Ends the open sessions, and each later one at once. */
  void closeAllSessions(String reason) {
    closeReason = reason;
    List.copyOf(sessions)
        .forEach(session -> session.outbox.closeWithFailure(ErrorCode.CATCHING_UP, reason));
  }

  boolean isEmpty() {
    return sessions.isEmpty();
  }

  /**
   * Pushes a frame to each authenticated session, ahead of its next frame. A client can do without
   * it, so sessions with a backlog are skipped.
   */
  void broadcastDeferred(ServerFrame frame) {
    for (ClientSession session : sessions) {
      if (session.outbox.isWritable() && !session.credentials.isEmpty()) {
        session.outbox.sendDeferred(frame);
      }
    }
  }

  void pushStateChange() {
    statePusher.pushChange();
  }

  void removeRevokedCredentials() {
    for (ClientSession session : List.copyOf(sessions)) {
      if (session.credentials.removeRevoked()) {
        session.failOrphanedReads();
        router.feeds().endUnauthorizedFeeds(session);
        updateHolder(session);
      }
    }
  }

  void onTick(boolean hasStateChanged) {
    sendingSessions.removeIf(
        session -> session.getUnsentRangeCount() == 0 || !sessions.contains(session));
    if (sendingSessions.stream().mapToLong(ClientSession::getUnsentRangeCount).sum()
        > maxUnsentRangeCount) {
      ClientSession largest;
      while ((largest =
              holders.selectBySize(ClientSession::getUnsentRangeCount, maxUnsentRangeCount))
          != null) {
        evictSession(largest, "unsent ranges", maxUnsentRangeCount);
      }
    }
    statePusher.onTick(hasStateChanged);
  }

  /**
   * Returns the principal of a verified credential. At its limit of sessions, the one that has been
   * silent longest makes room: its connection may be dead, which the transport notices much later.
   */
  private Principal admitPrincipal(Credential credential) {
    Principal principal =
        principals.computeIfAbsent(
            credential.getPrincipalName(), _ -> new Principal(credential, callMemory, environment));
    if (principal.isAtSessionLimit()) {
      long nowNanos = environment.scheduler().getMonotonicNanos();
      holders.listItems(principal.getName()).stream()
          .filter(session -> session.getSilenceNanos(nowNanos) >= EVICTABLE_SILENCE_NANOS)
          .max(Comparator.comparingLong(session -> session.getSilenceNanos(nowNanos)))
          .ifPresent(
              session ->
                  evictSession(session, "sessions per principal", Principal.MAX_SESSION_COUNT));
    }
    return principal;
  }

  private void updateHolder(ClientSession session) {
    if (sessions.contains(session)) {
      holders.putItem(session, session.getHolderName());
    }
  }

  private void evictSession(ClientSession session, String resource, int limit) {
    session.outbox.closeWithFailure(
        ErrorCode.OVERLOADED,
        "this replica has its limit of %d %s, and holder %s has the most; use another replica"
            .formatted(limit, resource, session.getHolderName()));
    removeSession(session);
  }

  private void removeSession(ClientSession session) {
    sessions.remove(session);
    holders.removeItem(session);
    statePusher.removeSession(session);
    session.credentials.clear();
    session.failOrphanedReads();
    router.feeds().endUnauthorizedFeeds(session);
  }

  private Hello createHello(SessionChallenge challenge) {
    return Hello.newBuilder()
        .setProtocolVersion(PROTOCOL_VERSION)
        .setNetworkId(FrameBytes.encode(signing.networkId()))
        .setClusterId(router.state().getClusterId())
        .setIdentityKey(FrameBytes.encode(identityKey))
        .setChallenge(FrameBytes.encode(challenge.challenge()))
        .build();
  }

  private final class TransportHandle implements Session {
    private final ClientSession session;

    TransportHandle(ClientSession session) {
      this.session = session;
    }

    @Override
    public void onFrame(ClientFrame frame) {
      session.recordFrame(frame, environment.scheduler().getMonotonicNanos());
      router.routeFrame(session, frame);
      if (frame.hasAuthenticate()) {
        updateHolder(session);
      }
      int wastedCallCount =
          session.outbox.takeFailureCount()
              + (frame.hasAuthenticate() || frame.hasUnsubscribe() ? 1 : 0);
      if (wastedCallCount > 0) {
        getWastedCallBudget().charge(wastedCallCount + frame.getSerializedSize() / 1024);
      }
    }

    @Override
    public String getHolderName() {
      return session.getHolderName();
    }

    @Override
    public long getPauseNanos() {
      return Math.max(
          getWastedCallBudget().getDelayNanos(),
          session.getPauseNanos(environment.scheduler().getMonotonicNanos()));
    }

    private TokenBucket getWastedCallBudget() {
      Principal holder = session.credentials.findHolder();
      return holder == null ? anonymousWastedCallBudget : holder.wastedCallBudget;
    }

    @Override
    public void onWritable() {
      session.onWritable();
    }

    @Override
    public void close() {
      session.outbox.markClosed();
      removeSession(session);
    }
  }
}
