package io.kestrel.core.pool;

import io.kestrel.core.admission.AdmissionPolicy;
import io.kestrel.core.admission.BankThrottle;
import io.kestrel.core.admission.FairQuota;
import io.kestrel.core.admission.OrderingWindow;
import io.kestrel.core.admission.WriteAvailability;
import io.kestrel.core.chain.Chain;
import io.kestrel.core.chain.ChainListener;
import io.kestrel.core.chain.ChainStore;
import io.kestrel.core.chain.ViewHolder;
import io.kestrel.core.deadline.MajorityClock;
import io.kestrel.core.deduplication.RecentTransferIds;
import io.kestrel.core.pool.PendingRequest.Forwarding;
import io.kestrel.core.pool.PendingRequest.Origin;
import io.kestrel.core.runtime.Environment;
import io.kestrel.core.runtime.ReplicaSettings;
import io.kestrel.core.runtime.TimedStep;
import io.kestrel.core.stage.CutResult;
import io.kestrel.core.stage.Refusal;
import io.kestrel.core.stage.RefusalCode;
import io.kestrel.core.store.TransferIdIndex;
import io.kestrel.core.verification.RelayBudgets;
import io.kestrel.core.verification.RequestCheck;
import io.kestrel.core.verification.RequestChecker;
import io.kestrel.protocol.batch.BatchHeader;
import io.kestrel.protocol.batch.CertifiedBatch;
import io.kestrel.protocol.batch.MarkedRequest;
import io.kestrel.protocol.batch.Payload;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.runtime.Diagnostics;
import io.kestrel.protocol.runtime.Scheduler;
import io.kestrel.protocol.transfer.Request;
import io.kestrel.protocol.transfer.RequestHeader;
import io.kestrel.protocol.transfer.TransferKey;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The requests that wait for a batch, each with its verified signature and its duplicate marks.
 *
 * <p>An ID is a duplicate if the index held it when the request arrived, or if {@link
 * RecentTransferIds} holds it now. Together the two cover the whole own chain, whenever the
 * worker's look-up ran.
 */
public final class RequestPool implements ChainListener {
  private static final long MAX_AGE_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long PURGE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(300);
  private static final long RETURN_CHECK_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final int LARGE_BATCH_REQUEST_COUNT = 8;

  private final PublicKey identityKey;
  private final ChainStore chains;
  private final ViewHolder views;
  private final AdmissionPolicy admission;
  private final WriteAvailability availability;
  private final RequestRouter router;
  private final Scheduler scheduler;
  private final Diagnostics diagnostics;
  private final RequestChecker<PendingRequest> checker;
  private final DeferredChecks deferredChecks;
  private final RecentTransferIds recentIds;
  private final RelayBudgets relayBudgets;
  private final PendingRequestTable table = new PendingRequestTable();
  private final OverdueRequests overdueRequests;
  private final BankThrottle throttle;
  private final PoolCapacity capacity;
  private final AdmissionControl admissionControl;
  private final DeadlineGate deadlineGate;
  private final ReadBudget readBudget;
  private final MajorityClock majorityClock;
  private Runnable changeListener = () -> {};
  private long nextPurgeNanos = Long.MIN_VALUE;

