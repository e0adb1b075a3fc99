package io.kestrel.cli.recovery;

import io.kestrel.cli.operator.ResumeRecoveredBanksCommand;
import io.kestrel.cli.server.ReplicaOption;
import io.kestrel.client.Signer;
import io.kestrel.command.CommandFailure;
import io.kestrel.command.GenesisOption;
import io.kestrel.command.OutputOptions;
import io.kestrel.command.ProgressBar;
import io.kestrel.command.key.KeyLocation;
import io.kestrel.command.profile.ProfileOptions;
import io.kestrel.core.execution.snapshot.Snapshot;
import io.kestrel.core.stage.ExecutionPoint;
import io.kestrel.ledger.Ledger;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.crypto.Ed25519;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.file.AtomicFiles;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.genesis.GenesisCluster;
import io.kestrel.protocol.genesis.Recovery;
import io.kestrel.protocol.genesis.RecoverySignatures;
import io.kestrel.protocol.merkle.MerkleFrontier;
import io.kestrel.protocol.merkle.TreeHead;
import io.kestrel.server.config.ReplicaConfiguration;
import io.kestrel.storage.Backup;
import io.kestrel.storage.BackupWriter;
import io.kestrel.storage.RecoveredRuns;
import io.kestrel.support.GenesisFile;
import io.kestrel.support.InputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code kestrel recover}. */
@Command(
    name = "recover",
    description = "Continue the ledger in a new network after the loss of most regions.",
    subcommands = {
      ExtractCommand.class,
      PrepareCommand.class,
      AdoptCommand.class,
      ResumeRecoveredBanksCommand.class
    })
public final class RecoverCommand {
  private static final String GENESIS_FILE = "genesis.toml";

  /** {@code genesisFile} and {@code networkId} are null until enough operators have signed. */
  private record SignResult(
      long size,
      Hash root,
      int missingSignatureCount,
      @Nullable Path genesisFile,
      @Nullable Hash networkId,
      List<String> silentRegions) {}

  @Command(
      name = "inspect",
      description = "Show what the surviving disks and backups prove, and what may be missing.",
      footer = "%nExample:%n  kestrel recover inspect --genesis genesis.toml /mnt/disks/*/data")
  void inspectSources(
      @Mixin SourceOptions sources, @Mixin GenesisOption genesisOption, @Mixin OutputOptions output)
      throws IOException {
    Inspection inspection =
        sources.inspectSources(genesisOption.readGenesis(), /* acceptsGap= */ false, output);
    Inspection.Report report = inspection.createReport(inspection.longest());
    output.print(report, report.formatText());
  }

  @Command(
      name = "sign",
      description = {
        "Add network operators' signatures to a proposed recovery.",
        "The last one that is needed writes the new genesis.toml beside the proposal."
      },
      footer = "%nExample:%n  kestrel recover sign recovery/proposal.toml --sign-with operator.key")
  void signProposal(
      @Parameters(paramLabel = "FILE", description = "The proposal.toml that 'prepare' wrote.")
          Path file,
      @Option(
              names = "--sign-with",
              required = true,
              paramLabel = "KEY",
              converter = KeyLocation.Converter.class,
              description =
                  "The key file or PKCS#11 URI of an operator of the old network. Repeatable.")
          List<KeyLocation> keys,
      @Mixin ProfileOptions profileOptions,
      @Mixin OutputOptions output)
      throws IOException {
    Genesis genesis = GenesisFile.readUnverified(file);
    Recovery recovery = requireRecovery(file, genesis);
    for (KeyLocation key : keys) {
      Signer signer = key.openSigner();
      requireOperator(recovery, signer.getPublicKey());
      // A further signature would change the network ID.
      if (countMissingSignatures(file, genesis) > 0) {
        genesis =
            RecoverySignatures.addSignature(
                Ed25519.INSTANCE, genesis, signer.getPublicKey(), signer::sign);
      }
    }
    int missingCount = countMissingSignatures(file, genesis);
    OldNetworkContacts contacts = new OldNetworkContacts(recovery.previous());
    contacts.addProposal(file);
    Backup prepared = Backup.find(file.resolveSibling(PrepareCommand.LEDGER_DIRECTORY));
    if (prepared != null) {
      contacts.addState(prepared.getSnapshot().ledgerState());
    }
    if (profileOptions.hasProfile()) {
      contacts.addProfile(profileOptions.readProfile());
    }
    List<String> silentRegions =
        OldNetworkCheck.requireNoCommits(contacts, keys.getFirst().openSigner());
    AtomicFiles.replaceFile(
        Files.writeString(
            Path.of(file + ".tmp"), GenesisFile.formatGenesis(genesis) + contacts.formatTable()),
        file);
    TreeHead prefix = recovery.prefix();
    String summary =
        "%sSigned the recovery of %d entries with root %s in %s."
            .formatted(
                OldNetworkCheck.formatWarning(silentRegions),
                prefix.size(),
                prefix.root(),
                genesis.getClusters().stream()
                    .map(GenesisCluster::name)
                    .collect(Collectors.joining(", ")));
    if (missingCount > 0) {
      output.print(
          new SignResult(prefix.size(), prefix.root(), missingCount, null, null, silentRegions),
          "%s\nSignatures still needed: %d.".formatted(summary, missingCount));
      return;
    }
    Path genesisFile = file.resolveSibling(GENESIS_FILE);
    if (!Files.exists(genesisFile)
        || !GenesisFile.read(genesisFile).getNetworkId().equals(genesis.getNetworkId())) {
      GenesisFile.write(genesisFile, genesis);
    }
    output.print(
        new SignResult(
            prefix.size(), prefix.root(), 0, genesisFile, genesis.getNetworkId(), silentRegions),
        "%s\nWrote %s with network ID %s.".formatted(summary, genesisFile, genesis.getNetworkId()));
  }

