package io.kestrel.cli.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.core.replica.ReplicaStatus;
import io.kestrel.core.runtime.Environment;
import io.kestrel.core.runtime.Network;
import io.kestrel.core.runtime.NetworkListener;
import io.kestrel.core.runtime.Topic;
import io.kestrel.core.stage.StageId;
import io.kestrel.core.store.ReplicaStorage;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.merkle.MerkleFrontier;
import io.kestrel.server.ReplicaServer;
import io.kestrel.server.ServerHooks;
import io.kestrel.server.config.ReplicaConfiguration;
import io.kestrel.server.local.Polling;
import io.kestrel.server.local.PortReservations;
import io.kestrel.server.monitoring.EventLog;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;

/** Runs the replica of a {@link StoredLedger} without its peers. */
final class OfflineReplica {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final Duration OBSERVATION_DURATION = Duration.ofSeconds(2);

  private OfflineReplica() {}

  /** Checks that the replica recovers the whole ledger with {@code expectedHead} from its disk. */
  static void assertRecovery(StoredLedger ledger, String expectedHead) throws Exception {
    assertStart(ledger, expectedHead, /* isComplete= */ true);
  }

  /** Checks that the replica uses none of its entries, and reports that it lacks the history. */
  static void assertEmptyLedger(StoredLedger ledger) throws Exception {
    String emptyHead = StoredLedger.formatTreeHead(new MerkleFrontier().getTreeHead());
    assertStart(ledger, emptyHead, /* isComplete= */ false);
  }

  private static void assertStart(StoredLedger ledger, String expectedHead, boolean isComplete)
      throws Exception {
    EventLog log =
        new EventLog(new PrintStream(OutputStream.nullOutputStream()), InstantSource.system());
    try (PortReservations ports = new PortReservations();
        ReplicaServer server =
            ReplicaServer.start(
                ReplicaConfiguration.read(writeConfiguration(ledger, ports)), new Offline(), log)) {
      Polling.waitUntil(
          () -> server.getStatus().join().sync().historyComplete(),
          isComplete ? TIMEOUT : OBSERVATION_DURATION);

      ReplicaStatus status = server.getStatus().join();
      assertThat(status.sync().historyComplete()).as("%s", status).isEqualTo(isComplete);
      assertThat(
              server
                  .getThread(StageId.EXECUTION)
                  .submitQuery(() -> server.getStorage().entries().copyFrontier().getTreeHead())
                  .thenApply(StoredLedger::formatTreeHead)
                  .join())
          .isEqualTo(expectedHead);
      assertThat(log.getCounts().keySet()).noneMatch(name -> name.contains("damaged"));
    }
  }

  static Path writeConfiguration(StoredLedger ledger, PortReservations ports) throws IOException {
    String text =
        """
        region = '%s'
        genesis_file = '%s'
        identity_key_file = '%s'
        data_directory = '%s'
        peer_listen_address = '%s'
        api_listen_address = '%s'
        """
            .formatted(
                StoredLedger.REGION,
                ledger.getGenesisFile(),
                ledger.getIdentityKeyFile(),
                ledger.getDataDirectory(),
                ports.reserveAddress(),
                ports.reserveAddress());
    return Files.writeString(ledger.directory().resolve("replica.toml"), text);
  }

  /** Drops all messages, because the peers' stored addresses may belong to other programs now. */
  private static final class Offline implements ServerHooks, Network {
    @Override
    public Environment decorateEnvironment(Environment environment, ReplicaStorage storage) {
      return new Environment(
          environment.scheduler(),
          environment.workers(),
          this,
          environment.random(),
          environment.signatureScheme(),
          environment.diagnostics());
    }

    @Override
    public void start(NetworkListener listener) {}

    @Override
    public void send(PublicKey peer, Topic topic, byte[] message) {}

    @Override
    public void connectToSeed(String address) {}
  }
}
