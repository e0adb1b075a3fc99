package io.kestrel.testkit.network;

import io.kestrel.client.message.DecryptionKeys;
import io.kestrel.consensus.AgreementEngines;
import io.kestrel.protocol.command.Operation;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.crypto.Ed25519;
import io.kestrel.protocol.crypto.KeyFiles;
import io.kestrel.protocol.crypto.PrivateKey;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.genesis.BootstrapList;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.Member;
import io.kestrel.server.config.MemberFile;
import io.kestrel.server.local.PortReservations;
import io.kestrel.support.GenesisFile;
import io.kestrel.support.InputException;
import io.kestrel.support.TomlValue;
import io.kestrel.testkit.fixture.SeededNetwork;
import io.kestrel.testkit.traffic.BankDirectory;
import io.kestrel.testkit.workload.WorkloadParser;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The directory of a {@link Sandbox}: the genesis, one directory per replica, and the keys and
 * profiles of sample clients. Every key derives from the seed in {@code sandbox.toml}.
 */
public final class SandboxFiles {
  private static final int VERSION = 2;
  private static final String DESCRIPTION_FILE = "sandbox.toml";
  private static final String PROVISIONED_FILE = "provisioned";

  private final Path directory;
  private final SeededNetwork keys;
  private final SequencedMap<String, Integer> replicaCounts;
  private final String dashboardAddress;

  private SandboxFiles(
      Path directory,
      long seed,
      SequencedMap<String, Integer> replicaCounts,
      String dashboardAddress) {
    this.directory = directory;
    this.keys = new SeededNetwork(Ed25519.INSTANCE, seed);
    this.replicaCounts = replicaCounts;
    this.dashboardAddress = dashboardAddress;
  }

  public static boolean exists(Path directory) {
    return Files.exists(directory.resolve(DESCRIPTION_FILE));
  }

  public static SandboxFiles open(Path directory) throws IOException {
    if (!exists(directory)) {
      throw new InputException(
          "--directory=%s has no %s, expected the directory of a 'kestrel dev up'"
              .formatted(directory, DESCRIPTION_FILE));
    }
    Path realDirectory = directory.toRealPath();
    return TomlValue.readFile(
        directory.resolve(DESCRIPTION_FILE),
        root -> {
          root.getChild("version").getInt(VERSION, VERSION);
          return new SandboxFiles(
              realDirectory,
              root.getChild("seed").getLong(0, Long.MAX_VALUE),
              WorkloadParser.parseReplicaCounts(root.getChild("replicas")),
              root.getChild("dashboard_address").getAddress());
        });
  }

  /**
   * Creates a new network in {@code directory}, which must be absent or empty.
   *
   * @param ports must stay open until the network's processes listen
   */
  public static SandboxFiles create(
      Path directory, SequencedMap<String, Integer> replicaCounts, PortReservations ports)
      throws IOException {
    try (Stream<Path> children = Files.list(Files.createDirectories(directory))) {
      if (children.findAny().isPresent()) {
        throw new InputException(
            "--directory=%s holds other files, expected a sandbox or an empty directory"
                .formatted(directory));
      }
    }
    long seed = new SecureRandom().nextLong(Long.MAX_VALUE);
    SandboxFiles files =
        new SandboxFiles(directory.toRealPath(), seed, replicaCounts, ports.reserveAddress());
    NetworkPlan plan =
        new NetworkPlan(
            replicaCounts, seed, AgreementEngines.DEFAULT_NAME, (_, _) -> ports.reserveAddress());
    GenesisFile.write(files.getGenesisFile(), plan.getGenesis());
    for (ReplicaPlan replica : plan.getReplicas()) {
      getReplicaFiles(files.directory.resolve(replica.getName()))
          .initialize(plan, replica, ports.reserveAddress());
    }
    files.writeBootstrapList(ports);
    files.writeClients();
    for (String region : replicaCounts.keySet()) {
      SandboxMailbox.create(files.directory, region, files.keys.getMailboxKey(region), ports);
    }
    for (int bankId = 1; bankId <= files.getBanks().getBankCount(); bankId++) {
      files
          .createContacts(plan.getGenesis())
          .writeDecryptionKey(
              bankId,
              DecryptionKeys.createForProfile(
                  files.getProfileFile(files.getBanks().getBankName(bankId))));
    }
    files.writeDescription(seed);
    return files;
  }

