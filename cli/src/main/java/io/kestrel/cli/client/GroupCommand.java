package io.kestrel.cli.client;

import io.kestrel.client.GroupProposal;
import io.kestrel.client.GroupStatus;
import io.kestrel.client.Verified;
import io.kestrel.command.Amounts;
import io.kestrel.command.FieldParser;
import io.kestrel.command.GroupLegs;
import io.kestrel.command.JsonFields;
import io.kestrel.command.OutputOptions;
import io.kestrel.command.PaymentIdentifier;
import io.kestrel.command.Staleness;
import io.kestrel.command.profile.ClientProfile;
import io.kestrel.command.profile.ConnectionOptions;
import io.kestrel.command.profile.ProfileConnection;
import io.kestrel.command.profile.ProfileOptions;
import io.kestrel.command.view.GroupStatusView;
import io.kestrel.command.view.GroupView;
import io.kestrel.protocol.crypto.Ed25519;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.transfer.Group;
import io.kestrel.support.GenesisFile;
import io.kestrel.support.InputException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code kestrel group}. Only {@code submit} and {@code get} connect to the network. */
@Command(
    name = "group",
    description = "Settle several legs together or not at all, with each debited bank's signature.",
    subcommands = {
      GroupCommand.Create.class,
      GroupCommand.Show.class,
      GroupCommand.Sign.class,
      GroupCommand.Submit.class,
      GroupCommand.Get.class
    })
public final class GroupCommand {
  @Command(
      name = "create",
      description = "Write a group for the other debited banks to sign, and this bank to submit.",
      sortOptions = false,
      footer =
          "%nExample:%n  kestrel group create fx.group --leg 101,201,100.00,EUR \\%n    --leg"
              + " 202,102,108.00,USD --expires-in 10m")
  static final class Create implements Callable<Integer> {
    static final class Legs {
      @Option(
          names = "--leg",
          paramLabel = "LEG",
          description =
              "FROM,TO,AMOUNT,CURRENCY and optionally ,REFERENCE. Repeat it for each leg.")
      private List<String> texts = new ArrayList<>();

      @Option(
          names = "--legs-file",
          paramLabel = "JSON_FILE",
          description =
              "An array of objects with payer_account, payee_account, amount, currency and"
                  + " optionally reference.")
      private @Nullable Path file;
    }

    @Parameters(paramLabel = "FILE", description = "The file to create.")
    private Path file;

    @ArgGroup(multiplicity = "1")
    private Legs legs;

    @ArgGroup(multiplicity = "1")
    private DeadlineOptions expiry;

    @Option(
        names = "--id",
        paramLabel = "ID",
        description = "A new ID of this bank. Default: a random one.")
    private String id = UUID.randomUUID().toString();

    @Mixin private ProfileOptions profileOptions;
    @Mixin private OutputOptions output;

    @Override
    public Integer call() throws IOException {
      ClientProfile profile = profileOptions.readProfile();
      GroupProposal proposal =
          createProposal(
              GenesisFile.read(profile.genesisFile()).getNetworkId(), getBankId(profile));
      GroupFiles.createFile(file, proposal);
      printTerms(output, proposal);
      return ExitCode.OK;
    }

    private GroupProposal createProposal(Hash networkId, int bankId) throws IOException {
      try {
        Group group =
            new Group(
                expiry.computeDeadline().toEpochMilli(),
                legs.file == null
                    ? legs.texts.stream().map(Create::parseLeg).toList()
                    : GroupLegs.parseLegs(JsonFields.parseJson(GroupFiles.readBytes(legs.file))),
                List.of());
        return new GroupProposal(
            networkId, bankId, PaymentIdentifier.parseFields(id, null, null).keys().id(), group);
      } catch (IllegalArgumentException exception) {
        throw new InputException(exception);
      }
    }

    private static Group.Leg parseLeg(String text) {
      String[] fields = text.split(",", 5);
      if (fields.length < 4) {
        throw FieldParser.createError("--leg", text, "FROM,TO,AMOUNT,CURRENCY[,REFERENCE]");
      }
      String currency = FieldParser.parseCurrency("--leg CURRENCY", fields[3]);
      return new Group.Leg(
          FieldParser.parseAccount("--leg FROM", fields[0]),
          FieldParser.parseAccount("--leg TO", fields[1]),
          Amounts.parse(fields[2], currency),
          currency,
          PaymentIdOptions.encodeText("--leg", fields.length == 5 ? fields[4] : ""));
    }
  }

