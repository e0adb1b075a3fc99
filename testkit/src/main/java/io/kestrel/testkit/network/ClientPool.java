package io.kestrel.testkit.network;

import io.kestrel.client.BankClient;
import io.kestrel.client.ClientSettings;
import io.kestrel.client.CommandReceipt;
import io.kestrel.client.KestrelException;
import io.kestrel.client.OperatorClient;
import io.kestrel.client.RegionConnection;
import io.kestrel.client.Signer;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.command.SignedCommand;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.genesis.BootstrapList;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.server.local.RunFailure;
import io.kestrel.testkit.fixture.SeededNetwork;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Real SDK clients, with one connection per region, opened on first use. A method that blocks
 * retries until its thread is interrupted. Thread-safe.
 */
public final class ClientPool implements AutoCloseable {
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);

  private final Genesis genesis;
  private final SeededNetwork keys;
  private final ClientSettings settings;
  private final BootstrapList bootstrapList;
  private final Map<String, RegionConnection> connections = new ConcurrentHashMap<>();
  private final Map<String, OperatorClient> operators = new ConcurrentHashMap<>();

  public ClientPool(Genesis genesis, SeededNetwork keys, ClientSettings settings) {
    this(genesis, keys, settings, new BootstrapList(List.of()));
  }

  ClientPool(
      Genesis genesis, SeededNetwork keys, ClientSettings settings, BootstrapList bootstrapList) {
    this.bootstrapList = bootstrapList;
    this.genesis = genesis;
    this.keys = keys;
    this.settings = settings;
  }

  public RegionConnection getConnection(String region) {
    return connections.computeIfAbsent(
        region,
        _ ->
            RegionConnection.builder(genesis, region)
                .bootstrapList(bootstrapList)
                .settings(settings)
                .open());
  }

  public List<RegionConnection> getOpenConnections() {
    return List.copyOf(connections.values());
  }

  public BankClient openBank(String region, int bankId) {
    return getConnection(region).openBank(bankId, 0, Signer.create(keys.getBankKey(bankId)));
  }

  /** Returns a client of one of the network's operators. */
  public OperatorClient getOperator(String region) {
    Signer signer = Signer.create(keys.getOperatorKeys(Scope.NETWORK).getFirst());
    return operators.computeIfAbsent(region, _ -> getConnection(region).openOperator(signer));
  }

  /** Returns once {@code region} accepts writes. */
  public void awaitWritable(String region) throws InterruptedException {
    getOperator(region);
    retryUntil(getConnection(region)::awaitReady, _ -> true);
  }

  /**
   * Returns the first size of at least {@code size} that the connection to {@code region} verifies.
   */
  public long awaitLedgerSize(String region, long size) throws InterruptedException {
    return retryUntil(getOperator(region)::getCheckpoint, checkpoint -> checkpoint.size() >= size)
        .size();
  }

  /** Has {@code region} order {@code command}, and throws {@link RunFailure} if it fails. */
  public CommandReceipt executeCommand(SignedCommand command, String region)
      throws InterruptedException {
    CommandReceipt receipt =
        retryUntil(() -> getOperator(region).submitCommand(command), _ -> true);
    if (receipt.getResult() != ResultCode.OK) {
      throw new RunFailure(
          "the command at position=%d has result=%s, expected ok"
              .formatted(receipt.getPosition(), receipt.getResult().getName()));
    }
    return receipt;
  }

  @Override
  public void close() {
    connections.values().forEach(RegionConnection::close);
  }

  /** Repeats {@code call} through outages until its result is final, or the ledger rejects it. */
  public static <T> T retryUntil(Supplier<CompletableFuture<T>> call, Predicate<T> isFinal)
      throws InterruptedException {
    while (true) {
      try {
        T value = call.get().get();
        if (isFinal.test(value)) {
          return value;
        }
      } catch (ExecutionException exception) {
        if (!(exception.getCause() instanceof KestrelException failure) || isRejection(failure)) {
          throw new RunFailure("an operator's call failed: " + exception.getCause(), exception);
        }
      }
      Thread.sleep(RETRY_DELAY);
    }
  }

  private static boolean isRejection(KestrelException failure) {
    return Arrays.stream(ResultCode.values()).anyMatch(failure::isRejectedWith);
  }
}
