package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.kestrel.core.api.Session;
import io.kestrel.core.api.call.FrameSink;
import io.kestrel.core.stage.StageId;
import io.kestrel.protocol.api.Authenticate;
import io.kestrel.protocol.api.CallRange;
import io.kestrel.protocol.api.ClientFrame;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.Hello;
import io.kestrel.protocol.api.ProvenEntries;
import io.kestrel.protocol.api.Role;
import io.kestrel.protocol.api.ServerFrame;
import io.kestrel.protocol.api.Submit;
import io.kestrel.protocol.batch.ConfigurationProof;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.crypto.PrivateKey;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.receipt.Certified;
import io.kestrel.protocol.receipt.Checkpoint;
import io.kestrel.protocol.receipt.FrameBytes;
import io.kestrel.protocol.receipt.ProvenRange;
import io.kestrel.protocol.receipt.SignedStatement;
import io.kestrel.protocol.receipt.Statement;
import io.kestrel.protocol.transfer.Request;
import io.kestrel.protocol.transfer.RequestHeader;
import io.kestrel.protocol.transfer.Transfer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;

/** A session with one replica, without the SDK, so that a test sees and chooses every frame. */
final class FrameClient implements FrameSink {
  static final Duration TIMEOUT = Duration.ofSeconds(30);

  private final Simulation simulation;
  private final SimulatedStage apiStage;
  private final SigningContext signing;
  private final List<ServerFrame> frames = new ArrayList<>();
  private final Session session;
  private final Hello hello;
  private long lastCallId;
  private boolean writable;
  private boolean closed;

  FrameClient(Simulation simulation, SimulatedReplica replica) {
    this(simulation, replica, true);
  }

  FrameClient(Simulation simulation, SimulatedReplica replica, boolean writable) {
    this.writable = writable;
    this.simulation = simulation;
    this.apiStage = Objects.requireNonNull(replica.findProcess()).getStage(StageId.API);
    this.signing =
        new SigningContext(FastSignatureScheme.INSTANCE, simulation.getGenesis().getNetworkId());
    this.session = replica.getApi().openSession(this);
    this.hello = frames.getFirst().getHello();
  }

  @Override
  public void send(ServerFrame frame) {
    frames.add(frame);
  }

  @Override
  public boolean isWritable() {
    return writable;
  }

  @Override
  public void close() {
    closed = true;
  }

  boolean isClosed() {
    return closed;
  }

  void setWritable(boolean writable) {
    this.writable = writable;
    if (writable) {
      apiStage.runTask(session::onWritable);
    }
  }

  long getPauseNanos() {
    return session.getPauseNanos();
  }

  void disconnect() {
    apiStage.runTask(session::close);
  }

  List<ServerFrame> listFrames(Predicate<ServerFrame> condition) {
    return frames.stream().filter(condition).toList();
  }

  long startCall(ClientFrame.Builder call) {
    ClientFrame frame = call.setCallId(++lastCallId).build();
    apiStage.runTask(() -> session.onFrame(frame));
    return lastCallId;
  }

  ServerFrame awaitAnswer(long callId) {
    Predicate<ServerFrame> isAnswer = frame -> frame.getCallId() == callId;
    simulation.runUntil(
        "an answer to callId=" + callId, () -> frames.stream().anyMatch(isAnswer), TIMEOUT);
    return listFrames(isAnswer).getFirst();
  }

  ServerFrame makeCall(ClientFrame.Builder call) {
    return awaitAnswer(startCall(call));
  }

  /** Returns the code of the call's failure, or the unspecified code if it succeeds. */
  ErrorCode getErrorCode(ClientFrame.Builder call) {
    return makeCall(call).getFailure().getCode();
  }

  Authenticate.Builder createAuthentication(Role role, int bankId, PrivateKey key) {
    return Authentications.create(signing, hello, role, bankId, key);
  }

  Authenticate.Builder createBankAuthentication(int bankId) {
    return createAuthentication(Role.ROLE_BANK, bankId, simulation.getKeys().getBankKey(bankId));
  }

  FrameClient authenticate(Authenticate.Builder authentication) {
    assertThat(makeCall(ClientFrame.newBuilder().setAuthenticate(authentication)).getBodyCase())
        .isEqualTo(ServerFrame.BodyCase.ACKNOWLEDGEMENT);
    return this;
  }

  FrameClient authenticateBank(int bankId) {
    return authenticate(createBankAuthentication(bankId));
  }

