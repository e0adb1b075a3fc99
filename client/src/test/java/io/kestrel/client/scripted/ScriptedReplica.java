package io.kestrel.client.scripted;

import com.google.protobuf.ByteString;
import io.kestrel.client.transport.FrameListener;
import io.kestrel.protocol.api.ClientFrame;
import io.kestrel.protocol.api.ServerFrame;
import io.kestrel.protocol.api.Share;
import io.kestrel.protocol.crypto.Ed25519;
import io.kestrel.protocol.crypto.PrivateKey;
import io.kestrel.protocol.membership.Member;
import io.kestrel.protocol.membership.VoterSignature;
import io.kestrel.protocol.receipt.FrameBytes;
import io.kestrel.protocol.receipt.SignedStatement;
import io.kestrel.protocol.receipt.Statement;
import io.kestrel.protocol.transfer.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One replica: its sessions, and the faults that a test gives it. */
public final class ScriptedReplica {
  private final ScriptedNetwork network;
  private final ScriptedCluster cluster;
  private final PrivateKey identityKey;
  private final Member member;
  private final List<ScriptedSession> sessions = new ArrayList<>();
  private final List<Request> receivedRequests = new ArrayList<>();

  private boolean haveBanksMigrated;
  private boolean haveBanksStartedMigrated;
  private Function<ClientFrame, @Nullable ServerFrame> callOverride = call -> null;
  private Function<ServerFrame, @Nullable ServerFrame> outputFilter = frame -> frame;
  private Duration retryReceiptDelay = Duration.ZERO;
  private Duration receiptDelay = Duration.ZERO;
  private Duration sessionDelay = Duration.ZERO;
  private Duration lookupDelay = Duration.ZERO;
  private boolean isCrashed;

  ScriptedReplica(ScriptedNetwork network, ScriptedCluster cluster, String name, String address) {
    this.network = network;
    this.cluster = cluster;
    this.identityKey = PrivateKey.generate(network.getRandom());
    this.member = new Member(name, Ed25519.INSTANCE.derivePublicKey(identityKey), address, address);
  }

  public Member getMember() {
    return member;
  }

  public PrivateKey getIdentityKey() {
    return identityKey;
  }

  public List<Request> getReceivedRequests() {
    return receivedRequests;
  }

  /** Answers each call for which {@code override} gives a frame with that frame alone. */
  public void overrideCalls(Function<ClientFrame, @Nullable ServerFrame> override) {
    callOverride = override;
  }

  /** Passes every outgoing frame through {@code filter}, which may change it or drop it. */
  public void filterOutput(Function<ServerFrame, @Nullable ServerFrame> filter) {
    outputFilter = filter;
  }

  public void delayReceipts(Duration delay) {
    receiptDelay = delay;
  }

  /** Sends the receipts of IDs that were recorded before after {@code delay}, in another frame. */
  public void delayRetryReceipts(Duration delay) {
    retryReceiptDelay = delay;
  }

  Duration getRetryReceiptDelay() {
    return retryReceiptDelay;
  }

  /** Makes each later session start after {@code delay}, as after a slow handshake. */
  public void delaySessions(Duration delay) {
    sessionDelay = delay;
  }

  /** Delays each reply to a look-up of IDs or of the status, as a slow link does. */
  public void delayLookups(Duration delay) {
    lookupDelay = delay;
  }

  public void hang() {
    filterOutput(frame -> null);
    overrideCalls(call -> ServerFrame.getDefaultInstance());
  }

  /** Tells the open sessions the cost that each bank may have open here. */
  public void announceCredit(int credit) {
    announceShare(Share.newBuilder().setCredit(credit).build());
  }

  public void announceShare(Share share) {
    pushFrame(ServerFrame.newBuilder().setShare(share));
  }

  public void crash() {
    isCrashed = true;
    List.copyOf(sessions).forEach(ScriptedSession::reset);
  }

  public void restart() {
    isCrashed = false;
  }

  /** Returns this voter's signature on {@code statement}, as a frame carries it. */
  public ByteString signStatement(Statement statement) {
    VoterSignature signature =
        cluster
            .getEpochKeys()
            .sign(
                network.getSigningContext(),
                cluster.getVoters().indexOf(this),
                statement.getDomain(),
                statement);
    return FrameBytes.encode(new SignedStatement<>(statement, signature));
  }

  /** Starts a session whose frames go to {@code client}. */
  public ScriptedSession openSession(FrameListener client) {
    ScriptedSession session = new ScriptedSession(network, cluster, this, client);
    sessions.add(session);
    if (isCrashed) {
      session.reset();
    } else if (sessionDelay.isZero()) {
      session.start();
    } else {
      network.getScheduler().schedule(sessionDelay.toNanos(), session::start);
    }
    return session;
  }

  public int getSessionCount() {
    return sessions.size();
  }

  List<ScriptedSession> getSessions() {
    return sessions;
  }

  Duration getLookupDelay() {
    return lookupDelay;
  }

  Duration getReceiptDelay() {
    return receiptDelay;
  }

  @Nullable ServerFrame findOverride(ClientFrame call) {
    return callOverride.apply(call);
  }

  @Nullable ServerFrame applyFilter(ServerFrame frame) {
    return outputFilter.apply(frame);
  }

  void pushFrame(ServerFrame.Builder frame) {
    sessions.forEach(session -> session.sendFrame(frame));
  }

  /** Makes it say that no bank has entries of an earlier release. */
  public void markBanksStartedMigrated() {
    haveBanksStartedMigrated = true;
  }

  public void markBanksMigrated() {
    haveBanksMigrated = true;
  }

  boolean haveBanksMigrated() {
    return haveBanksMigrated;
  }

  boolean haveBanksStartedMigrated() {
    return haveBanksStartedMigrated;
  }
}
