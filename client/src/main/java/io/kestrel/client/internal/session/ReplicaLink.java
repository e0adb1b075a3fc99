package io.kestrel.client.internal.session;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.kestrel.client.transport.FrameListener;
import io.kestrel.client.transport.FrameStream;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.api.Authenticate;
import io.kestrel.protocol.api.CallRange;
import io.kestrel.protocol.api.ClientFrame;
import io.kestrel.protocol.api.ConfigurationProofs;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.Failure;
import io.kestrel.protocol.api.Hello;
import io.kestrel.protocol.api.ProvenEntries;
import io.kestrel.protocol.api.ReplicaState;
import io.kestrel.protocol.api.ServerFrame;
import io.kestrel.protocol.api.Share;
import io.kestrel.protocol.codec.DecodeException;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.merkle.ParentHashCache;
import io.kestrel.protocol.receipt.Certified;
import io.kestrel.protocol.receipt.Checkpoint;
import io.kestrel.protocol.receipt.FrameBytes;
import io.kestrel.protocol.receipt.SessionChallenge;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The stream to one replica and its open calls. It reconnects until it is closed.
 *
 * <p>Silence is counted in ticks rather than by the clock, so that a pause of this process does not
 * make every replica look silent.
 */
public final class ReplicaLink implements FrameListener {
  /** Handles what a replica pushes. The methods may throw like those of {@link CallListener}. */
  interface PushHandler {
    void onState(ReplicaLink link);

    void onConfigurationProofs(ReplicaLink link, ConfigurationProofs proofs);

    Certified<Checkpoint> verifyCheckpoint(ByteString checkpoint);

    /** The replica cannot prove that its ledger extends the one of {@code size}. Does not throw. */
    default void onUnprovableSize(ReplicaLink link, long size) {}

    /** Returns the failure to report for a call of {@code principal}. Does not throw. */
    default Failure convertFailure(Principal principal, Failure failure) {
      return failure;
    }
  }

  /** A borrowed principal is one that the stream had accepted, for a call that names none. */
  private record Call(
      Principal principal, boolean isBorrowed, boolean isAuthenticate, CallListener listener) {}

  private static final int PROTOCOL_VERSION = 1;

  private static final int MIN_PUSH_INTERVAL_MILLIS = 250;
  private static final int MAX_PUSH_INTERVAL_MILLIS = 2_500;

  // A tick is 100 ms. Silence counts from the last frame, less the excess of the announced interval
  // over the minimum, and less the extra delay.
  private static final int UNRESPONSIVE_TICK_COUNT = 6;
  private static final int MISSED_PUSH_TICK_COUNT = 4;
  private static final int STALE_STATE_TICK_COUNT = 15;
  private static final int CONNECT_TICK_COUNT = 25;
  private static final int DISCONNECT_TICK_COUNT = 80;
  private static final int MAX_RECONNECT_TICK_COUNT = 10;
  private static final int AUTHENTICATE_TICK_COUNT = 20;
  private static final double NOT_DRAWN = -1;

  private static final CallListener IGNORING_LISTENER =
      new CallListener() {
        @Override
        public void onReply(ServerFrame frame) {}

        @Override
        public void onFailure(Failure failure) {}
      };

  private final SessionEnvironment environment;
  private final String address;
  private final @Nullable PublicKey identityKey;
  private final PushHandler pushHandler;
  private final LinkHealth health = new LinkHealth();

  private Map<Long, Call> calls = new LinkedHashMap<>();
  private long lastCallId;
  private @Nullable FrameStream stream;
  private @Nullable LinkAuthenticator authenticator;
  private @Nullable ReplicaState state;
  private @Nullable ReplicaState firstState;

  /** The state with the latest executed time. It stays true when the replica fails. */
  private @Nullable ReplicaState mostAdvancedState;

  private @Nullable Failure lastDisconnect;
  private Share share = Share.getDefaultInstance();
  private long stateArrivalNanos;
  private int silentTickCount;
  private int excessTickCount;
  private long extraDelayNanos;
  private int anonymousTickCount;
  private int feedSilentTickCount = UNRESPONSIVE_TICK_COUNT;
  private int reconnectTickCount;
  private boolean isRetired;

