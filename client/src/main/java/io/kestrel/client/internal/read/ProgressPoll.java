package io.kestrel.client.internal.read;

import io.kestrel.client.internal.session.Attempt;
import io.kestrel.client.internal.session.CallContext;
import io.kestrel.client.internal.session.CallFailedException;
import io.kestrel.client.internal.session.ClusterSession;
import io.kestrel.client.internal.session.FailureTally;
import io.kestrel.client.internal.session.ReplicaLink;
import io.kestrel.client.internal.session.SessionEnvironment;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.api.ClientFrame;
import io.kestrel.protocol.api.ConfirmProgress;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.Failure;
import io.kestrel.protocol.api.ServerFrame;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.receipt.Checkpoint;
import io.kestrel.protocol.receipt.FrameBytes;
import io.kestrel.protocol.receipt.ProgressStatement;
import io.kestrel.protocol.receipt.Statement;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds a checkpoint that includes every transfer whose receipt one cluster issued before the poll
 * began. It is bound to one configuration.
 *
 * <ol>
 *   <li>A quorum of the voters signs drained {@link ProgressStatement}s on the poll's nonce.
 *   <li>The preferred voter supplies a checkpoint. If that is too small, so does each voter that
 *       stated a larger size. No call waits for a size that a voter has only claimed.
 * </ol>
 */
final class ProgressPoll {
  /** How long one voter may take to supply the checkpoint before others are asked. */
  private static final long HEDGE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

  /** The preferred voter is often a moment behind the fastest one. */
  private static final int MAX_PREFERRED_FETCH_COUNT = 2;

  private final Scheduler scheduler;
  private final ClusterSession session;
  private final Configuration configuration;
  private final ReadBasis basis;
  private final CallContext callContext;
  private final Hash nonce;
  private final List<VoterProgress> voters;
  private final List<Attempt> attempts = new ArrayList<>();
  private final FailureTally failures = new FailureTally();
  private final CompletableFuture<Checkpoint> result = new CompletableFuture<>();
  private @Nullable Checkpoint head;
  private int fetchCount;

  /** When a quorum had answered. */
  private long quorumNanos = Long.MAX_VALUE;

  /**
   * Prepares a poll.
   *
   * @param knownHead an earlier result, which may still be current
   */
  ProgressPoll(
      SessionEnvironment environment,
      ClusterSession session,
      ReadBasis basis,
      CallContext callContext,
      @Nullable Checkpoint knownHead) {
    this.scheduler = environment.scheduler();
    this.session = session;
    this.configuration = session.getLinkedConfiguration();
    this.basis = basis;
    this.callContext = callContext;
    this.nonce = environment.createNonce();
    this.voters = session.getLinks().stream().map(VoterProgress::new).toList();
    if (knownHead != null
        && isOfConfiguration(knownHead)
        && knownHead.size() >= basis.getMinSize()) {
      head = knownHead;
    }
  }

  /** The result fails if f + 1 voters report the same permanent failure. */
  CompletableFuture<Checkpoint> getResult() {
    return result;
  }

  boolean isPolling(ClusterSession home) {
    return session.equals(home) && home.getLinkedConfiguration().epoch() == configuration.epoch();
  }

  /** Sends the calls that are due, and repeats those that have failed. */
  void sendCalls() {
    // A quorum of correct voters may include one that is not connected yet.
    session.cancelDialDelays();
    voters.forEach(voter -> voter.hasFailed = false);
    advancePoll();
  }

  void close() {
    attempts.forEach(Attempt::close);
  }

  private boolean isOfConfiguration(Statement statement) {
    return statement.clusterId() == configuration.clusterId()
        && statement.epoch() == configuration.epoch();
  }

