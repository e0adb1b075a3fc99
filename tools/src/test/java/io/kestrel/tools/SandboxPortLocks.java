package io.kestrel.tools;

import java.io.IOException;
import java.net.BindException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Takes over the locks of PortReservations from a script's first {@code kestrel dev up}, so that no
 * concurrent test takes the port of a replica that the script stops later.
 */
final class SandboxPortLocks implements AutoCloseable {
  private static final Pattern ADDRESS = Pattern.compile("127\\.0\\.0\\.1:(\\d+)");

  private final Path directory;
  private final Set<Integer> unlockedPorts = new HashSet<>();
  private final List<DatagramSocket> locks = new ArrayList<>();

  SandboxPortLocks(Path directory) {
    this.directory = directory;
  }

  void lockReleasedPorts() throws IOException {
    if (locks.isEmpty()
        && unlockedPorts.isEmpty()
        && Files.exists(directory.resolve("sandbox.toml"))) {
      readPorts();
    }
    for (int port : List.copyOf(unlockedPorts)) {
      try {
        locks.add(new DatagramSocket(port + 1, InetAddress.ofLiteral("127.0.0.1")));
        unlockedPorts.remove(port);
      } catch (BindException _) {
        // The command still holds this lock.
      }
    }
  }

  @Override
  public void close() {
    locks.forEach(DatagramSocket::close);
  }

  private void readPorts() throws IOException {
    List<Path> files =
        new ArrayList<>(
            List.of(directory.resolve("sandbox.toml"), directory.resolve("bootstrap.txt")));
    try (Stream<Path> children = Files.list(directory)) {
      children
          .flatMap(
              child -> Stream.of(child.resolve("replica.toml"), child.resolve("addresses.toml")))
          .filter(Files::exists)
          .forEach(files::add);
    }
    for (Path file : files) {
      ADDRESS
          .matcher(Files.readString(file))
          .results()
          .forEach(address -> unlockedPorts.add(Integer.parseInt(address.group(1))));
    }
  }
}