  /** Where in the session's dial window the next connection starts, from 0 to 1. */
  private double dialFraction = NOT_DRAWN;

  ReplicaLink(
      SessionEnvironment environment,
      String address,
      @Nullable PublicKey identityKey,
      PushHandler pushHandler) {
    this.environment = environment;
    this.address = address;
    this.identityKey = identityKey;
    this.pushHandler = pushHandler;
  }

  public String getAddress() {
    return address;
  }

  /** Returns the key that the replica must prove; null for a seed. */
  public @Nullable PublicKey getIdentityKey() {
    return identityKey;
  }

  LinkHealth getHealth() {
    return health;
  }

  /** Returns by how much the cluster's load extends every time limit of this link. */
  public long getExtraDelayNanos() {
    return extraDelayNanos;
  }

  void setExtraDelayNanos(long delayNanos) {
    extraDelayNanos = delayNanos;
  }

  private int getExtraTickCount() {
    return (int) (extraDelayNanos / Router.TICK_NANOS);
  }

  /** Returns the state that the replica claims, or null if it is disconnected or silent. */
  public @Nullable ReplicaState getState() {
    return silentTickCount < STALE_STATE_TICK_COUNT ? state : null;
  }

  /**
   * Returns the latest time at which the replica claims to have had at most {@code ledgerSize}
   * entries, or 0. Its first claim counts too, since later ones may be of a longer ledger.
   */
  public long findClaimedMillis(long ledgerSize) {
    return Stream.of(firstState, mostAdvancedState, getState())
        .filter(Objects::nonNull)
        .filter(claim -> claim.getLedgerSize() <= ledgerSize)
        .mapToLong(ReplicaState::getExecutedTimeMillis)
        .max()
        .orElse(0);
  }

  /** Returns whether the replica is connected and has missed at most one push. */
  public boolean isResponsive() {
    return state != null && silentTickCount < UNRESPONSIVE_TICK_COUNT;
  }

  /**
   * Reports that another voter has answered a later request than one that is open here. If this
   * replica has been silent for a whole tick, it is unresponsive until its next frame.
   */
  public void onOvertaken() {
    if (silentTickCount + excessTickCount > 1 + getExtraTickCount()) {
      silentTickCount = Math.max(silentTickCount, UNRESPONSIVE_TICK_COUNT);
    }
  }

  /**
   * Reports a request that is open here. If this replica has missed a push, it is unresponsive
   * until its next frame. No request is overtaken while a silent leader stalls the other voters
   * too.
   */
  public void onRequestOpen() {
    if (silentTickCount >= MISSED_PUSH_TICK_COUNT) {
      silentTickCount = Math.max(silentTickCount, UNRESPONSIVE_TICK_COUNT);
    }
  }

  /** Returns whether the replica has just pushed entries of any feed. */
  public boolean isPushingFeeds() {
    return feedSilentTickCount < UNRESPONSIVE_TICK_COUNT;
  }

  /** Returns what the replica allows each bank of this connection to submit to it. */
  public Share getShare() {
    return share;
  }

  public boolean hasShare() {
    return share.getLimitCase() != Share.LimitCase.LIMIT_NOT_SET;
  }

  public boolean isPenalized() {
    return health.isPenalized(environment.getNowNanos());
  }

  /** Returns the chain time that the replica claimed plus the time since then, or 0. */
  long estimateChainTimeMillis() {
    ReplicaState current = getState();
    long ageMillis = TimeUnit.NANOSECONDS.toMillis(environment.getNowNanos() - stateArrivalNanos);
    return current == null
        ? 0
        : Math.max(0, Math.min(current.getChainTimeMillis(), Long.MAX_VALUE / 2) + ageMillis);
  }

  boolean mayHaveEpochAfter(Configuration known) {
    return state == null
        || known.clusterId() >= state.getClusterEpochsCount()
        || state.getClusterEpochs(known.clusterId()) > known.epoch();
  }

  /** Returns whether the replica has accepted a principal, so that a call need not name one. */
  public boolean isAuthenticated() {
    return authenticator != null && authenticator.hasAcceptedPrincipal();
  }

