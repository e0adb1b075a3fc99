package io.kestrel.cli.client;

import io.kestrel.client.ReservationStatus;
import io.kestrel.client.TransferReceipt;
import io.kestrel.client.Verified;
import io.kestrel.command.Amounts;
import io.kestrel.command.OutputOptions;
import io.kestrel.command.PaymentIdentifier;
import io.kestrel.command.PaymentKeySelector;
import io.kestrel.command.PositionConverter;
import io.kestrel.command.Staleness;
import io.kestrel.command.profile.ConnectionOptions;
import io.kestrel.command.profile.ProfileConnection;
import io.kestrel.command.view.ReservationView;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.transfer.Transfer;
import java.io.IOException;
import java.time.Instant;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code kestrel reservation}. */
@Command(
    name = "reservation",
    description = "Hold funds until the payee's bank commits or rejects the payment.",
    subcommands = {
      ReservationCommand.Create.class,
      ReservationCommand.Commit.class,
      ReservationCommand.Reject.class,
      ReservationCommand.Get.class
    })
public final class ReservationCommand {
  @Command(
      name = "create",
      description = {
        "As the payer's bank, hold an amount until a deadline.",
        "The exit code is 0 only if it was reserved."
      },
      footer =
          "%nExample:%n  kestrel reservation create --from 101 --to 201 --amount 12.50 --currency"
              + " EUR \\%n    --expires-in 7s")
  static final class Create extends SubmissionCommand {
    @Option(names = "--from", required = true, paramLabel = "ACCOUNT", description = "The payer.")
    private long payerAccount;

    @Option(names = "--to", required = true, paramLabel = "ACCOUNT", description = "The payee.")
    private long payeeAccount;

    @Option(
        names = "--amount",
        required = true,
        paramLabel = "DECIMAL",
        description = "Such as 12.50.")
    private String amount;

    @Option(
        names = "--currency",
        required = true,
        paramLabel = "CODE",
        description = "Such as EUR.")
    private String currency;

    @Option(
        names = "--reference",
        paramLabel = "TEXT",
        description = "An identifier of up to 140 bytes. Never personal data: it is kept for ever.")
    private String reference = "";

    @ArgGroup(multiplicity = "1")
    private DeadlineOptions deadline;

    @Mixin private PaymentIdOptions idOptions;

    Create() {
      super(ResultCode.RESERVED);
    }

    @Override
    Submission startSubmission(ProfileConnection connection) throws IOException {
      long minorUnits = Amounts.parse(amount, currency);
      byte[] referenceBytes = PaymentIdOptions.encodeText("--reference", reference);
      Instant deadlineTime = deadline.computeDeadline();
      PaymentIdentifier identifier = idOptions.parseOrCreateIdentifier();
      Transfer payment =
          identifier.createTransfer(
              payerAccount, payeeAccount, minorUnits, currency, referenceBytes);
      if (idOptions.isEmpty()) {
        output.printProgress("Submitting with --id " + payment.id());
      }
      return new Submission(
          payment.id(),
          new PaymentKeySelector(connection.getBank(), connection::await)
              .submitPayment(identifier, bank -> bank.createReservation(payment, deadlineTime)));
    }
  }

  @Command(
      name = "commit",
      description = {
        "As the payee's bank, take the reserved amount or a part of it, and release the rest.",
        "The exit code is 0 only if the money moved."
      },
      footer = "%nExample:%n  kestrel reservation commit 42 --amount 10.00")
  static final class Commit extends SubmissionCommand {
    @Parameters(
        paramLabel = "POSITION",
        converter = PositionConverter.class,
        description = "The position of the reservation's entry.")
    private long position;

    @Option(
        names = "--amount",
        paramLabel = "DECIMAL",
        description = "Default: the reserved amount.")
    private @Nullable String amount;

    @Mixin private IdOption id;
    @Mixin private RecoveryCountOption recoveries;

    Commit() {
      super(ResultCode.OK);
    }

    @Override
    Submission startSubmission(ProfileConnection connection) {
      return id.submitAfterReads(
          connection.getBank(),
          output,
          bank -> {
            TransferReceipt reservation =
                connection.await(bank.getReservation(position, recoveries.getCount()));
            Transfer reserved = reservation.getTransfer();
            long minorUnits =
                amount == null ? reserved.amount() : Amounts.parse(amount, reserved.currency());
            return commitId -> bank.commitReservation(commitId, reservation, minorUnits);
          });
    }
  }

  @Command(
      name = "reject",
      description = "As the payee's bank, refuse the payment and release the reserved amount.",
      footer = "%nExample:%n  kestrel reservation reject 42")
  static final class Reject extends SubmissionCommand {
    @Parameters(
        paramLabel = "POSITION",
        converter = PositionConverter.class,
        description = "The position of the reservation's entry.")
    private long position;

    @Mixin private IdOption id;
    @Mixin private RecoveryCountOption recoveries;

    Reject() {
      super(ResultCode.REJECTED);
    }

    @Override
    Submission startSubmission(ProfileConnection connection) {
      return id.submitAfterReads(
          connection.getBank(),
          output,
          bank -> {
            TransferReceipt reservation =
                connection.await(bank.getReservation(position, recoveries.getCount()));
            return rejectionId -> bank.rejectReservation(rejectionId, reservation);
          });
    }
  }

  @Command(
      name = "get",
      description = {
        "Read whether a reservation is open, committed, rejected or expired.",
        "The receipt is that of its end, or its own while it is open."
      },
      footer = "%nExample:%n  kestrel reservation get 42")
  static final class Get implements Callable<Integer> {
    @Parameters(
        paramLabel = "POSITION",
        converter = PositionConverter.class,
        description = "The position of the reservation's entry.")
    private long position;

    @Mixin private ReceiptFileOption receiptFile;
    @Mixin private ConnectionOptions connectionOptions;
    @Mixin private OutputOptions output;

    @Override
    public Integer call() throws IOException {
      receiptFile.checkWritable();
      try (ProfileConnection connection = connectionOptions.openConnection()) {
        Verified<ReservationStatus> answer =
            connection.await(connection.getReader().getReservationStatus(position));
        ReservationView view = ReservationView.create(answer);
        output.print(view, view.formatText() + Staleness.formatWarning(answer));
        receiptFile.writeReceipt(
            connection, answer.value().end().orElse(answer.value().reservation()));
        return ExitCode.OK;
      }
    }
  }
}
