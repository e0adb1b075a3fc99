package io.kestrel.testkit.network;

import io.kestrel.client.BankClient;
import io.kestrel.client.ClientSettings;
import io.kestrel.client.RegionConnection;
import io.kestrel.client.Signer;
import io.kestrel.client.SystemRuntime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * One SDK connection per bank, as in production: each has its own TLS session with every voter of
 * its region. They share one thread per core. Thread-safe.
 */
public final class BankConnections implements AutoCloseable {
  /** A connection is opened once the one this many before it is ready. */
  private static final int MAX_CONNECTING_COUNT = 64;

  private final NetworkPlan plan;
  private final ClientSettings settings;
  private final Map<Integer, SystemRuntime> runtimes = new ConcurrentHashMap<>();
  private final Queue<RegionConnection> connections = new ConcurrentLinkedQueue<>();

  public BankConnections(NetworkPlan plan, ClientSettings settings) {
    this.plan = plan;
    this.settings = settings;
  }

  /** Returns the clients of {@code bankCount} consecutive banks, once all of them can write. */
  public List<BankClient> openBanks(String region, int firstBankId, int bankCount)
      throws InterruptedException {
    List<RegionConnection> opened = new ArrayList<>();
    List<BankClient> banks = new ArrayList<>();
    for (int index = 0; index < bankCount + MAX_CONNECTING_COUNT; index++) {
      if (index >= MAX_CONNECTING_COUNT) {
        ClientPool.retryUntil(opened.get(index - MAX_CONNECTING_COUNT)::awaitReady, _ -> true);
      }
      if (index < bankCount) {
        int bankId = firstBankId + index;
        RegionConnection connection = openConnection(region, bankId);
        opened.add(connection);
        banks.add(connection.openBank(bankId, 0, Signer.create(plan.getKeys().getBankKey(bankId))));
      }
    }
    return banks;
  }

  private RegionConnection openConnection(String region, int bankId) {
    SystemRuntime runtime =
        runtimes.computeIfAbsent(
            bankId % Runtime.getRuntime().availableProcessors(),
            _ -> new SystemRuntime(plan.getGenesis().getNetworkId()));
    RegionConnection connection =
        RegionConnection.builder(plan.getGenesis(), region)
            .settings(settings)
            .open(runtime.createClientRuntime());
    connections.add(connection);
    return connection;
  }

  public List<RegionConnection> getOpenConnections() {
    return List.copyOf(connections);
  }

  @Override
  public void close() {
    connections.forEach(RegionConnection::close);
    runtimes.values().forEach(SystemRuntime::close);
  }
}
