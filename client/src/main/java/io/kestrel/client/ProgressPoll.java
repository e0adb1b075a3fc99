package io.kestrel.client;

import io.kestrel.client.session.Attempt;
import io.kestrel.client.session.CallContext;
import io.kestrel.client.session.CallFailedException;
import io.kestrel.client.session.ClusterSession;
import io.kestrel.client.session.FailureTally;
import io.kestrel.client.session.ReplicaLink;
import io.kestrel.client.session.SessionEnvironment;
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
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Finds a checkpoint that includes every transfer whose receipt one cluster issued before the poll
 * began. It is bound to one configuration.
 *
 * <ol>
 *   <li>Every voter signs a {@link ProgressStatement} on the poll's nonce.
 *   <li>If one is silent or not monotonic, the others are asked again for drained statements.
 *   <li>The preferred voter supplies a checkpoint. If that is too small, so does each voter that
 *       stated a larger size. No call waits for a size that a voter has only claimed.
 * </ol>
 */
final class ProgressPoll {
  /** How long the fastest case may take, in which all voters answer at once. */
  private static final long HEDGE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

  /** The preferred voter is often a moment behind the fastest one. */
  private static final int MAX_PREFERRED_FETCH_COUNT = 2;

  private final Scheduler scheduler;
  private final ClusterSession session;
  private final Configuration configuration;
  private final ReadBasis basis;
  private final CallContext callContext;
  private final boolean requiresDrained;
  private final Hash nonce;
  private final long startNanos;
  private final List<VoterProgress> voters;
  private final List<Attempt> attempts = new ArrayList<>();
  private final FailureTally failures = new FailureTally();
  private final CompletableFuture<Checkpoint> result = new CompletableFuture<>();
  private @Nullable Checkpoint head;
  private int fetchCount;

  /**
   * Prepares a poll.
   *
   * @param knownHead an earlier result, which may still be current
   * @param requiresDrained whether the result must also cover the certified batches without
   *     receipts
   */
  ProgressPoll(
      SessionEnvironment environment,
      ClusterSession session,
      ReadBasis basis,
      CallContext callContext,
      @Nullable Checkpoint knownHead,
      boolean requiresDrained) {
    this.requiresDrained = requiresDrained;
    this.scheduler = environment.scheduler();
    this.session = session;
    this.configuration = session.getLinkedConfiguration();
    this.basis = basis;
    this.callContext = callContext;
    this.nonce = environment.createNonce();
    this.startNanos = scheduler.getMonotonicNanos();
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
    long currentSize =
        Math.min(
            findSizeReaching(configuration.getQuorumSize(), voter -> voter.drainedSize),
            requiresDrained
                ? Long.MAX_VALUE
                : findSizeReaching(voters.size(), voter -> voter.monotonicSize));
    if (head != null && head.size() >= currentSize) {
      close();
      result.complete(head);
      return;
    }
    boolean isLate = scheduler.getMonotonicNanos() - startNanos >= HEDGE_DELAY_NANOS;
    boolean needsDrained =
        requiresDrained || isLate || !voters.stream().allMatch(VoterProgress::mayBeMonotonic);
    voters.forEach(voter -> voter.requestStatement(needsDrained));
    if (currentSize != Long.MAX_VALUE) {
      fetchCheckpoints(currentSize, isLate);
    }
  }

  /** Returns the smallest ledger size that reaches the sizes of {@code voterCount} voters. */
  private long findSizeReaching(int voterCount, ToLongFunction<VoterProgress> getSize) {
    long[] sizes = new long[voters.size()];
    Arrays.setAll(sizes, index -> getSize.applyAsLong(voters.get(index)));
    Arrays.sort(sizes);
    return sizes[voterCount - 1];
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
    long drainedSize = Long.MAX_VALUE;
    long monotonicSize = Long.MAX_VALUE;
    long statedSize = -1;
    boolean isAsked;
    boolean isFetching;
    boolean hasFailed;

    VoterProgress(ReplicaLink link) {
      this.link = link;
    }

    boolean mayBeMonotonic() {
      return monotonicSize != Long.MAX_VALUE
          || (statedSize < 0 && link.isResponsive() && !hasFailed);
    }

    void requestStatement(boolean needsDrained) {
      boolean isNeeded = needsDrained ? drainedSize == Long.MAX_VALUE : statedSize < 0;
      if (!isNeeded || isAsked || hasFailed || !link.isResponsive()) {
        return;
      }
      isAsked = true;
      ConfirmProgress.Builder call =
          ConfirmProgress.newBuilder()
              .setNonce(FrameBytes.encode(nonce))
              .setAwaitDrained(needsDrained)
              .setClientTimeMillis(scheduler.getWallClockMillis());
      startCall(
          ClientFrame.newBuilder().setConfirmProgress(call),
          reply -> addStatement(reply, needsDrained),
          () -> isAsked = false);
    }

    private void addStatement(ServerFrame reply, boolean needsDrained) {
      ProgressStatement statement =
          session.verifyStatement(link, reply.getStatement(), ProgressStatement::decode);
      if (!statement.nonce().equals(nonce) || (needsDrained && !statement.isDrained())) {
        throw new VerificationException(
            "reply has %s, expected nonce=%s and awaitDrained=%b"
                .formatted(statement, nonce, needsDrained));
      }
      if (!isOfConfiguration(statement)) {
        throw new CallFailedException(
            ErrorCode.BEHIND, "epoch=%d has ended".formatted(configuration.epoch()));
      }
      statedSize = Math.min(statement.ledgerSize(), Long.MAX_VALUE - 1);
      drainedSize = statement.isDrained() ? statedSize : drainedSize;
      monotonicSize = statement.isMonotonic() ? Math.min(monotonicSize, statedSize) : monotonicSize;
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
