package io.kestrel.testkit.network;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.kestrel.protocol.membership.Member;
import io.kestrel.server.ReplicaDirectory;
import io.kestrel.testkit.fixture.SeededNetwork;
import io.kestrel.testkit.workload.Action.Disk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The files of one replica, whose directory lies beside the network's genesis file. */
record ReplicaFiles(ReplicaDirectory directory, Path logFile) {
  static final String GENESIS_FILE_NAME = "genesis.toml";

  private static final int MAX_SEED_COUNT = 16;

  ReplicaFiles(Path directory, Path logFile) {
    this(new ReplicaDirectory(directory), logFile);
  }

  void initialize(NetworkPlan network, ReplicaPlan replica, @Nullable String metricsAddress)
      throws IOException {
    SeededNetwork keys = network.getKeys();
    Member member = replica.member();
    boolean isGenesisRegion = network.getGenesis().findClusterId(replica.region()) >= 0;
    directory.initialize(
        new ReplicaDirectory.Options(
            replica.region(),
            isGenesisRegion ? null : replica.clusterId(),
            member.name(),
            member.peerAddress(),
            member.apiAddress(),
            metricsAddress,
            Path.of("..", GENESIS_FILE_NAME),
            listSeedAddresses(network, replica),
            null),
        keys.getIdentityKey(member.name()),
        replica.firstVoter() ? keys.getEpochKeys(member.name()) : List.of());
    if (!network.getTuningTable().isEmpty()) {
      Files.writeString(
          getConfigurationFile(),
          "\n[tuning]\n" + network.getTuningTable(),
          StandardOpenOption.APPEND,
          StandardOpenOption.SYNC);
    }
  }

  Path getConfigurationFile() {
    return directory.getConfigurationFile();
  }

  Path getDataDirectory() {
    return directory.getDataDirectory();
  }

  Path getTemporaryDirectory() {
    return directory.path().resolve("tmp");
  }

  void resetTemporaryDirectory() throws IOException {
    Directories.deleteTree(getTemporaryDirectory());
    Files.createDirectories(getTemporaryDirectory());
  }

  void saveOldDisk() throws IOException {
    Directories.copyTree(Files.createDirectories(getDataDirectory()), getOldDataDirectory());
  }

  void replaceDisk(Disk disk) throws IOException {
    switch (disk) {
      case INTACT -> {}
      case EMPTY -> Directories.deleteTree(getDataDirectory());
      case OLD -> Directories.copyTree(getOldDataDirectory(), getDataDirectory());
    }
  }

  /** Returns the log's last line that is not part of a stack trace. */
  String readLastError() {
    try {
      return new String(Files.readAllBytes(logFile), UTF_8)
          .lines()
          .filter(line -> !line.isEmpty() && !line.startsWith("\t"))
          .reduce("the log is empty", (_, later) -> later);
    } catch (IOException exception) {
      return "cannot read " + logFile + ": " + exception;
    }
  }

  private Path getOldDataDirectory() {
    return directory.path().resolve("old-data");
  }

  /** The genesis names the first voters; a replica may also need those that replace them. */
  private static List<String> listSeedAddresses(NetworkPlan network, ReplicaPlan replica) {
    return network.getReplicas(replica.region()).stream()
        .filter(other -> !other.firstVoter() && other.index() < replica.index())
        .map(other -> other.member().peerAddress())
        .toList()
        .reversed()
        .stream()
        .limit(MAX_SEED_COUNT)
        .toList();
  }
}
