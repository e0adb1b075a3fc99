package io.kestrel.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.client.internal.session.Failures;
import io.kestrel.client.scripted.ScriptedCluster;
import io.kestrel.client.scripted.ScriptedNetwork;
import io.kestrel.client.scripted.ScriptedReplica;
import io.kestrel.client.scripted.VirtualScheduler;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.ServerFrame;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.crypto.Ed25519;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.Signature;
import io.kestrel.protocol.entry.RequestSignature;
import io.kestrel.protocol.runtime.Diagnostics;
import io.kestrel.protocol.transfer.RequestHeader;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.protocol.transfer.TransferKey;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;

/** Runs the SDK against scripted replicas on virtual time. Bank 1's home is region-0. */
abstract class ScriptedTestBase implements Diagnostics {
  static final int BANK_ID = 1;
  static final long PAYER = 100;
  static final long PAYEE = 200;

  /** Of a link of the {@link ScriptedNetwork}. */
  static final Duration ROUND_TRIP = Duration.ofNanos(400_000);

  final VirtualScheduler scheduler = new VirtualScheduler();
  final List<String> events = new ArrayList<>();
  private final SplittableRandom random = new SplittableRandom(7);

  ScriptedNetwork network = createNetwork(4, 4);
  Executor workerExecutor = scheduler;

  final ScriptedNetwork createNetwork(int... voterCounts) {
    return new ScriptedNetwork(scheduler, index -> "replica-" + index + ":7000", voterCounts);
  }

  final ScriptedCluster getHome() {
    return network.getCluster(0);
  }

  final RegionConnection.Builder createBuilder() {
    return RegionConnection.builder(network.getGenesis(), "region-0");
  }

  final RegionConnection openConnection(RegionConnection.Builder builder) {
    return builder.open(
        new ClientRuntime(
            scheduler,
            scheduler,
            task -> workerExecutor.execute(task),
            Ed25519.INSTANCE,
            random.split(),
            network,
            this));
  }

  final BankClient openBank(RegionConnection connection, int bankId) {
    return connection.openBank(bankId, 0, network.getBankSigner(bankId, 0));
  }

  final BankClient openBank(RegionConnection.Builder builder) {
    return openBank(openConnection(builder), BANK_ID);
  }

  /** Opens bank 1, and saves one transfer, which shows the voter that the bank prefers. */
  final BankClient openActiveBank(RegionConnection connection) {
    BankClient bank = openBank(connection, BANK_ID);
    assertSaved(bank.submit(createTransfer(1)), Duration.ofSeconds(1));
    return bank;
  }

  final BankClient openActiveBank() {
    return openActiveBank(openConnection(createBuilder()));
  }

  final ScriptedReplica getPreferredVoter() {
    return getHome().getVoters().stream()
        .filter(voter -> !voter.getReceivedRequests().isEmpty())
        .findFirst()
        .orElseThrow();
  }

  final int countReceivedRequests() {
    return getHome().getVoters().stream()
        .mapToInt(voter -> voter.getReceivedRequests().size())
        .sum();
  }

  final Transfer createTransfer(long amount) {
    UUID id = new UUID(random.nextLong(), random.nextLong());
    return new Transfer(id, PAYER, PAYEE, amount, "EUR", new byte[0]);
  }

  final boolean isRecorded(Transfer transfer) {
    return network.getLedger().findPosition(TransferKey.create(BANK_ID, transfer.id())) != null;
  }

  /** Advances virtual time until {@code future} completes, and returns its value. */
  final <T> T await(CompletableFuture<T> future, Duration timeout) {
    scheduler.waitUntil(future::isDone, timeout);
    return future.join();
  }

  final <T> T await(CompletableFuture<T> future) {
    return await(future, Duration.ofMinutes(1));
  }

  final TransferReceipt assertSaved(CompletableFuture<Outcome> future, Duration timeout) {
    Outcome outcome = await(future, timeout);
    assertThat(outcome).isInstanceOf(Outcome.Saved.class);
    return ((Outcome.Saved) outcome).receipt();
  }

  final void assertRefused(
      CompletableFuture<Outcome> future, ErrorCode expectedCode, Duration timeout) {
    assertThat(await(future, timeout))
        .isInstanceOfSatisfying(
            Outcome.Refused.class, refused -> assertThat(refused.code()).isEqualTo(expectedCode));
  }

  final void assertUnknown(CompletableFuture<Outcome> outcome) {
    assertThat(await(outcome)).isInstanceOf(Outcome.Unknown.class);
  }

  final void assertFails(CompletableFuture<?> future, ErrorCode expectedCode) {
    assertThatThrownBy(() -> await(future))
        .cause()
        .isInstanceOfSatisfying(
            KestrelException.class, cause -> assertThat(cause.getCode()).isEqualTo(expectedCode));
  }

  static ServerFrame createFailure(ErrorCode code) {
    return ServerFrame.newBuilder().setFailure(Failures.create(code, "scripted")).build();
  }

  @Override
  public final void countEvent(String name) {
    events.add(name);
  }

  @Override
  public final void recordEvent(String name, String detailFormat, Object... arguments) {
    events.add(name);
  }

  @Override
  public final void recordRejection(String name, String detailFormat, Object... arguments) {
    events.add(name);
  }

  /** Records transfers whose entries have 35 KB. */
  final void recordLargeEntries(int entryCount) {
    RequestSignature request =
        new RequestSignature(
            new RequestHeader(0, BANK_ID, 0, 0, 1_024),
            Signature.decode(new ByteReader(new byte[Signature.SIZE])),
            IntStream.range(1, 1_024)
                .mapToObj(index -> new RequestSignature.Duplicate(index, Hash.ZERO))
                .toList());
    for (int count = 0; count < entryCount; count++) {
      network.getLedger().recordTransfer(BANK_ID, createTransfer(1), request);
    }
  }
}