  /** Returns whether the link has a stream, which may still be in its handshake. */
  boolean hasStream() {
    return stream != null;
  }

  public boolean isDraining() {
    return state != null && state.getDraining();
  }

  boolean acceptsWrites() {
    ReplicaState current = getState();
    return current != null && !current.hasWriteRefusal();
  }

  /** Returns whether the current connection has neither delivered a state nor failed. */
  boolean isConnectionPending() {
    return stream != null && state == null;
  }

  /** Returns whether the first connection has neither delivered a state nor failed. */
  boolean isFirstConnectionPending() {
    return state == null && lastDisconnect == null;
  }

  /**
   * Returns why the replica takes no writes; null if it does, or has just begun its first
   * connection.
   */
  public @Nullable Failure findWriteProblem() {
    if (state == null
        && (lastDisconnect != null || stream == null || silentTickCount < CONNECT_TICK_COUNT)) {
      return lastDisconnect;
    }
    if (state == null || getState() == null) {
      return Failures.create(ErrorCode.UNREACHABLE, "replica " + address + " is silent");
    }
    return state.hasWriteRefusal() ? Failures.sanitize(state.getWriteRefusal()) : null;
  }

  void connect() {
    silentTickCount = 0;
    dialFraction = NOT_DRAWN;
    stream = environment.transport().connect(address, identityKey, this);
  }

  /** Starts the next connection at the beginning of the dial window. */
  void cancelDialDelay() {
    if (stream == null) {
      dialFraction = 0;
    }
  }

  private boolean isDialDue(int dialWindowTickCount) {
    if (dialWindowTickCount > 0 && dialFraction == NOT_DRAWN) {
      dialFraction = environment.random().nextDouble();
    }
    return silentTickCount >= reconnectTickCount + (int) (dialFraction * dialWindowTickCount);
  }

  /** A new connection starts at a random one of the next {@code dialWindowTickCount} ticks. */
  void onTick(int dialWindowTickCount) {
    silentTickCount++;
    feedSilentTickCount = Math.min(feedSilentTickCount + 1, UNRESPONSIVE_TICK_COUNT);
    if (stream == null) {
      if (isDialDue(dialWindowTickCount)) {
        connect();
      }
    } else if (silentTickCount >= DISCONNECT_TICK_COUNT) {
      onClosed("it has sent nothing for " + silentTickCount * Router.TICK_MILLIS + " ms");
    } else if (authenticator != null && !authenticator.hasAcceptedPrincipal()) {
      // A replica closes a stream without a principal, and this one may carry no call for long.
      if (++anonymousTickCount % AUTHENTICATE_TICK_COUNT == 0) {
        startCall(
            null,
            ClientFrame.newBuilder().setAuthenticate(Authenticate.getDefaultInstance()),
            IGNORING_LISTENER);
      }
    }
  }

  /**
   * Sends a call, preceded by the principal's Authenticate if the stream lacks it. A call with an
   * empty Authenticate repeats that. The listener is never called from inside this method.
   *
   * @param principal null to use any principal of the connection
   * @return the ID for {@link #cancelCall}
   */
  public long startCall(
      @Nullable Principal principal, ClientFrame.Builder frame, CallListener listener) {
    try {
      if (authenticator == null) {
        throw new CallFailedException(ErrorCode.UNREACHABLE, "not connected to " + address);
      }
      boolean isBorrowed = principal == null && authenticator.hasAcceptedPrincipal();
      Principal caller = principal != null ? principal : authenticator.selectAnyPrincipal();
      if (frame.hasAuthenticate()) {
        return sendCall(authenticator.announcePrincipal(caller), caller, isBorrowed, listener);
      }
      if (!authenticator.isAnnounced(caller)) {
        sendCall(authenticator.announcePrincipal(caller), caller, isBorrowed, IGNORING_LISTENER);
      }
      return sendCall(frame, caller, isBorrowed, listener);
    } catch (CallFailedException exception) {
      environment.scheduler().schedule(0, () -> listener.onFailure(exception.getFailure()));
      return 0;
    }
  }

