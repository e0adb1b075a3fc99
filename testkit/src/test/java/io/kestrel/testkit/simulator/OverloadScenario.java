package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.BankClient;
import io.kestrel.client.ClientSettings;
import io.kestrel.client.ClientStatistics;
import io.kestrel.client.Outcome;
import io.kestrel.client.RegionConnection;
import io.kestrel.client.Signer;
import io.kestrel.client.transport.FrameListener;
import io.kestrel.client.transport.FrameStream;
import io.kestrel.protocol.api.ClientFrame;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.ServerFrame;
import io.kestrel.protocol.command.RegistryOperation;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.entry.EntryKeys;
import io.kestrel.protocol.genesis.SnapshotInterval;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.server.ServerHooks;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Open-loop load on the first region, from banks with their own connections. */
final class OverloadScenario {
  static final ClientSettings UNBATCHED = ClientSettings.DEFAULT.withMaxTransfersPerRequest(1);
  private static final int FIRST_BANK_ID = 100;
  private static final Duration TIMEOUT = Duration.ofSeconds(40);

  /** It keeps no receipt, since those would fill the heap. */
  static final class Payment {
    final UUID id;
    final int bankIndex;
    final long startNanos;
    long endNanos = Long.MAX_VALUE;
    boolean isSaved;
    @Nullable ErrorCode refusalCode;

    Payment(UUID id, int bankIndex, long startNanos) {
      this.id = id;
      this.bankIndex = bankIndex;
      this.startNanos = startNanos;
    }
  }

  final Simulation simulation =
      new Simulation(
          SimulationSettings.create(1, 4, 4, 4).withSnapshotInterval(SnapshotInterval.DEFAULT));
  final List<Payment> payments = new ArrayList<>();
  final Set<String> connectedAddresses = new HashSet<>();
  final List<BankClient> banks = new ArrayList<>();
  private final RandomGenerator random = simulation.splitRandom();
  private final List<RegionConnection> connections = new ArrayList<>();
  private final int bankCount;
  private final int smallBanksRate;
  private IntPredicate ignoresShare = _ -> false;
  private int shareFrameCount;

  /** The first half of the banks are small, and together send {@code smallBanksRate}. */
  OverloadScenario(int bankCount, int smallBanksRate) {
    this.bankCount = bankCount;
    this.smallBanksRate = smallBanksRate;
  }

  /** Makes the banks with these indexes submit as clients of 0.5.0 do. */
  void setIgnoringBanks(IntPredicate condition) {
    ignoresShare = condition;
  }

  boolean isOfSmallBank(Payment payment) {
    return payment.bankIndex < bankCount / 2;
  }

  int getShareFrameCount() {
    return shareFrameCount;
  }

  void start(ClientSettings settings, int signaturesPerSecond) {
    Duration signatureTime = Duration.ofSeconds(1).dividedBy(signaturesPerSecond);
    start(settings, () -> new SlowVerification(signatureTime));
  }

  void start(ClientSettings settings, Supplier<ServerHooks> hooksFactory) {
    simulation.getReplicas(0).forEach(replica -> replica.setHooks(hooksFactory.get()));
    simulation.start();
    for (List<Integer> indexes :
        IntStream.range(0, bankCount).boxed().gather(Gatherers.windowFixed(100)).toList()) {
      List<RegistryOperation> operations = new ArrayList<>();
      indexes.forEach(
          index ->
              operations.addAll(simulation.getBanks().createAdmission(FIRST_BANK_ID + index, 0)));
      simulation.await(
          "the banks' admission",
          simulation.getOperator().submit(Scope.NETWORK, operations),
          TIMEOUT);
    }
    simulation.runUntilVotersAreCurrent(TIMEOUT);
    for (int bankIndex = 0; bankIndex < bankCount; bankIndex++) {
      banks.add(openBank(bankIndex, settings));
    }
    connections.forEach(
        connection -> simulation.await("a connection", connection.awaitReady(), TIMEOUT));
  }