  FrameClient authenticateOperator() {
    PrivateKey key = simulation.getKeys().getOperatorKeys(Scope.NETWORK).getFirst();
    return authenticate(createAuthentication(Role.ROLE_OPERATOR, 0, key));
  }

  long getNetworkTimeMillis() {
    return listFrames(ServerFrame::hasState).getLast().getState().getNetworkTimeMillis();
  }

  long getChainTimeMillis() {
    return listFrames(ServerFrame::hasState).getLast().getState().getChainTimeMillis();
  }

  /** Signs a request for this replica's cluster, and tells the checkers that the bank signed it. */
  ClientFrame.Builder createSubmit(int bankId, long expiryMillis, List<Transfer> transfers) {
    return createSubmit(
        simulation
            .getBanks()
            .createHeader(hello.getClusterId(), bankId, expiryMillis, transfers.size()),
        transfers);
  }

  ClientFrame.Builder createSubmit(RequestHeader header, List<Transfer> transfers) {
    transfers.forEach(simulation.getBanks()::recordSigned);
    PrivateKey key = simulation.getKeys().getBankKey(header.bankId());
    Request request =
        Request.create(header, transfers, message -> signing.sign(key, Domain.REQUEST, message));
    return ClientFrame.newBuilder()
        .setSubmit(Submit.newBuilder().setRequest(FrameBytes.encode(request)));
  }

  long submit(int bankId, List<Transfer> transfers) {
    return startCall(createSubmit(bankId, getChainTimeMillis() + 5_000, transfers));
  }

  /**
   * Runs until the receipts of {@code callId} hold {@code entryCount} entries, and returns them.
   */
  Map<Long, Entry> awaitReceipts(long callId, int entryCount) {
    simulation.runUntil(
        "receipts for callId=" + callId,
        () -> getPushedEntries(ServerFrame::getReceipts, callId).size() >= entryCount,
        TIMEOUT);
    return getPushedEntries(ServerFrame::getReceipts, callId);
  }

  /** Returns the verified entries of one call in pushed frames, by position in order of arrival. */
  Map<Long, Entry> getPushedEntries(Function<ServerFrame, ProvenEntries> field, long callId) {
    Map<Long, Entry> entries = new LinkedHashMap<>();
    for (ServerFrame frame : frames) {
      ProvenEntries page = field.apply(frame);
      List<CallRange> ranges =
          page.getRangesList().stream().filter(range -> range.getCallId() == callId).toList();
      if (!ranges.isEmpty()) {
        entries.putAll(verifyEntries(page.toBuilder().clearRanges().addAllRanges(ranges).build()));
      }
    }
    return entries;
  }

  Map<Long, Entry> verifyEntries(ProvenEntries page) {
    Checkpoint checkpoint = verifyCheckpoint(page);
    Map<Long, Entry> entries = new LinkedHashMap<>();
    for (CallRange callRange : page.getRangesList()) {
      ProvenRange range = FrameBytes.decode(callRange.getRange(), ProvenRange::decode);
      range.verify(checkpoint);
      long position = range.firstPosition();
      for (byte[] entry : range.entries()) {
        entries.put(position++, Entry.fromBytes(entry));
      }
    }
    return entries;
  }

  Checkpoint verifyCheckpoint(ProvenEntries page) {
    Certified<Checkpoint> certified =
        FrameBytes.decode(page.getCheckpoint(), Checkpoint::decodeCertified);
    certified.verify(signing, getConfiguration(certified.statement().epoch()));
    return certified.statement();
  }

  <T extends Statement> T verifyStatement(ByteString bytes, Function<ByteReader, T> decoder) {
    SignedStatement<T> signed =
        FrameBytes.decode(bytes, reader -> SignedStatement.decode(reader, decoder));
    signed.verify(signing, getConfiguration(signed.statement().epoch()));
    return signed.statement();
  }

  /** Follows the proofs that this session has received, from the genesis. */
  private Configuration getConfiguration(long epoch) {
    Configuration configuration =
        simulation.getGenesis().getConfigurations().get(hello.getClusterId());
    for (ServerFrame frame : frames) {
      for (ByteString bytes : frame.getConfigurationProofs().getProofsList()) {
        ConfigurationProof proof = FrameBytes.decode(bytes, ConfigurationProof::decode);
        if (configuration.epoch() < epoch && proof.header().epoch() == configuration.epoch()) {
          proof.verify(signing, configuration);
          configuration = proof.nextConfiguration();
        }
      }
    }
    return configuration;
  }
}
