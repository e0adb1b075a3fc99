package io.kestrel.testkit.network;

import io.kestrel.protocol.membership.HostPort;
import io.kestrel.server.local.PortReservations;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A temporary PostgreSQL server on loopback, from Debian's {@code pg_virtualenv}. */
public final class PostgresServer implements AutoCloseable {
  private static final Path WRAPPER = Path.of("/usr/bin/pg_virtualenv");
  private static final String URL_PREFIX = "jdbc:postgresql:";

  private final PortReservations ports = new PortReservations();
  private final Process process;
  private final String url;

  public static boolean isInstalled() {
    return Files.exists(WRAPPER);
  }

  /** Starts a server that ends, with its data, when this process closes its standard input. */
  public PostgresServer() throws IOException {
    String script =
        "echo \""
            + URL_PREFIX
            + "//127.0.0.1:$PGPORT/postgres?user=$PGUSER&password=$PGPASSWORD\"; cat";
    ProcessBuilder builder =
        new ProcessBuilder(WRAPPER.toString(), "-t", "-o", "fsync=on", "sh", "-c", script)
            .redirectErrorStream(true);
    builder
        .environment()
        .put("PGPORT", Integer.toString(HostPort.parse(ports.reserveAddress()).port()));
    process = builder.start();
    List<String> lines = new ArrayList<>();
    url =
        process
            .inputReader()
            .lines()
            .peek(lines::add)
            .filter(line -> line.startsWith(URL_PREFIX))
            .findFirst()
            .orElseThrow(
                () -> new IOException("PostgreSQL did not start: " + String.join("\n", lines)));
  }

  /** Returns a JDBC URL with the user and the password. */
  public String getUrl() {
    return url;
  }

  @Override
  public void close() throws IOException {
    process.getOutputStream().close();
    process.onExit().join();
    ports.close();
  }
}
