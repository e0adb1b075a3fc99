package io.kestrel.client.internal.submission;

import io.kestrel.client.Outcome;
import io.kestrel.client.internal.callback.Callbacks;
import io.kestrel.client.internal.lookup.LookupResults;
import io.kestrel.client.internal.lookup.TransferLookup;
import io.kestrel.client.internal.session.CallContext;
import io.kestrel.client.internal.session.ClusterSession;
import io.kestrel.client.internal.session.Failures;
import io.kestrel.client.internal.session.Router;
import io.kestrel.client.state.TrustedState;
import io.kestrel.protocol.api.Failure;
import io.kestrel.protocol.receipt.AbsenceStatement;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Begins each {@link OpenCall}, and ends those that still read or queue at their deadline or in an
 * outage of the bank's home.
 */
public final class OpenCalls {
  /** Within this time a call whose reads have answers reaches its submission, which knows more. */
  private static final long MIN_REFUSAL_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private static final Outcome CLOSED_REFUSAL =
      new Outcome.Refused(Failures.CLOSED.getCode(), Failures.CLOSED.getMessage());

  private record CallKeys(int bankId, List<UUID> keys) {
    CallKeys(OpenCall call) {
      this(call.getBank().getBankId(), call.getKeys());
    }
  }

  private final Scheduler scheduler;
  private final Router router;
  private final TrustedState trustedState;
  private final OutcomeReporter reporter;
  private final SentIdRecorder sentIds;

  /** Oldest first. Guarded by itself, like {@link #isClosed}. */
  private final Set<OpenCall> calls = new LinkedHashSet<>();

  private boolean isClosed;

  /** The open calls whose keys have been looked up, or are being. For the connection's thread. */
  private final Set<OpenCall> lookedUpCalls = new HashSet<>();

  public OpenCalls(
      Scheduler scheduler,
      Router router,
      TrustedState trustedState,
      OutcomeReporter reporter,
      SentIdRecorder sentIds) {
    this.scheduler = scheduler;
    this.router = router;
    this.trustedState = trustedState;
    this.reporter = reporter;
    this.sentIds = sentIds;
  }

  /** Begins a call, which is a step of {@code parent} if that is given. Runs on any thread. */
  public OpenCall beginCall(
      BankQueue bank, Collection<UUID> keys, long deadlineNanos, @Nullable OpenCall parent) {
    List<UUID> distinctKeys = List.copyOf(new LinkedHashSet<>(keys));
    Runnable countKeys = () -> distinctKeys.forEach(key -> reporter.holdKey(bank.getBankId(), key));
    if (parent == null) {
      countKeys.run();
    } else if (!parent.tryHandOver(distinctKeys, countKeys)) {
      // The step shares the parent's outcome.
      return parent;
    }
    sentIds.invalidateLookupBatch();
    OpenCall call =
        new OpenCall(
            bank,
            distinctKeys,
            parent == null ? scheduler.getMonotonicNanos() : parent.getStartNanos(),
            deadlineNanos,
            parent == null ? sentIds.readBaseline(scheduler) : parent.getBaseline(distinctKeys),
            reporter,
            this::removeCall);
    synchronized (calls) {
      if (!isClosed) {
        calls.add(call);
        return call;
      }
    }
    call.endUnsent(CLOSED_REFUSAL);
    return call;
  }

  private void removeCall(OpenCall call) {
    synchronized (calls) {
      calls.remove(call);
    }
  }

  /** Runs on the connection's thread. */
  public void onTick() {
    List<OpenCall> openCalls;
    synchronized (calls) {
      lookedUpCalls.retainAll(calls);
      openCalls = List.copyOf(calls);
    }
    Map<CallKeys, List<OpenCall>> callsByKeys =
        openCalls.stream()
            .filter(OpenCall::holdsAllKeys)
            .collect(Collectors.groupingBy(CallKeys::new));
    sentIds.runLookupBatch(
        () ->
            Callbacks.runForEach(
                openCalls,
                call ->
                    checkCall(call, callsByKeys.getOrDefault(new CallKeys(call), List.of(call)))));
  }

  /** Refuses the calls that have submitted nothing. */
  public void close() {
    List<OpenCall> openCalls;
    synchronized (calls) {
      isClosed = true;
      openCalls = List.copyOf(calls);
    }
    openCalls.forEach(call -> call.endUnsent(CLOSED_REFUSAL));
  }

  /** {@code equalCalls} are the open calls with the keys of {@code call}, including that. */
  private void checkCall(OpenCall call, List<OpenCall> equalCalls) {
    if (!call.holdsAllKeys()) {
      return;
    }
    long nowNanos = scheduler.getMonotonicNanos();
    if (nowNanos - call.getDeadlineNanos() >= 0) {
      call.endAtDeadline(
          "its reads, or the earlier returns of its original, have not ended; "
              + router.describeProblem());
      return;
    }
    Failure cause = router.findBankWriteRefusal(call.getBank().getBankId());
    if (cause == null
        || nowNanos - call.getStartNanos() < MIN_REFUSAL_AGE_NANOS
        || call.mayBeSent()) {
      return;
    }
    Outcome refusal = new Outcome.Refused(cause.getCode(), cause.getMessage());
    if (!RefusalCheck.needsLookup(cause)) {
      OpenCall.refuseTogether(equalCalls, refusal);
    } else if (call.getKeys().size() <= AbsenceStatement.MAX_ID_COUNT && lookedUpCalls.add(call)) {
      refuseIfAbsent(call, equalCalls, refusal);
    }
  }

  /** The home's voters answer, and another client may have a key in one of its batches. */
  @SuppressWarnings("FutureReturnValueIgnored")
  private void refuseIfAbsent(OpenCall call, List<OpenCall> equalCalls, Outcome refusal) {
    BankQueue bank = call.getBank();
    ClusterSession session = router.findBankSession(bank.getBankId());
    if (session == null || !session.isReadable()) {
      OpenCall.refuseTogether(equalCalls, refusal);
      return;
    }
    LookupResults results = new LookupResults();
    TransferLookup lookup =
        results.createLookup(session, trustedState, bank.getBankId(), call.getKeys());
    lookup
        .start(scheduler, new CallContext(bank::getPrincipal))
        .whenComplete(
            (isDecided, failure) -> {
              if (results.getEntries().isEmpty()
                  && call.getKeys().stream().noneMatch(lookup::isPending)) {
                OpenCall.refuseTogether(equalCalls, refusal);
              } else {
                call.markResubmission();
              }
            });
  }
}
