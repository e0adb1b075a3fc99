package io.kestrel.core.verification;

import io.kestrel.core.runtime.Environment;
import io.kestrel.core.runtime.Workers;
import io.kestrel.core.store.EntryStore;
import io.kestrel.core.store.TransferIdIndex;
import io.kestrel.core.verification.RequestCheck.State;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.runtime.Scheduler;
import io.kestrel.protocol.transfer.Request;
import io.kestrel.protocol.transfer.TransferKey;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Verifies bank signatures and looks up transfer IDs on workers, a group of requests per task. */
public final class RequestChecker<T extends RequestCheck> {
  /** About 0.7 ms of work: enough to pay for the hand-off, and small enough to spread a burst. */
  private static final int MAX_GROUP_SIZE = 16;

  /** Keeps the workers busy. Further requests wait where their order can still change. */
  private static final int MAX_RUNNING_GROUP_COUNT = 12;

  /**
   * When verifiers are overloaded, every voter has unattested requests. With more of the workers,
   * those would displace the checks that the other voters wait for.
   */
  private static final int MAX_UNATTESTED_GROUP_COUNT = 2;

  /**
   * The workers may also hold as many requests as they have checked in a period this long. They
   * would otherwise be idle while the replica thread executes a large cut.
   */
  private static final long THROUGHPUT_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

  /**
   * A quarter of a peer's quota, so that one bank's flood leaves room for the peer's other banks.
   */
  private static final int MAX_FLOW_SIZE = 512;

  private final SigningContext signing;
  private final TransferIdIndex index;
  private final ReturnChecker returnChecker;
  private final Scheduler scheduler;
  private final Workers workers;
  private final List<Consumer<List<T>>> listeners = new ArrayList<>();
  private final CheckQueue<T> queue = new CheckQueue<>();
  private final Deque<T> unattestedQueue = new ArrayDeque<>();
  private int runningGroupCount;
  private int runningRequestCount;
  private int unattestedGroupCount;

  /** The requests checked, each with a weight that decays in {@link #THROUGHPUT_PERIOD_NANOS}. */
  private final DecayingSum recentRequestCount = new DecayingSum(THROUGHPUT_PERIOD_NANOS);

  private boolean submitScheduled;

  private record Result(BitSet validIndexes, List<Lookup> lookups) {}

  @SuppressWarnings("ArrayRecordComponent")
  private record Lookup(long[] positions, List<TransferKey> laterLinkKeys) {}

  public RequestChecker(
      SigningContext signing, TransferIdIndex index, EntryStore store, Environment environment) {
    this.returnChecker = new ReturnChecker(store, index, environment);
    this.signing = signing;
    this.index = index;
    this.scheduler = environment.scheduler();
    this.workers = environment.workers();
  }

  /**
   * Adds a listener for each group of checks that has become complete, or {@link State#RESOLVING}.
   */
  public void addListener(Consumer<List<T>> listener) {
    listeners.add(listener);
  }

  public boolean isBacklogged(PublicKey sender, Request request) {
    return queue.getSize() >= MAX_FLOW_SIZE && queue.getFlowSize(sender, request) >= MAX_FLOW_SIZE;
  }

  public int getQueueSize() {
    return queue.getSize() + unattestedQueue.size();
  }

  /** Queues {@code check} if it is deferred. */
  public void startCheck(T check, boolean fromLeader) {
    if (check.state == State.DEFERRED) {
      check.state = State.QUEUED;
      queue.addRequest(check, fromLeader);
      submitGroups(MAX_GROUP_SIZE);
      scheduleSubmission();
    }
  }

  /**
   * Verifies the signature of {@code check} here if it has relied on attestations. More than f
   * voters of an ended epoch may be compromised.
   */
  public void revokeAttestations(T check) {
    boolean isAccepted = check.state == State.VALID || check.state == State.RESOLVING;
    if (check.state == State.ATTESTED || (isAccepted && !check.verifiedLocally)) {
      queueUnattested(check);
    }
  }

