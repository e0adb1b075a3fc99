package io.kestrel.client.internal.read;

import io.kestrel.client.internal.session.CallContext;
import io.kestrel.client.internal.session.CallFailedException;
import io.kestrel.client.internal.session.ClusterSession;
import io.kestrel.client.internal.session.Principal;
import io.kestrel.client.internal.session.RetryBudget;
import io.kestrel.client.internal.session.Router;
import io.kestrel.client.internal.session.VoterPoll;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.api.ClientFrame;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.GetBalance;
import io.kestrel.protocol.api.GetBalances;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.receipt.BalanceList;
import io.kestrel.protocol.receipt.BalanceStatement;
import io.kestrel.protocol.runtime.Scheduler;
import io.kestrel.protocol.transfer.Group;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Has f + 1 voters state balances. The reads that share a ledger size share one call, and so one
 * signature, per voter. Runs on the connection's thread.
 */
final class BalanceReads {
  /** A list does not say why it omits an account, so this many principals then ask singly. */
  private static final int MAX_SINGLE_POLL_COUNT = 8;

  private record Reader(
      CallContext callContext,
      long accountId,
      CompletableFuture<Optional<BalanceStatement>> result) {}

  private final Scheduler scheduler;
  private final Router router;
  private final RetryBudget retryBudget;
  private final Map<Long, List<Reader>> waitingReaders = new HashMap<>();

  BalanceReads(Scheduler scheduler, Router router, RetryBudget retryBudget) {
    this.retryBudget = retryBudget;
    this.scheduler = scheduler;
    this.router = router;
  }

  /**
   * Completes with the balance at {@code ledgerSize}, or empty if the caller should try a newer
   * one.
   */
  CompletableFuture<Optional<BalanceStatement>> pollBalance(
      CallContext callContext, long accountId, long ledgerSize) {
    Reader reader = new Reader(callContext, accountId, new CompletableFuture<>());
    List<Reader> readers = waitingReaders.computeIfAbsent(ledgerSize, key -> new ArrayList<>());
    readers.add(reader);
    if (readers.size() == 1) {
      scheduler.schedule(0, () -> startPoll(ledgerSize, readers));
    } else if (readers.size() == BalanceList.MAX_BALANCE_COUNT) {
      waitingReaders.remove(ledgerSize);
    }
    return reader.result();
  }

  /**
   * Completes with the balance after {@code ledgerSize} entries, or empty if the poll is undecided.
   */
  CompletableFuture<Optional<BalanceStatement>> pollPastBalance(
      CallContext callContext, long accountId, long ledgerSize) {
    Reader reader = new Reader(callContext, accountId, new CompletableFuture<>());
    startPoll(ledgerSize, List.of(reader));
    return reader.result();
  }

