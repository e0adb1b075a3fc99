package io.kestrel.cli.client;

import io.kestrel.client.ReturnStatus;
import io.kestrel.client.Verified;
import io.kestrel.command.Amounts;
import io.kestrel.command.OutputOptions;
import io.kestrel.command.PositionConverter;
import io.kestrel.command.Staleness;
import io.kestrel.command.profile.ConnectionOptions;
import io.kestrel.command.profile.ProfileConnection;
import io.kestrel.command.view.ReturnsView;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.transfer.Transfer;
import java.io.IOException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code kestrel return}. */
@Command(
    name = "return",
    description = "Pay back part or all of a settled transfer.",
    subcommands = {ReturnCommand.Submit.class, ReturnCommand.Get.class})
public final class ReturnCommand {
  @Command(
      name = "submit",
      description = {
        "As the payee's bank, pay an amount back to the payer.",
        "The exit code is 0 only if the money moved. All returns together never exceed the"
            + " transfer."
      },
      footer = "%nExample:%n  kestrel return submit 42 --amount 60.00 --reference AC04")
  static final class Submit extends SubmissionCommand {
    @Parameters(
        paramLabel = "POSITION",
        converter = PositionConverter.class,
        description = "The position of the settled transfer.")
    private long position;

    @Option(
        names = "--amount",
        paramLabel = "DECIMAL",
        description = "Default: the transfer's whole amount.")
    private @Nullable String amount;

    @Option(
        names = "--reference",
        paramLabel = "TEXT",
        description = "Up to 140 bytes, such as a reason code. Never personal data.")
    private String reference = "";

    @Mixin private IdOption id;
    @Mixin private RecoveryCountOption recoveries;

    Submit() {
      super(ResultCode.OK);
    }

    @Override
    Submission startSubmission(ProfileConnection connection) {
      byte[] referenceBytes = PaymentIdOptions.encodeText("--reference", reference);
      return id.submitAfterReads(
          connection.getBank(),
          output,
          bank -> {
            Transfer original =
                connection
                    .await(bank.getSettledTransfer(position, recoveries.getCount()))
                    .getTransfer();
            long minorUnits =
                amount == null ? original.amount() : Amounts.parse(amount, original.currency());
            return returnId ->
                bank.returnTransfer(
                    returnId, position, minorUnits, referenceBytes, recoveries.getCount());
          });
    }
  }

  @Command(
      name = "get",
      description = "Read how much of a transfer has been returned.",
      footer = "%nExample:%n  kestrel return get 42")
  static final class Get implements Callable<Integer> {
    @Parameters(
        paramLabel = "POSITION",
        converter = PositionConverter.class,
        description = "The position of the settled transfer.")
    private long position;

    @Mixin private ConnectionOptions connectionOptions;
    @Mixin private OutputOptions output;

    @Override
    public Integer call() throws IOException {
      try (ProfileConnection connection = connectionOptions.openConnection()) {
        Verified<ReturnStatus> answer =
            connection.await(connection.getReader().getReturnStatus(position));
        ReturnsView view = ReturnsView.create(answer);
        output.print(view, view.formatText() + Staleness.formatWarning(answer));
        return ExitCode.OK;
      }
    }
  }
}
