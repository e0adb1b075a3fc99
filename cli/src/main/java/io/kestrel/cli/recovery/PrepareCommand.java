package io.kestrel.cli.recovery;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.kestrel.client.Signer;
import io.kestrel.command.CommandFailure;
import io.kestrel.command.OutputOptions;
import io.kestrel.command.ProgressBar;
import io.kestrel.command.profile.ClientProfile;
import io.kestrel.command.profile.ProfileOptions;
import io.kestrel.core.execution.snapshot.Snapshot;
import io.kestrel.ledger.ClusterState;
import io.kestrel.ledger.ClusterStatus;
import io.kestrel.ledger.LedgerSnapshot;
import io.kestrel.protocol.file.AtomicFiles;
import io.kestrel.protocol.file.DurableDirectories;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.genesis.Recovery;
import io.kestrel.protocol.genesis.Rules;
import io.kestrel.storage.Backup;
import io.kestrel.storage.RecoveredRuns;
import io.kestrel.storage.RecoverySource;
import io.kestrel.support.GenesisFile;
import io.kestrel.support.InputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code kestrel recover prepare}. */
@Command(
    name = "prepare",
    description = {
      "Copy the longest surviving ledger, and propose a network that continues it.",
      "It changes no source. After an interruption, run it again."
    },
    footer = {
      "%nExample:",
      "  kestrel recover prepare --profile operator.toml --regions regions.toml \\",
      "    --output recovery /mnt/disks/*/data"
    })
final class PrepareCommand implements Callable<Integer> {
  static final String LEDGER_DIRECTORY = "ledger";

  private static final String PROPOSAL_FILE = "proposal.toml";

  /** Marks an output directory that this command has created, and may therefore overwrite. */
  private static final String INCOMPLETE_FILE = "proposal.incomplete";

  private record Result(@JsonUnwrapped Inspection.Report report, List<String> silentRegions) {}

  enum UnprovedPolicy {
    KEEP,
    DROP
  }

  @Option(
      names = "--regions",
      required = true,
      paramLabel = "FILE",
      description =
          "The new regions and operators, as 'kestrel genesis --output FILE' writes them.")
  private Path regionsFile;

  @Option(
      names = "--output",
      required = true,
      paramLabel = "DIR",
      description = "An absent or empty directory for the ledger and the proposal.")
  private Path outputDirectory;

  @Option(
      names = "--successor",
      paramLabel = "OLD=NEW",
      description =
          "The new home of an old region's banks. Default: the region of the same name."
              + " Repeatable.")
  private Map<String, String> successorsByRegion = new LinkedHashMap<>();

  @Option(
      names = "--unproved",
      paramLabel = "keep|drop",
      description =
          "What becomes of surviving entries that are not proved. Required if there are any.")
  private @Nullable UnprovedPolicy unprovedPolicy;

  @Option(
      names = "--accept-loss",
      description = "Continue although a source or a receipt shows that later entries existed.")
  private boolean acceptsLoss;

  @Mixin private SourceOptions sources;
  @Mixin private ProfileOptions profileOptions;
  @Mixin private OutputOptions output;

  @Override
  public Integer call() throws IOException {
    ClientProfile profile = profileOptions.readProfile();
    Signer signer = profile.readSigner();
    Genesis previous = GenesisFile.read(profile.genesisFile());
    Genesis regions = GenesisFile.read(regionsFile);
    if (regions.findRecovery() != null
        || regions.getNetworkId().equals(previous.getNetworkId())
        || regions.getRulesVersion() != Rules.LATEST) {
      throw new InputException(
          "--regions=%s is an existing network's genesis, expected one that 'kestrel genesis' wrote for new replicas"
              .formatted(regionsFile));
    }
    sources.requireStoppedReplicas();
    reserveOutputDirectory();
    Inspection inspection = sources.inspectSources(previous, acceptsLoss, output);
    Snapshot kept = selectPrefix(inspection);
    LedgerSnapshot state = kept.ledgerState();
    Recovery recovery =
        new Recovery(
            kept.frontier().getTreeHead(),
            previous,
            state.computeRecoveryHash(),
            listSuccessors(state.getClusters(), regions),
            state.getNetworkOperators(),
            List.of(),
            inspection.getProvedSize());
    RecoverCommand.requireOperator(recovery, signer.getPublicKey());
    OldNetworkContacts contacts = new OldNetworkContacts(previous);
    contacts.addState(inspection.longest().ledgerState());
    contacts.addState(state);
    if (inspection.afterGap() != null) {
      contacts.addState(inspection.afterGap().ledgerState());
    }
    contacts.addProfile(profile);
    List<String> silentRegions = OldNetworkCheck.requireNoCommits(contacts, signer);

    copyLedger(inspection, kept);
    Path proposalFile = outputDirectory.resolve(PROPOSAL_FILE);
    AtomicFiles.replaceFile(
        Files.writeString(
            outputDirectory.resolve(INCOMPLETE_FILE),
            GenesisFile.formatGenesis(regions.withRecovery(recovery)) + contacts.formatTable()),
        proposalFile);
    Inspection.Report report = inspection.createReport(kept);
    output.print(
        new Result(report, silentRegions),
        "%s\n%s\nWrote %s. Have %d operators run 'kestrel recover sign' on it."
            .formatted(
                report.formatText(),
                OldNetworkCheck.formatWarning(silentRegions),
                proposalFile,
                recovery.operators().threshold()));
    return ExitCode.OK;
  }

