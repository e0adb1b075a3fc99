package io.kestrel.client.internal.session;

import io.kestrel.client.state.ClusterRecord;
import io.kestrel.client.state.TrustedState;
import io.kestrel.protocol.api.Acknowledgement;
import io.kestrel.protocol.api.Authenticate;
import io.kestrel.protocol.api.ClientFrame;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.Failure;
import io.kestrel.protocol.api.ReplicaState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Follows the moves of a connection's banks. Whenever the voters of any region report a further
 * move, f + 1 of them are asked for each bank's home. A home that is outdated costs only time,
 * because a request counts only under the home generation that it names.
 *
 * <p>A recovery can void a move without a trace, and leave a connection in the former new home. So
 * in a recovered network each bank's home is polled once even without a move.
 */
final class BankHomes {
  /** A moved bank's cluster, or a predecessor of it, in one home generation. */
  record Home(int clusterId, int generation) {}

  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final SessionEnvironment environment;
  private final TrustedState trustedState;
  private final boolean isRecovered;
  private final BooleanSupplier canPoll;
  private final Runnable changeListener;
  private final Map<Integer, Home> homesByBankId = new HashMap<>();
  private final Map<Integer, Long> checkedMoveCountsByBankId = new HashMap<>();

  /** Those whose poll runs, or waits for its retry. */
  private final Set<Principal> pollingPrincipals = new HashSet<>();

  /** The move count at which the poll of each key last failed. */
  private final Map<Principal, Long> rejectedMoveCounts = new HashMap<>();

  private final Set<Principal> revokedPrincipals = new HashSet<>();

  /** The highest count that a correct voter of a readable session reported at the last tick. */
  private long moveCount;

  /** {@code canPoll} tells whether any session is readable. */
  BankHomes(
      SessionEnvironment environment,
      TrustedState trustedState,
      boolean isRecovered,
      BooleanSupplier canPoll,
      Runnable changeListener) {
    this.isRecovered = isRecovered;
    this.canPoll = canPoll;
    this.environment = environment;
    this.trustedState = trustedState;
    this.changeListener = changeListener;
  }

  /** Returns null unless the bank is known to have moved, or its network is recovered. */
  @Nullable Home findHome(int bankId) {
    return homesByBankId.get(bankId);
  }

  /**
   * Returns BEHIND for a WRONG_REGION from a ledger that lacks a verified move of the bank or
   * retirement of its home, and otherwise {@code failure}. With {@code bank_moved}, WRONG_REGION is
   * temporary already, and may report a later move.
   */
  Failure convertStaleRefusal(Principal principal, int clusterId, Failure failure) {
    OptionalInt bankId = principal.findBankId();
    if (failure.getCode() != ErrorCode.WRONG_REGION || failure.getBankMoved() || bankId.isEmpty()) {
      return failure;
    }
    ClusterRecord namedHome = trustedState.getState().findCluster(failure.getHomeClusterId());
    return findHome(bankId.getAsInt()) != null || (namedHome != null && namedHome.isRetired())
        ? Failures.create(
            ErrorCode.BEHIND,
            "a voter of clusterId=%d has not executed the change of the home of bankId=%d from clusterId=%d; retry later"
                .formatted(clusterId, bankId.getAsInt(), failure.getHomeClusterId()))
        : failure;
  }

  /** Returns whether a reported move may be this bank's. */
  boolean isLocating(int bankId) {
    return isUnchecked(bankId)
        && environment.principals().stream()
            .anyMatch(
                principal -> principal.findBankId().orElse(-1) == bankId && needsPoll(principal));
  }

  void startPolls(List<ClusterSession> sessions) {
    ClusterSession source = null;
    moveCount = 0;
    for (ClusterSession session : sessions) {
      long reportedCount = session.computeLowerBound(ReplicaState::getMoveCount);
      if ((reportedCount > moveCount || (isRecovered && source == null)) && session.isReadable()) {
        moveCount = reportedCount;
        source = session;
      }
    }
    if (source == null) {
      return;
    }
    for (Principal principal : List.copyOf(environment.principals())) {
      if (principal.findBankId().stream().anyMatch(this::isUnchecked)
          && !revokedPrincipals.contains(principal)
          && pollingPrincipals.add(principal)) {
        pollHome(source, principal);
      }
    }
  }

  private boolean isUnchecked(int bankId) {
    Long checkedCount = checkedMoveCountsByBankId.get(bankId);
    return checkedCount != null
        ? checkedCount < moveCount
        : moveCount > 0 || (isRecovered && canPoll.getAsBoolean());
  }

  private boolean needsPoll(Principal principal) {
    OptionalInt bankId = principal.findBankId();
    return bankId.isPresent()
        && isUnchecked(bankId.getAsInt())
        && rejectedMoveCounts.getOrDefault(principal, -1L) < moveCount;
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void pollHome(ClusterSession session, Principal principal) {
    int bankId = principal.findBankId().getAsInt();
    long minMoveCount = moveCount;
    int voterCount = session.getConfiguration().getWeakQuorumSize();
    List<Home> answers = new ArrayList<>();
    VoterPoll.Counter counter =
        (link, reply) -> {
          Acknowledgement answer = reply.getAcknowledgement();
          if (answer.getMoveCount() < minMoveCount) {
            return false;
          }
          Failure refusal = answer.getWriteRefusal();
          Home home =
              new Home(
                  refusal.getCode() == ErrorCode.WRONG_REGION
                      ? refusal.getHomeClusterId()
                      : session.getClusterId(),
                  answer.getHomeGeneration());
          answers.add(home);
          if (Collections.frequency(answers, home) < voterCount) {
            return false;
          }
          checkedMoveCountsByBankId.merge(bankId, minMoveCount, Math::max);
          Home known = findHome(bankId);
          if (known == null
              ? isRecovered || home.generation() > 0
              : home.generation() > known.generation()) {
            homesByBankId.put(bankId, home);
          }
          return true;
        };
    ClientFrame.Builder call =
        ClientFrame.newBuilder().setAuthenticate(Authenticate.getDefaultInstance());
    VoterPoll.start(
            environment.scheduler(),
            new CallContext(() -> principal),
            session,
            call,
            voterCount,
            counter)
        .whenComplete(
            (isDecided, failure) -> {
              if (failure == null) {
                pollingPrincipals.remove(principal);
              } else {
                handleFailure(principal, minMoveCount, Failures.fromThrowable(failure));
              }
              if (failure != null || isDecided) {
                changeListener.run();
              }
            });
  }

  /** Only a revocation is final: a signer recovers, and an unknown key may be registered. */
  private void handleFailure(Principal principal, long failedMoveCount, Failure failure) {
    rejectedMoveCounts.put(principal, failedMoveCount);
    if (failure.getCode() == ErrorCode.KEY_REVOKED) {
      revokedPrincipals.add(principal);
    }
    environment.scheduler().schedule(RETRY_DELAY_NANOS, () -> pollingPrincipals.remove(principal));
  }
}
