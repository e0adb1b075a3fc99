package io.kestrel.cli.client;

import io.kestrel.client.Outcome;
import io.kestrel.client.TransferReceipt;
import io.kestrel.command.OutputOptions;
import io.kestrel.command.PaymentIdentifier;
import io.kestrel.command.PaymentKeySelector;
import io.kestrel.command.profile.ConnectionOptions;
import io.kestrel.command.profile.ProfileConnection;
import io.kestrel.command.view.OutcomeView;
import io.kestrel.command.view.TransferView;
import io.kestrel.protocol.entry.ResultCode;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;

@Command(
    name = "cancel",
    description = {
      "Record a payment's IDs as cancelled, so that no client can pay it. Pass all of its IDs.",
      "The exit code is 0 only if it is not paid and never will be. Only then pay in another way."
    },
    footer = "%nExample:%n  kestrel transfer cancel --id 7c9e6679-7425-40de-944b-e07fc1f90ae7")
final class TransferCancelCommand implements Callable<Integer> {
  @Mixin private PaymentIdOptions idOptions;
  @Mixin private ConnectionOptions connectionOptions;
  @Mixin private OutputOptions output;

  @Override
  public Integer call() throws IOException {
    PaymentIdentifier identifier = idOptions.parseIdentifier();
    try (ProfileConnection connection = connectionOptions.openConnection()) {
      Outcome outcome =
          new PaymentKeySelector(connection.getBank(), connection::await).cancelPayment(identifier);
      OutcomeView view = OutcomeView.createForCancellation(identifier.keys().id(), outcome);
      output.printOutcome(view, formatOutcome(outcome, view));
      return PaymentKeySelector.isNeverPaid(outcome) ? ExitCode.OK : ExitCode.SOFTWARE;
    }
  }

  private static String formatOutcome(Outcome outcome, OutcomeView view) {
    return switch (outcome) {
      case Outcome.Saved(TransferReceipt receipt) ->
          describeResult(receipt) + ", at " + TransferView.create(receipt).formatLine();
      case Outcome.Conflict(TransferReceipt receipt) ->
          "Conflict, at %s%n%s".formatted(TransferView.create(receipt).formatLine(), view.detail());
      case Outcome.Refused _ -> "Refused (%s): %s".formatted(view.code(), view.detail());
      case Outcome.Unknown _ -> "Unknown: " + view.detail();
    };
  }

  private static String describeResult(TransferReceipt receipt) {
    ResultCode result = receipt.getResult();
    return switch (result) {
      case CANCELLED -> "Cancelled";
      case RESERVED ->
          "Not cancelled: it is a reservation, which only its payee or its deadline ends";
      default ->
          result.isSuccess()
              ? "Not cancelled: it has taken effect"
              : "Never paid: it had already failed";
    };
  }
}
