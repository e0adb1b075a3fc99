package io.kestrel.testkit.simulator;

import static java.util.Objects.requireNonNull;

import io.kestrel.core.api.Session;
import io.kestrel.core.api.call.FrameSink;
import io.kestrel.core.proposal.OrderingStatus;
import io.kestrel.core.stage.StageId;
import io.kestrel.protocol.api.ClientFrame;
import io.kestrel.protocol.api.Hello;
import io.kestrel.protocol.api.Role;
import io.kestrel.protocol.api.ServerFrame;
import io.kestrel.protocol.api.Submit;
import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.crypto.PrivateKey;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.receipt.FrameBytes;
import io.kestrel.protocol.transfer.Request;
import io.kestrel.protocol.transfer.Transfer;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Sends what the SDK never would, with a bank's real key, straight to replicas' sessions. The
 * checkers accept only those of its transfers that a correct cluster may record.
 */
public final class LyingBank {
  private static final long LIFETIME_MILLIS = 20_000;
  private static final long SESSION_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Simulation simulation;
  private final int bankId;
  private final RandomGenerator random;
  private final SigningContext signing;
  private final List<UUID> usedIds = new ArrayList<>();

  public LyingBank(Simulation simulation, int bankId) {
    this.simulation = simulation;
    this.bankId = bankId;
    this.random = simulation.splitRandom();
    this.signing =
        new SigningContext(FastSignatureScheme.INSTANCE, simulation.getGenesis().getNetworkId());
  }

  /** Sends every running replica of every region another request with the same transfer IDs. */
  public void sendConflictingRequests() {
    usedIds.add(new UUID(random.nextLong(), random.nextLong()));
    List<UUID> ids =
        List.of(usedIds.getLast(), usedIds.get(random.nextInt(usedIds.size())), usedIds.getLast());
    for (SimulatedReplica replica : simulation.getReplicas()) {
      SimulatedProcess process = replica.findProcess();
      if (process != null) {
        List<Transfer> transfers = ids.stream().map(this::createTransfer).toList();
        process.runTask(
            () ->
                submitRequest(
                    replica,
                    process,
                    timeMillis -> createRequest(replica.getClusterId(), timeMillis, transfers)));
      }
    }
  }

  /**
   * Sends the leader of {@code clusterId} a payment with a new UETR and the same alternate ID as in
   * every call. The SDK would first read the earlier links, and so wait for a backfill.
   */
  public void sendFurtherUetr(int clusterId) {
    SimulatedReplica leader = simulation.findLeader(clusterId);
    SimulatedProcess process = leader == null ? null : leader.findProcess();
    if (leader == null
        || process == null
        || !requireNonNull(simulation.getNewestLedger().findBank(bankId)).isMigrated()) {
      return;
    }
    Transfer payment =
        simulation.getBanks().createTransfer(bankId).withAlternateId(new UUID(0, bankId));
    simulation.getBanks().recordSigned(payment);
    PrivateKey key = simulation.getKeys().getBankKey(bankId);
    LongFunction<Request> requestFactory =
        timeMillis ->
            Request.create(
                simulation
                    .getBanks()
                    .createHeader(clusterId, bankId, timeMillis + LIFETIME_MILLIS, 1),
                List.of(payment),
                message -> signing.sign(key, Domain.REQUEST, message));
    process.runTask(() -> submitRequest(leader, process, requestFactory));
  }

  /** Returns a valid transfer, or one that would take another bank's money or create money. */
  private Transfer createTransfer(UUID id) {
    Transfer valid = simulation.getBanks().createTransfer(bankId);
    long[] amounts = {
      valid.amount(), valid.amount(), -valid.amount(), Long.MAX_VALUE, Long.MIN_VALUE
    };
    long payer = random.nextInt(4) == 0 ? valid.payeeAccount() : valid.payerAccount();
    long payee = random.nextInt(4) == 0 ? valid.payerAccount() : valid.payeeAccount();
    return new Transfer(
        id,
        payer,
        payee,
        amounts[random.nextInt(amounts.length)],
        valid.currency(),
        valid.reference());
  }

  private void submitRequest(
      SimulatedReplica replica, SimulatedProcess process, LongFunction<Request> requestFactory) {
    SimulatedStage api = process.getStage(StageId.API);
    api.runTask(() -> runSession(replica, api, requestFactory));
  }

  private void runSession(
      SimulatedReplica replica, SimulatedStage api, LongFunction<Request> requestFactory) {
    HelloSink sink = new HelloSink();
    Session session = replica.getApi().openSession(sink);
    api.schedule(SESSION_NANOS, session::close);
    OrderingStatus status = replica.getReplica().getStatus().ordering();
    if (sink.hello == null || status == null) {
      return;
    }
    Request request = requestFactory.apply(status.chainTimeMillis());
    PrivateKey key = simulation.getKeys().getBankKey(bankId);
    session.onFrame(
        ClientFrame.newBuilder()
            .setCallId(1)
            .setAuthenticate(
                Authentications.create(signing, sink.hello, Role.ROLE_BANK, bankId, key))
            .build());
    session.onFrame(
        ClientFrame.newBuilder()
            .setCallId(2)
            .setSubmit(Submit.newBuilder().setRequest(FrameBytes.encode(request)))
            .build());
  }

  /** Returns a valid request, an expired one, or one that another bank signed. */
  private Request createRequest(int clusterId, long chainTimeMillis, List<Transfer> transfers) {
    int draw = random.nextInt(4);
    PrivateKey key = simulation.getKeys().getBankKey(draw == 0 ? bankId + 1 : bankId);
    long expiryMillis =
        draw == 1 ? Math.max(chainTimeMillis - 1, 0) : chainTimeMillis + LIFETIME_MILLIS;
    if (draw > 1) {
      transfers.forEach(simulation.getBanks()::recordSigned);
    }
    return Request.create(
        simulation.getBanks().createHeader(clusterId, bankId, expiryMillis, transfers.size()),
        transfers,
        message -> signing.sign(key, Domain.REQUEST, message));
  }

  /** Keeps a session's first frame, and reads no answer. */
  private static final class HelloSink implements FrameSink {
    private @Nullable Hello hello;

    @Override
    public void send(ServerFrame frame) {
      if (frame.hasHello()) {
        hello = frame.getHello();
      }
    }

    @Override
    public boolean isWritable() {
      return true;
    }

    @Override
    public void close() {
      hello = null;
    }
  }
}