  public RequestPool(
      PublicKey identityKey,
      RequestChecker<PendingRequest> checker,
      ChainStore chains,
      ViewHolder views,
      AdmissionPolicy admission,
      WriteAvailability availability,
      RequestRouter router,
      MajorityClock majorityClock,
      LongSupplier pacingDelayNanos,
      ReplicaSettings settings,
      Environment environment) {
    this.identityKey = identityKey;
    this.chains = chains;
    this.views = views;
    this.admission = admission;
    this.availability = availability;
    this.router = router;
    this.scheduler = environment.scheduler();
    this.diagnostics = environment.diagnostics();
    this.checker = checker;
    this.recentIds = new RecentTransferIds(environment.random().nextLong());
    this.deferredChecks = new DeferredChecks(checker, scheduler);
    this.relayBudgets = new RelayBudgets(scheduler);
    this.throttle =
        new BankThrottle(
            new OrderingWindow(
                settings.orderingTimeoutNanos() / 2,
                pacingDelayNanos,
                scheduler.getMonotonicNanos()),
            scheduler);
    this.overdueRequests = new OverdueRequests(table, router, throttle, this::isAwaitingBatch);
    this.capacity = new PoolCapacity(table, recentIds);
    this.admissionControl =
        new AdmissionControl(
            new AdmissionWindow<>(
                () ->
                    router.getBaseDelays(
                        availability.getExtraDelayNanos() - pacingDelayNanos.getAsLong())),
            table.clientQuota,
            this::addFromClient,
            environment);
    this.deadlineGate = new DeadlineGate(chains, views, majorityClock, router, scheduler);
    this.majorityClock = majorityClock;
    this.readBudget = new ReadBudget(views, availability::needsQueryingVoter, scheduler);
    checker.addListener(this::onChecked);
  }

  /** Returns the length of each of the pool's queues, by name. */
  public Map<String, Long> measureQueueDepths() {
    return Map.of(
        "admission_requests",
        (long) admissionControl.getQueueSize(),
        "pool_requests",
        (long) table.poolQuota.signatures.getTotalUsage(),
        "pool_transfers",
        (long) table.poolQuota.transfers.getTotalUsage(),
        "signature_checks",
        (long) checker.getQueueSize(),
        "unexecuted_transfers",
        recentIds.getUnexecutedCount());
  }

  /** Sets the task that runs whenever requests have been checked, or released by the throttle. */
  public void setChangeListener(Runnable listener) {
    changeListener = listener;
  }

  /** Takes a request from a client. */
  public void submit(Request request, SubmissionListener listener) {
    if (admissionControl.hasCapacity() || table.find(request) != null) {
      admissionControl.admitRequest(request, listener);
    } else if (!tryRefuse(request, listener)) {
      admissionControl.enqueueOrRefuse(request, listener);
    }
  }

  private boolean tryRefuse(Request request, SubmissionListener listener) {
    Refusal refusal = findRefusal(request);
    if (refusal != null) {
      listener.onRefused(refusal);
    }
    return refusal != null;
  }

  /** Returns the new entry, or null if the request is refused or was in the pool. */
  private @Nullable PendingRequest addFromClient(Request request, SubmissionListener listener) {
    if (tryRefuse(request, listener)) {
      return null;
    }
    PendingRequest pending = table.find(request);
    boolean isNew = pending == null;
    if (pending == null) {
      pending = Objects.requireNonNull(addRequest(request, identityKey, Origin.CLIENT));
      boolean deferred = router.isFollowing() && deferredChecks.tryDefer(pending);
      if (deferred) {
        router.forwardUnchecked(pending);
      }
      if (!deferred || router.isCheckingAhead()) {
        checker.startCheck(pending, /* fromLeader= */ false);
      }
    } else {
      pending.hasLateListener = true;
    }
    pending.relay = null;
    pending.advanceOrigin(Origin.CLIENT);
    pending.listeners.add(listener);
    if (pending.isComplete()) {
      onChecked(List.of(pending));
    }
    return isNew ? pending : null;
  }

  /** Takes requests from a replica of this cluster. */
  public void onMessage(PublicKey sender, byte[] message) {
    RequestBundle bundle = ByteReader.decode(message, RequestBundle::decode);
    if (sender.equals(router.findLeader())) {
      bundle.requests().forEach(deadlineGate::recordAnnouncement);
    }
    boolean prefetching = bundle.spread() && router.isFollowing();
    if (prefetching && !router.isCheckingAhead()) {
      return;
    }
    RelayBudgets.Relay relay = new RelayBudgets.Relay(sender, bundle.checked());
    if (relayBudgets.isExhausted(relay)) {
      diagnostics.countEvent("peer_bundle_over_budget");
      return;
    }
    FairQuota.PeerOwner peer = new FairQuota.PeerOwner(sender);
    PublicKey leader = router.findLeader();
    boolean fromLeader = sender.equals(leader);
    for (Request request : bundle.requests()) {
      if (request.getHeader().expiryMillis() < chains.getChainTimeMillis()) {
        // The look-up of a replayed old request would use the reads of its bank.
        continue;
      }
      PendingRequest pending = null;
      if (capacity.admitsFromPeer(peer, request)) {
        pending =
            findOrAddFromPeer(request, sender, prefetching ? Origin.PREFETCH : Origin.PEER, relay);
      } else {
        diagnostics.countEvent("peer_request_dropped");
      }
      if (pending != null && (fromLeader || (bundle.spread() && !prefetching))) {
        pending.setInformedLeader(leader);
      }
      if (pending != null) {
        deferredChecks.startCheck(pending, fromLeader);
      }
    }
  }

