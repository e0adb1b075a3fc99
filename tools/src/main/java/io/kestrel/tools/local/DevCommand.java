package io.kestrel.tools.local;

import io.kestrel.command.OutputOptions;
import io.kestrel.command.Table;
import io.kestrel.server.local.PortReservations;
import io.kestrel.support.InputException;
import io.kestrel.support.TomlValue;
import io.kestrel.testkit.network.Sandbox;
import io.kestrel.testkit.network.SandboxFiles;
import io.kestrel.testkit.traffic.BankDirectory;
import io.kestrel.testkit.workload.WorkloadParser;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code kestrel dev}. */
@Command(
    name = "dev",
    description = "Start or stop a sandbox network on this machine.",
    subcommands = {DevCommand.Up.class, DevCommand.Down.class})
public final class DevCommand {

  @Command(
      name = "up",
      description = {
        "Start a sandbox network with funded sample banks, and return when it commits.",
        "Run again, it restarts the same network with its data."
      },
      footer = "%nExample:%n  kestrel dev up --directory sandbox")
  static final class Up implements Callable<Integer> {
    private static final String DEFAULT_REPLICAS = "frankfurt=4,lagos=4,sydney=4";
    private static final Pattern REPLICA_COUNT = Pattern.compile("[\\w-]+=[1-9][0-9]{0,8}");

    @Spec private CommandSpec command;
    @Mixin private OutputOptions output;

    @Option(
        names = "--directory",
        required = true,
        paramLabel = "DIR",
        description = "Where the sandbox keeps its keys, data and logs.")
    private Path directory;

    @Option(
        names = "--replicas",
        paramLabel = "REGION=N,...",
        description = "The regions of a new sandbox. Default: " + DEFAULT_REPLICAS + ".")
    private @Nullable String replicas;

    record SampleBank(int bankId, String region, Map<String, Long> accounts, String profile) {}

    @Override
    public Integer call() throws IOException, InterruptedException {
      SandboxFiles files;
      try (PortReservations ports = new PortReservations()) {
        files = openOrCreateFiles(ports);
        output.printProgress("Starting the replicas in " + files.getDirectory());
        String mainClass = command.root().userObject().getClass().getName();
        new Sandbox(files).start(mainClass, ports);
      }
      List<SampleBank> banks =
          IntStream.rangeClosed(1, files.getBanks().getBankCount())
              .mapToObj(bankId -> describeBank(files, bankId))
              .toList();
      output.print(
          Map.of("banks", banks, "dashboard_url", files.getDashboardUrl()),
          formatGuide(files, banks));
      return ExitCode.OK;
    }

    private SandboxFiles openOrCreateFiles(PortReservations ports) throws IOException {
      SequencedMap<String, Integer> counts =
          parseReplicaCounts(Objects.requireNonNullElse(replicas, DEFAULT_REPLICAS));
      if (!SandboxFiles.exists(directory)) {
        return SandboxFiles.create(directory, counts, ports);
      }
      SandboxFiles files = SandboxFiles.open(directory);
      if (replicas != null && !counts.equals(files.getReplicaCounts())) {
        throw new InputException(
            "--replicas=%s, but the sandbox has %s; omit the option or use another directory"
                .formatted(replicas, files.getReplicaCounts()));
      }
      return files;
    }

    /** The option has the syntax of a TOML inline table, and the limits of a workload's. */
    private static SequencedMap<String, Integer> parseReplicaCounts(String text) {
      if (!Stream.of(text.split(",", -1)).allMatch(REPLICA_COUNT.asMatchPredicate())) {
        throw new InputException(
            "--replicas=%s, expected a list such as %s".formatted(text, DEFAULT_REPLICAS));
      }
      return WorkloadParser.parseReplicaCounts(
          TomlValue.parse("--replicas = {" + text + "}").getChild("--replicas"));
    }

    private static SampleBank describeBank(SandboxFiles files, int bankId) {
      BankDirectory banks = files.getBanks();
      List<String> currencies = banks.getPopulation().currencies();
      Map<String, Long> accounts = new TreeMap<>();
      for (int i = 0; i < currencies.size(); i++) {
        accounts.put(currencies.get(i), banks.getAccountId(bankId, i, 0));
      }
      return new SampleBank(
          bankId,
          List.copyOf(files.getReplicaCounts().keySet()).get(banks.getHomeRegionIndex(bankId)),
          accounts,
          files.getProfileFile(banks.getBankName(bankId)).toString());
    }

    private static String formatGuide(SandboxFiles files, List<SampleBank> banks) {
      Table table = new Table("BANK", "REGION", "EUR ACCOUNT", "USD ACCOUNT", "PROFILE");
      for (SampleBank bank : banks) {
        table.addRow(
            bank.bankId,
            bank.region,
            String.valueOf(bank.accounts.get("EUR")),
            String.valueOf(bank.accounts.get("USD")),
            bank.profile);
      }
      return """
      The sandbox is up. Watch it live at %s

      %s
      Settle a transfer:
        export KESTREL_PROFILE=%s
        kestrel transfer submit --from %s --to %s --amount 12.50 --currency EUR
      Look at the network:
        kestrel status --profile %s
      Stop it:
        kestrel dev down --directory %s
      """
          .formatted(
              files.getDashboardUrl(),
              table,
              banks.getFirst().profile,
              banks.getFirst().accounts.get("EUR"),
              banks.getLast().accounts.get("EUR"),
              files.getProfileFile("operator"),
              files.getDirectory());
    }
  }

  @Command(
      name = "down",
      description = "Stop a sandbox network. Its data stays.",
      footer = "%nExample:%n  kestrel dev down --directory sandbox")
  static final class Down implements Callable<Integer> {
    @Mixin private OutputOptions output;

    @Option(
        names = "--directory",
        required = true,
        paramLabel = "DIR",
        description = "The directory that 'kestrel dev up' used.")
    private Path directory;

    @Option(
        names = "--replica",
        paramLabel = "NAME",
        split = ",",
        description =
            "Stop only these replicas, or mailbox-REGION. 'kestrel dev up' starts them again.")
    private List<String> replicaNames = new ArrayList<>();

    @Override
    public Integer call() throws IOException, InterruptedException {
      Sandbox sandbox = new Sandbox(SandboxFiles.open(directory));
      int count = replicaNames.isEmpty() ? sandbox.stop() : sandbox.stopReplicas(replicaNames);
      output.print(
          Map.of("stopped_replicas", count),
          "Stopped " + count + (count == 1 ? " replica." : " replicas."));
      return ExitCode.OK;
    }
  }
}
