package io.kestrel.cli.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.training.EmbeddedNetwork;
import io.kestrel.client.BankClient;
import io.kestrel.client.ClientSettings;
import io.kestrel.client.Outcome;
import io.kestrel.client.TransferReceipt;
import io.kestrel.consensus.AgreementEngines;
import io.kestrel.protocol.command.ArchiveLocation;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.command.SetArchive;
import io.kestrel.protocol.crypto.Ed25519;
import io.kestrel.protocol.crypto.KeyFiles;
import io.kestrel.protocol.crypto.PrivateKey;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.server.local.Polling;
import io.kestrel.server.local.PortReservations;
import io.kestrel.storage.FileStorage;
import io.kestrel.storage.archive.ObjectArchives;
import io.kestrel.storage.archive.ObjectStores;
import io.kestrel.storage.disk.FileSystemDirectory;
import io.kestrel.storage.entries.SegmentLayout;
import io.kestrel.support.GenesisFile;
import io.kestrel.testkit.fixture.CommandSigner;
import io.kestrel.testkit.network.ClientPool;
import io.kestrel.testkit.network.Directories;
import io.kestrel.testkit.network.LocalNetwork;
import io.kestrel.testkit.network.LocalReplica;
import io.kestrel.testkit.network.NetworkPlan;
import io.kestrel.testkit.network.Operators;
import io.kestrel.testkit.preload.PreloadArchive;
import io.kestrel.testkit.preload.PreloadedLedger;
import io.kestrel.testkit.preload.Preloader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/**
 * Times a recovery, a retirement, and replacements with an archive, on a preloaded history.
 * docs/sizing.md has the commands.
 */
@Timeout(value = 3, unit = TimeUnit.HOURS)
@Execution(ExecutionMode.SAME_THREAD)
class LongHistoryBenchmark {
  private static final long ENTRY_COUNT = Long.getLong("history.entryCount", 20_000_000);
  private static final int REPLACEMENT_COUNT = Integer.getInteger("history.replacementCount", 4);
  private static final boolean IS_BACKUP_ONLY = Boolean.getBoolean("history.isBackupOnly");
  private static final int RETAINED_ENTRY_COUNT = 2_000_000;
  private static final int RETRY_COUNT = 200;
  private static final String REGION = "frankfurt";
  private static final Duration TIMEOUT = Duration.ofMinutes(20);

  @TempDir Path directory;
  @AutoClose private final PortReservations ports = new PortReservations();
  @AutoClose private LocalNetwork network;
  @AutoClose private ClientPool clients;
  private NetworkPlan plan;
  private CommandSigner signer;
  private String homeRegion = REGION;
  private long nextTransferIndex = ENTRY_COUNT;
  private long stepStartNanos = System.nanoTime();

  @Test
  void recoversFromOneRegion() throws Exception {
    createNetwork(REGION, "lagos");
    startPreloaded(null);
    // The ID runs are certified, a snapshot has them, and a suffix follows it.
    for (int second = 0; second < 50; second++) {
      submitNewTransfers(clients, 2_000);
      Thread.sleep(Duration.ofSeconds(1));
    }
    network.getReplicas().forEach(LocalReplica::kill);
    reportStep("traffic");
    List<Path> sources = selectSources();
    List<Object> inspectCommand =
        new ArrayList<>(
            List.of("recover", "inspect", "--genesis", directory.resolve("replicas/genesis.toml")));
    inspectCommand.addAll(sources);
    EmbeddedNetwork.runCommand(inspectCommand.toArray());
    reportStep("inspect");

    try (EmbeddedNetwork next =
        new EmbeddedNetwork(Files.createDirectory(directory.resolve("next")))) {
      List<String> names = List.of("next-1", "next-2", "next-3", "next-4");
      prepareRecovery(next, names, sources);
      EmbeddedNetwork.runCommand(
          "recover",
          "install",
          next.getFile("recovery"),
          "--config",
          next.getFile(names.getFirst()));
      reportStep("install");
      // The other machines would install at the same time. Links stand in for their disks.
      Path installed = next.getFile(names.getFirst() + "/data");
      for (String name : names.subList(1, names.size())) {
        Path data = next.getFile(name + "/data");
        FileStorage.linkEntries(installed, data);
        if (!IS_BACKUP_ONLY) {
          FileStorage.linkIdIndex(installed, data);
        }
        PathUtils.copyDirectory(installed.resolve("snapshots"), data.resolve("snapshots"));
      }
      for (String name : names) {
        next.startReplica(name);
      }
      try (var nextClients =
          new ClientPool(
              GenesisFile.read(next.getGenesisFile()), plan.getKeys(), ClientSettings.DEFAULT)) {
        nextClients.awaitWritable(REGION);
        submitNewTransfers(nextClients, 1);
        reportStep("start until the first receipt");
        retryOldTransfers(nextClients);
      }
    }
  }