  /**
   * Returns the pool's entry for a request in a proposal, adding it beyond the pool's limits if
   * need be. Returns null while this replica does not know the bank's key as one of this cluster.
   */
  public @Nullable PendingRequest findOrAdd(Request request, PublicKey leader) {
    PendingRequest pending = findOrAddFromPeer(request, leader, Origin.PEER, null);
    if (pending != null) {
      pending.relay = null;
      deferredChecks.startCheck(pending, /* forLeader= */ true);
    }
    return pending;
  }

  private @Nullable PendingRequest findOrAddFromPeer(
      Request request, PublicKey peer, Origin origin, RelayBudgets.@Nullable Relay relay) {
    PendingRequest pending = table.find(request);
    if (pending != null) {
      pending.advanceOrigin(origin);
      return pending;
    }
    pending = addRequest(request, peer, origin);
    if (pending != null) {
      pending.relay = relay;
    }
    return pending;
  }

  private @Nullable PendingRequest addRequest(Request request, PublicKey sender, Origin origin) {
    PublicKey bankKey = admission.findSigningKey(request.getHeader());
    if (bankKey == null) {
      return null;
    }
    // The quotas count the request, so it must not retain the rest of a peer's message.
    PendingRequest pending =
        new PendingRequest(
            request.trimBuffer(),
            bankKey,
            sender,
            origin,
            scheduler.getMonotonicNanos(),
            views.getExecutedHeight(chains.getOwnClusterId()),
            views.getView().isIndexComplete(request.getHeader().bankId()));
    table.add(
        pending,
        origin == Origin.CLIENT
            ? FairQuota.BankOwner.create(request)
            : new FairQuota.PeerOwner(sender));
    return pending;
  }

  /** Returns whether a certified batch that has not executed here records {@code key}. */
  public boolean isCertifiedUnexecuted(TransferKey key) {
    return recentIds.contains(key) && !TransferIdIndex.hasPosition(recentIds.findPosition(key));
  }

  /** Returns whether a proposed request needs no check, because its bank has just moved. */
  public boolean isRecentlyVoid(Request request) {
    return admission.isRecentlyVoid(request);
  }

  /**
   * Returns whether {@code payload} leaves a key unmarked twice, which no correct leader does. The
   * work of {@link RecentTransferIds} is quadratic in the occurrences of a key.
   */
  public boolean repeatsNewKey(Payload payload) {
    return recentIds.repeatsNewKey(payload);
  }

  /** Returns whether the version of {@code request} is known to be valid after the chain's tip. */
  public boolean acceptsFormat(Request request) {
    return admission.acceptsFormat(request);
  }

  /** Returns whether a return's check waits for execution, an archive or a slow disk. */
  public boolean isReturnCheckOverdue(PendingRequest pending) {
    return pending.getState() == RequestCheck.State.CHECKING_RETURNS
        && scheduler.getMonotonicNanos() - pending.arrivalNanos > RETURN_CHECK_TIMEOUT_NANOS;
  }

  /** Returns a check that gives true once no late transfer of {@code payload} can succeed. */
  public BooleanSupplier createDeadlineCheck(Payload payload) {
    return deadlineGate.createProposalCheck(payload.requests(), table);
  }

