package io.kestrel.core.api.operator;

import io.kestrel.core.api.call.Call;
import io.kestrel.core.api.call.CallException;
import io.kestrel.core.api.read.ReadSteps;
import io.kestrel.core.api.session.Permissions;
import io.kestrel.ledger.Ledger;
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

  private final Ledger ledger;
  private final ReadSteps steps;
  private final Scheduler scheduler;
  private volatile @Nullable RegistryView view;
  private long viewVersion;
  private long viewNanos;
  private Cancellable viewRemoval = () -> {};

  public RegistryReads(Ledger ledger, ReadSteps steps, Scheduler scheduler) {
    this.ledger = ledger;
    this.steps = steps;
    this.scheduler = scheduler;
  }

  public void listRegistry(Call call, Permissions permissions) {
    permissions.requireOperatorOrAuditor();
    ListRegistry query = call.getFrame().getListRegistry();
    Call.requireNonNegative("first_index", query.getFirstIndex());
    if (query.hasAccountId()) {
      replyWithPage(call, RegistryPages.createPage(ledger.findAccount(query.getAccountId())));
      return;
    }
    refreshView();
    steps.runOnWorker(
        call,
        () -> RegistryPages.createPage(requireView(), query),
        page -> replyWithPage(call, page));
  }

  private void refreshView() {
    long nowNanos = scheduler.getMonotonicNanos();
    if (view == null
        || viewVersion != ledger.getMembershipVersion()
        || nowNanos - viewNanos > VIEW_REFRESH_NANOS) {
      view = ledger.createRegistryView();
      viewVersion = ledger.getMembershipVersion();
      viewNanos = nowNanos;
      viewRemoval.cancel();
      viewRemoval = scheduler.schedule(VIEW_RETENTION_NANOS, () -> view = null);
    }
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