  /** Authenticates {@code principal} unless the stream has it, ahead of a call that it shares. */
  public void announcePrincipal(Principal principal) {
    if (authenticator != null && !authenticator.isAnnounced(principal)) {
      startCall(
          principal,
          ClientFrame.newBuilder().setAuthenticate(Authenticate.getDefaultInstance()),
          IGNORING_LISTENER);
    }
  }

  /** Sends a call whose answer does not matter. */
  public void sendNotification(Principal principal, ClientFrame.Builder frame) {
    cancelCall(startCall(principal, frame, IGNORING_LISTENER));
  }

  private long sendCall(
      ClientFrame.Builder frame, Principal principal, boolean isBorrowed, CallListener listener) {
    long callId = ++lastCallId;
    calls.put(callId, new Call(principal, isBorrowed, frame.hasAuthenticate(), listener));
    requireNonNull(stream).send(frame.setCallId(callId).build());
    return callId;
  }

  /** Forgets a call, so that later answers to it are dropped. */
  public void cancelCall(long callId) {
    calls.remove(callId);
  }

  @Override
  public void onFrame(ServerFrame frame) {
    if (isRetired) {
      return;
    }
    try {
      if (authenticator == null) {
        acceptHello(frame);
      } else if (frame.getCallId() == 0) {
        handlePush(frame);
      } else {
        handleReply(authenticator, frame);
      }
    } catch (DecodeException | VerificationException exception) {
      rejectReply(exception);
    }
  }

  private void acceptHello(ServerFrame frame) {
    Hello hello = frame.getHello();
    if (frame.hasFailure()) {
      disconnect(Failures.sanitize(frame.getFailure()));
    } else if (hello.getProtocolVersion() != PROTOCOL_VERSION) {
      onClosed(
          "protocolVersion=%d, expected %d"
              .formatted(hello.getProtocolVersion(), PROTOCOL_VERSION));
    } else {
      // The transport has proved the network and the identity, so Hello's copies add nothing.
      PublicKey provedKey = requireNonNull(stream).getPeerIdentityKey();
      Hash challenge = FrameBytes.decode(hello.getChallenge(), Hash::decode);
      authenticator =
          new LinkAuthenticator(environment, new SessionChallenge(provedKey, challenge));
    }
  }

  private void handlePush(ServerFrame frame) {
    switch (frame.getBodyCase()) {
      case STATE -> acceptState(frame.getState());
      case SHARE -> share = frame.getShare();
      case RECEIPTS -> dispatchEntries(frame.getReceipts());
      case FEED -> {
        feedSilentTickCount = 0;
        dispatchEntries(frame.getFeed());
      }
      case CONFIGURATION_PROOFS ->
          pushHandler.onConfigurationProofs(this, frame.getConfigurationProofs());
      case FAILURE -> disconnect(Failures.sanitize(frame.getFailure()));
      default -> environment.diagnostics().countEvent("unknown_push");
    }
  }

  private void acceptState(ReplicaState pushed) {
    state = pushed;
    firstState = firstState != null ? firstState : pushed;
    if (mostAdvancedState == null
        || pushed.getExecutedTimeMillis() > mostAdvancedState.getExecutedTimeMillis()) {
      mostAdvancedState = pushed;
    }
    stateArrivalNanos = environment.getNowNanos();
    excessTickCount = countExcessTicks(pushed) + getExtraTickCount();
    silentTickCount = -excessTickCount;
    reconnectTickCount = 0;
    pushHandler.onState(this);
  }

  /** Returns by how much the announced interval exceeds that of a replica with few sessions. */
  static int countExcessTicks(ReplicaState state) {
    int intervalMillis = Math.min(state.getPushIntervalMillis(), MAX_PUSH_INTERVAL_MILLIS);
    int excessMillis =
        Math.max(intervalMillis, MIN_PUSH_INTERVAL_MILLIS) - MIN_PUSH_INTERVAL_MILLIS;
    return (int) ((excessMillis + Router.TICK_MILLIS - 1) / Router.TICK_MILLIS);
  }