  /** Returns whether {@code payload} is within the limits on returns, which 0.4.0 did not have. */
  public boolean admitsReturns(Payload payload) {
    return !views.getLedger().getRules().limitsReturns() || ReadBudget.admitsReturns(payload);
  }

  /** Records that this replica is about to vote for the batch at {@code height}. */
  public void recordProposal(long height) {
    majorityClock.recordProposal(height);
  }

  public BatchMarker createBatchMarker() {
    return new BatchMarker(recentIds, admission);
  }

  /**
   * Returns the oldest requests that fit {@code maxBytes}, for a batch at {@code timestampMillis}.
   * It skips a bank that is throttled, or that has filled three quarters of the batch.
   *
   * @param relayedOnly whether a large batch leaves out what the checkers may not have checked yet
   */
  public List<MarkedRequest> selectRequests(
      long timestampMillis, int maxBytes, boolean relayedOnly) {
    long nowNanos = scheduler.getMonotonicNanos();
    long lastArrivalNanos = relayedOnly ? nowNanos - router.getCheckDelayNanos() : Long.MAX_VALUE;
    List<MarkedRequest> selected = new ArrayList<>();
    BatchMarker marker = createBatchMarker();
    BankThrottle.Usage usage = new BankThrottle.Usage();
    ReadBudget.Selection reads = readBudget.startSelection();
    ToLongFunction<PendingRequest> deadlineRelease =
        deadlineGate.createReleaseCheck(/* following= */ false, timestampMillis);
    for (PendingRequest pending : table.getAll()) {
      if (usage.getTotalBytes() >= maxBytes
          || selected.size() == Payload.MAX_REQUEST_COUNT
          || (selected.size() >= LARGE_BATCH_REQUEST_COUNT
              && pending.arrivalNanos > lastArrivalNanos)) {
        router.finishRelay(/* allProposed= */ false);
        return selected;
      }
      int bankId = pending.getBankId();
      if (isProposable(pending)
          && usage.getBankBytes(bankId) < maxBytes * 3L / 4
          && throttle.admitsBank(bankId, usage)
          && reads.admitsRequest(pending)
          && deadlineRelease.applyAsLong(pending) != Long.MAX_VALUE
          && !isSignerUnauthorized(pending)
          && marker.acceptsFormat(pending.request)
          && pending.request.getHeader().expiryMillis() >= timestampMillis) {
        MarkedRequest marked =
            MarkedRequest.create(pending.request, marker.markKeys(pending, new BitSet(0)));
        if (marked.getEntryCount() > 0) {
          selected.add(marked);
          TimedStep.BATCH_WAIT.recordDuration(diagnostics, nowNanos - pending.arrivalNanos);
          usage.addRequest(pending.request);
          reads.addRequest(pending);
        }
      }
    }
    router.finishRelay(/* allProposed= */ true);
    return selected;
  }

  /**
   * Returns when the oldest request that a batch should hold arrived, or {@link Long#MAX_VALUE}. A
   * follower counts a request from the time at which its bank was last throttled, and allows for
   * the queue that its own admission window keeps at the leader.
   */
  public long getOldestArrivalNanos() {
    boolean following = router.isFollowing();
    ToLongFunction<PendingRequest> deadlineRelease =
        deadlineGate.createReleaseCheck(following, chains.getChainTimeMillis());
    long oldestNanos = Long.MAX_VALUE;
    for (PendingRequest pending : table.getAll()) {
      if (pending.arrivalNanos >= oldestNanos) {
        break;
      }
      if (!pending.isPrefetched()) {
        long dueNanos =
            Math.max(
                pending.arrivalNanos, throttle.getReleaseNanos(pending.getBankId(), following));

        if (dueNanos < oldestNanos
            && isAwaitingBatch(pending)
            && !isExpired(pending)
            && !(following && admission.mayLeaderOmit(pending.request.getHeader()))) {
          dueNanos = Math.max(dueNanos, readBudget.getReleaseNanos(pending, following));
          dueNanos = Math.max(dueNanos, deadlineRelease.applyAsLong(pending));
          oldestNanos = Math.min(oldestNanos, dueNanos);
        }
      }
    }
    return following && oldestNanos != Long.MAX_VALUE
        ? oldestNanos + admissionControl.getQueueingDelayNanos()
        : oldestNanos;
  }

