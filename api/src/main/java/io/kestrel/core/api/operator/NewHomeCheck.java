package io.kestrel.core.api.operator;

import io.kestrel.core.api.call.Call;
import io.kestrel.core.api.call.CallException;
import io.kestrel.core.api.call.ExecutedState;
import io.kestrel.core.api.call.Failures;
import io.kestrel.core.api.read.ReadSteps;
import io.kestrel.core.stage.ApiToOrdering;
import io.kestrel.ledger.Bank;
import io.kestrel.ledger.LedgerView;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.command.Command;
import io.kestrel.protocol.command.Operation;
import io.kestrel.protocol.command.RegionOperation;
import io.kestrel.protocol.command.RegistryOperation;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/** Refuses a command that would take paying banks to a cluster that cannot check their IDs yet. */
final class NewHomeCheck {
  /** Exceeds the duration of a poll. */
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final ExecutedState state;
  private final ReadSteps steps;

  NewHomeCheck(ExecutedState state, ReadSteps steps) {
    this.state = state;
    this.steps = steps;
  }

  /** Runs {@code step} at once, unless {@code command} gives a bank another home. */
  void awaitCheck(Call call, Command command, Runnable step) {
    if (call.getFrame().getSubmitCommand().getAllowIncompleteHistory()
        || listNewHomeIds(command, _ -> true).isEmpty()) {
      step.run();
    } else {
      steps.ordering.ask(
          call,
          0,
          ApiToOrdering::listLiveClusterIds,
          liveIds -> pollNewHomes(call, listNewHomeIds(command, liveIds::contains), step));
    }
  }

  private void pollNewHomes(Call call, Set<Integer> homeIds, Runnable step) {
    Map<Integer, Boolean> lacksIdsByHomeId = new TreeMap<>();
    for (int homeId : homeIds) {
      steps
          .execution
          .getPort()
          .<Boolean>request(
              (execution, reply) -> execution.pollNewHome(homeId, reply),
              lacksIds -> {
                lacksIdsByHomeId.put(homeId, lacksIds);
                steps.recheckConditions();
              });
    }
    steps.awaitCondition(
        call,
        () -> lacksIdsByHomeId.size() == homeIds.size(),
        TIMEOUT_NANOS,
        () ->
            Failures.create(
                ErrorCode.BEHIND, "the poll of the new home did not end; use another replica"),
        () -> {
          lacksIdsByHomeId.forEach(this::requireIds);
          step.run();
        });
  }

  private void requireIds(int homeId, boolean lacksIds) {
    if (lacksIds) {
      throw new CallException(
          ErrorCode.COMMAND_REJECTED,
          "region %s is still fetching skipped entries, so a new bank could not pay there; wait with 'kestrel status --wait', or choose another region"
              .formatted(state.getLedger().getClusters().get(homeId).getName()));
    }
  }

  /** The banks of a cluster that is down cannot pay now either, so their move need not wait. */
  private Set<Integer> listNewHomeIds(Command command, Predicate<Integer> isLive) {
    LedgerView ledger = state.getLedger();
    Set<Integer> homeIds = new TreeSet<>();
    for (Operation operation : command.operations()) {
      if (operation instanceof RegionOperation.RetireRegion(int clusterId, int successorId)
          && isLive.test(clusterId)) {
        homeIds.add(successorId);
      } else if (operation instanceof RegistryOperation.MoveBank(int bankId, int homeId)) {
        Bank bank = ledger.findBank(bankId);
        if (bank != null && bank.homeClusterId() != homeId && isLive.test(bank.homeClusterId())) {
          homeIds.add(homeId);
        }
      }
    }
    homeIds.retainAll(ledger.getTopology().clusterIds());
    return homeIds;
  }
}