  @Command(
      name = "show",
      description = "Print a group's legs, expiry and signers.",
      footer = "%nExample:%n  kestrel group show fx.group")
  static final class Show implements Callable<Integer> {
    @Parameters(paramLabel = "FILE", description = "A file that 'kestrel group create' wrote.")
    private Path file;

    @Mixin private OutputOptions output;

    @Override
    public Integer call() throws IOException {
      printTerms(output, GroupFiles.readProposal(List.of(file)));
      return ExitCode.OK;
    }
  }

  @Command(
      name = "sign",
      description = {
        "Add this bank's signature to the file.",
        "It authorizes the bank's debits in the group, irrevocably until the expiry."
      },
      footer = "%nExample:%n  kestrel group sign fx.group")
  static final class Sign implements Callable<Integer> {
    @Parameters(paramLabel = "FILE", description = "A file that 'kestrel group create' wrote.")
    private Path file;

    @Mixin private ProfileOptions profileOptions;
    @Mixin private OutputOptions output;

    @Override
    public Integer call() throws IOException {
      ClientProfile profile = profileOptions.readProfile();
      Genesis genesis = GenesisFile.read(profile.genesisFile());
      SigningContext signing = new SigningContext(Ed25519.INSTANCE, genesis.getNetworkId());
      GroupProposal signed;
      try {
        signed =
            GroupFiles.readProposal(List.of(file))
                .renewAfterRecovery(genesis)
                .addSignature(signing, getBankId(profile), profile.readSigner());
      } catch (IllegalArgumentException exception) {
        throw new InputException(exception);
      }
      GroupFiles.replaceFile(file, signed);
      printTerms(output, signed);
      return ExitCode.OK;
    }
  }

  @Command(
      name = "submit",
      description = {
        "Submit a signed group.",
        "The exit code is 0 only if every leg settled. Repeating the command is safe."
      },
      footer = "%nExample:%n  kestrel group submit fx.group")
  static final class Submit extends SubmissionCommand {
    @Parameters(
        paramLabel = "FILE",
        arity = "1..*",
        description = "The group, or copies of it that different banks signed.")
    private List<Path> files;

    Submit() {
      super(ResultCode.GROUP_SETTLED);
    }

    @Override
    Submission startSubmission(ProfileConnection connection) throws IOException {
      GroupProposal proposal =
          GroupFiles.readProposal(
              files, conflict -> connection.await(conflict.isRecorded(connection.getReader())));
      return new Submission(proposal.id(), connection.getBank().submitGroup(proposal));
    }
  }

  @Command(
      name = "get",
      description = "Read whether a group is pending, settled, failed or expired.",
      footer = "%nExample:%n  kestrel group get fx.group")
  static final class Get implements Callable<Integer> {
    @Parameters(paramLabel = "FILE", description = "A file that 'kestrel group create' wrote.")
    private Path file;

    @Mixin private ReceiptFileOption receiptFile;
    @Mixin private ConnectionOptions connectionOptions;
    @Mixin private OutputOptions output;

    @Override
    public Integer call() throws IOException {
      receiptFile.checkWritable();
      GroupProposal proposal = GroupFiles.readProposal(List.of(file), _ -> true);
      try (ProfileConnection connection = connectionOptions.openConnection()) {
        Verified<GroupStatus> answer =
            connection.await(connection.getReader().getGroupStatus(proposal));
        GroupStatusView view = GroupStatusView.create(proposal, answer);
        output.print(view, view.formatText() + Staleness.formatWarning(answer));
        if (answer.value().receipt().isPresent()) {
          receiptFile.writeReceipt(connection, answer.value().receipt().orElseThrow());
        }
        return ExitCode.OK;
      } catch (IllegalArgumentException exception) {
        throw new InputException(exception);
      }
    }
  }

  private static int getBankId(ClientProfile profile) {
    Integer bankId = profile.bankId();
    if (bankId == null) {
      throw new InputException("the profile has no bank_id, expected a bank's profile");
    }
    return bankId;
  }

  private static void printTerms(OutputOptions output, GroupProposal proposal) {
    GroupView view = GroupView.create(proposal);
    output.print(view, view.formatText());
  }
}