  /**
   * Returns whether the leader has ignored the back-pressure windows since the last true result.
   * While execution lags, this replica counts bytes that the leader has rightly released.
   */
  public boolean takeWindowViolation(long executionLagNanos) {
    if (executionLagNanos >= Scheduler.TICK_NANOS) {
      throttle.clearExcess();
    }
    return throttle.takeViolation(router.getWaitToleranceNanos());
  }

  /** Hands the requests that clients gave to this replica to a new leader. */
  public void onLeaderChanged() {
    throttle.clearExcess();
    deadlineGate.onLeaderChanged();
    onChecked(deferredChecks.startAllChecks());
    List<PendingRequest> submitted = new ArrayList<>(table.getAll());
    submitted.removeIf(pending -> !pending.isSubmittedHere() || !isProposable(pending));
    router.forwardToLeader(submitted);
  }

  /** Drops obsolete requests, and spreads overdue ones. Called periodically. */
  public void onTick() {
    long nowNanos = scheduler.getMonotonicNanos();
    long toleranceNanos = router.getWaitToleranceNanos() + admissionControl.getQueueingDelayNanos();
    onChecked(deferredChecks.startOverdueChecks(toleranceNanos));
    if (nowNanos >= nextPurgeNanos) {
      nextPurgeNanos = nowNanos + PURGE_INTERVAL_NANOS;
      table.removeIf(pending -> isObsolete(pending, nowNanos));
    }
    overdueRequests.resendRequests(nowNanos, toleranceNanos);
    admissionControl.onTick(this::isWaitingElsewhere);
  }

  /** Returns whether {@code pending} has left the pool, or waits for anything but its turn. */
  private boolean isWaitingElsewhere(PendingRequest pending) {
    return !pending.isPooled()
        || pending.getState() == RequestCheck.State.CHECKING_RETURNS
        || pending.getState() == RequestCheck.State.RESOLVING
        || pending.isDeferredForDeadline()
        || (throttle.isRecentlyThrottled(pending.getBankId()) && !throttle.isChainWindowFull());
  }

  /** Records the time from this voter's lock on a batch to that batch's certificate. */
  public void recordCommitPhase(long durationNanos) {
    admissionControl.recordCommitPhase(durationNanos);
  }

  @Override
  public void onBatchAppended(Chain chain, CertifiedBatch batch, Payload payload) {
    if (chain.getClusterId() == chains.getOwnClusterId()) {
      majorityClock.recordOwnBatch(chain);
      readBudget.addCertified(payload);
      if (payload.nextConfiguration() != null) {
        // A removed voter's clients resend ordered requests, which only a check here answers.
        deferredChecks.suspendDeferral();
      }
      recentIds.addCertified(chain.getHeight(), admission.removeVoidRequests(payload));
      throttle.addCertified(chain.getHeight(), payload);
      admission.addCertified(chain.getHeight(), payload);
      for (MarkedRequest marked : payload.requests()) {
        deferredChecks.recordCertified(marked.request().getHeader());
        checker.recordHomeBank(marked.request().getHeader().bankId());
        PendingRequest certified = table.remove(marked.request());
        if (certified != null && certified.isSubmittedHere()) {
          TimedStep.CERTIFICATION.recordDuration(
              diagnostics, chain.getLastLink().getArrivalNanos() - certified.arrivalNanos);
          admissionControl.completeRequest(certified);
        }
        // The client needs the positions of the duplicates.
        if (certified != null
            && !(marked.duplicates().isEmpty() && marked.partialMarks().isEmpty())) {
          checker.startCertifiedLookup(certified, marked);
        }
      }
      admissionControl.finishCompletions();
    }
  }

  /** Called once the view is that of {@code result}. */
  public void onCutExecuted(CutResult.Executed result) {
    result.batches().forEach(this::recordExecuted);
    if (throttle.recordCut(result.cut())) {
      changeListener.run();
    }
  }