  @Test
  void movesTheBanksOfADestroyedRegion() throws Exception {
    createNetwork(REGION, "lagos", "sydney");
    startPreloaded(null);
    submitNewTransfers(clients, 2_000);
    clients.awaitWritable("lagos");
    network.getReplicas().subList(0, 4).forEach(LocalReplica::kill);
    reportStep("traffic");

    new Operators(plan, clients, signer).retireRegion(REGION, "lagos", "lagos");
    reportStep("retirement");
    homeRegion = "lagos";
    submitNewTransfers(clients, 1);
    reportStep("until the first receipt of a moved bank");
    retryOldTransfers(clients);
  }

  @Test
  void replacesVotersOfAnArchivedRegion() throws Exception {
    createNetwork(REGION);
    startPreloaded(createArchive());
    Operators operators = new Operators(plan, clients, signer);
    List<LocalReplica> replicas = network.getReplicas();
    assertThat(
            LocalNetwork.waitForReplicas(
                replicas.subList(0, 4), state -> state.sync().historyComplete(), TIMEOUT))
        .isEmpty();
    retryOldTransfers(clients);
    for (int index = 0; index < REPLACEMENT_COUNT; index++) {
      LocalReplica leaving = replicas.get(index);
      LocalReplica joiner = replicas.get(index + 4);
      joiner.start();
      operators.replaceMember(leaving.getPlan(), joiner.getPlan());
      reportStep("replacement until it votes");
      submitUntil(() -> joiner.matchesObservation(state -> state.sync().historyComplete()));
      reportStep("then until it is complete");
      Path samples = Path.of("balance-index", "samples");
      long sampleBytes = Files.size(leaving.getDataDirectory().resolve(samples));
      submitUntil(
          () -> joiner.getDataDirectory().resolve(samples).toFile().length() >= sampleBytes * 0.99);
      reportStep(
          "then until it has the balance index; it stores %,d MB"
              .formatted(Directories.measureTreeBytes(joiner.getDataDirectory()) / 1_000_000));
      operators.awaitRelease(leaving.getPlan());
      leaving.kill();
      Directories.deleteTree(leaving.getDataDirectory());
      reportStep("release");
    }
    retryOldTransfers(clients);
  }

  private void createNetwork(String... regions) throws IOException, InterruptedException {
    SequencedMap<String, Integer> replicaCounts = new LinkedHashMap<>();
    Stream.of(regions).forEach(region -> replicaCounts.put(region, 4));
    plan =
        new NetworkPlan(
            replicaCounts, 1, AgreementEngines.DEFAULT_NAME, (_, _) -> ports.reserveAddress());
    for (int index = 0; index < REPLACEMENT_COUNT; index++) {
      var _ = plan.planLearner(REGION);
    }
    signer = plan.getKeys().createCommandSigner(plan.getGenesis());
    network =
        new LocalNetwork(
            plan,
            directory.resolve("replicas"),
            Path.of("target", "long-history-logs-" + regions.length).toAbsolutePath());
    network.createReplicas(plan.getReplicas());
    clients = new ClientPool(plan.getGenesis(), plan.getKeys(), ClientSettings.DEFAULT);
  }

  private PreloadArchive createArchive() throws IOException {
    String bucket = System.getProperty("history.archive");
    var location =
        new ArchiveLocation(bucket != null ? bucket : network.createScratchDirectory().toString());
    if (bucket != null) {
      for (LocalReplica replica : network.getReplicas()) {
        Files.copy(
            Path.of(System.getProperty("history.credentials")),
            replica.getDataDirectory().resolveSibling(ObjectStores.CREDENTIALS_FILE_NAME));
      }
    }
    ObjectStores stores =
        ObjectStores.createForDataDirectory(network.getReplicas().getFirst().getDataDirectory());
    assertThat(ObjectStores.assignStore(stores.openStore(location), REGION)).isEqualTo(REGION);
    var settings = new SetArchive(location, RETAINED_ENTRY_COUNT, /* allowsMutableStore= */ true);
    return new PreloadArchive(
        new ObjectArchives(
                stores::openStore,
                new FileSystemDirectory(network.createScratchDirectory()),
                SegmentLayout.DEFAULT)
            .openStore(location),
        signer.signCommand(new Scope.RegionScope(0), List.of(settings)).toEncodedCommand(),
        RETAINED_ENTRY_COUNT,
        plan.getKeys());
  }

  private void startPreloaded(@Nullable PreloadArchive archive)
      throws IOException, InterruptedException {
    Path workDirectory = network.createScratchDirectory();
    long nowMillis = System.currentTimeMillis();
    PreloadedLedger ledger =
        Preloader.build(
            plan.getGenesis(),
            List.of(
                signer
                    .signCommand(Scope.NETWORK, RandomHistory.listSetupOperations(plan.getKeys()))
                    .toEncodedCommand()),
            new RandomHistory(plan, ENTRY_COUNT),
            nowMillis - TimeUnit.DAYS.toMillis(365),
            nowMillis,
            workDirectory,
            archive);
    for (LocalReplica voter : network.findReplicas(plan.getGenesisVoters())) {
      ledger.install(voter.getDataDirectory());
    }
    Directories.deleteTree(workDirectory);
    reportStep("preload of %,d entries".formatted(ledger.getSize()));
    network.startReplicas(plan.getGenesisVoters());
    network.awaitReadiness(plan.getGenesisVoters(), TIMEOUT);
    clients.awaitWritable(REGION);
    reportStep("start");
  }

