package io.kestrel.client.internal.read;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.EntryReceipt;
import io.kestrel.client.Freshness;
import io.kestrel.client.Verified;
import io.kestrel.client.internal.session.CallContext;
import io.kestrel.client.internal.session.CallFailedException;
import io.kestrel.client.internal.session.ClusterSession;
import io.kestrel.client.internal.session.FailoverCall;
import io.kestrel.client.internal.session.Principal;
import io.kestrel.client.internal.session.RetryBudget;
import io.kestrel.client.internal.session.Router;
import io.kestrel.client.internal.session.SessionEnvironment;
import io.kestrel.client.internal.session.VoterPoll;
import io.kestrel.client.state.TrustedState;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.api.ClientFrame;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.Failure;
import io.kestrel.protocol.api.GetCheckpoint;
import io.kestrel.protocol.api.GetEntries;
import io.kestrel.protocol.api.GetLinkedEntries;
import io.kestrel.protocol.api.ProvenEntries;
import io.kestrel.protocol.api.ScanFeed;
import io.kestrel.protocol.api.ServerFrame;
import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.merkle.TreeHead;
import io.kestrel.protocol.receipt.BalanceStatement;
import io.kestrel.protocol.receipt.Certified;
import io.kestrel.protocol.receipt.Checkpoint;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The verified reads, built from failover calls and polls. Runs on the connection's thread. */
public final class LedgerReads {
  /** So many consecutive reads go to one voter, where they share system calls and a worker. */
  private static final int SPREAD_RUN_LENGTH = 16;

  private final Scheduler scheduler;
  private final Router router;
  private final TrustedState trustedState;
  private final FreshnessCheck freshnessCheck;
  private final BankHomeCheck homeCheck;
  private final RetryBudget retryBudget;
  private final BalanceReads balances;
  private final ReadWindow window;
  private int spreadReadCount;
  private int rangeSpreadOffset;

  public LedgerReads(
      FreshnessCheck freshnessCheck,
      SessionEnvironment environment,
      Router router,
      TrustedState trustedState) {
    this.scheduler = environment.scheduler();
    this.router = router;
    this.retryBudget = environment.retryBudget();
    this.window = new ReadWindow(scheduler);
    this.balances = new BalanceReads(scheduler, router, retryBudget);
    this.trustedState = trustedState;
    this.freshnessCheck = freshnessCheck;
    this.homeCheck = new BankHomeCheck(scheduler, router, trustedState, freshnessCheck);
  }

  /**
   * Runs {@code read} on a ledger that reaches the checkpoint of a freshness check, and labels the
   * answer. The other methods here give a certified prefix of any age.
   */
  public <T> CompletableFuture<Verified<T>> readLatest(
      CallContext callContext, Function<Checkpoint, CompletableFuture<Verified<T>>> read) {
    return readHead(callContext)
        .thenCompose(
            head -> {
              long headNanos = scheduler.getMonotonicNanos();
              return window.runRead(
                  callContext,
                  () ->
                      freshnessCheck
                          .findRecentHead(head, headNanos)
                          .map(CompletableFuture::completedFuture)
                          .orElseGet(() -> readHead(callContext))
                          .thenCompose(recent -> readAtHead(recent, read)));
            });
  }

  /**
   * Reads a head that only the home of {@code bankId} confirms, whatever the connection's region.
   */
  public CompletableFuture<Verified<Checkpoint>> readHomeHead(CallContext callContext, int bankId) {
    return homeCheck.readHomeHead(callContext, bankId);
  }

  private CompletableFuture<Verified<Checkpoint>> readHead(CallContext callContext) {
    return homeCheck.readHead(callContext, check -> check.readHead(callContext));
  }

  private static <T> CompletableFuture<Verified<T>> readAtHead(
      Verified<Checkpoint> head, Function<Checkpoint, CompletableFuture<Verified<T>>> read) {
    return read.apply(head.value())
        .handle(
            (answer, failure) -> {
              if (failure != null) {
                throw explainFailure(failure, head.freshness());
              }
              return new Verified<>(answer.value(), answer.checkpoint(), head.freshness());
            });
  }