  private void recordExecuted(CutResult.ExecutedBatch batch) {
    BatchHeader header = batch.header();
    Payload payload = batch.payload();
    if (!payload.commands().isEmpty()) {
      admission.updateSuspensions();
      if (admission.detectMove()) {
        forEachUnexecutedBatch(admission::addCertified);
      }
    }
    boolean isOwn = header.clusterId() == chains.getOwnClusterId();
    throttle.recordExecuted(header.height(), batch.requestSizeBytes(), isOwn);
    if (isOwn) {
      recentIds.recordExecuted(header.height(), payload, batch.firstPosition());
      admission.removeExecuted(header.height());
      Iterator<PendingRequest> oldest = table.getAll().iterator();
      recentIds.forgetThrough(oldest.hasNext() ? oldest.next().lookupHeight : header.height());
    }
  }

  /** Earlier look-ups do not cover the batches that a snapshot skipped. */
  public void onRestored() {
    table.removeIf(_ -> true);
    recentIds.clear();
    admission.recordRestore();
    throttle.clearBatches();
    forEachUnexecutedBatch(
        (height, payload) -> {
          recentIds.addCertified(height, admission.removeVoidRequests(payload));
          throttle.addCertified(height, payload);
          admission.addCertified(height, payload);
        });
  }

  private void forEachUnexecutedBatch(BiConsumer<Long, Payload> visitor) {
    Chain chain = chains.findOwnChain();
    if (chain != null) {
      long firstHeight =
          Math.max(views.getExecutedHeight(chain.getClusterId()), chain.getBaseHeight()) + 1;
      for (long height = firstHeight; height <= chain.getHeight(); height++) {
        visitor.accept(height, chains.loadPayload(chain.getLink(height)));
      }
    }
  }

  private @Nullable Refusal findRefusal(Request request) {
    RequestHeader header = request.getHeader();
    Refusal refusal = availability.findRefusal();
    if (refusal == null) {
      refusal = admission.findRefusal(header, chains.getChainTimeMillis());
    }
    if (refusal == null) {
      refusal = admission.findFormatRefusal(request);
    }
    if (refusal == null && !availability.canCheckBank(header.bankId())) {
      refusal =
          Refusal.create(
              RefusalCode.NOT_READY,
              "this replica or its peers are still indexing the transfer IDs of bankId=%d; use"
                  + " another replica",
              header.bankId());
    }
    return refusal == null ? capacity.findRefusal(request) : refusal;
  }

  private void onChecked(List<PendingRequest> requests) {
    if (requests.isEmpty()) {
      return;
    }
    List<PendingRequest> offered = new ArrayList<>();
    boolean leading = identityKey.equals(router.findLeader());
    for (PendingRequest pending : requests) {
      if (!pending.isComplete()) {
        continue;
      }
      if (pending.isPooled() && isAwaitingBatch(pending) && !isExpired(pending)) {
        table.changeOwner(pending, FairQuota.BankOwner.create(pending.request));
        if (leading || pending.isSubmittedHere()) {
          offered.add(pending);
        }
      } else if (pending.isPooled()) {
        admissionControl.completeRequest(pending);
      }
      answerListeners(pending);
      chargeWastedCheck(pending);
    }
    admissionControl.finishCompletions();
    router.forwardToLeader(offered);
    changeListener.run();
  }

  private void chargeWastedCheck(PendingRequest pending) {
    boolean omitted = pending.getForwarding() == Forwarding.OMITTED;
    if (!pending.isPooled() || (pending.relay == null && !omitted)) {
      return;
    }
    boolean isWasted = !pending.isBlockedByHistoryGap() && !hasNewTransfer(pending);
    if (omitted) {
      deferredChecks.recordOmission(pending, isWasted);
    } else if (isWasted && pending.relay != null) {
      relayBudgets.chargeWastedCheck(pending.relay, pending);
      table.remove(pending.request);
    }
  }

