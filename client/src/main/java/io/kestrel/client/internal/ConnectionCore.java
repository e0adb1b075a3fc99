package io.kestrel.client.internal;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.kestrel.client.ClientRuntime;
import io.kestrel.client.ClientSettings;
import io.kestrel.client.ClientStatistics;
import io.kestrel.client.KestrelException;
import io.kestrel.client.Signer;
import io.kestrel.client.internal.callback.Callbacks;
import io.kestrel.client.internal.lookup.TransferReads;
import io.kestrel.client.internal.read.DirectoryReader;
import io.kestrel.client.internal.read.FreshnessCheck;
import io.kestrel.client.internal.read.LedgerReads;
import io.kestrel.client.internal.read.ProofExporter;
import io.kestrel.client.internal.session.CallContext;
import io.kestrel.client.internal.session.CallFailedException;
import io.kestrel.client.internal.session.Failures;
import io.kestrel.client.internal.session.Principal;
import io.kestrel.client.internal.session.ReplicaSelector;
import io.kestrel.client.internal.session.RetryBudget;
import io.kestrel.client.internal.session.Router;
import io.kestrel.client.internal.session.SessionEnvironment;
import io.kestrel.client.internal.settlement.ReturnSubmitter;
import io.kestrel.client.internal.submission.AbsenceBasis;
import io.kestrel.client.internal.submission.AddedIdLinker;
import io.kestrel.client.internal.submission.HistoryCheck;
import io.kestrel.client.internal.submission.OpenCalls;
import io.kestrel.client.internal.submission.OutcomeReporter;
import io.kestrel.client.internal.submission.PaymentFollower;
import io.kestrel.client.internal.submission.RefusalCheck;
import io.kestrel.client.internal.submission.RequestResolver;
import io.kestrel.client.internal.submission.RequestTracker;
import io.kestrel.client.internal.submission.SentIdRecorder;
import io.kestrel.client.internal.submission.Submitter;
import io.kestrel.client.state.ClientState;
import io.kestrel.client.state.ClientStateStore;
import io.kestrel.client.state.LockTimeoutException;
import io.kestrel.client.state.SentIds;
import io.kestrel.client.state.StateFile;
import io.kestrel.client.state.TrustedState;
import io.kestrel.protocol.api.Authenticate;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.Failure;
import io.kestrel.protocol.api.Role;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.genesis.Rules;
import io.kestrel.protocol.receipt.FrameBytes;
import io.kestrel.protocol.runtime.Cancellable;
import io.kestrel.protocol.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Builds the single-threaded state machine of a connection, and carries the application's calls
 * onto its thread. The methods here may run on any thread; the components that they return are for
 * the connection's thread, except {@link Submitter#submit}.
 */
public final class ConnectionCore {
  /** Reads and commands that may be open at once; more fail with OVERLOADED. */
  private static final int MAX_OPEN_CALL_COUNT = 65_536;

  private final Executor connectionExecutor;
  private final StoppableScheduler scheduler;
  private final StatisticsCollector statistics;
  private final SessionEnvironment environment;
  private final ReturnSubmitter returnSubmitter;
  private final Map<Principal, Signer> signers = new ConcurrentHashMap<>();
  private final TrustedState trustedState;
  private final DirectoryReader directoryReader = new DirectoryReader();
  private final Genesis genesis;
  private final Router router;
  private final SentIdRecorder sentIdRecorder;
  private final Submitter submitter;
  private final AddedIdLinker addedIdLinker;
  private final OpenCalls submittingCalls;
  private final LedgerReads reads;
  private final TransferReads transferReads;
  private final ProofExporter exporter;
  private final TopologyWait topologyWait;
  private final boolean mayHaveHistory;

  private final AtomicInteger principalCount = new AtomicInteger();

  /** In the order of their start. Guarded by itself, like {@link #isClosed}. */
  private final Map<CallContext, CompletableFuture<?>> openCalls = new LinkedHashMap<>();

  private boolean isClosed;