  void awaitAttestations(T check) {
    if (check.state == State.DEFERRED) {
      check.state = State.AWAITING_ATTESTATIONS;
    }
  }

  /** Returns whether {@code check} was still waiting for attestations. */
  boolean stopAwaitingAttestations(T check) {
    boolean waiting = check.state == State.AWAITING_ATTESTATIONS && check.isResultNeeded();
    if (waiting) {
      queueUnattested(check);
    }
    return waiting;
  }

  /** Looks up the IDs of those {@code attested} whose signatures no worker is verifying yet. */
  void acceptAttestations(List<T> attested) {
    List<T> group = attested.stream().filter(RequestCheck::acceptsAttestations).toList();
    group.forEach(check -> check.state = State.ATTESTED);
    workers.submit(
        Workers.Pool.VERIFICATION,
        () -> new Result(new BitSet(0), findPositions(group)),
        result -> applyResult(group, State.ATTESTED, result));
  }

  private void queueUnattested(T check) {
    check.state = State.UNATTESTED;
    unattestedQueue.add(check);
    scheduleSubmission();
  }

  private void scheduleSubmission() {
    if (getQueueSize() > 0 && !submitScheduled) {
      submitScheduled = true;
      scheduler.schedule(
          0,
          () -> {
            submitScheduled = false;
            submitGroups(1);
            submitUnattestedGroups();
          });
    }
  }

  private void submitGroups(int minQueueSize) {
    while (queue.getSize() >= minQueueSize
        && (runningGroupCount < MAX_RUNNING_GROUP_COUNT
            || runningRequestCount < recentRequestCount.getSum())) {
      List<T> group = takeGroup(queue::pollRequest, State.QUEUED);
      if (!group.isEmpty()) {
        runningGroupCount++;
        runningRequestCount += group.size();
        verifyGroup(
            group,
            () -> {
              recentRequestCount.addAmount(group.size(), scheduler.getMonotonicNanos());
              runningGroupCount--;
              runningRequestCount -= group.size();
              submitGroups(1);
            });
      }
    }
  }

  private void submitUnattestedGroups() {
    while (!unattestedQueue.isEmpty() && unattestedGroupCount < MAX_UNATTESTED_GROUP_COUNT) {
      List<T> group = takeGroup(unattestedQueue::poll, State.UNATTESTED);
      if (!group.isEmpty()) {
        unattestedGroupCount++;
        verifyGroup(
            group,
            () -> {
              unattestedGroupCount--;
              submitUnattestedGroups();
            });
      }
    }
  }

  /** Skips the checks that have left {@code queuedState}, or whose result is no longer needed. */
  private List<T> takeGroup(Supplier<@Nullable T> source, State queuedState) {
    List<T> group = new ArrayList<>();
    while (group.size() < MAX_GROUP_SIZE) {
      T check = source.get();
      if (check == null) {
        break;
      }
      if (check.state == queuedState && check.isResultNeeded()) {
        check.state = State.VERIFYING;
        group.add(check);
      } else if (check.state == queuedState) {
        check.state = State.DEFERRED;
      }
    }
    return group;
  }

  private void verifyGroup(List<T> group, Runnable onWorkerFree) {
    workers.submit(
        Workers.Pool.VERIFICATION,
        () -> new Result(verifySignatures(group), findPositions(group)),
        result -> {
          onWorkerFree.run();
          result.validIndexes().stream().mapToObj(group::get).forEach(this::checkReturns);
          applyResult(group, State.VERIFYING, result);
        });
  }

  /** Takes a validly signed request out of its group if it has returns, and completes it later. */
  private void checkReturns(T check) {
    if (!ReturnChecker.hasReturns(check.request)) {
      return;
    }
    check.state = State.CHECKING_RETURNS;
    returnChecker.checkReturns(
        check.request,
        mismatch -> {
          check.returnMismatch = mismatch.orElse(null);
          BitSet validIndexes = new BitSet(1);
          validIndexes.set(0, mismatch.isEmpty());
          List<T> group = List.of(check);
          workers.submit(
              Workers.Pool.VERIFICATION,
              () -> new Result(validIndexes, findPositions(group)),
              result -> applyResult(group, State.CHECKING_RETURNS, result));
        });
  }