  public Path getDirectory() {
    return directory;
  }

  public SequencedMap<String, Integer> getReplicaCounts() {
    return replicaCounts;
  }

  public BankDirectory getBanks() {
    return BankDirectory.createSample(replicaCounts.size());
  }

  /** Returns the profile of a bank, of {@code auditor} or of {@code operator}. */
  public Path getProfileFile(String clientName) {
    return directory.resolve("clients").resolve(clientName + ".toml");
  }

  public String getDashboardUrl() {
    return "http://" + dashboardAddress + "/";
  }

  /** The dashboard keeps its log and temporary files as a replica does. */
  SandboxService getDashboard() {
    return new SandboxService(
        getReplicaFiles(directory.resolve("dashboard")),
        List.of(
            "dashboard",
            "--listen",
            dashboardAddress,
            "--profile",
            getProfileFile("operator").toString()));
  }

  /**
   * The proxy also gets the replicas' addresses, since it may have been down through a rotation.
   */
  SandboxService getBootstrapProxy(List<String> seedAddresses) {
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "bootstrap",
                "--profile",
                getProfileFile(getBanks().getBankName(getBanks().getIssuerBankId())).toString()));
    seedAddresses.forEach(address -> arguments.add("--seed=" + address));
    return new SandboxService(getReplicaFiles(directory.resolve("bootstrap")), arguments);
  }

  /** Does nothing if the file exists. A sandbox of release 0.1.0 lacks it. */
  void writeBootstrapList(PortReservations ports) throws IOException {
    if (!Files.exists(directory.resolve(BootstrapList.FILE_NAME))) {
      new BootstrapList(
              replicaCounts.keySet().stream()
                  .map(
                      region ->
                          new BootstrapList.Region(
                              region, ports.reserveAddress(), ports.reserveAddress()))
                  .toList())
          .writeBeside(getGenesisFile());
    }
  }

  /** Returns the API addresses of the replicas in the directory that the genesis does not name. */
  List<String> listAddedApiAddresses() throws IOException {
    Set<Member> members = new LinkedHashSet<>();
    for (SandboxService replica : listReplicas()) {
      Path memberFile = replica.files().directory().getMemberFile();
      if (Files.exists(memberFile)) {
        members.add(MemberFile.read(memberFile).member());
      }
    }
    for (Configuration configuration : GenesisFile.read(getGenesisFile()).getConfigurations()) {
      configuration.voters().forEach(voter -> members.remove(voter.member()));
    }
    return members.stream().map(Member::apiAddress).toList();
  }

  Path getGenesisFile() {
    return directory.resolve(ReplicaFiles.GENESIS_FILE_NAME);
  }

  SeededNetwork getKeys() {
    return keys;
  }

  /** Includes the replicas that a user has added to the directory with {@code kestrel init}. */
  List<SandboxService> listReplicas() throws IOException {
    try (Stream<Path> children = Files.list(directory)) {
      return children
          .sorted()
          .map(SandboxFiles::getReplicaFiles)
          .filter(replica -> Files.exists(replica.getConfigurationFile()))
          .map(
              replica ->
                  new SandboxService(
                      replica,
                      List.of("server", "--config", replica.getConfigurationFile().toString())))
          .toList();
    }
  }

  List<SandboxMailbox> listMailboxes() {
    return replicaCounts.keySet().stream()
        .flatMap(region -> SandboxMailbox.find(directory, region).stream())
        .toList();
  }

  /** Returns the operations that list the mailboxes and the sample banks' encryption keys. */
  List<Operation> listContactOperations(Genesis genesis) {
    SampleContacts contacts = createContacts(genesis);
    List<Operation> operations = new ArrayList<>();
    for (SandboxMailbox mailbox : listMailboxes()) {
      operations.add(
          contacts.createMailbox(
              genesis.findClusterId(mailbox.region()), mailbox.region(), mailbox.address()));
    }
    if (!operations.isEmpty()) {
      IntStream.rangeClosed(1, getBanks().getBankCount())
          .mapToObj(contacts::createEncryptionKey)
          .forEach(operations::add);
    }
    return operations;
  }

  private SampleContacts createContacts(Genesis genesis) {
    return new SampleContacts(keys, new SigningContext(Ed25519.INSTANCE, genesis.getNetworkId()));
  }

  boolean isProvisioned() {
    return Files.exists(directory.resolve(PROVISIONED_FILE));
  }

  void markProvisioned() throws IOException {
    Files.writeString(directory.resolve(PROVISIONED_FILE), "The sample banks are funded.\n");
  }

  /** Waits until no other command starts or stops this sandbox. */
  Closeable lock() throws IOException {
    FileChannel channel =
        FileChannel.open(directory.resolve(DESCRIPTION_FILE), StandardOpenOption.WRITE);
    var _ = channel.lock();
    return channel;
  }

  private static ReplicaFiles getReplicaFiles(Path replicaDirectory) {
    return new ReplicaFiles(replicaDirectory, replicaDirectory.resolve("server.log"));
  }

  private void writeClients() throws IOException {
    List<String> regions = List.copyOf(replicaCounts.keySet());
    BankDirectory banks = getBanks();
    Files.createDirectory(directory.resolve("clients"));
    for (int bankId = 1; bankId <= banks.getIssuerBankId(); bankId++) {
      String region = regions.get(banks.getHomeRegionIndex(bankId));
      writeProfile(
          banks.getBankName(bankId), region, keys.getBankKey(bankId), "bank_id = " + bankId + "\n");
    }
    writeProfile("auditor", regions.getFirst(), keys.getAuditorKey(), "");
    writeProfile(
        "operator", regions.getFirst(), keys.getOperatorKeys(Scope.NETWORK).getFirst(), "");
    writeOperatorKeys("network", Scope.NETWORK);
    for (int clusterId = 0; clusterId < regions.size(); clusterId++) {
      writeOperatorKeys("region-" + regions.get(clusterId), new Scope.RegionScope(clusterId));
    }
  }

  private void writeProfile(String name, String region, PrivateKey key, String extraLines)
      throws IOException {
    KeyFiles.writePrivateKey(getProfileFile(name).resolveSibling(name + ".key"), key);
    Files.writeString(
        getProfileFile(name),
        """
        genesis = "../%s"
        region = "%s"
        key_file = "%s.key"
        %s\
        """
            .formatted(ReplicaFiles.GENESIS_FILE_NAME, region, name, extraLines));
  }

  private void writeOperatorKeys(String prefix, Scope scope) throws IOException {
    Path keyDirectory = Files.createDirectories(directory.resolve("operators"));
    List<PrivateKey> operatorKeys = keys.getOperatorKeys(scope);
    for (int i = 0; i < operatorKeys.size(); i++) {
      KeyFiles.writePrivateKey(
          keyDirectory.resolve(prefix + "-" + (i + 1) + ".key"), operatorKeys.get(i));
    }
  }

  /** Comes last, so that a directory with this file is complete. It is as private as a key file. */
  private void writeDescription(long seed) throws IOException {
    Path temporaryFile = Files.createTempFile(directory, DESCRIPTION_FILE, null);
    Files.writeString(
        temporaryFile,
        """
        # A sandbox of 'kestrel dev'. All its keys derive from the seed: never use it for real money.
        version = %s
        seed = %s
        dashboard_address = "%s"
        replicas = { %s }
        """
            .formatted(
                VERSION,
                seed,
                dashboardAddress,
                replicaCounts.entrySet().stream()
                    .map(entry -> entry.getKey() + " = " + entry.getValue())
                    .collect(Collectors.joining(", "))));
    Files.move(temporaryFile, directory.resolve(DESCRIPTION_FILE));
  }
}