  private void answerListeners(PendingRequest pending) {
    RequestHeader header = pending.request.getHeader();
    boolean valid = pending.getState() == RequestCheck.State.VALID;
    String returnMismatch = pending.findReturnMismatch();
    if (!valid && pending.isResultNeeded() && !pending.isBlockedByHistoryGap()) {
      diagnostics.recordRejection(
          returnMismatch == null ? "invalid_request_signature" : "invalid_return", "%s", header);
    }
    while (!pending.listeners.isEmpty()) {
      SubmissionListener listener = pending.listeners.removeLast();
      if (valid && needsTooManyReads(pending) && hasNewTransfer(pending)) {
        listener.onRefused(
            Refusal.create(
                RefusalCode.QUOTA_EXCEEDED,
                "the request has recordedKeyCount=%d with its UETR links, expected at most %d;"
                    + " split it",
                readBudget.countOldKeys(pending),
                ReadBudget.MAX_REQUEST_OLD_KEY_COUNT));
      } else if (valid) {
        listener.onAccepted(findExecutedKeys(pending));
      } else if (returnMismatch != null && pending.isBlockedByHistoryGap()) {
        listener.onRefused(
            Refusal.create(RefusalCode.NOT_READY, "%s; use another replica", returnMismatch));
      } else if (returnMismatch != null) {
        listener.onRefused(Refusal.create(RefusalCode.INVALID_RETURN, "%s", returnMismatch));
      } else {
        listener.onRefused(
            Refusal.create(
                RefusalCode.INVALID_SIGNATURE,
                "the signature is not by keyId=%d of bankId=%d for this networkId, or a group's"
                    + " co-signature is invalid",
                header.keyId(),
                header.bankId()));
      }
    }
  }

  /** Returns the executed keys of a checked request, with their positions. */
  private Map<TransferKey, Long> findExecutedKeys(PendingRequest pending) {
    Map<TransferKey, Long> positionsByKey = new LinkedHashMap<>();
    List<TransferKey> keys = pending.getKeys();
    for (int index = 0; index < Math.min(keys.size(), pending.submittedKeyCount); index++) {
      long position = pending.getPositions()[index];
      if (TransferIdIndex.isAbsent(position) && pending.hasLateListener) {
        position = recentIds.findPosition(keys.get(index));
      }
      if (TransferIdIndex.hasPosition(position)) {
        positionsByKey.put(keys.get(index), position);
      }
    }
    return positionsByKey;
  }

  private boolean isObsolete(PendingRequest pending, long nowNanos) {
    long maxAgeNanos =
        isProposable(pending) && !pending.isPrefetched() ? MAX_AGE_NANOS : PURGE_INTERVAL_NANOS;
    return pending.isComplete()
        && (nowNanos - pending.arrivalNanos > maxAgeNanos
            || isExpired(pending)
            || isSignerUnauthorized(pending)
            || (pending.getState() == RequestCheck.State.VALID && !hasNewTransfer(pending)));
  }

  private boolean isProposable(PendingRequest pending) {
    return pending.getState() == RequestCheck.State.VALID
        && pending.isLookupComplete()
        && !needsTooManyReads(pending);
  }

  private boolean needsTooManyReads(PendingRequest pending) {
    return readBudget.countOldKeys(pending) > ReadBudget.MAX_REQUEST_OLD_KEY_COUNT;
  }

  private boolean isAwaitingBatch(PendingRequest pending) {
    return isProposable(pending)
        && admission.acceptsFormat(pending.request)
        && hasNewTransfer(pending);
  }

  private boolean hasNewTransfer(PendingRequest pending) {
    if (pending.getState() != RequestCheck.State.VALID) {
      return false;
    }
    for (int index = 0; index < pending.submittedKeyCount; index++) {
      if (!pending.isRecorded(index, recentIds)) {
        return true;
      }
    }
    return false;
  }

  private boolean isSignerUnauthorized(PendingRequest pending) {
    return admission.findSigningKey(pending.request.getHeader()) == null;
  }

  private boolean isExpired(PendingRequest pending) {
    return pending.request.getHeader().expiryMillis() < chains.getChainTimeMillis();
  }
}
