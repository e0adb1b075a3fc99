package io.kestrel.core.api.read;

import io.kestrel.core.api.call.Call;
import io.kestrel.core.api.call.ExecutedState;
import io.kestrel.core.api.call.Failures;
import io.kestrel.core.api.session.Permissions;
import io.kestrel.core.chain.Chain;
import io.kestrel.core.chain.ChainStore;
import io.kestrel.core.proposal.LocalAgreement;
import io.kestrel.protocol.api.ConfirmProgress;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.batch.BatchHeader;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.receipt.ProgressStatement;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.concurrent.TimeUnit;

/**
 * Signs the {@link ProgressStatement}s from which a client learns that a read is current.
 *
 * <p>The other clusters can retire this one without its knowledge. So a statement counts only under
 * a lease: the global order includes a batch of the own chain for which this replica had not voted
 * {@link #LEASE_NANOS} before the call. A quorum of leases shows that no retirement had committed
 * by then, and {@code MovedBankDelay} keeps a successor waiting for longer.
 */
public final class ProgressReads {
  /** Covers two of the longest heartbeat intervals, and the time to order a batch. */
  public static final long LEASE_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final ExecutedState state;
  private final ChainStore chains;
  private final LocalAgreement agreement;
  private final StatementReads statements;
  private final ReadSteps steps;
  private final LeaseClock clock;

  /**
   * No earlier process of this replica executed the own chain above this height. Execution does not
   * wait for the disk, so a restart can take the replica behind a checkpoint that it has signed.
   */
  private long restartHeight = Long.MAX_VALUE;

  public ProgressReads(
      ExecutedState state,
      ChainStore chains,
      LocalAgreement agreement,
      StatementReads statements,
      ReadSteps steps,
      Scheduler scheduler) {
    this.state = state;
    this.chains = chains;
    this.agreement = agreement;
    this.statements = statements;
    this.steps = steps;
    this.clock = new LeaseClock(scheduler);
  }

  public void onTick() {
    clock.detectStep();
    Chain chain = chains.findOwnChain();
    // The restart protocol ends at most one height below every batch that was certified before it.
    if (restartHeight == Long.MAX_VALUE && chain != null && agreement.isReadyToVote()) {
      restartHeight = chain.getHeight() + 1;
    }
  }

  public void confirmProgress(Call call, Permissions permissions) {
    permissions.requireAny(call).countProgressCall();
    ConfirmProgress request = call.getFrame().getConfirmProgress();
    Hash nonce = Call.decodeField("nonce", request.getNonce(), Hash::decode);
    var _ = state.requireConfiguration();
    long height = getNewestHeader().height();
    LeaseClock.CallTime callTime = clock.readCallTime(request.getClientTimeMillis());
    Runnable reply =
        () ->
            statements.replySigned(
                call,
                new ProgressStatement(
                    state.getClusterId(),
                    state.getEpoch(),
                    nonce,
                    state.getSize(),
                    isDrained(height) && holdsLease(callTime),
                    isMonotonic(callTime)));
    steps.awaitCondition(
        call,
        () -> !request.getAwaitDrained() || (isDrained(height) && holdsLease(callTime)),
        LEASE_NANOS,
        () ->
            Failures.create(
                ErrorCode.BEHIND,
                "this replica has executed its cluster's height=%d, expected a recent batch and at least height=%d; ask again"
                    .formatted(state.getExecutedHeight(), height)),
        reply);
  }

  /** Returns the highest batch of the own chain that this replica holds or has voted to commit. */
  private BatchHeader getNewestHeader() {
    BatchHeader locked = agreement.findLockedHeader();
    return locked != null ? locked : getOwnChain().getTip().header();
  }

  /** Returns whether all ledger records of the own chain up to {@code height} have executed. */
  private boolean isDrained(long height) {
    Chain chain = getOwnChain();
    return state.getExecutedHeight()
        >= (chain.holdsHeight(height) ? chain.getLink(height).getLastLedgerHeight() : height);
  }

  private boolean isMonotonic(LeaseClock.CallTime callTime) {
    BatchHeader newest = getNewestHeader();
    long nextEpoch = newest.epoch() + (newest.nextConfigurationHash() == null ? 0 : 1);
    return state.getExecutedHeight() >= restartHeight
        && holdsLease(callTime)
        && nextEpoch == state.getEpoch();
  }

  /** A replica votes for a batch only after its parent has arrived. */
  private boolean holdsLease(LeaseClock.CallTime callTime) {
    Chain chain = getOwnChain();
    long parentHeight = state.getExecutedHeight() - 1;
    return chain.holdsHeight(parentHeight)
        && callTime.isAtMostAfter(chain.getLink(parentHeight).getArrivalNanos(), LEASE_NANOS);
  }

  private Chain getOwnChain() {
    return chains.getChain(state.getClusterId());
  }
}