  private void dispatchEntries(ProvenEntries entries) {
    silentTickCount = -excessTickCount;
    Certified<Checkpoint> checkpoint = null;
    ParentHashCache parents = new ParentHashCache();
    for (CallRange callRange : entries.getRangesList()) {
      Call call = calls.get(callRange.getCallId());
      if (call == null) {
        continue;
      }
      try {
        if (checkpoint == null) {
          checkpoint = pushHandler.verifyCheckpoint(entries.getCheckpoint());
        }
        call.listener.onEntries(CheckpointVerifier.verifyRange(checkpoint, callRange, parents));
      } catch (CallFailedException exception) {
        calls.remove(callRange.getCallId());
        call.listener.onFailure(exception.getFailure());
      }
    }
  }

  private void handleReply(LinkAuthenticator principals, ServerFrame frame) {
    Call call = calls.get(frame.getCallId());
    if (call == null) {
      return;
    }
    Failure failure = null;
    if (frame.hasFailure()) {
      failure = Failures.sanitize(frame.getFailure());
      if (call.isAuthenticate) {
        principals.onRejected(call.principal, failure);
      } else {
        failure = principals.explainFailure(call.principal, failure);
        if (call.isBorrowed && frame.getFailure().getCode() == ErrorCode.UNAUTHENTICATED) {
          failure =
              Failures.create(
                  ErrorCode.UNREACHABLE,
                  "replica " + address + " has dropped a revoked key of this connection");
        }
      }
    } else {
      if (call.isAuthenticate) {
        principals.onAccepted(call.principal);
      }
      try {
        // If the reply is invalid, the call is still registered, and fails with the disconnect.
        call.listener.onReply(frame);
      } catch (CallFailedException exception) {
        failure = Failures.sanitize(exception.getFailure());
      }
    }
    if (calls.remove(frame.getCallId()) != null && failure != null) {
      if (failure.getUnprovableSize() > 0) {
        pushHandler.onUnprovableSize(this, failure.getUnprovableSize());
      }
      call.listener.onFailure(pushHandler.convertFailure(call.principal, failure));
    }
  }

  /** Disconnects and penalizes the replica, because it sent what no correct replica sends. */
  void rejectReply(RuntimeException cause) {
    String detail = String.valueOf(cause.getMessage());
    environment.diagnostics().recordRejection("invalid_reply", "replica %s: %s", address, detail);
    penalize("it sent an invalid reply");
    reconnectTickCount = MAX_RECONNECT_TICK_COUNT;
    disconnect(
        Failures.create(
            ErrorCode.INVALID_REPLY,
            "replica %s sent an invalid reply: %s".formatted(address, detail)));
  }

  /** Makes the session prefer other replicas for a while. */
  public void penalize(String reason) {
    if (health.startPenalty(environment.getNowNanos())) {
      environment.diagnostics().recordEvent("replica_avoided", "replica %s: %s", address, reason);
    }
  }

  @Override
  public void onClosed(String reason) {
    disconnect(
        Failures.sanitize(
            Failures.create(
                ErrorCode.UNREACHABLE,
                "replica %s is unreachable: %s".formatted(address, reason))));
  }

  /**
   * Fails the calls now, and ignores all further frames. Closing a stream costs as much as several
   * transfers, so that follows after {@code closeDelayTickCount}.
   */
  void retire(Failure failure, int closeDelayTickCount) {
    isRetired = true;
    if (closeDelayTickCount == 0) {
      closeStream();
    } else {
      environment.scheduler().schedule(closeDelayTickCount * Router.TICK_NANOS, this::closeStream);
    }
    resetSession(failure);
  }

  /** Closes the stream and fails its calls. The link reconnects if it gets further ticks. */
  void disconnect(Failure failure) {
    closeStream();
    resetSession(failure);
  }

  private void closeStream() {
    if (stream != null) {
      stream.close();
    }
    stream = null;
  }

  private void resetSession(Failure failure) {
    authenticator = null;
    state = null;
    share = Share.getDefaultInstance();
    excessTickCount = 0;
    lastDisconnect = failure;
    silentTickCount = 0;
    reconnectTickCount = Math.min(2 * reconnectTickCount + 1, MAX_RECONNECT_TICK_COUNT);
    Collection<Call> failedCalls = calls.values();
    calls = new LinkedHashMap<>();
    failedCalls.forEach(call -> call.listener.onFailure(failure));
  }
}