  private BankClient openBank(int bankIndex, ClientSettings settings) {
    int bankId = FIRST_BANK_ID + bankIndex;
    boolean acceptsShare = !ignoresShare.test(bankIndex);
    RegionConnection connection =
        simulation.openCustomConnection(
            "bank-" + bankId,
            0,
            builder -> builder.settings(settings),
            transport ->
                (address, identityKey, listener) -> {
                  connectedAddresses.add(address);
                  FrameStream stream =
                      transport.connect(
                          address, identityKey, new ShareCounter(listener, acceptsShare));
                  return acceptsShare ? stream : new StreamWithoutShares(stream);
                });
    connections.add(connection);
    return connection.openBank(
        bankId,
        0,
        Signer.create(FastSignatureScheme.INSTANCE, simulation.getKeys().getBankKey(bankId)));
  }

  private final class ShareCounter implements FrameListener {
    private final FrameListener delegate;
    private final boolean acceptsShare;

    ShareCounter(FrameListener delegate, boolean acceptsShare) {
      this.delegate = delegate;
      this.acceptsShare = acceptsShare;
    }

    @Override
    public void onFrame(ServerFrame frame) {
      if (frame.hasShare()) {
        assertThat(acceptsShare).as("a client that gets a share has asked for it").isTrue();
        shareFrameCount++;
      }
      delegate.onFrame(frame);
    }

    @Override
    public void onClosed(String reason) {
      delegate.onClosed(reason);
    }
  }

  private record StreamWithoutShares(FrameStream delegate) implements FrameStream {
    @Override
    public PublicKey getPeerIdentityKey() {
      return delegate.getPeerIdentityKey();
    }

    @Override
    public void send(ClientFrame frame) {
      delegate.send(
          frame.hasSubmit()
              ? frame.toBuilder()
                  .setSubmit(frame.getSubmit().toBuilder().clearAcceptsShare())
                  .build()
              : frame);
    }

    @Override
    public void close() {
      delegate.close();
    }
  }

  /** Submits at {@code ratePerSecond}, and returns how many were saved per second meanwhile. */
  long runLoad(int ratePerSecond, double seconds) {
    long startNanos = simulation.getEvents().getNowNanos();
    for (long index = 0; index < ratePerSecond * seconds; index++) {
      submitPayment(
          random.nextInt(ratePerSecond) < smallBanksRate
              ? random.nextInt(bankCount / 2)
              : random.nextInt(bankCount / 2, bankCount));
      simulation.runFor(Duration.ofSeconds(1).dividedBy(ratePerSecond));
    }
    return (long)
        (countPayments(payment -> payment.isSaved && payment.endNanos > startNanos) / seconds);
  }

  long countPayments(Predicate<Payment> condition) {
    return payments.stream().filter(condition).count();
  }

  private void submitPayment(int bankIndex) {
    UUID id = new UUID(random.nextLong(), random.nextLong());
    Transfer transfer = new Transfer(id, FIRST_BANK_ID + bankIndex, 0, 1, "EUR", new byte[0]);
    simulation.getBanks().recordSigned(transfer);
    Payment payment = new Payment(id, bankIndex, simulation.getEvents().getNowNanos());
    payments.add(payment);
    var _ =
        banks
            .get(bankIndex)
            .submit(transfer)
            .thenAccept(
                outcome -> {
                  payment.isSaved = outcome instanceof Outcome.Saved;
                  payment.refusalCode =
                      outcome instanceof Outcome.Refused refused ? refused.code() : null;
                  payment.endNanos = simulation.getEvents().getNowNanos();
                });
  }

  /** Returns a quantile of the times to an outcome of the payments from {@code firstIndex} on. */
  Duration findLatency(double quantile, int firstIndex, Predicate<Payment> condition) {
    long[] latencies =
        payments.stream()
            .skip(firstIndex)
            .filter(condition)
            .mapToLong(payment -> payment.endNanos - payment.startNanos)
            .sorted()
            .toArray();
    return Duration.ofNanos(latencies[(int) (quantile * (latencies.length - 1))]);
  }

  Duration findMaxLatency(int firstIndex) {
    return findLatency(1, firstIndex, _ -> true);
  }

  Set<UUID> listRecordedIds() {
    return simulation.getOrderChecker().getEntries().stream()
        .flatMap(entry -> EntryKeys.listKeys(entry.toBytes()).stream())
        .map(key -> new UUID(key.idHigh(), key.idLow()))
        .collect(Collectors.toSet());
  }

  long sumStatistics(ToLongFunction<ClientStatistics> getCount) {
    return connections.stream().map(RegionConnection::getStatistics).mapToLong(getCount).sum();
  }
}
