package io.kestrel.testkit.simulator;

import io.kestrel.client.BankClient;
import io.kestrel.client.Outcome;
import io.kestrel.client.RegionConnection;
import io.kestrel.client.Signer;
import io.kestrel.client.TransferReceipt;
import io.kestrel.client.Verified;
import io.kestrel.client.state.ClientState;
import io.kestrel.client.state.ClientStateStore;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.receipt.Checkpoint;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A second client of a bank, whose process reads, pays and ends, again and again. Only its stored
 * state survives. It checks P3 across those restarts, and against the receipts of other clients.
 */
final class RestartingClient implements ClientStateStore {
  private static final int READS_PER_PROCESS = 8;
  private static final long READ_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private final Simulation simulation;
  private final SimulatedBanks banks;
  private final FreshnessChecker freshnessChecker;
  private final int clusterId;
  private final BooleanSupplier isActive;
  private byte @Nullable [] storedState;
  private long returnedSize;

  RestartingClient(
      Simulation simulation,
      FreshnessChecker freshnessChecker,
      int clusterId,
      BooleanSupplier isActive) {
    this.simulation = simulation;
    this.banks = simulation.getBanks();
    this.freshnessChecker = freshnessChecker;
    this.clusterId = clusterId;
    this.isActive = isActive;
  }

  @Override
  public @Nullable ClientState load() {
    return storedState == null ? null : ByteReader.decode(storedState, ClientState::decode);
  }

  @Override
  public void save(ClientState state) {
    ClientState stored = load();
    storedState = (stored == null ? state : state.merge(stored)).toBytes();
  }

  void startProcess() {
    int bankId = SimulatedBanks.getFirstBankId(clusterId);
    RegionConnection connection =
        simulation.openCustomConnection(
            "restarting-" + clusterId, clusterId, builder -> builder.stateStore(this));
    Signer signer =
        Signer.create(FastSignatureScheme.INSTANCE, simulation.getKeys().getBankKey(bankId));
    runStep(connection, connection.openBank(bankId, 0, signer), READS_PER_PROCESS);
  }

  private void runStep(RegionConnection connection, BankClient bank, int readCount) {
    if (!isActive.getAsBoolean()) {
      connection.close();
    } else if (readCount > 0) {
      var _ =
          readHead(bank)
              .whenComplete(
                  (_, _) ->
                      simulation
                          .getEvents()
                          .schedule(
                              READ_INTERVAL_NANOS, () -> runStep(connection, bank, readCount - 1)));
    } else {
      CompletableFuture<Outcome> outcome =
          banks.submitThrough(bank, banks.createTransfer(bank.getBankId()));
      banks.checkOnCompletion(
          outcome.thenApply(_ -> Optional.ofNullable(load())),
          stored -> {
            if (outcome.join() instanceof Outcome.Saved(TransferReceipt receipt)) {
              returnedSize = Math.max(returnedSize, receipt.getPosition() + 1);
            }
            checkSize("stored", stored.map(state -> state.readHead().size()).orElse(0L));
            connection.close();
            startProcess();
          });
    }
  }

  private CompletableFuture<?> readHead(BankClient bank) {
    Consumer<Verified<?>> checkFreshness = freshnessChecker.startRead(clusterId);
    CompletableFuture<Verified<Checkpoint>> head = bank.getLedgerHead();
    banks.checkOnCompletion(
        head,
        answer -> {
          checkFreshness.accept(answer);
          checkSize("read", answer.value().size());
          returnedSize = answer.value().size();
        });
    return head;
  }

  private void checkSize(String action, long size) {
    SimulationFailure.check(
        size >= returnedSize,
        "P3",
        "the restarting client of clusterId=%d %s size=%d after it had returned size=%d",
        clusterId,
        action,
        size,
        returnedSize);
  }
}