  private void advancePoll() {
    long[] sizes =
        voters.stream()
            .mapToLong(voter -> voter.statedSize)
            .filter(size -> size >= 0)
            .sorted()
            .toArray();
    if (sizes.length < configuration.getQuorumSize()) {
      voters.forEach(VoterProgress::requestStatement);
      return;
    }
    long currentSize = sizes[configuration.getQuorumSize() - 1];
    if (head != null && head.size() >= currentSize) {
      close();
      result.complete(head);
      return;
    }
    voters.forEach(VoterProgress::requestStatement);
    quorumNanos = Math.min(quorumNanos, scheduler.getMonotonicNanos());
    fetchCheckpoints(currentSize, scheduler.getMonotonicNanos() - quorumNanos >= HEDGE_DELAY_NANOS);
  }

  private void fetchCheckpoints(long currentSize, boolean isLate) {
    if (!isLate && voters.stream().anyMatch(voter -> voter.isFetching)) {
      return;
    }
    // A voter that supplies checkpoints collects its peers' signatures for seconds afterward.
    boolean usesPreferred =
        fetchCount < MAX_PREFERRED_FETCH_COUNT
            && voters.stream().noneMatch(voter -> voter.isFetching);
    ReplicaLink preferred = session.getSelector().selectForRead(0, 0);
    for (VoterProgress voter : voters) {
      if (usesPreferred ? voter.link.equals(preferred) : voter.statedSize >= currentSize) {
        voter.requestCheckpoint();
      }
    }
  }

  /** What one voter has stated, and its open calls. */
  private final class VoterProgress {
    final ReplicaLink link;
    long statedSize = -1;
    boolean isAsked;
    boolean isFetching;
    boolean hasFailed;

    VoterProgress(ReplicaLink link) {
      this.link = link;
    }

    void requestStatement() {
      if (statedSize >= 0 || isAsked || hasFailed || !link.isResponsive()) {
        return;
      }
      isAsked = true;
      ConfirmProgress.Builder call =
          ConfirmProgress.newBuilder().setNonce(FrameBytes.encode(nonce)).setAwaitDrained(true);
      startCall(
          ClientFrame.newBuilder().setConfirmProgress(call),
          this::addStatement,
          () -> isAsked = false);
    }

    private void addStatement(ServerFrame reply) {
      ProgressStatement statement =
          session.verifyStatement(link, reply.getStatement(), ProgressStatement::decode);
      if (!statement.nonce().equals(nonce) || !statement.isDrained()) {
        throw new VerificationException(
            "reply has %s, expected nonce=%s and isDrained=true".formatted(statement, nonce));
      }
      if (!isOfConfiguration(statement)) {
        throw new CallFailedException(
            ErrorCode.BEHIND, "epoch=%d has ended".formatted(configuration.epoch()));
      }
      statedSize = Math.min(statement.ledgerSize(), Long.MAX_VALUE - 1);
    }

    void requestCheckpoint() {
      if (isFetching || hasFailed) {
        return;
      }
      isFetching = true;
      fetchCount++;
      long expectedSize = statedSize;
      startCall(
          basis.createCheckpointCall(session),
          reply -> {
            Checkpoint checkpoint = basis.verifyEntries(session, reply.getEntries()).checkpoint();
            head = head == null || checkpoint.size() > head.size() ? checkpoint : head;
            hasFailed |= checkpoint.size() < expectedSize;
          },
          () -> isFetching = false);
    }

    private void startCall(
        ClientFrame.Builder frame, Consumer<ServerFrame> acceptReply, Runnable onEnded) {
      Attempt attempt =
          new Attempt(scheduler, link) {
            @Override
            public void onReply(ServerFrame reply) {
              acceptReply.accept(reply);
              close();
              onEnded.run();
              advancePoll();
            }

            @Override
            public void onFailure(Failure failure) {
              if (isOpen()) {
                close();
                onEnded.run();
                handleFailure(failure);
              }
            }
          };
      attempts.add(attempt);
      attempt.start(link.isAuthenticated() ? null : callContext.getPrincipal(), frame);
    }

    private void handleFailure(Failure failure) {
      hasFailed = true;
      callContext.recordFailure(failure);
      if (failures.addFailure(session, link, failure)) {
        close();
        result.completeExceptionally(new CallFailedException(failure));
      } else {
        advancePoll();
      }
    }
  }
}
