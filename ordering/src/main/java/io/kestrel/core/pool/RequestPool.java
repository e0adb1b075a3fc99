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
import io.kestrel.core.verification.CheckCost;
import io.kestrel.core.verification.RequestCheck;
import io.kestrel.core.verification.RequestChecker;
import io.kestrel.protocol.batch.BatchHeader;
import io.kestrel.protocol.batch.CertifiedBatch;
import io.kestrel.protocol.batch.MarkedRequest;
import io.kestrel.protocol.batch.Payload;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.crypto.Hash;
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
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The requests that wait for a batch, each with the state of its checks. Every voter looks up the
 * IDs of every request, and {@link BundleExchange} divides the signatures among the voters.
 *
 * <p>An ID is a duplicate if the index held it when the request arrived, or if {@link
 * RecentTransferIds} holds it now. Together the two cover the whole own chain, whenever the
 * worker's look-up ran.
 */
public final class RequestPool implements ChainListener {
  private static final long MAX_AGE_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long PURGE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(300);
  private static final long RETURN_CHECK_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final ChainStore chains;
  private final ViewHolder views;
  private final AdmissionPolicy admission;
  private final WriteAvailability availability;
  private final BundleContext context;
  private final BundleExchange bundles;
  private final Scheduler scheduler;
  private final Diagnostics diagnostics;
  private final RequestChecker<PendingRequest> checker;

  private final RecentTransferIds recentIds;
  private final WastedCheckBudgets wastedChecks;
  private final PendingRequestTable table = new PendingRequestTable();

  private final BankThrottle throttle;
  private final PoolCapacity capacity;

  private final DeadlineGate deadlineGate;
  private final ReadBudget readBudget;
  private final MajorityClock majorityClock;
  private final Set<Bundle> selectedBundles = new LinkedHashSet<>();
  private Runnable changeListener = () -> {};
  private long nextPurgeNanos = Long.MIN_VALUE;

  public RequestPool(
      RequestChecker<PendingRequest> checker,
      ChainStore chains,
      ViewHolder views,
      AdmissionPolicy admission,
      WriteAvailability availability,
      BundleContext context,
      MajorityClock majorityClock,
      LongSupplier pacingDelayNanos,
      ReplicaSettings settings) {
    Environment environment = context.environment();
    this.chains = chains;
    this.views = views;
    this.admission = admission;
    this.availability = availability;
    this.context = context;
    this.scheduler = environment.scheduler();
    this.diagnostics = environment.diagnostics();
    this.checker = checker;
    this.recentIds = new RecentTransferIds(environment.random().nextLong());
    this.wastedChecks = new WastedCheckBudgets(scheduler);
    this.throttle =
        new BankThrottle(
            new OrderingWindow(
                settings.orderingTimeoutNanos() / 2,
                pacingDelayNanos,
                scheduler.getMonotonicNanos()),
            scheduler);
    this.capacity = new PoolCapacity(table, recentIds);
    this.bundles = new BundleExchange(context, chains, checker, new BundleHost());
    this.deadlineGate = new DeadlineGate(chains, views, majorityClock, context, bundles.sender);
    this.majorityClock = majorityClock;
    this.readBudget = new ReadBudget(views, availability::needsQueryingVoter, scheduler);
    checker.addListener(this::onChecked);
  }