  /** Does the same for the application, within the retry budget and the principal's quota. */
  public <T> CompletableFuture<Verified<T>> readWithinLimits(
      CallContext callContext, Function<Checkpoint, CompletableFuture<Verified<T>>> read) {
    return applyLimits(callContext, () -> readLatest(callContext, read));
  }

  /** Reads one entry for the application, from a certified prefix of any age. */
  public CompletableFuture<Verified<List<EntryReceipt>>> readEntryWithinLimits(
      CallContext callContext, long position) {
    return applyLimits(
        callContext, () -> window.runRead(callContext, () -> readRange(callContext, position, 1)));
  }

  /** Runs {@code read} for the application, on one voter's checkpoint of any age. */
  public <T> CompletableFuture<Verified<T>> readInRegion(
      CallContext callContext, Function<Checkpoint, CompletableFuture<Verified<T>>> read) {
    ClientFrame.Builder call =
        ClientFrame.newBuilder().setGetCheckpoint(GetCheckpoint.getDefaultInstance());
    return applyLimits(
        callContext,
        () ->
            window.runRead(
                callContext,
                () ->
                    readEntries(callContext, call, entries -> entries)
                        .thenCompose(answer -> read.apply(answer.checkpoint()))));
  }

  /**
   * Runs a {@link QuorumHeadPoll} in the home of {@code bankId}. Completes with nothing unless that
   * cluster serves the connection's reads and takes writes.
   */
  public CompletableFuture<Optional<Checkpoint>> pollHomeHead(CallContext callContext, int bankId) {
    ClusterSession home = router.findSettledBankSession(bankId);
    return home == null || !home.equals(router.findReadSession()) || !home.isWritable()
        ? CompletableFuture.completedFuture(Optional.empty())
        : new QuorumHeadPoll(home, new ReadBasis(trustedState)).start(scheduler, callContext);
  }

  private <T> CompletableFuture<Verified<T>> applyLimits(
      CallContext callContext, Supplier<CompletableFuture<Verified<T>>> read) {
    Principal principal = requireNonNull(callContext.getPrincipal());
    Failure quotaFailure = principal.findQuotaFailure(scheduler.getMonotonicNanos());
    if (quotaFailure != null) {
      return CompletableFuture.failedFuture(new CallFailedException(quotaFailure));
    }
    if (window.isBacklogged(principal)) {
      return CompletableFuture.failedFuture(
          new CallFailedException(
              ErrorCode.OVERLOADED,
              "earlier reads of this principal have queued in the connection for over "
                  + ReadWindow.MAX_QUEUE_DELAY_MILLIS
                  + " ms; read less often, or use more connections"));
    }
    callContext.limitRetries(retryBudget);
    return read.get()
        .whenComplete(
            (answer, failure) -> {
              if (failure != null
                  && failure.getCause() instanceof CallFailedException failed
                  && failed.getFailure().getCode() == ErrorCode.QUOTA_EXCEEDED) {
                principal.startThrottling(failed.getFailure(), scheduler.getMonotonicNanos());
              }
            });
  }

  public void onTick() {
    freshnessCheck.onTick();
  }

