package io.kestrel.core.api.operator;

import io.kestrel.core.api.call.Call;
import io.kestrel.core.api.call.CallException;
import io.kestrel.core.api.call.ExecutedState;
import io.kestrel.core.api.call.StageQueries;
import io.kestrel.core.api.read.ReadSteps;
import io.kestrel.core.stage.ApiToExecution;
import io.kestrel.core.stage.ApiToOrdering;
import io.kestrel.ledger.CommandError;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.Failure;
import io.kestrel.protocol.batch.EncodedCommand;
import io.kestrel.protocol.command.Command;
import io.kestrel.protocol.command.MemberOperation;
import io.kestrel.protocol.command.Operation;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.command.SignedCommand;
import io.kestrel.protocol.entry.ResultCode;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether a command may be ordered. It asks ordering and then execution, so the API's
 * view afterwards includes every cut that either had seen. A command can be refused because it has
 * just executed, so the caller looks for its entry in that view before it reports a refusal.
 */
record CommandChecks(ExecutedState state, ReadSteps steps) {
  private record LedgerFindings(@Nullable CommandError error, List<String> unconfirmedNames) {}

  /** The findings of both stages. */
  final class Result {
    final ApiToOrdering.CommandAssessment assessment;
    private final Command command;
    private final boolean isSigned;
    private final LedgerFindings findings;

    private Result(
        Command command,
        boolean isSigned,
        ApiToOrdering.CommandAssessment assessment,
        LedgerFindings findings) {
      this.command = command;
      this.isSigned = isSigned;
      this.assessment = assessment;
      this.findings = findings;
    }

    /** Throws the {@link CallException} of the first precondition that fails. */
    void requireOrderable() {
      if (findings.error() != null) {
        throw createRejection(findings.error());
      }
      if (isSigned) {
        requireUnexpired(command, assessment.chainTimeMillis());
      }
      // Removing a retiring member ends its handover. The first call only asks the voters.
      if (!findings.unconfirmedNames().isEmpty()) {
        throw new CallException(
            ErrorCode.CATCHING_UP,
            "fewer than f + 1 voters confirm that they store the history of %s; keep its disk, and repeat the command after their backfill"
                .formatted(findings.unconfirmedNames().getFirst()));
      }
      if (assessment.livenessRefusal() != null) {
        throw new CallException(ErrorCode.COMMAND_REJECTED, assessment.livenessRefusal());
      }
    }
  }

  /** Without {@code isSigned}, it ignores the signatures, the sequence number and the expiry. */
  void checkCommand(Call call, SignedCommand signed, boolean isSigned, Consumer<Result> step) {
    Command command = signed.command();
    EncodedCommand encoded = isSigned ? signed.toEncodedCommand() : null;
    Set<String> removedNames = listRemovedNames(command);
    steps.ordering.ask(
        call,
        command.operations().size(),
        ordering -> ordering.assessCommand(command),
        assessment ->
            steps.execution.ask(
                call,
                StageQueries.MAX_COST,
                execution -> {
                  CommandError error =
                      findError(execution, command, encoded, assessment.capacityRefusal());
                  return new LedgerFindings(
                      error,
                      execution.listUnconfirmedRetirees(
                          member -> error == null && removedNames.contains(member.getName())));
                },
                findings -> step.accept(new Result(command, isSigned, assessment, findings))));
  }

  static CallException createRejection(CommandError error) {
    return new CallException(
        Failure.newBuilder()
            .setCode(ErrorCode.COMMAND_REJECTED)
            .setResultCode(error.code().getNumber())
            .setMessage(
                "%s at operationIndex=%d: %s"
                    .formatted(error.code().getName(), error.operationIndex(), error.detail()))
            .build());
  }

  /** Runs on the execution stage. */
  private static @Nullable CommandError findError(
      ApiToExecution execution,
      Command command,
      @Nullable EncodedCommand encoded,
      @Nullable String capacityRefusal) {
    CommandError error = encoded == null ? null : execution.findCommandError(encoded);
    if (error != null) {
      return error;
    }
    // This comes first, because running the operations takes their memory.
    return capacityRefusal != null
        ? new CommandError(ResultCode.CAPACITY_EXCEEDED, 0, capacityRefusal)
        : execution.findOperationError(command);
  }

  private Set<String> listRemovedNames(Command command) {
    Set<String> names = new HashSet<>();
    if (command.scope().equals(new Scope.RegionScope(state.getClusterId()))) {
      for (Operation operation : command.operations()) {
        if (operation instanceof MemberOperation.RemoveMember removal) {
          names.add(removal.name());
        }
      }
    }
    return names;
  }

  private void requireUnexpired(Command command, long chainTimeMillis) {
    if (command.hasExpired(chainTimeMillis, state.getNetworkTimeMillis())) {
      requireExpiredInEveryChain(command);
      throw createRejection(
          new CommandError(
              ResultCode.COMMAND_EXPIRED,
              0,
              "expiry=%s, expected at least the chain time %s; propose the command again"
                  .formatted(
                      Instant.ofEpochMilli(command.expiryMillis()),
                      Instant.ofEpochMilli(
                          Math.max(chainTimeMillis, state.getNetworkTimeMillis())))));
    }
  }

  /**
   * A region that is cut off may hold the command in a batch from before its expiry, which executes
   * whenever it is ordered, unless the network time has passed the expiry.
   */
  private void requireExpiredInEveryChain(Command command) {
    List<String> regions = state.listRegionsNotExecutedBeyond(command.getMaxTimestampMillis());
    if (!regions.isEmpty() && state.getNetworkTimeMillis() <= command.expiryMillis()) {
      throw new CallException(
          ErrorCode.NOT_ORDERED,
          "expiry=%s has passed, but the command may still execute from an earlier batch of regions=%s; withdraw it before you propose it again"
              .formatted(Instant.ofEpochMilli(command.expiryMillis()), regions));
    }
  }
}