  public ConnectionCore(
      Genesis genesis,
      String regionName,
      List<String> seedAddresses,
      ClientState state,
      @Nullable ClientStateStore stateStore,
      ClientSettings settings,
      ClientRuntime runtime) {
    SigningContext signing = new SigningContext(runtime.signatureScheme(), genesis.getNetworkId());
    this.genesis = genesis;
    addedIdLinker =
        new AddedIdLinker(
            stateStore instanceof StateFile file ? file.openAddedIds(genesis) : null,
            runtime.workerExecutor());
    connectionExecutor = runtime.connectionExecutor();
    scheduler = new StoppableScheduler(runtime.scheduler());
    statistics = new StatisticsCollector(runtime.diagnostics());
    environment =
        new SessionEnvironment(
            scheduler,
            signing,
            runtime.random(),
            runtime.transport(),
            statistics,
            new RetryBudget(),
            new ArrayList<>());
    trustedState = new TrustedState(state, stateStore, runtime.workerExecutor(), this::execute);
    router =
        new Router(
            environment,
            trustedState,
            genesis,
            regionName,
            seedAddresses,
            runtime.workerExecutor(),
            this::execute);
    SentIds sentIds =
        stateStore == null
            ? SentIds.createInMemory()
            : stateStore.getSentIds().withRecoveryCount(genesis.getRecoveryCount());
    sentIdRecorder =
        new SentIdRecorder(
            sentIds, trustedState, scheduler, runtime.workerExecutor(), this::execute);
    OutcomeReporter reporter =
        new OutcomeReporter(trustedState, sentIdRecorder, runtime.diagnostics());
    reads =
        new LedgerReads(
            new FreshnessCheck(environment, router, trustedState, sentIds),
            environment,
            router,
            trustedState);
    AbsenceBasis absenceBasis = new AbsenceBasis(scheduler, router, reads);
    PaymentFollower follower = new PaymentFollower(scheduler, router, trustedState, absenceBasis);
    RefusalCheck refusals =
        new RefusalCheck(
            scheduler, router, trustedState, reporter, sentIdRecorder, follower, absenceBasis);
    returnSubmitter = new ReturnSubmitter(this::execute);
    submittingCalls = new OpenCalls(scheduler, router, trustedState, reporter, sentIdRecorder);
    RequestResolver resolver =
        new RequestResolver(
            scheduler, trustedState, sentIdRecorder, refusals, follower, absenceBasis);
    RequestTracker tracker =
        new RequestTracker(
            scheduler,
            signing,
            router,
            sentIdRecorder,
            resolver,
            follower,
            statistics,
            settings.requestLifetime());
    submitter =
        new Submitter(
            scheduler,
            this::execute,
            router,
            tracker,
            reporter,
            sentIdRecorder,
            refusals,
            follower,
            new HistoryCheck(scheduler, trustedState, follower, absenceBasis),
            absenceBasis,
            settings);

    mayHaveHistory = !new Rules(genesis.getGenesisAt(0).getRulesVersion()).hasPaymentIdentity();
    transferReads = new TransferReads(reads, scheduler, router, trustedState);
    topologyWait = new TopologyWait(scheduler, router, trustedState);
    exporter = new ProofExporter(scheduler, signing, genesis, router, trustedState);
  }

  public void start() {
    execute(
        () -> {
          router.addChangeListener(submitter::flushBlockedBanks);
          router.start();
          // One timer, since a wake-up costs more than an idle connection's tasks.
          List<Runnable> tickTasks =
              List.of(router::onTick, submitter::onTick, reads::onTick, submittingCalls::onTick);
          scheduler.schedulePeriodically(
              Router.TICK_NANOS, () -> Callbacks.runForEach(tickTasks, Runnable::run));
        });
  }

  /** Returns whether the network began under rules that admit banks without migrating them. */
  public boolean mayHaveHistory() {
    return mayHaveHistory;
  }

  public Scheduler getScheduler() {
    return scheduler;
  }

  public TrustedState getTrustedState() {
    return trustedState;
  }

  public DirectoryReader getDirectoryReader() {
    return directoryReader;
  }

  public Genesis getGenesis() {
    return genesis;
  }

  public Router getRouter() {
    return router;
  }

  public AddedIdLinker getAddedIdLinker() {
    return addedIdLinker;
  }

  public Submitter getSubmitter() {
    return submitter;
  }

  public OpenCalls getSubmittingCalls() {
    return submittingCalls;
  }

  public SigningContext getSigning() {
    return environment.signing();
  }

  public ReturnSubmitter getReturnSubmitter() {
    return returnSubmitter;
  }

  public TransferReads getTransferReads() {
    return transferReads;
  }

  public LedgerReads getReads() {
    return reads;
  }

  public TopologyWait getTopologyWait() {
    return topologyWait;
  }

  public ProofExporter getExporter() {
    return exporter;
  }

  public ClientStatistics getStatistics() {
    return statistics.getStatistics();
  }

  public Principal addBankPrincipal(int bankId, int keyId, Signer signer) {
    ClientSettings.requireInRange("bankId", bankId, 0, Integer.MAX_VALUE);
    ClientSettings.requireInRange("keyId", keyId, 0, Integer.MAX_VALUE);
    // Creating the file may block. After a failure, the next submission tries again.
    sentIdRecorder.tryAcquireSenderLock();
    return addPrincipal(
        Authenticate.newBuilder().setRole(Role.ROLE_BANK).setBankId(bankId).setKeyId(keyId),
        signer);
  }

  public Signer getSigner(Principal principal) {
    return requireNonNull(signers.get(principal));
  }

  public Principal addKeyPrincipal(Role role, Signer signer) {
    ByteString publicKey = FrameBytes.encode(signer.getPublicKey());
    return addPrincipal(Authenticate.newBuilder().setRole(role).setPublicKey(publicKey), signer);
  }

