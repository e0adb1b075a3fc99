package io.kestrel.core.api.operator;

import io.kestrel.core.api.call.Call;
import io.kestrel.core.api.call.Failures;
import io.kestrel.core.api.call.StageQueries;
import io.kestrel.core.api.read.ReadSteps;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.Failure;
import io.kestrel.protocol.command.AcceptorChange;
import io.kestrel.protocol.command.Command;
import io.kestrel.protocol.genesis.Topology;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One call's wait until the acceptors that a command leaves are live and store the history. */
final class AcceptorChangeCheck {
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final String INCOMPLETE_HISTORY_REFUSAL =
      "none of the remaining regions confirms that it holds the whole history, and only an acceptor"
          + " counts. Wait for their backfill, and check their archives; or add"
          + " --allow-incomplete-history if the region is lost for good.";

  private static final String UNCONFIRMED_ACCEPTORS_REFUSAL =
      "each promoted region, and a majority of the new acceptors, must confirm that it holds the"
          + " whole history. Wait for their backfill, and check their archives.";

  /** The checks that have not passed, in the order in which their refusals take precedence. */
  private enum Precondition {
    LIVENESS,
    HISTORY
  }

  private final Call call;
  private final ReadSteps steps;

  /** The value is null until the stage has replied. */
  private final Map<Precondition, @Nullable String> refusals = new TreeMap<>();

  AcceptorChangeCheck(Call call, ReadSteps steps) {
    this.call = call;
    this.steps = steps;
  }

  /** Runs {@code step} once the preconditions hold, or once the command {@code hasOutcome}. */
  void awaitCheck(Command command, Topology topology, BooleanSupplier hasOutcome, Runnable step) {
    AcceptorChange change = AcceptorChange.derive(topology, command);
    if (change != null) {
      pollRefusal(
          Precondition.LIVENESS, steps.ordering, ordering -> ordering.startAcceptorCheck(command));
      boolean setsAcceptors = change.selection() != null;
      if (setsAcceptors || !call.getFrame().getSubmitCommand().getAllowIncompleteHistory()) {
        pollRefusal(
            Precondition.HISTORY,
            steps.execution,
            execution -> {
              BooleanSupplier keepsHistory = execution.startHistoryPoll(change);
              String refusal =
                  setsAcceptors ? UNCONFIRMED_ACCEPTORS_REFUSAL : INCOMPLETE_HISTORY_REFUSAL;
              return () -> keepsHistory.getAsBoolean() ? null : refusal;
            });
      }
    }
    steps.awaitCondition(
        call,
        () -> refusals.isEmpty() || hasOutcome.getAsBoolean(),
        TIMEOUT_NANOS,
        this::createFailure,
        step);
  }

  private <T> void pollRefusal(
      Precondition precondition,
      StageQueries<T> stage,
      Function<T, Supplier<@Nullable String>> startCheck) {
    refusals.put(precondition, null);
    stage.<@Nullable String>pollCheck(
        call,
        startCheck,
        refusal -> {
          if (refusal != null) {
            refusals.put(precondition, refusal);
            return true;
          }
          refusals.remove(precondition);
          steps.recheckConditions();
          return false;
        });
  }

  private Failure createFailure() {
    for (String refusal : refusals.values()) {
      if (refusal != null) {
        return Failures.create(ErrorCode.COMMAND_REJECTED, refusal);
      }
    }
    return Failures.create(
        ErrorCode.BEHIND, "the check of the remaining regions did not end; use another replica");
  }
}
