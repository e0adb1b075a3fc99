package io.kestrel.cli.compatibility;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.cli.CommandResult;
import io.kestrel.protocol.crypto.Ed25519;
import io.kestrel.protocol.crypto.KeyFiles;
import io.kestrel.protocol.crypto.PrivateKey;
import io.kestrel.storage.DataOwnership;
import io.kestrel.support.GenesisFile;
import io.kestrel.testkit.simulator.Simulation;
import io.kestrel.testkit.simulator.SimulationSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Starts replicas on foreign data: that of version 0.1.0, before and after it has a label. */
@Timeout(120)
class DataOwnershipTest {
  @TempDir private Path directory;
  private StoredLedger ledger;
  private Path otherGenesis;

  @BeforeEach
  void unpackLedger() throws IOException {
    ledger =
        StoredLedger.unpackArchive(StoredLedger.ARCHIVE_DIRECTORY.resolve("0.1.0.zip"), directory);
    otherGenesis = directory.resolve("other.toml");
    GenesisFile.write(otherGenesis, new Simulation(SimulationSettings.create(99, 4)).getGenesis());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replicaRefusesForeignDataBeforeAnyWrite(boolean isLabelled) throws IOException {
    if (isLabelled) {
      claimDirectory(ledger.getDataDirectory(), ledger.getIdentityKeyFile());
    }
    Path otherKey = generateKey();
    Map<Path, Integer> expectedFiles = computeFileHashes();

    checkRefusal(runServer(otherGenesis, ledger.getIdentityKeyFile(), 0), "networkId");
    checkRefusal(runServer(ledger.getGenesisFile(), otherKey, 0), "identityKey");
    checkRefusal(runServer(ledger.getGenesisFile(), ledger.getIdentityKeyFile(), 1), "clusterId");

    assertThat(computeFileHashes()).isEqualTo(expectedFiles);
  }

  @Test
  void labelProtectsDirectoryWithoutAnyBatch() throws IOException {
    PathUtils.deleteDirectory(ledger.getDataDirectory());
    claimDirectory(ledger.getDataDirectory(), ledger.getIdentityKeyFile());

    checkRefusal(runServer(otherGenesis, ledger.getIdentityKeyFile(), 0), "networkId");
    checkRefusal(runServer(ledger.getGenesisFile(), generateKey(), 0), "identityKey");
  }

  @Test
  void diskErrorAtTheStartIsNoUsageError() throws IOException {
    // A loop of links fails like a read-only volume: with an error number that Java has no type
    // for.
    Path lock = ledger.getDataDirectory().resolve("lock");
    Files.deleteIfExists(lock);
    Files.createSymbolicLink(lock, lock);

    CommandResult result = runServer(ledger.getGenesisFile(), ledger.getIdentityKeyFile(), 0);

    assertThat(result.errorOutput()).contains(lock.toString());
    assertThat(result.exitCode()).isEqualTo(1);
  }

  @Test
  void backupNamesItsNetworkAndSeedsAnyReplica() throws IOException {
    Path backup = directory.resolve("new-backup");
    Path configuration =
        writeConfiguration(ledger.getGenesisFile(), ledger.getIdentityKeyFile(), 0);
    assertThat(
            CommandResult.runCommand("backup", "create", backup, "--config", configuration)
                .exitCode())
        .isZero();

    checkRefusal(
        CommandResult.runCommand("backup", "verify", backup, "--genesis", otherGenesis),
        "networkId");
    checkRefusal(
        CommandResult.runCommand(
            "ledger",
            "export",
            "--data-directory",
            backup,
            "--genesis",
            otherGenesis,
            "--output",
            directory.resolve("ledger.csv")),
        "networkId");

    claimDirectory(backup, generateKey());
    assertThatThrownBy(() -> claimDirectory(backup, ledger.getIdentityKeyFile()))
        .hasMessageContaining("identityKey=");
  }

  @Test
  void firstVoterRefusesGenesisThatDoesNotListIt() {
    Path replica = directory.resolve("new-replica");
    CommandResult.runCommand(
        "init",
        "--directory",
        replica,
        "--region=lagos",
        "--name=lagos-9",
        "--first-voter",
        "--genesis",
        otherGenesis,
        "--peer-address=127.0.0.1:7100",
        "--api-address=127.0.0.1:7200");

    assertThatThrownBy(
            () -> claimDirectory(replica.resolve("data"), replica.resolve("identity.key")))
        .hasMessageContaining("expected a genesis that lists it");
  }

  private static void checkRefusal(CommandResult result, String field) {
    assertThat(result.errorOutput()).contains("holds the data of " + field + "=");
    assertThat(result.exitCode()).isEqualTo(2);
  }

  private void claimDirectory(Path dataDirectory, Path keyFile) throws IOException {
    new DataOwnership(dataDirectory)
        .assignToReplica(
            GenesisFile.read(ledger.getGenesisFile()),
            0,
            Ed25519.INSTANCE.derivePublicKey(KeyFiles.readPrivateKey(keyFile)));
  }

  private Path generateKey() throws IOException {
    Path file = directory.resolve("other.key");
    KeyFiles.writePrivateKey(file, PrivateKey.generate(new SecureRandom()));
    return file;
  }

  private CommandResult runServer(Path genesisFile, Path keyFile, int clusterId)
      throws IOException {
    return CommandResult.runCommand(
        "server", "--config", writeConfiguration(genesisFile, keyFile, clusterId));
  }

  /**
   * The addresses cannot be bound, so a replica that accepted the data would fail, and dial nobody.
   */
  private Path writeConfiguration(Path genesisFile, Path keyFile, int clusterId)
      throws IOException {
    return Files.writeString(
        directory.resolve("replica.toml"),
        """
        region = 'lagos'
        cluster_id = %d
        genesis_file = '%s'
        identity_key_file = '%s'
        data_directory = '%s'
        peer_listen_address = '192.0.2.1:7100'
        api_listen_address = '192.0.2.1:7200'
        """
            .formatted(clusterId, genesisFile, keyFile, ledger.getDataDirectory()));
  }

  private Map<Path, Integer> computeFileHashes() throws IOException {
    Map<Path, Integer> hashes = new HashMap<>();
    try (Stream<Path> files = Files.walk(ledger.getDataDirectory())) {
      for (Path file : files.toList()) {
        hashes.put(file, Files.isDirectory(file) ? 0 : Arrays.hashCode(Files.readAllBytes(file)));
      }
    }
    return hashes;
  }
}
