package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.RegionConnection;
import io.kestrel.client.Signer;
import io.kestrel.consensus.AgreementEngines;
import io.kestrel.protocol.batch.EncodedCommand;
import io.kestrel.protocol.command.Operation;
import io.kestrel.protocol.command.RegistryOperation;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.command.SignedCommand;
import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.crypto.Ed25519;
import io.kestrel.protocol.crypto.KeyFiles;
import io.kestrel.protocol.crypto.PrivateKey;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.membership.SignatureSet;
import io.kestrel.protocol.membership.Voter;
import io.kestrel.protocol.membership.VoterSignature;
import io.kestrel.protocol.merkle.MerkleHashes;
import io.kestrel.protocol.merkle.MerkleNodeSource;
import io.kestrel.protocol.merkle.MerkleProof;
import io.kestrel.protocol.receipt.Certified;
import io.kestrel.protocol.receipt.Checkpoint;
import io.kestrel.protocol.receipt.ProvenRange;
import io.kestrel.protocol.receipt.Receipt;
import io.kestrel.protocol.receipt.ReceiptFile;
import io.kestrel.server.local.PortReservations;
import io.kestrel.support.GenesisFile;
import io.kestrel.testkit.fixture.CommandSigner;
import io.kestrel.testkit.network.LocalNetwork;
import io.kestrel.testkit.network.LocalReplica;
import io.kestrel.testkit.network.NetworkPlan;
import io.kestrel.testkit.preload.PreloadedLedger;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Real replica processes, four a region, with banks and their profiles. Bank b owns the account 100
 * b, with a credit limit of 1000 EUR.
 */
public final class BankNetwork implements AutoCloseable {
  public static final String FIRST_REGION = "frankfurt";
  private static final Duration START_TIMEOUT = Duration.ofMinutes(3);

  private final PortReservations ports = new PortReservations();
  private final Path directory;
  private final NetworkPlan plan;
  private final CommandSigner commandSigner;
  private final LocalNetwork network;

  /** Starts a network whose bank b, from 1, has its home in {@code homeRegions.get(b - 1)}. */
  public BankNetwork(Path directory, List<String> homeRegions)
      throws IOException, InterruptedException {
    this(directory, homeRegions, null);
  }

  /** Does the same, with {@code history} in the ledger unless it is null. */
  public BankNetwork(Path directory, List<String> homeRegions, @Nullable PaymentHistory history)
      throws IOException, InterruptedException {
    this.directory = directory;
    SequencedMap<String, Integer> replicaCounts = new LinkedHashMap<>();
    homeRegions.forEach(region -> replicaCounts.put(region, 4));
    plan =
        new NetworkPlan(
            replicaCounts, 1, AgreementEngines.DEFAULT_NAME, (_, _) -> ports.reserveAddress());
    commandSigner = plan.getKeys().createCommandSigner(plan.getGenesis());
    network = new LocalNetwork(plan, Files.createDirectory(directory.resolve("replicas")), null);
    network.createReplicas(plan.getGenesisVoters());
    List<RegistryOperation> admissions = createBanks(homeRegions);
    if (history != null) {
      preloadLedger(admissions, history);
    }
    network.startReplicas(plan.getGenesisVoters());
    network.awaitReadiness(plan.getGenesisVoters(), START_TIMEOUT);
    GenesisFile.write(getGenesisFile(), plan.getGenesis());
    if (history == null) {
      executeCommand(admissions);
    }
  }

  private void preloadLedger(List<RegistryOperation> admissions, PaymentHistory history)
      throws IOException {
    List<EncodedCommand> commands =
        Stream.of(admissions, PaymentHistory.FURTHER_ACCOUNTS)
            .map(
                operations ->
                    commandSigner.signCommand(Scope.NETWORK, operations).toEncodedCommand())
            .toList();
    PreloadedLedger ledger = history.buildLedger(plan, commands, network.createScratchDirectory());
    for (LocalReplica replica : network.getReplicas()) {
      ledger.install(replica.getDataDirectory());
    }
  }