  /** Returns the length of each of the pool's queues, by name. */
  public Map<String, Long> measureQueueDepths() {
    return Map.of(
        "bundle_bytes",
        (long) bundles.store.getMemoryBytes(),
        "pool_requests",
        (long) table.getAll().size(),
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
    Refusal refusal = findRefusal(request);
    if (refusal != null) {
      listener.onRefused(refusal);
      return;
    }
    PendingRequest pending = table.find(request);
    if (pending == null) {
      pending = Objects.requireNonNull(addRequest(request.trimBuffer(), null));
    } else {
      pending.hasLateListener = true;
    }
    pending.payer = null;
    pending.advanceOrigin(Origin.CLIENT);
    table.changeOwner(pending, FairQuota.BankOwner.create(request));
    pending.listeners.add(listener);
    checker.verifySignatures(pending, context.getIdentityKey());
    if (pending.isComplete()) {
      onChecked(List.of(pending));
    }
  }

  /** Takes a message of {@link Topic#REQUESTS} from a replica of this cluster. */
  public void onBundle(PublicKey sender, byte[] message) {
    RequestBundle bundle = ByteReader.decode(message, RequestBundle::decode);
    if (sender.equals(context.findLeader())) {
      bundle.requests().forEach(deadlineGate::recordAnnouncement);
    }
    FairQuota.PeerOwner peer = new FairQuota.PeerOwner(sender);
    boolean isOverBudget = wastedChecks.isExhausted(peer);
    if (bundle.spread()) {
      bundles.onBundle(sender, bundle, RequestBundle.computeDigest(message), isOverBudget);
    } else if (isOverBudget) {
      diagnostics.countEvent("peer_bundle_over_budget");
    } else {
      bundle.requests().forEach(request -> addForwarded(request, peer, /* payer= */ peer));
    }
  }

  /** Takes a message of {@link Topic#BUNDLE_ATTESTATIONS} from a replica of this cluster. */
  public void onAttestation(PublicKey sender, byte[] message) {
    bundles.onAttestation(sender, message);
  }

  /** Takes a message of {@link Topic#BUNDLE_PROOFS} from a replica of this cluster. */
  public void onProof(PublicKey sender, byte[] message) {
    bundles.proofs.onMessage(sender, message);
  }

  private void addForwarded(
      Request request, FairQuota.PeerOwner peer, FairQuota.@Nullable PeerOwner payer) {
    if (!capacity.admitsFromPeer(peer, request)) {
      diagnostics.countEvent("peer_request_dropped");
      return;
    }
    // The quotas count the request, so it must not retain the rest of the peer's message.
    PendingRequest pending = findOrAddFromPeer(request.trimBuffer(), payer);
    if (pending == null) {
      return;
    }
    pending.advanceOrigin(Origin.FORWARDED);
    if (pending.owner == null) {
      table.changeOwner(pending, peer);
    }
    checker.verifySignatures(pending, peer.identityKey());
    if (pending.isComplete()) {
      onChecked(List.of(pending));
    }
  }

  private @Nullable PendingRequest findOrAddFromPeer(
      Request request, FairQuota.@Nullable PeerOwner payer) {
    PendingRequest pending = table.find(request);
    // The look-up of a replayed old request would use the reads of its bank.
    return pending != null
            || request.getHeader().expiryMillis() < chains.getChainTimeMillis()
            || CheckCost.countReturns(request) > CheckCost.MAX_RETURN_COUNT
        ? pending
        : addRequest(request, payer);
  }

  /**
   * Returns the pool's entry for a request in a proposal, adding it beyond the pool's limits if
   * need be. Returns null while this replica does not know the bank's key as one of this cluster.
   */
  public @Nullable PendingRequest findOrAdd(Request request) {
    PendingRequest pending = table.find(request);
    if (pending == null) {
      pending = addRequest(request.trimBuffer(), null);
    }
    if (pending != null) {
      pending.payer = null;
    }
    return pending;
  }

  /** Starts what a vote still needs: the look-up, and the signatures unless they are known. */
  public void startProposedCheck(PendingRequest pending) {
    if (pending.isSigned()) {
      checker.lookUpIds(pending);
    } else {
      checker.verifySignatures(pending, /* receiver= */ null);
    }
  }

  /** See {@link ProofExchange#createProposalCheck}. */
  public BooleanSupplier createProofCheck(PublicKey leader, Hash headerHash) {
    return bundles.proofs.createProposalCheck(leader, headerHash);
  }

  /** Sends the voters the attestations of the last {@link #selectRequests}, ahead of its batch. */
  public void sendProposalProof(Hash headerHash) {
    bundles.proofs.sendProposalProof(headerHash, selectedBundles);
    selectedBundles.clear();
  }

  private @Nullable PendingRequest addRequest(
      Request request, FairQuota.@Nullable PeerOwner payer) {
    PublicKey bankKey = admission.findSigningKey(request.getHeader());
    if (bankKey == null) {
      return null;
    }
    PendingRequest pending =
        new PendingRequest(
            request,
            bankKey,
            scheduler.getMonotonicNanos(),
            views.getExecutedHeight(chains.getOwnClusterId()),
            views.getView().isIndexComplete(request.getHeader().bankId()));
    pending.payer = payer;
    table.add(pending);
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
    bundles.progress.recordProposal();
  }

  public BatchMarker createBatchMarker() {
    return new BatchMarker(recentIds, admission);
  }

  /**
   * Returns the oldest requests that fit {@code maxBytes}, for a batch at {@code timestampMillis}.
   * It skips a bank that is throttled, or that has filled three quarters of the batch.
   */
  public List<MarkedRequest> selectRequests(long timestampMillis, int maxBytes) {
    long nowNanos = scheduler.getMonotonicNanos();
    bundles.store.verifyProofs();
    selectedBundles.clear();
    List<MarkedRequest> selected = new ArrayList<>();
    BatchMarker marker = createBatchMarker();
    BankThrottle.Usage usage = new BankThrottle.Usage();
    ReadBudget.Selection reads = readBudget.startSelection();
    ToLongFunction<PendingRequest> deadlineRelease =
        deadlineGate.createReleaseCheck(/* following= */ false, timestampMillis);
    for (PendingRequest pending : table.getAll()) {
      if (usage.getTotalBytes() >= maxBytes || selected.size() == Payload.MAX_REQUEST_COUNT) {
        break;
      }
      int bankId = pending.getBankId();
      if (isProposable(pending)
          && isReadyForVoters(pending)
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
          if (pending.attestedBundle != null) {
            selectedBundles.add(pending.attestedBundle);
          } else {
            pending.forwarding = Forwarding.PROPOSED;
          }
        }
      }
    }
    bundles.sender.removeProposedRequests();
    return selected;
  }

