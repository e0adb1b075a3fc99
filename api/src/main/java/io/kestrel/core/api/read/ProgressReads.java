package io.kestrel.core.api.read;

import io.kestrel.core.api.call.Call;
import io.kestrel.core.api.call.CallException;
import io.kestrel.core.api.call.ExecutedState;
import io.kestrel.core.api.call.Failures;
import io.kestrel.core.api.session.ClientSession;
import io.kestrel.core.stage.ApiToOrdering;
import io.kestrel.protocol.api.ConfirmProgress;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.receipt.ProgressStatement;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Signs the {@link ProgressStatement}s from which a client learns that a read is current.
 *
 * <p>A voter signs once it has executed a batch of its own chain that it had neither received nor
 * voted to commit when the call arrived. A quorum of such statements covers a batch that was
 * certified after the read began, and so every cut that had committed by then. A retired cluster
 * executes no such batch. No clock is involved (journal/current-reads.md).
 */
public final class ProgressReads {
  /** Covers two of the longest heartbeat intervals, and the time to order a batch. */
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final ExecutedState state;

  private final StatementReads statements;
  private final ReadSteps steps;

  public ProgressReads(ExecutedState state, StatementReads statements, ReadSteps steps) {

    this.state = state;

    this.statements = statements;
    this.steps = steps;
  }

  public void confirmProgress(Call call, ClientSession session) {
    session.getPermissions().requireAny(call).countProgressCall();
    ConfirmProgress request = call.getFrame().getConfirmProgress();
    Hash nonce = Call.decodeField("nonce", request.getNonce(), Hash::decode);
    var _ = state.requireConfiguration();
    // A pushed status could predate a lock that this replica held when the call arrived.
    steps.ordering.<@Nullable Long>ask(
        call,
        0,
        ApiToOrdering::requestReadBarrier,
        height -> {
          if (height == null) {
            throw new CallException(
                ErrorCode.BEHIND, "this replica holds no chain of its cluster; ask again");
          }
          signAfterExecution(call, session, nonce, height);
        });
  }

  private void signAfterExecution(Call call, ClientSession session, Hash nonce, long height) {
    steps.awaitCondition(
        call,
        () -> state.getExecutedHeight() >= height,
        TIMEOUT_NANOS,
        () ->
            Failures.create(
                ErrorCode.BEHIND,
                "this replica has executed its cluster's height=%d, expected at least height=%d; ask again"
                    .formatted(state.getExecutedHeight(), height)),
        () -> {
          // Only the signature is a read, so the wait above occupies no slot of the session's
          // queue.
          call.setQuota(session.getPermissions().requireAny(call).sharedReads);
          session.reads.addRead(call, () -> signProgress(call, nonce));
        });
  }

  private void signProgress(Call call, Hash nonce) {
    statements.replySigned(
        call,
        new ProgressStatement(
            state.getClusterId(),
            state.getEpoch(),
            nonce,
            state.getSize(),
            /* isDrained= */ true,
            /* isMonotonic= */ false));
  }
}
