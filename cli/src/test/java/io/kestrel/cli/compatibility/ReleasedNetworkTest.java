package io.kestrel.cli.compatibility;

import static io.kestrel.cli.training.EmbeddedNetwork.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.crypto.Ed25519;
import io.kestrel.protocol.crypto.KeyFiles;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.server.ReplicaServer;
import io.kestrel.server.config.ReplicaConfiguration;
import io.kestrel.server.local.Polling;
import io.kestrel.server.local.PortReservations;
import io.kestrel.server.monitoring.EventLog;
import io.kestrel.testkit.fixture.KestrelProcess;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Restarts all replicas of two regions that release 0.3.0 ran. After Frankfurt was killed, Lagos
 * certified three new transfers and a retry, which no replica has executed, and was killed too.
 */
@Timeout(600)
class ReleasedNetworkTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(4);
  private static final long EXECUTED_SIZE = 11;
  private static final long FINAL_SIZE = 14;

  /** The root that release 0.3.0 reached from the same files. */
  private static final String FINAL_ROOT =
      "c24edf800ad46dd217deac3ec4a0c67e5b8953ce5fbb62ef11400379e360a9d7";

  @TempDir private Path directory;
  private final List<ReplicaServer> servers = new ArrayList<>();
  private final Map<PublicKey, InProcessLink> links = new ConcurrentHashMap<>();

  @Test
  void unexecutedBatchesYieldTheEntriesOfTheRelease() throws Exception {
    Path archive = KestrelProcess.CHECKOUT.resolve("cli/src/test/networks/0.3.0.zip");
    try (FileSystem zip = FileSystems.newFileSystem(archive)) {
      PathUtils.copyDirectory(zip.getPath("/"), directory);
    }
    try (PortReservations ports = new PortReservations()) {
      startRegion("lagos", ports);
      awaitLedgerSize(EXECUTED_SIZE);

      startRegion("frankfurt", ports);
      awaitLedgerSize(FINAL_SIZE);
    } finally {
      servers.forEach(ReplicaServer::close);
    }

    for (String name : List.of("frankfurt-1", "lagos-1")) {
      assertThat(
              runCommand(
                  "audit",
                  "--genesis=" + directory.resolve("genesis.toml"),
                  "--data-directory=" + directory.resolve(name + "/data"),
                  "--checkpoint=" + FINAL_SIZE + ":" + FINAL_ROOT))
          .contains("Audit passed");
    }
  }

  private void startRegion(String region, PortReservations ports) throws Exception {
    for (int number = 1; number <= 4; number++) {
      String text =
          """
          region = '%s'
          genesis_file = '../genesis.toml'
          identity_key_file = 'identity.key'
          data_directory = 'data'
          peer_listen_address = '%s'
          api_listen_address = '%s'
          """
              .formatted(region, ports.reserveAddress(), ports.reserveAddress());
      Path file = directory.resolve("%s-%d/replica.toml".formatted(region, number));
      startReplica(ReplicaConfiguration.read(Files.writeString(file, text)));
    }
  }

  private void startReplica(ReplicaConfiguration configuration) throws Exception {
    Path keyFile = configuration.identityKeyFile();
    Files.setPosixFilePermissions(keyFile, PosixFilePermissions.fromString("rw-------"));
    InProcessLink link =
        new InProcessLink(
            Ed25519.INSTANCE.derivePublicKey(KeyFiles.readPrivateKey(keyFile)), links);
    EventLog log =
        new EventLog(new PrintStream(OutputStream.nullOutputStream()), InstantSource.system());
    servers.add(ReplicaServer.start(configuration, link, log));
    link.connectReplica(servers.getLast());
  }

  private void awaitLedgerSize(long expectedSize) throws InterruptedException {
    for (ReplicaServer server : servers) {
      Polling.waitUntil(() -> server.getStatus().join().ledgerSize() >= expectedSize, TIMEOUT);
      assertThat(server.getStatus().join().ledgerSize()).isEqualTo(expectedSize);
    }
  }
}