  private void copyLedger(Inspection inspection, Snapshot kept) throws IOException {
    Path target = outputDirectory.resolve(LEDGER_DIRECTORY);
    try (ProgressBar progress = output.startProgressBar("copy")) {
      RecoverySource.copyPrefix(
          inspection.entries(),
          kept,
          target,
          count -> progress.update(count, kept.frontier().getSize()));
    }
    RecoveredRuns.copyRuns(kept.ledgerState(), sources.getDirectories(), target);
  }

  private void reserveOutputDirectory() throws IOException {
    Path marker = outputDirectory.resolve(INCOMPLETE_FILE);
    if (!Files.exists(marker)) {
      Backup.requireEmptyTarget(outputDirectory);
      DurableDirectories.createDirectories(outputDirectory);
      Files.createFile(marker);
    }
    Path ledgerDirectory = outputDirectory.resolve(LEDGER_DIRECTORY);
    if (Files.exists(ledgerDirectory)) {
      sources.requireOutside(ledgerDirectory);
      try (Stream<Path> paths = Files.walk(ledgerDirectory)) {
        for (Path path : paths.toList().reversed()) {
          Files.delete(path);
        }
      }
    }
  }

  private Snapshot selectPrefix(Inspection inspection) {
    Snapshot longest = inspection.longest();
    if (!acceptsLoss && !inspection.lossEvidence().isEmpty()) {
      throw new CommandFailure(
          "only %d entries survive, but:\n  %s\nPass a source with the later entries, or --accept-loss to void them."
              .formatted(
                  longest.frontier().getSize(), String.join("\n  ", inspection.lossEvidence())));
    }
    if (unprovedPolicy == UnprovedPolicy.KEEP
        || inspection.getProvedSize() == longest.frontier().getSize()) {
      return longest;
    }
    if (unprovedPolicy == null || inspection.proved() == null) {
      throw new CommandFailure(
          "only %d of the %d surviving entries are proved; pass further sources or receipts, or --unproved keep%s"
              .formatted(
                  inspection.getProvedSize(),
                  longest.frontier().getSize(),
                  inspection.proved() == null ? "" : ", or --unproved drop"));
    }
    return inspection.proved();
  }

  private List<Recovery.Successor> listSuccessors(List<ClusterState> clusters, Genesis regions) {
    List<String> activeNames =
        clusters.stream().filter(PrepareCommand::canHaveBanks).map(ClusterState::getName).toList();
    if (!activeNames.containsAll(successorsByRegion.keySet())) {
      throw new InputException(
          "--successor names %s, expected old regions among %s"
              .formatted(successorsByRegion.keySet(), activeNames));
    }
    List<Recovery.Successor> successors = new ArrayList<>();
    for (ClusterState cluster : clusters) {
      ClusterState home = cluster;
      while (home.getStatus() == ClusterStatus.RETIRED) {
        home = clusters.get(home.getSuccessorId());
      }
      String name = successorsByRegion.getOrDefault(home.getName(), home.getName());
      // A pending or cancelled region has no bank, so any successor serves.
      int clusterId = canHaveBanks(home) ? regions.findClusterId(name) : 0;
      if (clusterId < 0) {
        throw new InputException(
            "%s has no region=%s for the banks of %s; pass --successor %s=REGION"
                .formatted(regionsFile, name, home.getName(), home.getName()));
      }
      successors.add(new Recovery.Successor(cluster.getName(), clusterId));
    }
    return successors;
  }

  /** An archive's prefix can end between a retirement's command and its effect. */
  private static boolean canHaveBanks(ClusterState cluster) {
    return cluster.getStatus() == ClusterStatus.ACTIVE
        || cluster.getStatus() == ClusterStatus.RETIRING;
  }
}
