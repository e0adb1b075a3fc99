package io.kestrel.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import io.kestrel.protocol.membership.HostPort;
import io.kestrel.server.config.ReplicaConfiguration;
import io.kestrel.server.local.Polling;
import io.kestrel.server.local.PortReservations;
import io.kestrel.testkit.fixture.KestrelProcess;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs one real replica with a low limit on open files. */
@Timeout(300)
class OpenFileLimitTest {
  private static final int IDLE_CONNECTION_COUNT = 600;

  @TempDir private Path directory;
  private final PortReservations ports = new PortReservations();
  private ReplicaConfiguration configuration;

  @BeforeEach
  void createNetwork() {
    List<Object> genesisCommand =
        new ArrayList<>(
            List.of(
                "genesis",
                "--name=test",
                "--threshold=1",
                "--output",
                directory.resolve("genesis.toml"),
                "--operator",
                CommandResult.runCommand("keygen", "--output", directory.resolve("operator.key"))
                    .output()
                    .strip()));
    for (int index = 0; index < 4; index++) {
      Path replica = directory.resolve("lagos-" + index);
      CommandResult.runCommand(
          "init",
          "--directory",
          replica,
          "--region=lagos",
          "--name=lagos-" + index,
          "--first-voter",
          "--genesis",
          directory.resolve("genesis.toml"),
          "--peer-address",
          ports.reserveAddress(),
          "--api-address",
          ports.reserveAddress(),
          "--metrics-address",
          ports.reserveAddress());
      genesisCommand.add(replica.resolve("member.toml"));
    }
    assertThat(CommandResult.runCommand(genesisCommand.toArray()).exitCode()).isZero();
    configuration = ReplicaConfiguration.read(directory.resolve("lagos-0/replica.toml"));
  }

  @AfterEach
  void releasePorts() throws Exception {
    ports.close();
  }

  @Test
  void refusesToStartWithTooFewFiles() throws Exception {
    Process server = startServer(512);
    try {
      assertThat(server.waitFor()).isEqualTo(2);
      assertThat(readLog()).contains("limit of 512 open files");
    } finally {
      server.destroyForcibly().waitFor();
    }
  }

  @Test
  void idleConnectionsOnBothPortsLeaveFilesForStorage() throws Exception {
    Process server = startServer(1024);
    List<Socket> sockets = new ArrayList<>();
    try {
      assertThat(
              Polling.waitUntil(() -> readLog().contains("server_started"), Duration.ofMinutes(2)))
          .isTrue();
      for (HostPort address :
          List.of(configuration.apiListenAddress(), configuration.peerListenAddress())) {
        for (int count = 0; count < IDLE_CONNECTION_COUNT; count++) {
          sockets.add(new Socket(InetAddress.ofLiteral(address.host()), address.port()));
        }
      }

      // Each event shows that its port has used its whole share, and a scrape needs one more file.
      assertThat(
              Polling.waitUntil(
                  () ->
                      Stream.of("api_connection_evicted", "peer_handshake_evicted")
                          .allMatch(readMetrics()::contains),
                  Duration.ofMinutes(1)))
          .isTrue();
      assertThat(readLog()).doesNotContain("Too many open files");
    } finally {
      server.destroyForcibly().waitFor();
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  private Process startServer(int fileLimit) throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of("bash", "-c", "ulimit -n $0 && exec \"$@\"", Integer.toString(fileLimit)));
    command.addAll(
        KestrelProcess.createCommand("server", "--config", directory.resolve("lagos-0")));
    return new ProcessBuilder(command)
        .redirectErrorStream(true)
        .redirectOutput(directory.resolve("server.log").toFile())
        .start();
  }

  private String readLog() {
    return contentOf(directory.resolve("server.log").toFile(), UTF_8);
  }

  private String readMetrics() {
    try (InputStream page =
        URI.create("http://" + configuration.metricsListenAddress() + "/metrics")
            .toURL()
            .openStream()) {
      return new String(page.readAllBytes(), UTF_8);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
