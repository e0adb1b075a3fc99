package io.kestrel.core.api;

import io.kestrel.core.runtime.Environment;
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
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The open sessions of one replica, and the principals that they have authenticated. */
final class SessionTable {
  static final int PROTOCOL_VERSION = 1;
  static final int MAX_SESSION_COUNT = 20_000;

  private final PublicKey identityKey;
  private final SigningContext signing;
  private final CallRouter router;
  private final CheckpointCertifier certifier;
  private final EntryStore store;
  private final Environment environment;
  private final Set<ClientSession> sessions = new LinkedHashSet<>();
  private final StatePusher statePusher;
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
    this.statePusher =
        new StatePusher(router.state(), environment.scheduler(), sessions, this::removeSession);
  }

  Session openSession(FrameSink sink) {
    byte[] challengeBytes = new byte[Hash.SIZE];
    environment.random().nextBytes(challengeBytes);
    SessionChallenge challenge = new SessionChallenge(identityKey, Hash.fromBytes(challengeBytes));
    ClientSession session =
        new ClientSession(
            new Outbox(sink, environment.diagnostics()),
            new SessionCredentials(signing, challenge, router.ledger(), this::getOrAddPrincipal),
            certifier,
            store,
            environment);
    if (closeReason != null) {
      session.outbox.closeWithFailure(ErrorCode.CATCHING_UP, closeReason);
    } else if (sessions.size() == MAX_SESSION_COUNT) {
      session.outbox.closeWithFailure(
          ErrorCode.OVERLOADED,
          "this replica has its limit of %d sessions; use another".formatted(MAX_SESSION_COUNT));
    } else {
      sessions.add(session);
      session.outbox.send(ServerFrame.newBuilder().setHello(createHello(challenge)));
      statePusher.pushFirstState(session);
    }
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
    sessions.forEach(session -> session.credentials.removeRevoked());
  }

  void onTick(boolean hasStateChanged) {
    statePusher.onTick(hasStateChanged);
  }

  private Principal getOrAddPrincipal(String name) {
    return principals.computeIfAbsent(name, _ -> new Principal(name, environment.scheduler()));
  }

  private void removeSession(ClientSession session) {
    sessions.remove(session);
    session.credentials.clear();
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
      router.routeFrame(session, frame);
    }

    @Override
    public boolean isAuthenticated() {
      return !session.credentials.isEmpty();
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
