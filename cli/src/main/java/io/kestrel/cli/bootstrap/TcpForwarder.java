package io.kestrel.cli.bootstrap;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/** Forwards each connection to a random target that answers. TLS passes through unopened. */
final class TcpForwarder implements AutoCloseable {
  /** A further connection closes the oldest. */
  static final int MAX_CONNECTION_COUNT = 256;

  /** Whoever still needs the replica after this time has learned its own address. */
  private static final Duration CONNECTION_LIFETIME = Duration.ofSeconds(30);

  private final ServerSocket listener;
  private final Supplier<List<String>> targets;
  private final Queue<Thread> connections = new LinkedBlockingQueue<>();

  /** Starts listening. {@code targets} is called once per connection, and may block. */
  TcpForwarder(InetSocketAddress address, Supplier<List<String>> targets) throws IOException {
    this.targets = targets;
    listener = new ServerSocket();
    listener.bind(address, MAX_CONNECTION_COUNT);
    Thread.ofVirtual().start(this::acceptConnections);
  }

  int getPort() {
    return listener.getLocalPort();
  }

  private void acceptConnections() {
    while (!listener.isClosed()) {
      try {
        Socket client = listener.accept();
        Thread oldest = connections.size() < MAX_CONNECTION_COUNT ? null : connections.poll();
        if (oldest != null) {
          oldest.interrupt();
        }
        Thread thread = Thread.ofVirtual().unstarted(() -> forwardConnection(client));
        connections.add(thread);
        thread.start();
      } catch (IOException _) {
        // The listener is closed, or the process is out of files until a connection ends.
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(100));
      }
    }
  }

  private void forwardConnection(Socket client) {
    try (client;
        Socket target = TargetConnector.connectToTarget(client, targets.get())) {
      CountDownLatch ended = new CountDownLatch(1);
      Thread.ofVirtual().start(() -> copyBytes(client, target, ended));
      Thread.ofVirtual().start(() -> copyBytes(target, client, ended));
      var _ = ended.await(CONNECTION_LIFETIME.toMillis(), TimeUnit.MILLISECONDS);
    } catch (IOException | InterruptedException _) {
      // The client sees its connection close, and connects again.
    } finally {
      connections.remove(Thread.currentThread());
    }
  }

  private static void copyBytes(Socket source, Socket destination, CountDownLatch ended) {
    try {
      source.getInputStream().transferTo(destination.getOutputStream());
    } catch (IOException _) {
      // A reset ends the connection like a close.
    }
    ended.countDown();
  }

  @Override
  public void close() throws IOException {
    listener.close();
    connections.forEach(Thread::interrupt);
  }
}
