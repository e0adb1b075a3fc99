package io.kestrel.testkit.load;

import io.kestrel.client.BankClient;
import io.kestrel.client.ClientSettings;
import io.kestrel.client.RegionConnection;
import io.kestrel.client.SystemRuntime;
import io.kestrel.testkit.network.ClientPool;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * The SDK connections of one process's banks. Each has its own TLS session with every voter of its
 * region. Thread-safe.
 */
final class BankConnections implements AutoCloseable {
  /** A connection is opened once the one this many before it is ready. */
  private static final int MAX_CONNECTING_COUNT = 64;

  private final BankPlan plan;
  private final ClientSettings settings;
  private final int maxThreadCount;
  private final List<SystemRuntime> runtimes = new ArrayList<>();
  private final List<RegionConnection> connections = new ArrayList<>();

  /** The connections take up to {@code maxThreadCount} threads in rotation. */
  BankConnections(BankPlan plan, ClientSettings settings, int maxThreadCount) {
    this.plan = plan;
    this.settings = settings;
    this.maxThreadCount = maxThreadCount;
  }

  /**
   * Returns the clients of {@code bankIds}, which take {@code connectionCount} new connections in
   * rotation, once all of those can write.
   */
  List<BankClient> openBanks(String region, int[] bankIds, int connectionCount)
      throws InterruptedException {
    List<RegionConnection> opened = new ArrayList<>();
    List<BankClient> banks = new ArrayList<>();
    for (int index = 0; index < bankIds.length; index++) {
      if (index < connectionCount) {
        if (index >= MAX_CONNECTING_COUNT) {
          awaitWritable(opened.get(index - MAX_CONNECTING_COUNT));
        }
        opened.add(openConnection(region));
      }
      int bankId = bankIds[index];
      banks.add(opened.get(index % connectionCount).openBank(bankId, 0, plan.createSigner(bankId)));
    }
    for (int index = Math.max(0, opened.size() - MAX_CONNECTING_COUNT);
        index < opened.size();
        index++) {
      awaitWritable(opened.get(index));
    }
    return banks;
  }

  synchronized List<RegionConnection> getOpenConnections() {
    return List.copyOf(connections);
  }

  synchronized List<Executor> listThreadExecutors() {
    return runtimes.stream()
        .map(runtime -> runtime.createClientRuntime().connectionExecutor())
        .toList();
  }

  @Override
  public synchronized void close() {
    connections.forEach(RegionConnection::close);
    runtimes.forEach(SystemRuntime::close);
  }

  private synchronized RegionConnection openConnection(String region) {
    if (runtimes.size() < maxThreadCount) {
      runtimes.add(new SystemRuntime(plan.genesis().getNetworkId()));
    }
    SystemRuntime runtime = runtimes.get(connections.size() % maxThreadCount);
    connections.add(
        RegionConnection.builder(plan.genesis(), region)
            .settings(settings)
            .open(runtime.createClientRuntime()));
    return connections.getLast();
  }

  private static void awaitWritable(RegionConnection connection) throws InterruptedException {
    ClientPool.retryUntil(connection::awaitReady, _ -> true);
  }
}