  /** Returns the four disks of the surviving region, or a backup of the first. */
  private List<Path> selectSources() {
    List<Path> disks =
        network.getReplicas().stream().limit(4).map(LocalReplica::getDataDirectory).toList();
    if (!IS_BACKUP_ONLY) {
      return disks;
    }
    Path backup = directory.resolve("backup");
    EmbeddedNetwork.runCommand(
        "backup", "create", backup, "--config", disks.getFirst().getParent());
    reportStep("backup");
    return List.of(backup);
  }

  private void prepareRecovery(EmbeddedNetwork next, List<String> names, List<Path> sources)
      throws IOException {
    List<Object> genesisCommand =
        new ArrayList<>(
            List.of("genesis", "--name", "next", "--output", next.getFile("regions.toml")));
    List<Object> signCommand =
        new ArrayList<>(List.of("recover", "sign", next.getFile("recovery/proposal.toml")));
    List<PrivateKey> keys = plan.getKeys().getOperatorKeys(Scope.NETWORK);
    for (int index = 0; index < keys.size(); index++) {
      Path file = directory.resolve("operator-" + index + ".key");
      KeyFiles.writePrivateKey(file, keys.get(index));
      genesisCommand.add("--operator=" + Ed25519.INSTANCE.derivePublicKey(keys.get(index)));
      signCommand.add("--sign-with=" + file);
    }
    names.forEach(name -> genesisCommand.add(next.createReplica(REGION, name, "--first-voter")));
    EmbeddedNetwork.runCommand(genesisCommand.toArray());
    Path profile =
        Files.writeString(
            directory.resolve("operator.toml"),
            """
            genesis = "replicas/genesis.toml"
            region = "frankfurt"
            key_file = "operator-0.key"
            """);
    List<Object> prepareCommand =
        new ArrayList<>(
            List.of(
                "recover",
                "prepare",
                "--profile=" + profile,
                "--regions=" + next.getFile("regions.toml"),
                "--output=" + next.getFile("recovery"),
                "--successor=lagos=" + REGION,
                "--unproved=keep"));
    prepareCommand.addAll(sources);
    System.out.println(EmbeddedNetwork.runCommand(prepareCommand.toArray()));
    reportStep("prepare");
    EmbeddedNetwork.runCommand(signCommand.toArray());
    Files.copy(next.getFile("recovery/genesis.toml"), next.getGenesisFile());
    reportStep("sign");
  }

  private void reportStep(String name) {
    long nowNanos = System.nanoTime();
    System.out.printf("%7.1f s  %s%n", (nowNanos - stepStartNanos) / 1e9, name);
    stepStartNanos = nowNanos;
  }

  private void submitUntil(BooleanSupplier condition) throws InterruptedException {
    assertThat(
            Polling.waitUntil(
                () -> {
                  submitNewTransfers(clients, 200);
                  LocalNetwork.refreshObservations(network.getReplicas());
                  return condition.getAsBoolean();
                },
                TIMEOUT))
        .isTrue();
  }

  private void submitNewTransfers(ClientPool pool, int count) {
    List<TransferReceipt> receipts =
        submitTransfers(pool, LongStream.range(nextTransferIndex, nextTransferIndex + count));
    nextTransferIndex += count;
    assertThat(receipts).allMatch(receipt -> receipt.getResult() == ResultCode.OK);
  }

  /** The first entry is the command that admits the banks. The SDK verifies each receipt. */
  private void retryOldTransfers(ClientPool pool) {
    long[] indexes =
        LongStream.range(0, RETRY_COUNT)
            .map(step -> step * (ENTRY_COUNT / RETRY_COUNT - 1))
            .toArray();
    assertThat(
            submitTransfers(pool, LongStream.of(indexes)).stream()
                .mapToLong(receipt -> receipt.getPosition() - 1)
                .toArray())
        .isEqualTo(indexes);
    reportStep(RETRY_COUNT + " retries over the whole history");
  }

  private List<TransferReceipt> submitTransfers(ClientPool pool, LongStream indexes) {
    Map<Integer, BankClient> banks = new HashMap<>();
    List<CompletableFuture<Outcome>> outcomes =
        indexes
            .mapToObj(
                index ->
                    banks
                        .computeIfAbsent(
                            RandomHistory.getBankId(index),
                            bankId -> pool.openBank(homeRegion, bankId).withTimeout(TIMEOUT))
                        .submit(RandomHistory.createTransfer(index)))
            .toList();
    assertThat(outcomes).map(CompletableFuture::join).hasOnlyElementsOfType(Outcome.Saved.class);
    return outcomes.stream().map(outcome -> ((Outcome.Saved) outcome.join()).receipt()).toList();
  }
}