  @Command(
      name = "install",
      description = "Copy the recovered ledger to a new replica, before its first start.",
      footer =
          "%nExample:%n  kestrel recover install recovery --config /var/lib/kestrel/replica.toml")
  void installLedger(
      @Parameters(paramLabel = "DIR", description = "The output directory of 'prepare'.")
          Path directory,
      @Mixin ReplicaOption replica,
      @Mixin OutputOptions output)
      throws IOException {
    ReplicaConfiguration configuration = replica.readConfiguration();
    Genesis genesis = GenesisFile.read(configuration.genesisFile());
    TreeHead prefix = requireRecovery(configuration.genesisFile(), genesis).prefix();
    Backup prepared = Backup.open(directory.resolve(PrepareCommand.LEDGER_DIRECTORY));
    MerkleFrontier frontier = prepared.getSnapshot().frontier();
    if (!frontier.getTreeHead().equals(prefix)) {
      throw new CommandFailure(
          "%s has %s, expected the %s of %s"
              .formatted(directory, frontier.getTreeHead(), prefix, configuration.genesisFile()));
    }
    Ledger ledger = new Ledger(genesis, Ed25519.INSTANCE, (_, _, _) -> {});
    ledger.restore(prepared.getSnapshot().ledgerState());
    try {
      ledger.applyRecovery(genesis);
    } catch (VerificationException exception) {
      throw new CommandFailure(directory + ": " + exception.getMessage(), exception);
    }
    Snapshot first =
        new Snapshot(
            /* sequence= */ 1,
            /* timestampMillis= */ 0,
            ExecutionPoint.createInitial(genesis.getNetworkId(), genesis.getConfigurations()),
            frontier,
            ledger.captureSnapshot());
    try (ProgressBar progress = output.startProgressBar("copy")) {
      var _ =
          new BackupWriter(
                  prepared.withSnapshot(first),
                  genesis.getNetworkId(),
                  count -> progress.update(count, prefix.size()))
              .writeCopy(
                  configuration.dataDirectory(),
                  /* requiresAllProofs= */ false,
                  () ->
                      RecoveredRuns.copyRuns(
                          first.ledgerState(),
                          List.of(prepared.getDirectory()),
                          configuration.dataDirectory()));
    }
    output.print(
        prefix,
        "Installed %d entries in %s. Now start the replica.%s"
            .formatted(
                prefix.size(),
                configuration.dataDirectory(),
                genesis.suspendsRecoveredBanks()
                    ? " All banks are suspended until the operators run 'kestrel recover resume'."
                    : ""));
  }

  private static int countMissingSignatures(Path file, Genesis genesis) {
    try {
      return RecoverySignatures.countMissing(Ed25519.INSTANCE, genesis);
    } catch (VerificationException exception) {
      throw new InputException(file + ": " + exception.getMessage(), exception);
    }
  }

  static Recovery requireRecovery(Path file, Genesis genesis) {
    Recovery recovery = genesis.findRecovery();
    if (recovery == null) {
      throw new InputException(
          file + " has no recovery, expected a file that 'kestrel recover' wrote");
    }
    return recovery;
  }

  static void requireOperator(Recovery recovery, PublicKey key) {
    if (!recovery.operators().keys().contains(key)) {
      throw new InputException(
          "key=%s, expected that of a network operator of the recovered ledger".formatted(key));
    }
  }
}