  public boolean hasRequests() {
    return !table.getAll().isEmpty();
  }

  private boolean isReadyForVoters(PendingRequest pending) {
    return pending.isAttested() || bundles.sender.isProposableUnattested(pending);
  }

  /**
   * Returns since when a batch should hold the oldest request, or {@link Long#MAX_VALUE}. A
   * follower counts only a request whose proof it has sent to the leader, and no time in which a
   * correct leader may have throttled its bank.
   */
  public long getOldestArrivalNanos() {
    boolean following = context.isFollowing();
    ToLongFunction<PendingRequest> deadlineRelease =
        deadlineGate.createReleaseCheck(following, chains.getChainTimeMillis());
    long oldestNanos = Long.MAX_VALUE;
    for (PendingRequest pending : following ? bundles.proofs.listDueRequests() : table.getAll()) {
      if (!following && pending.arrivalNanos >= oldestNanos) {
        break;
      }
      if (!following && !isReadyForVoters(pending)) {
        continue;
      }
      long dueNanos =
          Math.max(
              following ? pending.dueNanos : pending.arrivalNanos,
              throttle.getReleaseNanos(pending.getBankId(), following));
      if (dueNanos < oldestNanos
          && isAwaitingBatch(pending)
          && !isExpired(pending)
          && !(following && admission.mayLeaderOmit(pending.request.getHeader()))) {
        dueNanos = Math.max(dueNanos, readBudget.getReleaseNanos(pending, following));
        dueNanos = Math.max(dueNanos, deadlineRelease.applyAsLong(pending));
        oldestNanos = Math.min(oldestNanos, dueNanos);
      }
    }
    return oldestNanos;
  }

  /**
   * Returns whether the leader has ignored the back-pressure windows since the last true result.
   * While execution lags, this replica counts bytes that the leader has rightly released.
   */
  public boolean takeWindowViolation(long executionLagNanos) {
    if (executionLagNanos >= Scheduler.TICK_NANOS) {
      throttle.clearExcess();
    }
    return throttle.takeViolation(context.getWaitToleranceNanos());
  }

  /** Hands the requests that clients gave to this replica to a new leader. */
  public void onLeaderChanged() {
    throttle.clearExcess();
    deadlineGate.onLeaderChanged();
    bundles.onLeaderChanged();
    // A follower may have learned of this replica's view first.
    List<PendingRequest> forwarded = new ArrayList<>(table.getAll());
    forwarded.removeIf(pending -> pending.getOrigin() != Origin.FORWARDED);
    onChecked(forwarded);
  }

  /** Drops obsolete requests, and spreads overdue ones. Called periodically. */
  public void onTick() {
    long nowNanos = scheduler.getMonotonicNanos();
    if (nowNanos >= nextPurgeNanos) {
      nextPurgeNanos = nowNanos + PURGE_INTERVAL_NANOS;
      table.removeIf(pending -> isObsolete(pending, nowNanos));
    }

    bundles.onTick();
  }

  @Override
  public void onBatchAppended(Chain chain, CertifiedBatch batch, Payload payload) {
    if (chain.getClusterId() == chains.getOwnClusterId()) {
      majorityClock.recordOwnBatch(chain);
      readBudget.addCertified(payload);
      recentIds.addCertified(chain.getHeight(), admission.removeVoidRequests(payload));
      throttle.addCertified(chain.getHeight(), payload);
      admission.addCertified(chain.getHeight(), payload);
      removeCertified(payload, chain.getLastLink().getArrivalNanos());
      bundles.onChainAdvanced();
    }
  }

