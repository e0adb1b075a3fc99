package io.kestrel.core.replica;

import io.kestrel.core.apiadapter.WriteStatusPublisher;
import io.kestrel.core.chain.PeerDirectory;
import io.kestrel.core.exchange.BatchExchange;
import io.kestrel.core.health.HealthMonitor;
import io.kestrel.core.health.Impairment;
import io.kestrel.core.proposal.LocalAgreement;
import io.kestrel.core.proposal.OrderingStatus;
import io.kestrel.core.runtime.Environment;
import java.util.Locale;

/**
 * Moves the leadership, the routes and the clients away from this replica. It keeps voting, and
 * performs each role until another voter has it. See journal/draining.md.
 */
final class DrainController {
  private enum Reason {
    NONE,
    /** Only the clients move. The other roles would take their load to the next voter. */
    BACKLOG,
    /** The successor leads before the epoch ends, while this replica still serves its routes. */
    REMOVAL,
    IMPAIRMENT,
    SHUTDOWN
  }

  private final PeerDirectory directory;
  private final HealthMonitor health;
  private final LocalAgreement agreement;
  private final BatchExchange exchange;
  private final WriteStatusPublisher api;
  private final Environment environment;
  private Reason reason = Reason.NONE;

  DrainController(
      PeerDirectory directory,
      HealthMonitor health,
      LocalAgreement agreement,
      BatchExchange exchange,
      WriteStatusPublisher api,
      Environment environment) {
    this.directory = directory;
    this.health = health;
    this.agreement = agreement;
    this.exchange = exchange;
    this.api = api;
    this.environment = environment;
  }

  void drainForShutdown() {
    setReason(Reason.SHUTDOWN);
  }

  /** Returns whether stopping now would delay transfers more than stopping later. */
  boolean holdsRoles() {
    OrderingStatus status = agreement.findStatus();
    return directory.hasSuccessor()
        && ((status != null && status.leading())
            || exchange.carriesTransfers()
            || api.isServingSubmissions());
  }

  void onTick() {
    if (reason == Reason.SHUTDOWN) {
      return;
    }
    Impairment impairment = health.getUnsharedImpairment();
    if (impairment == Impairment.MACHINE) {
      setReason(Reason.IMPAIRMENT);
    } else if (directory.isRemovalPending(directory.getIdentityKey())) {
      setReason(Reason.REMOVAL);
    } else {
      setReason(impairment == Impairment.BACKLOG ? Reason.BACKLOG : Reason.NONE);
    }
  }

  private void setReason(Reason newReason) {
    if (newReason == reason) {
      return;
    }
    reason = newReason;
    environment
        .diagnostics()
        .recordEvent("drain_changed", "reason=%s", reason.name().toLowerCase(Locale.ROOT));
    boolean drainsAllRoles = reason == Reason.IMPAIRMENT || reason == Reason.SHUTDOWN;
    agreement.setDraining(drainsAllRoles || reason == Reason.REMOVAL);
    exchange.setDraining(drainsAllRoles);
    api.setDraining(reason != Reason.NONE);
  }
}