  private Principal addPrincipal(Authenticate.Builder identity, Signer signer) {
    int spreadIndex = principalCount.getAndIncrement() % ReplicaSelector.PREFERRED_VOTER_COUNT;
    Principal principal = new Principal(identity.build(), signer::sign, spreadIndex);
    signers.put(principal, signer);
    execute(() -> environment.principals().add(principal));
    return principal;
  }

  /** Runs {@code task} on the connection's thread, unless the connection is closed by then. */
  public void execute(Runnable task) {
    try {
      connectionExecutor.execute(
          () -> {
            if (!scheduler.isStopped()) {
              task.run();
            }
          });
    } catch (RejectedExecutionException threadStopped) {
      // Only a closed connection has no thread, and closing has completed every future.
    }
  }

  /**
   * Runs {@code body} on the connection's thread, under a deadline.
   *
   * @param timeoutValue gives the result at the deadline; if it gives none, the call fails
   */
  public <T> CompletableFuture<T> runCall(
      CallContext callContext,
      Duration timeout,
      Function<CallContext, CompletableFuture<T>> body,
      Supplier<Optional<T>> timeoutValue) {
    CompletableFuture<T> result = new CompletableFuture<>();
    synchronized (openCalls) {
      if (isClosed || openCalls.size() == MAX_OPEN_CALL_COUNT) {
        Failure overload =
            Failures.create(
                ErrorCode.OVERLOADED,
                MAX_OPEN_CALL_COUNT + " calls are open; call again when some have completed");
        return CompletableFuture.failedFuture(
            new KestrelException(isClosed ? Failures.CLOSED : overload));
      }
      openCalls.put(callContext, result);
    }
    callContext.setApplicationResult(result);
    execute(() -> startCall(callContext, timeout, body, timeoutValue, result));
    return result;
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private <T> void startCall(
      CallContext callContext,
      Duration timeout,
      Function<CallContext, CompletableFuture<T>> body,
      Supplier<Optional<T>> timeoutValue,
      CompletableFuture<T> result) {
    CompletableFuture<T> answer = CompletableFuture.completedFuture(callContext).thenCompose(body);
    scheduleTimeout(callContext, timeout, timeoutValue, answer);
    result.whenComplete(
        (value, failure) -> {
          if (!answer.isDone()) {
            execute(() -> answer.cancel(false));
          }
        });
    answer.whenComplete(
        (value, failure) -> {
          callContext.finish();
          synchronized (openCalls) {
            openCalls.remove(callContext);
          }
          Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
          if (cause == null) {
            if (result.complete(value)) {
              callContext.markDelivered();
            }
          } else {
            result.completeExceptionally(
                cause instanceof CallFailedException failed
                    ? new KestrelException(failed.getFailure())
                    : cause);
          }
        });
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private <T> void scheduleTimeout(
      CallContext callContext,
      Duration timeout,
      Supplier<Optional<T>> timeoutValue,
      CompletableFuture<T> answer) {
    Cancellable timer =
        scheduler.schedule(
            timeout.toNanos(),
            () -> {
              if (callContext.tryExtendTimeout()) {
                scheduleTimeout(callContext, timeout, timeoutValue, answer);
              } else {
                timeoutValue
                    .get()
                    .ifPresentOrElse(
                        answer::complete,
                        () -> answer.completeExceptionally(createTimeout(callContext, timeout)));
              }
            });
    answer.whenComplete((value, failure) -> timer.cancel());
  }

  private CallFailedException createTimeout(CallContext callContext, Duration timeout) {
    Failure lastFailure = router.explainFailedRead(callContext.getLastFailure());
    return new CallFailedException(
        ErrorCode.DEADLINE_EXCEEDED,
        "no verified answer within %d ms: %s"
            .formatted(
                timeout.toMillis(),
                lastFailure != null ? Failures.describe(lastFailure) : router.describeProblem()));
  }

  /**
   * Completes with {@code value} once all that is verified is durable. For the connection's thread.
   */
  public <T> CompletableFuture<T> saveStateBefore(CallContext callContext, T value) {
    return callContext.repeatUntilPresent(
        scheduler,
        0,
        () ->
            trustedState
                .save()
                .handle(
                    (ignored, failure) -> {
                      if (failure instanceof LockTimeoutException) {
                        callContext.recordFailure(Failures.createStateNotSaved(failure));
                        return Optional.empty();
                      }
                      if (failure != null) {
                        throw new CallFailedException(Failures.createStateNotSaved(failure));
                      }
                      return Optional.of(value);
                    }));
  }

  /** Ends every open call, closes the streams, and then runs {@code onClosed}. */
  public void close(Runnable onClosed) {
    List<CompletableFuture<?>> calls;
    synchronized (openCalls) {
      if (isClosed) {
        return;
      }
      isClosed = true;
      calls = List.copyOf(openCalls.values());
    }
    submitter.stopAccepting();
    execute(
        () -> {
          scheduler.stop();
          submittingCalls.close();
          submitter.close();
          calls.forEach(call -> call.completeExceptionally(new KestrelException(Failures.CLOSED)));
          router.close();
          trustedState.close();
          sentIdRecorder.close();
          onClosed.run();
        });
  }
}
