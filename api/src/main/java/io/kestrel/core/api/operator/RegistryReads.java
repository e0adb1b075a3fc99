package io.kestrel.core.api.operator;

import io.kestrel.core.api.call.Call;
import io.kestrel.core.api.call.CallException;
import io.kestrel.core.api.call.ExecutedState;
import io.kestrel.core.api.call.StageQueries;
import io.kestrel.core.api.read.ReadSteps;
import io.kestrel.core.api.session.Permissions;
import io.kestrel.core.stage.ApiToExecution;
import io.kestrel.ledger.Account;
import io.kestrel.ledger.RegistryView;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.ListRegistry;
import io.kestrel.protocol.api.RegistryPage;
import io.kestrel.protocol.api.ServerFrame;
import io.kestrel.protocol.runtime.Cancellable;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Lists the registry on a worker. All calls share one view, so a waiting call retains none. */
public final class RegistryReads {
  /** An older view is replaced, since it retains the pages that the ledger has copied. */
  private static final long VIEW_REFRESH_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final long VIEW_RETENTION_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final ExecutedState state;
  private final ReadSteps steps;
  private final Scheduler scheduler;
  private volatile @Nullable RegistryView view;
  private long viewVersion;
  private long viewNanos;
  private Cancellable viewRemoval = () -> {};

  public RegistryReads(ExecutedState state, ReadSteps steps, Scheduler scheduler) {
    this.state = state;
    this.steps = steps;
    this.scheduler = scheduler;
  }

  public void listRegistry(Call call, Permissions permissions) {
    permissions.requireOperatorOrAuditor();
    ListRegistry query = call.getFrame().getListRegistry();
    Call.requireNonNegative("first_index", query.getFirstIndex());
    if (query.hasAccountId()) {
      steps.execution.<@Nullable Account>ask(
          call,
          1,
          execution -> execution.findAccount(query.getAccountId()),
          account -> replyWithPage(call, RegistryPages.createPage(account)));
    } else if (isViewCurrent()) {
      listOnWorker(call, query);
    } else {
      steps.execution.ask(
          call,
          StageQueries.MAX_COST,
          ApiToExecution::createRegistryView,
          created -> {
            setView(created);
            listOnWorker(call, query);
          });
    }
  }

  private void listOnWorker(Call call, ListRegistry query) {
    steps.runOnWorker(
        call,
        () -> RegistryPages.createPage(requireView(), query),
        page -> replyWithPage(call, page));
  }

  private boolean isViewCurrent() {
    return view != null
        && viewVersion == state.getLedger().getMembershipVersion()
        && scheduler.getMonotonicNanos() - viewNanos <= VIEW_REFRESH_NANOS;
  }

  private void setView(RegistryView created) {
    view = created;
    viewVersion = state.getLedger().getMembershipVersion();
    viewNanos = scheduler.getMonotonicNanos();
    viewRemoval.cancel();
    viewRemoval = scheduler.schedule(VIEW_RETENTION_NANOS, () -> view = null);
  }

  private RegistryView requireView() {
    RegistryView current = view;
    if (current == null) {
      throw new CallException(
          ErrorCode.OVERLOADED, "the call has waited too long for a worker; use another replica");
    }
    return current;
  }

  private static void replyWithPage(Call call, RegistryPage page) {
    call.reply(ServerFrame.newBuilder().setRegistryPage(page));
  }
}