  private BitSet verifySignatures(List<T> group) {
    BitSet validIndexes = new BitSet(group.size());
    for (int checkIndex = 0; checkIndex < group.size(); checkIndex++) {
      T check = group.get(checkIndex);
      validIndexes.set(checkIndex, check.request.isSignedBy(signing, check.bankKey));
    }
    return validIndexes;
  }

  private List<Lookup> findPositions(List<T> group) {
    List<TransferKey> keys = new ArrayList<>(group.size());
    group.forEach(check -> keys.addAll(check.keys));
    long[] positions = index.findPositions(keys);
    List<Lookup> lookups = new ArrayList<>(group.size());
    int offset = 0;
    for (T check : group) {
      int endOffset = offset + check.keys.size();
      lookups.add(findLaterLinks(check, Arrays.copyOfRange(positions, offset, endOffset)));
      offset = endOffset;
    }
    return lookups;
  }

  private Lookup findLaterLinks(T check, long[] positions) {
    List<TransferKey> laterKeys =
        RequestKeys.listLaterLinkKeys(
            check.request, check.keys, check.submittedKeyCount, positions);
    return laterKeys.isEmpty()
        ? new Lookup(positions, List.of())
        : new Lookup(
            LongStream.concat(
                    Arrays.stream(positions), Arrays.stream(index.findPositions(laterKeys)))
                .toArray(),
            laterKeys);
  }

  /** A check that has left {@code runningState} has lost its attestations, and is queued again. */
  private void applyResult(List<T> group, State runningState, Result result) {
    List<T> completed = new ArrayList<>(group.size());
    for (int checkIndex = 0; checkIndex < group.size(); checkIndex++) {
      T check = group.get(checkIndex);
      if (check.state == runningState) {
        check.positions = result.lookups().get(checkIndex).positions();
        check.laterLinkKeys = result.lookups().get(checkIndex).laterLinkKeys();
        check.verifiedLocally = result.validIndexes().get(checkIndex);
        check.state =
            check.verifiedLocally || runningState == State.ATTESTED ? State.VALID : State.INVALID;
        if (check.state == State.VALID
            && check.lookupComplete
            && TransferIdIndex.hasUnresolved(check.positions)) {
          resolvePositions(check);
        } else {
          finishLookup(check);
        }
        completed.add(check);
      }
    }
    listeners.forEach(listener -> listener.accept(completed));
  }

  @SuppressWarnings("ReferenceEquality") // The array identifies the look-up.
  private void resolvePositions(T check) {
    long[] positions = check.getPositions();
    // A check that loses its attestations starts again, with other positions.
    BooleanSupplier isCurrent =
        () -> check.state == State.RESOLVING && check.positions == positions;
    check.state = State.RESOLVING;
    index.resolvePositions(
        Stream.concat(check.keys.stream(), check.laterLinkKeys.stream()).toList(),
        positions,
        () -> isCurrent.getAsBoolean() && check.isResultNeeded(),
        () -> {
          if (isCurrent.getAsBoolean()) {
            check.state = State.VALID;
            finishLookup(check);
            listeners.forEach(listener -> listener.accept(List.of(check)));
          }
        });
  }

  /** An incomplete look-up still tells which IDs are known to be duplicates. */
  private static void finishLookup(RequestCheck check) {
    long[] positions = check.getPositions();
    for (int keyIndex = 0; keyIndex < positions.length; keyIndex++) {
      if (positions[keyIndex] == TransferIdIndex.UNRESOLVED) {
        check.lookupComplete = false;
        positions[keyIndex] = TransferIdIndex.ABSENT;
      }
    }
  }
}
