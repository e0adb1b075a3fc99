package io.kestrel.cli.client;

import io.kestrel.client.KestrelException;
import io.kestrel.client.Outcome;
import io.kestrel.client.TransferReceipt;
import io.kestrel.command.CommandFailure;
import io.kestrel.command.OutputOptions;
import io.kestrel.command.profile.ConnectionOptions;
import io.kestrel.command.profile.ProfileConnection;
import io.kestrel.command.view.OutcomeView;
import io.kestrel.command.view.TransferView;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.support.InputException;
import java.io.IOException;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;

/** A command that records one entry for a bank, and succeeds only with one result. */
@Command(sortOptions = false, sortSynopsis = false)
abstract class SubmissionCommand implements Callable<Integer> {
  /** A submission that has started. */
  record Submission(UUID id, CompletableFuture<Outcome> outcome) {}

  private final ResultCode expectedResult;

  @Mixin private ReceiptFileOption receiptFile;
  @Mixin private ConnectionOptions connectionOptions;
  @Mixin OutputOptions output;

  SubmissionCommand(ResultCode expectedResult) {
    this.expectedResult = expectedResult;
  }

  /** Throws {@link IllegalArgumentException} for invalid input, before it sends anything. */
  abstract Submission startSubmission(ProfileConnection connection) throws IOException;

  @Override
  public final Integer call() throws IOException {
    receiptFile.checkWritable();
    try (ProfileConnection connection = connectionOptions.openConnection()) {
      Submission submission = startValidSubmission(connection);
      Outcome outcome = awaitOutcome(submission);
      OutcomeView view = OutcomeView.create(submission.id(), outcome);
      output.printOutcome(
          view, formatOutcome(outcome, view, expectedResult, "the ID " + submission.id()));
      if (outcome instanceof Outcome.Saved(TransferReceipt receipt)) {
        receiptFile.writeReceiptOrWarn(connection, receipt, output);
        return receipt.getResult() == expectedResult ? ExitCode.OK : ExitCode.SOFTWARE;
      }
      return ExitCode.SOFTWARE;
    }
  }

  private Submission startValidSubmission(ProfileConnection connection) throws IOException {
    try {
      return startSubmission(connection);
    } catch (IllegalArgumentException exception) {
      throw new InputException(exception);
    }
  }

  /** The submission has its own deadline. A second timer could end the command with no outcome. */
  private static Outcome awaitOutcome(Submission submission) {
    try {
      return submission.outcome().join();
    } catch (CompletionException exception) {
      if (exception.getCause() instanceof KestrelException cause) {
        throw new CommandFailure(String.valueOf(cause.getMessage()), cause);
      }
      throw exception;
    }
  }

  static String formatOutcome(
      Outcome outcome, OutcomeView view, ResultCode expectedResult, String idText) {
    return switch (outcome) {
      case Outcome.Saved(TransferReceipt receipt) ->
          (receipt.getResult() == expectedResult ? "Saved at " : "Saved, but no money moved, at ")
              + TransferView.create(receipt).formatLine();
      case Outcome.Conflict(TransferReceipt receipt) ->
          "Conflict, at %s%n%s".formatted(TransferView.create(receipt).formatLine(), view.detail());
      case Outcome.Refused(ErrorCode code, _) ->
          "Refused (%s): %s%s"
              .formatted(
                  view.code(),
                  view.detail(),
                  OutcomeView.needsOtherIds(code)
                      ? ""
                      : "\nTo try again, repeat the command with " + idText);
      case Outcome.Unknown(String detail) ->
          "Unknown: %s%nRepeat the command with %s".formatted(detail, idText);
    };
  }
}