  private void startPoll(long ledgerSize, List<Reader> readers) {
    waitingReaders.remove(ledgerSize, readers);
    ClusterSession session = router.findReadSession();
    if (session == null) {
      readers.forEach(reader -> reader.result().complete(Optional.empty()));
    } else if (readers.size() == 1) {
      pollAccount(session, ledgerSize, readers.get(0));
    } else {
      new ListPoll(session, ledgerSize, readers).start();
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void pollAccount(ClusterSession session, long ledgerSize, Reader reader) {
    ClientFrame.Builder call =
        ClientFrame.newBuilder()
            .setMinSize(ledgerSize)
            .setGetBalance(
                GetBalance.newBuilder().setAccountId(reader.accountId()).setLedgerSize(ledgerSize));
    Tally tally = new Tally(session, ledgerSize, Set.of(reader.accountId()));
    VoterPoll.Counter counter =
        (link, reply) ->
            tally.addAnswer(
                List.of(
                    session.verifyStatement(link, reply.getStatement(), BalanceStatement::decode)));
    askVoters(session, reader.callContext(), call, counter)
        .whenComplete(
            (isDecided, failure) -> {
              if (failure != null) {
                reader.result().completeExceptionally(failure);
              } else {
                reader.result().complete(tally.findBalance(reader.accountId()));
              }
            });
  }

  private CompletableFuture<Boolean> askVoters(
      ClusterSession session,
      CallContext callContext,
      ClientFrame.Builder call,
      VoterPoll.Counter counter) {
    Configuration configuration = session.getConfiguration();
    return VoterPoll.start(
        scheduler,
        callContext,
        session,
        call.setMinEpoch(configuration.epoch()),
        configuration.getWeakQuorumSize(),
        counter);
  }

  private final class ListPoll {
    private final ClusterSession session;
    private final long ledgerSize;
    private final List<Reader> readers;
    private final Set<Long> accountIds = new LinkedHashSet<>();
    private final CallContext callContext = new CallContext(() -> null);

    ListPoll(ClusterSession session, long ledgerSize, List<Reader> readers) {
      this.session = session;
      this.ledgerSize = ledgerSize;
      this.readers = readers;
      callContext.limitRetries(retryBudget);
    }

    @SuppressWarnings("FutureReturnValueIgnored")
    void start() {
      Set<Principal> principals = new HashSet<>();
      for (Reader reader : readers) {
        accountIds.add(reader.accountId());
        Principal principal = reader.callContext().getPrincipal();
        if (principal != null && principals.add(principal)) {
          session.getLinks().forEach(link -> link.announcePrincipal(principal));
        }
      }
      ClientFrame.Builder call =
          ClientFrame.newBuilder()
              .setMinSize(ledgerSize)
              .setGetBalances(
                  GetBalances.newBuilder().addAllAccountIds(accountIds).setLedgerSize(ledgerSize));
      Tally tally = new Tally(session, ledgerSize, accountIds);
      VoterPoll.Counter counter =
          (link, reply) ->
              tally.addAnswer(
                  session
                      .verifyStatement(link, reply.getStatement(), BalanceList::decode)
                      .balances());
      askVoters(session, callContext, call, counter)
          .whenComplete((isDecided, failure) -> answerReaders(tally, failure != null));
    }

    private void answerReaders(Tally tally, boolean hasFailed) {
      Map<@Nullable Principal, Queue<Reader>> omittedReaders = new LinkedHashMap<>();
      for (Reader reader : readers) {
        Optional<BalanceStatement> balance = tally.findBalance(reader.accountId());
        Principal principal = reader.callContext().getPrincipal();
        if (balance.isEmpty()
            && (hasFailed || tally.isOmitted(reader.accountId()))
            && (omittedReaders.size() < MAX_SINGLE_POLL_COUNT
                || omittedReaders.containsKey(principal))) {
          omittedReaders.computeIfAbsent(principal, key -> new ArrayDeque<>()).add(reader);
        } else {
          reader.result().complete(balance);
        }
      }
      omittedReaders.values().forEach(this::explainOmissions);
    }

    /** Asks for one principal's accounts in turn, for as long as each has a failure of its own. */
    @SuppressWarnings("FutureReturnValueIgnored")
    private void explainOmissions(Queue<Reader> omitted) {
      Reader first = omitted.remove();
      pollAccount(session, ledgerSize, first);
      first
          .result()
          .whenComplete(
              (balance, failure) -> {
                if (failure == null) {
                  omitted.forEach(reader -> reader.result().complete(Optional.empty()));
                } else if (failure instanceof CallFailedException failed
                    && failed.getFailure().getCode() == ErrorCode.QUOTA_EXCEEDED) {
                  omitted.forEach(reader -> reader.result().completeExceptionally(failure));
                } else if (!omitted.isEmpty()) {
                  explainOmissions(omitted);
                }
              });
    }
  }

  /** Counts the answers of distinct voters. Statements of different epochs are not equal. */
  private static final class Tally {
    private final ClusterSession session;
    private final long ledgerSize;
    private final Set<Long> accountIds;
    private final Map<BalanceStatement, Integer> signerCounts = new HashMap<>();
    private final Map<Long, Integer> omissionCounts = new HashMap<>();
    private final Map<Long, BalanceStatement> certifiedBalances = new HashMap<>();

    Tally(ClusterSession session, long ledgerSize, Set<Long> accountIds) {
      this.session = session;
      this.ledgerSize = ledgerSize;
      this.accountIds = accountIds;
    }

    /** Adds one voter's verified statements, and returns whether every account is decided. */
    boolean addAnswer(List<BalanceStatement> balances) {
      Set<Long> omittedIds = new HashSet<>(accountIds);
      for (BalanceStatement balance : balances) {
        // A size inside a group is raised to include the account's last leg.
        long addedCount = balance.ledgerSize() - ledgerSize;
        if (!omittedIds.remove(balance.accountId())
            || addedCount < 0
            || addedCount > Group.MAX_LEG_COUNT
            || (addedCount > 0 && balance.lastPosition() != balance.ledgerSize() - 1)) {
          throw new VerificationException(
              "balance has accountId=%d ledgerSize=%d, expected each requested account at most once, and ledgerSize=%d"
                  .formatted(balance.accountId(), balance.ledgerSize(), ledgerSize));
        }
        if (signerCounts.merge(balance, 1, Integer::sum)
            >= balance.getThreshold(session.getConfiguration())) {
          certifiedBalances.put(balance.accountId(), balance);
        }
      }
      omittedIds.forEach(accountId -> omissionCounts.merge(accountId, 1, Integer::sum));
      return accountIds.stream()
          .allMatch(accountId -> certifiedBalances.containsKey(accountId) || isOmitted(accountId));
    }

    Optional<BalanceStatement> findBalance(long accountId) {
      return Optional.ofNullable(certifiedBalances.get(accountId));
    }

    boolean isOmitted(long accountId) {
      return omissionCounts.getOrDefault(accountId, 0)
          >= session.getConfiguration().getWeakQuorumSize();
    }
  }
}
