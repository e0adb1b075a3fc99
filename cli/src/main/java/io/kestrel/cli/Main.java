package io.kestrel.cli;

import io.kestrel.auditor.AuditCommand;
import io.kestrel.auditor.LedgerCommand;
import io.kestrel.cli.bootstrap.BootstrapCommand;
import io.kestrel.cli.client.AccountCommand;
import io.kestrel.cli.client.FeedCommand;
import io.kestrel.cli.client.GroupCommand;
import io.kestrel.cli.client.InboxCommand;
import io.kestrel.cli.client.ReceiptCommand;
import io.kestrel.cli.client.ReservationCommand;
import io.kestrel.cli.client.ReturnCommand;
import io.kestrel.cli.client.TransferCommand;
import io.kestrel.cli.dashboard.DashboardCommand;
import io.kestrel.cli.genesis.GenesisCommand;
import io.kestrel.cli.genesis.KeygenCommand;
import io.kestrel.cli.operator.ArchiveCommand;
import io.kestrel.cli.operator.AuditorCommand;
import io.kestrel.cli.operator.BankCommand;
import io.kestrel.cli.operator.DirectoryCommand;
import io.kestrel.cli.operator.EvidenceCommand;
import io.kestrel.cli.operator.MemberCommand;
import io.kestrel.cli.operator.MoveCommand;
import io.kestrel.cli.operator.OperatorCommand;
import io.kestrel.cli.operator.ProposalCommand;
import io.kestrel.cli.operator.RegionCommand;
import io.kestrel.cli.operator.RotationCommand;
import io.kestrel.cli.operator.RulesCommand;
import io.kestrel.cli.operator.SpareCommand;
import io.kestrel.cli.operator.StatusCommand;
import io.kestrel.cli.recovery.RecoverCommand;
import io.kestrel.cli.server.BackupCommand;
import io.kestrel.cli.server.InitCommand;
import io.kestrel.cli.server.ServerCommand;
import io.kestrel.command.CommandFailure;
import io.kestrel.command.OutputOptions;
import io.kestrel.command.profile.LibraryPreloader;
import io.kestrel.gateway.GatewayCommand;
import io.kestrel.mailbox.MailboxCommand;
import io.kestrel.server.runtime.DnsCache;
import io.kestrel.server.runtime.SoftwareVersion;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.ServiceLoader;
import java.util.Set;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The {@code kestrel} command. */
@Command(
    name = "kestrel",
    description = "A Byzantine fault-tolerant payments ledger that spans regions.",
    versionProvider = Main.VersionProvider.class,
    synopsisSubcommandLabel = "COMMAND",
    footer = {
      "%nExit codes: 0 success, 1 the operation failed, 2 a usage or input error.",
      "Example:%n  kestrel demo"
    })
public final class Main {
  /** The subcommands, in the order of the help text. */
  private static final List<Class<?>> COMMANDS =
      List.of(
          KeygenCommand.class,
          GenesisCommand.class,
          InitCommand.class,
          ServerCommand.class,
          StatusCommand.class,
          DashboardCommand.class,
          BootstrapCommand.class,
          MoveCommand.class,
          MemberCommand.class,
          SpareCommand.class,
          RotationCommand.class,
          RegionCommand.class,
          ArchiveCommand.class,
          BankCommand.class,
          DirectoryCommand.class,
          AuditorCommand.class,
          OperatorCommand.class,
          RulesCommand.class,
          ProposalCommand.class,
          EvidenceCommand.class,
          TransferCommand.class,
          ReservationCommand.class,
          GroupCommand.class,
          ReturnCommand.class,
          AccountCommand.class,
          FeedCommand.class,
          InboxCommand.class,
          ReceiptCommand.class,
          GatewayCommand.class,
          MailboxCommand.class,
          LedgerCommand.class,
          AuditCommand.class,
          BackupCommand.class,
          RecoverCommand.class);

  private static final Set<String> CONNECTING_COMMANDS =
      Set.of(
          "status",
          "move",
          "member",
          "spare",
          "rotation",
          "region",
          "bank",
          "directory",
          "auditor",
          "operator",
          "transfer",
          "reservation",
          "return",
          "account",
          "inbox",
          "feed");

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Show this help.")
  boolean helpRequested;

  @Option(
      names = {"-V", "--version"},
      versionHelp = true,
      description = "Show the version.")
  boolean versionRequested;

  private Main() {}

  public static void main(String[] arguments) {
    // File names, files and output need ASCII digits.
    Locale.setDefault(Locale.Category.FORMAT, Locale.ROOT);
    DnsCache.limitTtl();
    BackgroundLogHandler.selectAsDefault();
    if (arguments.length > 0 && CONNECTING_COMMANDS.contains(arguments[0])) {
      LibraryPreloader.startLoading();
    }
    // The search for Groovy's closures would open every jar of the class path.
    System.setProperty("picocli.disable.closures", "true");
    // Unlike picocli's own writer, this one reports the stream's errors.
    PrintWriter output = new PrintWriter(System.out, true, StandardCharsets.UTF_8);
    System.exit(createCommandLine(arguments).setOut(output).execute(arguments));
  }

  /** Returns a parser for {@code arguments}. A test redirects its output before it executes it. */
  public static CommandLine createCommandLine(String... arguments) {
    CommandLine commandLine = new CommandLine(new Main());
    selectCommands(arguments).forEach(commandLine::addSubcommand);
    ErrorReporter errorReporter = new ErrorReporter();
    return commandLine
        .setExpandAtFiles(false)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setUsageHelpWidth(100)
        .setUsageHelpLongOptionsMaxWidth(30)
        .setParameterExceptionHandler(errorReporter)
        .setExecutionExceptionHandler(errorReporter)
        .setExecutionStrategy(Main::executeCommand);
  }

  /** Runs the named command, and fails it if its output was lost. */
  private static int executeCommand(CommandLine.ParseResult arguments) {
    int exitCode = new CommandLine.RunLast().execute(arguments);
    CommandLine command = arguments.asCommandLineList().getLast();
    try {
      OutputOptions.requireNoWriteError(command);
    } catch (CommandFailure failure) {
      throw new CommandLine.ExecutionException(command, failure.getMessage(), failure);
    }
    return exitCode;
  }

  /** Returns only the named subcommand, if any: reflection on all would dominate the start time. */
  private static List<Class<?>> selectCommands(String[] arguments) {
    List<Class<?>> commands = new ArrayList<>(COMMANDS);
    // The search for a provider opens every jar of the class path.
    if (selectNamed(commands, arguments).size() > 1) {
      ServiceLoader.load(CommandProvider.class)
          .forEach(provider -> commands.addAll(provider.listCommands()));
    }
    return selectNamed(commands, arguments);
  }

  private static List<Class<?>> selectNamed(List<Class<?>> commands, String[] arguments) {
    for (Class<?> command : commands) {
      if (arguments.length > 0
          && command.getAnnotation(Command.class).name().equals(arguments[0])) {
        return List.of(command);
      }
    }
    return commands;
  }

  static final class VersionProvider implements IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[] {"kestrel " + SoftwareVersion.getVersion()};
    }
  }
}
