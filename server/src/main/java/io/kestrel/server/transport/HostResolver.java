package io.kestrel.server.transport;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/**
 * Resolves each host on a thread of its own, so that a look-up that times out delays no other host.
 * Concurrent calls for one host share a look-up, so the peers' count bounds the threads.
 * Thread-safe.
 */
final class HostResolver {
  /** A blocking look-up. */
  interface Lookup {
    InetAddress[] findAddresses(String host) throws UnknownHostException;
  }

  private final Map<String, CompletableFuture<List<InetAddress>>> runningLookups =
      new ConcurrentHashMap<>();
  private final Executor executor =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("resolver-", 1).factory());
  private final Lookup lookup;

  HostResolver(Lookup lookup) {
    this.lookup = lookup;
  }

  CompletableFuture<List<InetAddress>> resolveHost(String host) {
    CompletableFuture<List<InetAddress>> result = new CompletableFuture<>();
    CompletableFuture<List<InetAddress>> running = runningLookups.putIfAbsent(host, result);
    if (running != null) {
      return running;
    }
    executor.execute(
        () -> {
          try {
            result.complete(List.of(lookup.findAddresses(host)));
          } catch (UnknownHostException | RuntimeException exception) {
            result.completeExceptionally(exception);
          } finally {
            var _ = runningLookups.remove(host);
          }
        });
    return result;
  }
}
