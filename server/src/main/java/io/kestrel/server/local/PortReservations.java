package io.kestrel.server.local;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Free loopback ports that stay free while a replica is down. They lie outside the ephemeral range,
 * so no outgoing connection takes one, and they are even: the next UDP port is held as a lock
 * against other local networks.
 */
public final class PortReservations implements AutoCloseable {
  private static final int FIRST_PORT = 10_000;
  private static final int LAST_PORT = 65_535;
  private static final Path EPHEMERAL_RANGE_FILE =
      Path.of("/proc/sys/net/ipv4/ip_local_port_range");
  private static final int DEFAULT_FIRST_EPHEMERAL_PORT = 32_768;

  private final List<DatagramSocket> locks = new ArrayList<>();
  private final Iterator<Integer> candidates;

  public PortReservations() {
    this(listCandidates());
  }

  PortReservations(List<Integer> candidates) {
    this.candidates = candidates.iterator();
  }

  private static List<Integer> listCandidates() {
    List<Integer> ports =
        new ArrayList<>(
            IntStream.rangeClosed(FIRST_PORT, LAST_PORT)
                .filter(port -> port % 2 == 0)
                .boxed()
                .toList());
    Collections.shuffle(ports);
    // Ephemeral ports come last, for a system on which they are all there is.
    ports.sort(Comparator.comparing(readEphemeralRange()::test));
    return ports;
  }

  /** Returns {@code host:port} of a newly reserved port. */
  public String reserveAddress() {
    InetAddress loopback = InetAddress.ofLiteral("127.0.0.1");
    while (candidates.hasNext()) {
      int port = candidates.next();
      try {
        locks.add(lockFreePort(port, loopback));
        return loopback.getHostAddress() + ":" + port;
      } catch (BindException _) {
        // The port is in use; the loop tries the next one.
      } catch (IOException exception) {
        throw new UncheckedIOException("cannot reserve loopback port=" + port, exception);
      }
    }
    throw new RunFailure("no free loopback port from %d to %d".formatted(FIRST_PORT, LAST_PORT));
  }

  @Override
  public void close() {
    locks.forEach(DatagramSocket::close);
  }

  /** Locks first, since probing another network's port would occupy it for a moment. */
  private static DatagramSocket lockFreePort(int port, InetAddress loopback) throws IOException {
    DatagramSocket lock = new DatagramSocket(port + 1, loopback);
    try (var _ = new ServerSocket(port, 1, loopback);
        var _ = new DatagramSocket(port, loopback)) {
      return lock;
    } catch (IOException exception) {
      lock.close();
      throw exception;
    }
  }

  private static Predicate<Integer> readEphemeralRange() {
    try {
      String[] bounds =
          Files.readAllLines(EPHEMERAL_RANGE_FILE).getFirst().strip().split("\\s+", 2);
      int first = Integer.parseInt(bounds[0]);
      int last = Integer.parseInt(bounds[1]);
      return port -> port >= first && port <= last;
    } catch (IOException _) {
      return port -> port >= DEFAULT_FIRST_EPHEMERAL_PORT;
    }
  }
}
