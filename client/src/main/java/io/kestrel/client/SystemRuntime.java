package io.kestrel.client;

import io.kestrel.client.transport.GrpcTransport;
import io.kestrel.protocol.crypto.Ed25519;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.runtime.Diagnostics;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.lang.System.Logger.Level;
import java.security.SecureRandom;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * The threads, sockets and log of a connection in a real process. A process with many connections
 * to one network can open several on one runtime, and so on one thread.
 */
public final class SystemRuntime implements Diagnostics, AutoCloseable {
  private static final System.Logger LOGGER = System.getLogger("io.kestrel.client");
  private static final long WORKER_IDLE_SECONDS = 5;

  /** A save, a load and a sync of the sent IDs may all block. */
  private static final int STORE_THREAD_COUNT = 3;

  private final GrpcTransport transport;
  private final ThreadPoolExecutor workers;

  public SystemRuntime(Hash networkId) {
    transport = new GrpcTransport(new SigningContext(Ed25519.INSTANCE, networkId));
    int threadCount = Runtime.getRuntime().availableProcessors() + STORE_THREAD_COUNT;
    // The queue holds at most one page of proofs per cluster and the tasks of the store.
    workers =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            WORKER_IDLE_SECONDS,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            new DefaultThreadFactory("kestrel-client-worker", /* daemon= */ true));
    workers.allowCoreThreadTimeOut(true);
  }

  /** Returns the argument of {@link RegionConnection.Builder#open(ClientRuntime)}. */
  public ClientRuntime createClientRuntime() {
    return new ClientRuntime(
        transport.createScheduler(),
        transport.getExecutor(),
        workers,
        Ed25519.INSTANCE,
        new SecureRandom(),
        transport,
        this);
  }

  /** Stops the thread, after its connections have been closed. Idle workers exit by themselves. */
  @Override
  public void close() {
    transport.close();
  }

  @Override
  public void countEvent(String name) {
    LOGGER.log(Level.TRACE, name);
  }

  @Override
  public void recordEvent(String name, String detailFormat, Object... arguments) {
    LOGGER.log(Level.DEBUG, () -> name + ": " + String.format(detailFormat, arguments));
  }

  /** A rejected replica is disconnected for a second, which limits the rate of these lines. */
  @Override
  public void recordRejection(String name, String detailFormat, Object... arguments) {
    LOGGER.log(Level.WARNING, () -> name + ": " + String.format(detailFormat, arguments));
  }
}
