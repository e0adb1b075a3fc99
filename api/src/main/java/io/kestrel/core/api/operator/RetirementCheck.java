package io.kestrel.core.api.operator;

import io.kestrel.core.api.call.Call;
import io.kestrel.core.api.call.Failures;
import io.kestrel.core.api.call.StageQueries;
import io.kestrel.core.api.read.ReadSteps;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.Failure;
import io.kestrel.protocol.command.Command;
import io.kestrel.protocol.command.Operation;
import io.kestrel.protocol.command.RegionOperation;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One call's wait until the regions that a retirement leaves are live and store the history. */
final class RetirementCheck {
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final String INCOMPLETE_HISTORY_REFUSAL =
      "none of the remaining regions confirms that it holds the whole history. Wait for their"
          + " backfill, and check their archives; or add --allow-incomplete-history if the region"
          + " is lost for good.";

  /** The checks that have not passed, in the order in which their refusals take precedence. */
  private enum Precondition {
    LIVENESS,
    HISTORY
  }

  private final Call call;
  private final ReadSteps steps;

  /** The value is null until the stage has replied. */
  private final Map<Precondition, @Nullable String> refusals = new TreeMap<>();

  RetirementCheck(Call call, ReadSteps steps) {
    this.call = call;
    this.steps = steps;
  }

  static List<Integer> listRetiredIds(Command command) {
    List<Integer> clusterIds = new ArrayList<>();
    for (Operation operation : command.operations()) {
      if (operation instanceof RegionOperation.RetireRegion retirement) {
        clusterIds.add(retirement.clusterId());
      }
    }
    return clusterIds;
  }

  /** Runs {@code step} once the preconditions hold, or once the command {@code hasOutcome}. */
  void awaitCheck(Command command, BooleanSupplier hasOutcome, Runnable step) {
    List<Integer> retiredIds = listRetiredIds(command);
    if (!retiredIds.isEmpty()) {
      pollRefusal(
          Precondition.LIVENESS,
          steps.ordering,
          ordering -> ordering.startRetirementCheck(command));
      if (!call.getFrame().getSubmitCommand().getAllowIncompleteHistory()) {
        pollRefusal(
            Precondition.HISTORY,
            steps.execution,
            execution -> {
              BooleanSupplier keepsHistory = execution.startRetirementPoll(retiredIds);
              return () -> keepsHistory.getAsBoolean() ? null : INCOMPLETE_HISTORY_REFUSAL;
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
