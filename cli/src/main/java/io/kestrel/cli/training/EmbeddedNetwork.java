package io.kestrel.cli.training;

import io.kestrel.cli.CommandResult;
import io.kestrel.server.ReplicaDirectory;
import io.kestrel.server.ReplicaServer;
import io.kestrel.server.ServerHooks;
import io.kestrel.server.config.ReplicaConfiguration;
import io.kestrel.server.local.Polling;
import io.kestrel.server.local.PortReservations;
import io.kestrel.server.monitoring.EventLog;
import io.kestrel.server.monitoring.LibraryLogHandler;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * A network whose replicas all run in this process, on loopback sockets. It is set up with the
 * commands that an operator uses, and has two operators who must both sign.
 */
public final class EmbeddedNetwork implements AutoCloseable {
  private static final int VOTER_COUNT = 4;
  private static final Duration START_TIMEOUT = Duration.ofMinutes(2);

  private final Path directory;
  private final PortReservations ports = new PortReservations();
  private final Map<String, ReplicaServer> servers = new LinkedHashMap<>();
  private final PrintStream logOutput;

  /** Keeps all files in {@code directory}, which must exist. */
  public EmbeddedNetwork(Path directory) throws IOException {
    this.directory = directory;
    logOutput = new PrintStream(getFile("replicas.log").toFile(), StandardCharsets.UTF_8);
    LibraryLogHandler.install(new EventLog(logOutput, InstantSource.system()));
  }

  /** Runs a command and returns its output, or throws if it fails. */
  public static String runCommand(Object... arguments) {
    CommandResult result = CommandResult.runCommand(arguments);
    if (result.exitCode() != 0) {
      throw new IllegalStateException(List.of(arguments) + " failed: " + result);
    }
    return result.output().strip();
  }

  /** Creates and starts {@code regions}, and waits until every replica accepts writes. */
  public void start(String... regions) throws IOException, InterruptedException {
    start(List.of(), regions);
  }

  /** Does the same, with further options of {@code kestrel genesis}. */
  public void start(List<String> genesisOptions, String... regions)
      throws IOException, InterruptedException {
    List<Object> arguments =
        new ArrayList<>(List.of("genesis", "--name", "embedded", "--output", getGenesisFile()));
    arguments.addAll(
        List.of("--operator", createKey("operator"), "--operator", createKey("cosigner")));
    arguments.addAll(genesisOptions);
    List<String> names = new ArrayList<>();
    for (String region : regions) {
      for (int number = 1; number <= VOTER_COUNT; number++) {
        names.add(region + "-" + number);
        arguments.add(createReplica(region, names.getLast(), "--first-voter"));
      }
    }
    runCommand(arguments.toArray());
    // Without a state file, a command could read from a replica that lacks the previous command.
    writeProfile("operator", regions[0], "state_file = 'operator.state'");
    for (String name : names) {
      startReplica(name);
    }
    if (!Polling.waitUntil(this::acceptsWrites, START_TIMEOUT)) {
      throw new IllegalStateException("the replicas refuse writes after " + START_TIMEOUT);
    }
  }

  public Path getFile(String name) {
    return directory.resolve(name);
  }

  public Path getGenesisFile() {
    return getFile("genesis.toml");
  }

  /** Creates {@code owner}.key and returns its public key. */
  public String createKey(String owner) {
    return runCommand("keygen", "--output", getFile(owner + ".key"));
  }

  /** Creates {@code owner}.toml, the profile of {@code owner}.key. */
  public Path writeProfile(String owner, String region, String furtherLines) throws IOException {
    String text =
        "genesis = 'genesis.toml'\nregion = '%s'\nkey_file = '%s.key'\n".formatted(region, owner);
    return Files.writeString(getFile(owner + ".toml"), text + furtherLines);
  }

  /** Initializes a replica with the further {@code options}, and returns its member file. */
  public Path createReplica(String region, String name, Object... options) {
    List<Object> arguments = new ArrayList<>(List.of("init", "--directory", getFile(name)));
    arguments.addAll(List.of("--region", region, "--name", name, "--genesis", getGenesisFile()));
    for (String option : List.of("--peer-address", "--api-address", "--metrics-address")) {
      arguments.addAll(List.of(option, ports.reserveAddress()));
    }
    arguments.addAll(List.of(options));
    runCommand(arguments.toArray());
    return new ReplicaDirectory(getFile(name)).getMemberFile();
  }

  public ReplicaConfiguration readConfiguration(String name) {
    return ReplicaConfiguration.read(new ReplicaDirectory(getFile(name)).getConfigurationFile());
  }

  public void startReplica(String name) throws IOException {
    startReplica(name, ServerHooks.NONE);
  }

  public void startReplica(String name, ServerHooks hooks) throws IOException {
    EventLog log = new EventLog(logOutput, InstantSource.system());
    servers.put(name, ReplicaServer.start(readConfiguration(name), hooks, log));
  }

  public void stopReplica(String name) {
    Objects.requireNonNull(servers.remove(name), name).close();
  }

  /** Returns {@code arguments} followed by the first operator's profile. */
  public Object[] addProfile(Object... arguments) {
    return appendArguments(arguments, "--profile", getFile("operator.toml"));
  }

  /** Runs a command that both operators sign, and returns its output. */
  public String runApprovedCommand(Object... arguments) {
    return runCommand(
        appendArguments(addProfile(arguments), "--sign-with", getFile("cosigner.key")));
  }

  /**
   * Admits the bank {@code name}, and opens its EUR accounts with {@code accountOptions}.
   *
   * @return the bank's profile
   */
  public Path admitBank(int bankId, String name, String region, Object... accountOptions)
      throws IOException {
    runApprovedCommand(
        "bank", "admit", bankId, "--name", name, "--home", region, "--key", createKey(name));
    Object[] command = {"bank", "open-account", bankId, "--currency=EUR"};
    runApprovedCommand(appendArguments(command, accountOptions));
    return writeProfile(name, region, "bank_id = " + bankId);
  }

  private static Object[] appendArguments(Object[] arguments, Object... further) {
    return Stream.concat(Stream.of(arguments), Stream.of(further)).toArray();
  }

  private boolean acceptsWrites() {
    return servers.values().stream()
        .allMatch(server -> server.getStatus().join().writeRefusal() == null);
  }

  @Override
  public void close() {
    servers.values().parallelStream().forEach(ReplicaServer::close);
    logOutput.close();
    ports.close();
  }
}
