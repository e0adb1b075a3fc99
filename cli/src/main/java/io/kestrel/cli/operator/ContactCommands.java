package io.kestrel.cli.operator;

import io.kestrel.client.Contacts;
import io.kestrel.client.Verified;
import io.kestrel.command.AddressConverter;
import io.kestrel.command.DurationConverter;
import io.kestrel.command.OutputOptions;
import io.kestrel.command.PublicKeyConverter;
import io.kestrel.command.Staleness;
import io.kestrel.command.Table;
import io.kestrel.command.profile.ConnectionOptions;
import io.kestrel.command.profile.ProfileConnection;
import io.kestrel.protocol.command.ContactOperation;
import io.kestrel.protocol.command.Operation;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.directory.BankContact;
import io.kestrel.protocol.directory.MailboxEntry;
import io.kestrel.protocol.directory.SignedEncryptionKey;
import io.kestrel.support.InputException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The subcommands of {@code kestrel directory} that concern messages between banks. */
final class ContactCommands {
  private ContactCommands() {}

  @Command(
      name = "set-key",
      description = "List the encryption key to which other banks send a bank's messages.",
      footer = "%nExample:%n  kestrel directory set-key 7 --signed-key HEX --profile operator.toml")
  static final class SetKey extends BankChange {
    @Option(
        names = "--signed-key",
        required = true,
        paramLabel = "HEX",
        description = "From the bank's 'kestrel inbox create-key', or 'none' to end its messages.")
    private String signedKey;

    @Override
    Operation createOperation(OperatorSession session) {
      return new ContactOperation.SetEncryptionKey(
          bankId, signedKey.equals("none") ? null : SignedEncryptionKey.parseHex(signedKey));
    }
  }

  @Command(
      name = "set-acceptance",
      description = "Make each pacs.008 and pacs.009 to a bank a reservation that it must accept.",
      footer =
          "%nExample:%n  kestrel directory set-acceptance 7 --within 7s --profile operator.toml")
  static final class SetAcceptance extends BankChange {
    @Option(
        names = "--within",
        required = true,
        paramLabel = "DURATION",
        description = "The time for the bank's answer, such as 7s, or 'none' to be paid at once.")
    private String duration;

    @Override
    Operation createOperation(OperatorSession session) {
      try {
        return new ContactOperation.SetAcceptanceTime(
            bankId,
            duration.equals("none") ? 0 : new DurationConverter().convert(duration).toMillis());
      } catch (CommandLine.TypeConversionException exception) {
        throw new InputException("--within: " + exception.getMessage(), exception);
      }
    }
  }

  @Command(
      name = "set-mailbox",
      description = "Replace a region's mailbox. Without --key and --address, remove it.",
      footer =
          "%nExample:%n  kestrel directory set-mailbox lagos --key HEX --address"
              + " mail.lagos.example:7600 --profile operator.toml")
  static final class SetMailbox extends GovernanceCommand {
    @Parameters(paramLabel = "REGION", description = "The region's name.")
    private String regionName;

    @Option(
        names = "--key",
        paramLabel = "HEX",
        converter = PublicKeyConverter.class,
        description = "The mailbox's public key.")
    private @Nullable PublicKey identityKey;

    @Option(
        names = "--address",
        paramLabel = "HOST:PORT",
        converter = AddressConverter.class,
        description = "An instance, or a TCP load balancer. Repeatable.")
    private List<String> addresses = new ArrayList<>();

    @Override
    Operation createOperation(OperatorSession session) {
      if ((identityKey == null) != addresses.isEmpty()) {
        throw new InputException(
            "only one of --key and --address is present, expected both or neither");
      }
      int clusterId = session.getCluster(regionName).getClusterId();
      return identityKey == null
          ? new ContactOperation.RemoveMailbox(clusterId)
          : new ContactOperation.SetMailbox(new MailboxEntry(clusterId, identityKey, addresses));
    }
  }

  @Command(
      name = "contacts",
      description =
          "Print each bank's encryption key, acceptance time and mailbox. Any profile may read"
              + " them.",
      footer = "%nExample:%n  kestrel directory contacts --profile bank.toml")
  static final class ListContacts implements Callable<Integer> {
    record Result(List<MailboxEntry> mailboxes, List<BankContact> banks, boolean stale) {}

    @Mixin private ConnectionOptions connectionOptions;
    @Mixin private OutputOptions output;

    @Override
    public Integer call() throws IOException {
      try (ProfileConnection connection = connectionOptions.openConnection()) {
        Verified<Contacts> answer =
            connection.awaitInAnyRole(client -> client.getContacts(Contacts.EMPTY));
        Contacts contacts = answer.value();
        Table table = new Table("BANK", "ENCRYPTION KEY", "ACCEPTANCE", "MAILBOX");
        for (BankContact bank : contacts.listContacts()) {
          table.addRow(
              bank.bankId(),
              contacts
                  .findEncryptionKey(bank.bankId())
                  .map(key -> "number " + key.number())
                  .orElse("none"),
              bank.acceptanceMillis() == 0 ? "none" : bank.acceptanceMillis() + " ms",
              contacts
                  .findMailbox(bank.bankId())
                  .map(mailbox -> String.join(" ", mailbox.addresses()))
                  .orElse("none"));
        }
        output.print(
            new Result(
                contacts.listMailboxes(), contacts.listContacts(), answer.freshness().isStale()),
            table.toString().stripTrailing() + Staleness.formatWarning(answer));
      }
      return ExitCode.OK;
    }
  }
}
