package io.kestrel.cli.operator;

import io.kestrel.client.Directory;
import io.kestrel.client.PrincipalClient;
import io.kestrel.client.Verified;
import io.kestrel.command.OutputOptions;
import io.kestrel.command.Staleness;
import io.kestrel.command.Table;
import io.kestrel.command.profile.ConnectionOptions;
import io.kestrel.command.profile.ProfileConnection;
import io.kestrel.command.view.DirectoryView;
import io.kestrel.protocol.command.Operation;
import io.kestrel.protocol.command.RegistryOperation;
import io.kestrel.protocol.directory.AgentId;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code kestrel directory}. */
@Command(
    name = "directory",
    description =
        "Set and list the banks' BICs, settlement accounts, encryption keys and mailboxes.",
    subcommands = {
      DirectoryCommand.SetEntry.class,
      ContactCommands.SetKey.class,
      ContactCommands.SetAcceptance.class,
      ContactCommands.SetMailbox.class,
      ContactCommands.ListContacts.class
    })
public final class DirectoryCommand {
  @Command(
      name = "set",
      description = "Replace a bank's entry. Without --agent and --account, remove it.",
      footer =
          "%nExample:%n  kestrel directory set 7 --agent DEUTDEFF --account 7001 --profile"
              + " operator.toml")
  static final class SetEntry extends BankChange {
    @Option(
        names = "--agent",
        paramLabel = "ID",
        description = "A BIC, or SYSTEM:MEMBER_ID of a clearing system. Repeatable.")
    private List<String> agents = new ArrayList<>();

    @Option(
        names = "--account",
        paramLabel = "NUMBER",
        description = "The bank's settlement account in that account's currency. Repeatable.")
    private List<Long> accounts = new ArrayList<>();

    @Override
    Operation createOperation(OperatorSession session) {
      return new RegistryOperation.SetDirectoryEntry(
          bankId, agents.stream().map(AgentId::parse).toList(), accounts);
    }
  }

  @Command(
      name = "list",
      description = "Print the verified directory. Any profile may read it.",
      footer = "%nExample:%n  kestrel directory list --profile bank.toml")
  void listEntries(@Mixin ConnectionOptions connectionOptions, @Mixin OutputOptions output)
      throws IOException {
    try (ProfileConnection connection = connectionOptions.openConnection()) {
      Verified<Directory> answer = connection.awaitInAnyRole(PrincipalClient::getDirectory);
      DirectoryView view = DirectoryView.create(answer);
      Table table = new Table("BANK", "NAME", "AGENTS", "ACCOUNTS");
      for (DirectoryView.BankView bank : view.banks()) {
        table.addRow(
            bank.bankId(),
            bank.name(),
            String.join(" ", bank.agents()),
            bank.accounts().stream()
                .map(listed -> listed.currency() + "=" + listed.account())
                .collect(Collectors.joining(" ")));
      }
      output.print(view, table.toString().stripTrailing() + Staleness.formatWarning(answer));
    }
  }
}