  private void removeCertified(Payload payload, long certifiedNanos) {

    for (MarkedRequest marked : payload.requests()) {
      checker.recordHomeBank(marked.request().getHeader().bankId());
      PendingRequest certified = table.remove(marked.request());
      if (certified == null) {
        continue;
      }
      certified.isCertified = true;
      if (certified.getOrigin() == Origin.CLIENT) {
        TimedStep.CERTIFICATION.recordDuration(
            diagnostics, certifiedNanos - certified.arrivalNanos);
      }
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
    bundles.onChainAdvanced();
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
    if (refusal == null && wastedChecks.isExhausted(FairQuota.BankOwner.create(request))) {
      refusal =
          Refusal.create(
              RefusalCode.QUOTA_EXCEEDED,
              "bankId=%d has sent too many requests with invalid signatures; retry later",
              header.bankId());
    }
    return refusal == null ? capacity.findRefusal(request) : refusal;
  }

  private void onChecked(List<PendingRequest> requests) {
    for (PendingRequest pending : requests) {
      if (pending.isComplete() && pending.getOrigin() != Origin.HELD) {
        offerRequest(pending);
        answerListeners(pending);
      }
      chargeWastedCheck(pending);
    }
    changeListener.run();
  }

  /** A peer would charge this replica for a request that is invalid or recorded. */
  private void offerRequest(PendingRequest pending) {
    if (pending.isPooled()
        && pending.getVerdict() == RequestCheck.Verdict.VALID
        && isAwaitingBatch(pending)
        && !isExpired(pending)) {
      table.changeOwner(pending, FairQuota.BankOwner.create(pending.request));
      if (pending.getOrigin() == Origin.CLIENT || !context.isFollowing()) {
        bundles.sender.addRequest(pending);
      }
    }
  }

  private void chargeWastedCheck(PendingRequest pending) {
    FairQuota.PeerOwner payer = pending.payer;
    if (payer == null || !pending.isPooled()) {
      return;
    }
    boolean isWasted =
        (pending.getState() == RequestCheck.State.CHECKED
                && pending.getVerdict() != RequestCheck.Verdict.FORGED)
            ? !hasNewTransfer(pending)
            : pending.isComplete() && !pending.isBlockedByHistoryGap();
    if (isWasted) {
      wastedChecks.chargeWastedCheck(payer, pending);
      table.remove(pending.request);
    }
  }

  private void answerListeners(PendingRequest pending) {
    RequestHeader header = pending.request.getHeader();
    boolean valid = pending.isValid();
    String returnMismatch = pending.findReturnMismatch();
    if (!valid && pending.isResultNeeded() && !pending.isBlockedByHistoryGap()) {
      diagnostics.recordRejection(
          returnMismatch == null ? "invalid_request_signature" : "invalid_return", "%s", header);
    }
    if (pending.getVerdict() == RequestCheck.Verdict.FORGED && !pending.listeners.isEmpty()) {
      wastedChecks.chargeWastedCheck(FairQuota.BankOwner.create(pending.request), pending);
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
        pending.isComplete() && !isProposable(pending) ? PURGE_INTERVAL_NANOS : MAX_AGE_NANOS;
    return !pending.isInProgress()
        && (nowNanos - pending.arrivalNanos > maxAgeNanos
            || isExpired(pending)
            || isSignerUnauthorized(pending)
            || (pending.getState() == RequestCheck.State.CHECKED && !hasNewTransfer(pending)));
  }

  private boolean isProposable(PendingRequest pending) {
    return pending.isValid() && pending.isLookupComplete() && !needsTooManyReads(pending);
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

  private final class BundleHost implements BundleExchange.Host {
    @Override
    public @Nullable PendingRequest findOrAddHeld(
        Request request, FairQuota.@Nullable PeerOwner payer) {
      return findOrAddFromPeer(request, payer);
    }

    @Override
    public void addProvenRequest(Request request, FairQuota.PeerOwner peer) {
      addForwarded(request, peer, /* payer= */ null);
    }

    @Override
    public boolean isLeaderDelaying(PendingRequest pending) {
      return isAwaitingBatch(pending)
          && !pending.isDeferredForDeadline()
          && !throttle.isRecentlyThrottled(pending.getBankId());
    }

    @Override
    public void onChanged() {
      changeListener.run();
    }
  }
}