  /**
   * A stale ledger does not show that an account or a position does not exist, or that a day is
   * open.
   */
  private static CompletionException explainFailure(Throwable failure, Freshness freshness) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    if (freshness.isStale()
        && cause instanceof CallFailedException failed
        && (failed.getFailure().getCode() == ErrorCode.NOT_FOUND
            || failed.getFailure().getCode() == ErrorCode.DAY_NOT_CLOSED)) {
      cause =
          new CallFailedException(
              ErrorCode.BEHIND,
              "%s, in a ledger that may be stale (ageMillis=%d); read again when the home region has a quorum"
                  .formatted(failed.getFailure().getMessage(), freshness.age().toMillis()));
    }
    return new CompletionException(cause);
  }

  /**
   * Reads at least one and at most {@code maxCount} entries from {@code firstPosition}. After a
   * short page the next voter is asked, so that none can slow a long read alone.
   */
  public CompletableFuture<Verified<List<EntryReceipt>>> readRange(
      CallContext callContext, long firstPosition, int maxCount) {
    GetEntries.Builder call =
        GetEntries.newBuilder().setFirstPosition(firstPosition).setCount(maxCount);
    Principal principal = callContext.getPrincipal();
    if (principal != null) {
      principal.findBankId().ifPresent(call::setBankId);
    }
    int spreadOffset = rangeSpreadOffset;
    callContext.setSpreadOffset(spreadOffset);
    return readEntries(
        callContext,
        ClientFrame.newBuilder().setGetEntries(call),
        entries -> {
          boolean isValid = !entries.isEmpty() && entries.size() <= maxCount;
          for (int index = 0; isValid && index < entries.size(); index++) {
            isValid = entries.get(index).getPosition() == firstPosition + index;
          }
          if (!isValid) {
            throw new VerificationException(
                "range has entryCount=%d, expected 1 to %d consecutive entries from position=%d"
                    .formatted(entries.size(), maxCount, firstPosition));
          }
          if (entries.size() < maxCount && spreadOffset == rangeSpreadOffset) {
            rangeSpreadOffset++;
          }
          return entries;
        });
  }

  /** Asks one voter for a list's newest entry from {@code minPosition} on. It may conceal one. */
  public CompletableFuture<List<EntryReceipt>> probeNewestEntry(
      CallContext callContext, EntryList list, long minPosition) {
    ReadBasis basis = new ReadBasis(trustedState);
    ClientFrame.Builder call =
        ClientFrame.newBuilder()
            .setGetLinkedEntries(
                list.createCall()
                    .setMinPosition(minPosition)
                    .setMaxCount(1)
                    .setAcknowledgeIfEmpty(true));
    return FailoverCall.start(
        scheduler,
        callContext,
        router::findReadSession,
        FailoverCall.READ_TIMEOUT_NANOS,
        new FailoverCall.Exchange<List<EntryReceipt>>() {
          @Override
          public ClientFrame.Builder createFrame(ClusterSession session) {
            return basis.addLimits(call, session);
          }

          @Override
          public List<EntryReceipt> verifyReply(ClusterSession session, ServerFrame reply) {
            if (reply.hasAcknowledgement()) {
              return List.of();
            }
            List<EntryReceipt> entries = basis.verifyEntries(session, reply.getEntries()).value();
            return LinkedPage.verify(list, LinkedPage.NEWEST, entries).entries();
          }
        });
  }

  /** Reads part of a list backward; {@code maxCount} 0 stands for the replica's page limit. */
  public CompletableFuture<Verified<LinkedPage>> readLinkedPage(
      CallContext callContext,
      EntryList list,
      long newestPosition,
      long minPosition,
      int maxCount) {
    GetLinkedEntries.Builder call =
        list.createCall()
            .setNewestPosition(newestPosition)
            .setMinPosition(minPosition)
            .setMaxCount(maxCount);
    return readEntries(
        callContext,
        ClientFrame.newBuilder().setGetLinkedEntries(call),
        entries -> LinkedPage.verify(list, newestPosition, entries));
  }

  /** Does the same from {@code newestPosition}, which is below the size of {@code head}. */
  CompletableFuture<Verified<LinkedPage>> readLinkedPage(
      CallContext callContext,
      Checkpoint head,
      EntryList.Account list,
      long newestPosition,
      int maxCount) {
    GetLinkedEntries.Builder call =
        list.createCall()
            .setNewestPosition(newestPosition)
            .setMaxCount(maxCount)
            .setMergeRanges(true);
    return readUnderHead(
        callContext,
        head,
        ClientFrame.newBuilder().setGetLinkedEntries(call),
        entries -> {
          List<EntryReceipt> newestFirst =
              list.selectMembers(entries)
                  .sorted(Comparator.comparingLong(EntryReceipt::getPosition).reversed())
                  .toList();
          return LinkedPage.verify(list, newestPosition, newestFirst);
        });
  }

  /** Makes a call for entries below the size of {@code head}; {@code check} may reject them. */
  public <T> CompletableFuture<Verified<T>> readUnderHead(
      CallContext callContext,
      Checkpoint head,
      ClientFrame.Builder call,
      Function<List<EntryReceipt>, T> check) {
    return readProvenEntries(
        callContext, router::findReadSession, head, call, ServerFrame::getEntries, check);
  }

  /**
   * Reads a feed's entries among {@code positionCount} positions, oldest first. They are linked to
   * each other, but a replica can omit some before the first or after the last.
   */
  public CompletableFuture<Verified<List<EntryReceipt>>> scanFeed(
      CallContext callContext, EntryList.Bank list, long firstPosition, int positionCount) {
    ScanFeed.Builder call =
        ScanFeed.newBuilder()
            .setBankId(list.bankId())
            .setFirstPosition(firstPosition)
            .setCount(positionCount);
    return readEntries(
        callContext,
        ClientFrame.newBuilder().setScanFeed(call),
        entries -> {
          LinkedPage.verifyOldestFirst(list, entries);
          return entries;
        });
  }

  /**
   * Reads the newest entries of a list, down to {@code minPosition}. One replica can understate
   * where the list ends, so this takes the latest page of f + 1 voters.
   */
  public CompletableFuture<Verified<List<EntryReceipt>>> readNewestEntries(
      CallContext callContext, Checkpoint head, EntryList list, long minPosition, int maxCount) {
    ClientFrame.Builder call =
        ClientFrame.newBuilder()
            .setGetLinkedEntries(
                list.createCall().setMinPosition(minPosition).setMaxCount(maxCount));
    return callContext.retryUntilPresent(
        scheduler, () -> pollNewestEntries(callContext, head, list, call));
  }

  private CompletableFuture<Optional<Verified<List<EntryReceipt>>>> pollNewestEntries(
      CallContext callContext, Checkpoint head, EntryList list, ClientFrame.Builder call) {
    ClusterSession session = router.findReadSession();
    if (session == null) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    ReadBasis basis = new ReadBasis(trustedState);
    int voterCount = session.getConfiguration().getWeakQuorumSize();
    List<Verified<List<EntryReceipt>>> pages = new ArrayList<>();
    VoterPoll.Counter counter =
        (link, reply) -> {
          Verified<List<EntryReceipt>> page = basis.verifyEntries(session, reply.getEntries());
          LinkedPage.verify(list, LinkedPage.NEWEST, page.value());
          // Only the head is known to have no later entry of the list.
          pages.add(
              getNewestPosition(page) < head.size() ? new Verified<>(page.value(), head) : page);
          return pages.size() == voterCount;
        };
    return VoterPoll.start(
            scheduler, callContext, session, basis.addLimits(call, session), voterCount, counter)
        .thenApply(isDecided -> isDecided ? selectNewestPage(pages) : Optional.empty());
  }

  /** The page's voter chose its length, so a caller that needs more must follow the links. */
  private static Optional<Verified<List<EntryReceipt>>> selectNewestPage(
      List<Verified<List<EntryReceipt>>> pages) {
    return pages.stream()
        .max(
            Comparator.comparingLong(LedgerReads::getNewestPosition)
                .thenComparingInt(page -> page.value().size()));
  }

  private static long getNewestPosition(Verified<List<EntryReceipt>> page) {
    return page.value().isEmpty() ? Entry.NO_POSITION : page.value().get(0).getPosition();
  }

  /** Reads the balance at {@code head} from f + 1 voters; if that fails, at a newer checkpoint. */
  public CompletableFuture<Verified<BalanceStatement>> readBalance(
      CallContext callContext, Checkpoint head, long accountId) {
    Deque<Checkpoint> unusedHead = new ArrayDeque<>(List.of(head));
    Function<Checkpoint, CompletableFuture<Optional<Verified<BalanceStatement>>>> poll =
        checkpoint ->
            balances
                .pollBalance(callContext, accountId, checkpoint.size())
                .thenApply(balance -> balance.map(value -> new Verified<>(value, checkpoint)));
    return callContext.retryUntilPresent(
        scheduler,
        () ->
            unusedHead.isEmpty()
                ? freshnessCheck.readHead(callContext).thenApply(Verified::value).thenCompose(poll)
                : poll.apply(unusedHead.remove()));
  }

  /** Reads the balance after {@code ledgerSize} entries, which a verified checkpoint covers. */
  public CompletableFuture<BalanceStatement> readPastBalance(
      CallContext callContext, long accountId, long ledgerSize) {
    return callContext.retryUntilPresent(
        scheduler, () -> balances.pollPastBalance(callContext, accountId, ledgerSize));
  }

  private <T> CompletableFuture<Verified<T>> readEntries(
      CallContext callContext, ClientFrame.Builder call, Function<List<EntryReceipt>, T> check) {
    return readProvenEntries(
        callContext, router::findReadSession, null, call, ServerFrame::getEntries, check);
  }

  /**
   * Makes a call whose answer is proved entries; {@code check} may reject them. With a verified
   * {@code head}, they are proved under it. No voter then needs to collect signatures, so such
   * calls are spread over all voters.
   */
  public <T> CompletableFuture<Verified<T>> readProvenEntries(
      CallContext callContext,
      Supplier<@Nullable ClusterSession> route,
      @Nullable Checkpoint head,
      ClientFrame.Builder call,
      Function<ServerFrame, ProvenEntries> getAnswer,
      Function<List<EntryReceipt>, T> check) {
    return readProvenEntries(
        callContext, route, FailoverCall.READ_TIMEOUT_NANOS, head, call, getAnswer, check);
  }

  /** Does the same, and also asks the next voter after {@code timeoutNanos}. */
  public <T> CompletableFuture<Verified<T>> readProvenEntries(
      CallContext callContext,
      Supplier<@Nullable ClusterSession> route,
      long timeoutNanos,
      @Nullable Checkpoint head,
      ClientFrame.Builder call,
      Function<ServerFrame, ProvenEntries> getAnswer,
      Function<List<EntryReceipt>, T> check) {
    ReadBasis basis = new ReadBasis(trustedState);
    if (head != null) {
      callContext.setSpreadOffset(spreadReadCount++ / SPREAD_RUN_LENGTH);
    }
    return FailoverCall.start(
        scheduler,
        callContext,
        route,
        timeoutNanos,
        new FailoverCall.Exchange<Verified<T>>() {
          private @Nullable Certified<Checkpoint> certifiedHead;

          @Override
          public ClientFrame.Builder createFrame(ClusterSession session) {
            if (head != null && certifiedHead == null) {
              certifiedHead = session.findVerifiedCheckpoint(head);
              call.setCheckpointSize(certifiedHead == null ? 0 : head.size());
            }
            return basis.addLimits(call, session);
          }

          @Override
          public Verified<T> verifyReply(ClusterSession session, ServerFrame reply) {
            ProvenEntries answer = getAnswer.apply(reply);
            Verified<List<EntryReceipt>> entries =
                certifiedHead != null && answer.getCheckpoint().isEmpty()
                    ? ReadBasis.verifyRanges(certifiedHead, answer)
                    : basis.verifyEntries(session, answer);
            return entries.withValue(check.apply(entries.value()));
          }
        });
  }

  /** Reads a checkpoint that provably extends {@code prefix}. */
  public CompletableFuture<Verified<Checkpoint>> readExtension(
      CallContext callContext, Checkpoint head, TreeHead prefix) {
    if (prefix.size() > head.size()) {
      return CompletableFuture.failedFuture(
          new CallFailedException(
              ErrorCode.NOT_FOUND,
              "the checkpoint of size=%d is not a prefix of the ledger, which has size=%d"
                  .formatted(prefix.size(), head.size())));
    }
    return callContext.retryUntilPresent(
        scheduler,
        () -> {
          ClusterSession session = router.findReadSession();
          return session == null
              ? CompletableFuture.completedFuture(Optional.empty())
              : new PrefixPoll(session, new ReadBasis(trustedState, prefix))
                  .start(scheduler, callContext);
        });
  }
}