  private List<RegistryOperation> createBanks(List<String> homeRegions) throws IOException {
    List<RegistryOperation> operations = new ArrayList<>();
    for (int bankId = 1; bankId <= homeRegions.size(); bankId++) {
      String region = homeRegions.get(bankId - 1);
      PrivateKey key = plan.getKeys().getBankKey(bankId);
      operations.add(
          new RegistryOperation.AdmitBank(
              bankId,
              "bank-" + bankId,
              plan.getRegions().indexOf(region),
              Ed25519.INSTANCE.derivePublicKey(key)));
      operations.add(new RegistryOperation.OpenAccounts(bankId, 100L * bankId, 1, "EUR", 1000_00));
      writeProfile("bank-" + bankId, region, key, "bank_id = " + bankId);
    }
    return operations;
  }

  public Path writeProfile(String name, String region, PrivateKey key, String furtherLine)
      throws IOException {
    KeyFiles.writePrivateKey(directory.resolve(name + ".key"), key);
    return Files.writeString(
        directory.resolve(name + ".toml"),
        """
        genesis = "genesis.toml"
        region = "%s"
        key_file = "%s.key"
        state_file = "client.state"
        %s
        """
            .formatted(region, name, furtherLine));
  }

  /** Has the network's operators execute {@code operations}. */
  public void executeCommand(List<? extends Operation> operations) {
    SignedCommand command = commandSigner.signCommand(Scope.NETWORK, operations);
    Signer signer = Signer.create(plan.getKeys().getOperatorKeys(Scope.NETWORK).getFirst());
    try (RegionConnection connection =
        RegionConnection.builder(plan.getGenesis(), FIRST_REGION).open()) {
      assertThat(connection.openOperator(signer).submitCommand(command).join().getResult())
          .isEqualTo(ResultCode.OK);
    }
  }

  /** Signs, with a region's first keys, a ledger in which every position has {@code entry}. */
  public ReceiptFile forgeReceipt(int clusterId, long position, byte[] entry) {
    MerkleNodeSource tree =
        (level, _) ->
            Stream.iterate(
                    MerkleHashes.hashLeaf(entry), node -> MerkleHashes.hashChildren(node, node))
                .skip(level)
                .findFirst()
                .orElseThrow();
    Checkpoint checkpoint =
        new Checkpoint(clusterId, 0, position + 1, tree.computeRoot(position + 1));
    SigningContext signing = new SigningContext(Ed25519.INSTANCE, plan.getGenesis().getNetworkId());
    List<VoterSignature> signatures = new ArrayList<>();
    for (Voter voter : plan.getGenesis().getConfigurations().get(clusterId).voters()) {
      PrivateKey key = plan.getKeys().getEpochKeys(voter.member().name()).getFirst();
      signatures.add(
          new VoterSignature(signatures.size(), signing.sign(key, Domain.CHECKPOINT, checkpoint)));
    }
    ProvenRange range =
        new ProvenRange(
            position,
            List.of(entry),
            MerkleProof.createRangeProof(tree, position, 1, position + 1));
    return new ReceiptFile(
        signing.networkId(),
        new Receipt(new Certified<>(checkpoint, new SignatureSet(signatures)), range),
        List.of());
  }

  public NetworkPlan getPlan() {
    return plan;
  }

  public List<LocalReplica> getReplicas() {
    return network.getReplicas();
  }

  public Path getGenesisFile() {
    return directory.resolve("genesis.toml");
  }

  public Path getProfileFile(int bankId) {
    return directory.resolve("bank-" + bankId + ".toml");
  }

  /** Runs a command in this process with the bank's profile. */
  public CommandResult runAsBank(int bankId, Object... arguments) {
    return CommandResult.runCommand(
        Stream.concat(Stream.of(arguments), Stream.of("--profile", getProfileFile(bankId)))
            .toArray());
  }

  @Override
  public void close() {
    network.close();
    ports.close();
  }
}
