package io.kestrel.cli.operator;

import io.kestrel.client.CommandReceipt;
import io.kestrel.client.KestrelException;
import io.kestrel.client.admin.ChangeProgress;
import io.kestrel.command.CommandFailure;
import io.kestrel.command.DurationConverter;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.command.Command;
import io.kestrel.protocol.command.MemberOperation;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.command.SignedCommand;
import io.kestrel.protocol.entry.ResultCode;
import java.io.IOException;
import java.time.Duration;
import picocli.CommandLine.Option;

/** Submits a signed command, and follows the changes of members or regions that it requests. */
final class CommandSubmitter {
  private record Result(long position, String result, boolean completed, String detail) {}

  @Option(names = "--no-wait", description = "Return once the command is in the ledger.")
  private boolean noWait;

  @Option(
      names = "--wait-timeout",
      paramLabel = "DURATION",
      defaultValue = "2h",
      converter = DurationConverter.class,
      description = "How long to follow a change of members or regions. Default: ${DEFAULT-VALUE}.")
  private Duration waitTimeout;

  private static CommandReceipt submitCommand(OperatorSession session, SignedCommand signed) {
    try {
      return session.getAdministrator().submitCommand(signed);
    } catch (KestrelException exception) {
      if (exception.getCode() == ErrorCode.UNAUTHENTICATED
          || exception.getCode() == ErrorCode.UNKNOWN_KEY) {
        throw exception.appendLine(
            "The outcome is unknown, because the command may have removed this key. Submit it"
                + " again, or run 'kestrel operator list', with a current operator's profile.");
      }
      throw exception;
    }
  }

  /** Only a region's own voters can confirm that they store a removed member's history. */
  private ChangeProgress followChange(
      OperatorSession session, CommandReceipt receipt, OperatorOptions options)
      throws IOException, InterruptedException {
    Command command = receipt.getEntry().getCommand();
    String region =
        !noWait
                && command.scope() instanceof Scope.RegionScope(int clusterId)
                && command.operations().stream().anyMatch(MemberOperation.class::isInstance)
            ? session.getRegionName(clusterId)
            : session.getRegion();
    if (region.equals(session.getRegion())) {
      return awaitCompletion(session, receipt, options);
    }
    try (OperatorSession regionSession =
        new OperatorSession(options.readProfile().withRegion(region), options.timeout)) {
      return awaitCompletion(regionSession, receipt, options);
    }
  }

  private ChangeProgress awaitCompletion(
      OperatorSession session, CommandReceipt receipt, OperatorOptions options)
      throws InterruptedException {
    return session
        .getAdministrator()
        .awaitCompletion(
            receipt.getEntry().getCommand(),
            receipt.getPosition() + 1,
            noWait ? Duration.ZERO : waitTimeout,
            update -> {
              if (!noWait && update.state() == ChangeProgress.State.WAITING) {
                options.output.printProgress(update.description());
              }
            });
  }

  void submitAndFollow(OperatorSession session, SignedCommand command, OperatorOptions options)
      throws IOException, InterruptedException {
    CommandReceipt receipt = submitCommand(session, command);
    String recorded = "Recorded at position " + receipt.getPosition() + ".";
    if (receipt.getResult() != ResultCode.OK) {
      throw new CommandFailure(
          "%s It changed nothing: result=%s.".formatted(recorded, receipt.getResult().getName()));
    }
    ChangeProgress progress;
    try {
      progress = followChange(session, receipt, options);
    } catch (KestrelException | CommandFailure exception) {
      throw new CommandFailure(
          "%s The change stays requested, but its progress is unknown, so wipe no disk: %s"
              .formatted(recorded, exception.getMessage()),
          exception);
    }
    boolean completed = progress.state() == ChangeProgress.State.COMPLETED;
    String text = recorded + " " + progress.description();
    if (progress.state() == ChangeProgress.State.CANCELLED) {
      throw new CommandFailure(text);
    }
    if (!completed && !noWait) {
      throw new CommandFailure(
          text
              + " --wait-timeout has passed, and the change stays requested until it is"
              + " cancelled.");
    }
    options.output.printOutcome(
        new Result(
            receipt.getPosition(),
            receipt.getResult().getName(),
            completed,
            progress.description()),
        text);
  }
}
