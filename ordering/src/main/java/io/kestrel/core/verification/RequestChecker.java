package io.kestrel.core.verification;

import io.kestrel.core.deduplication.RequestKeys;
import io.kestrel.core.runtime.Environment;
import io.kestrel.core.runtime.Workers;
import io.kestrel.core.store.EntryStore;
import io.kestrel.core.store.TransferIdIndex;
import io.kestrel.core.verification.RequestCheck.State;
import io.kestrel.protocol.batch.MarkedRequest;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.runtime.Scheduler;
import io.kestrel.protocol.transfer.TransferKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Verifies bank signatures and looks up transfer IDs on workers, a group of requests per task. */
public final class RequestChecker<T extends RequestCheck> {
  /** About 0.7 ms of work: enough to pay for the hand-off, and small enough to spread a burst. */
  private static final int MAX_GROUP_SIZE = 16;

  /** Spreads large requests over the workers. */
  private static final int MAX_GROUP_MICROS = 1_000;

  /** Keeps the workers busy. Further requests wait where their order can still change. */
  private static final int MAX_RUNNING_GROUP_COUNT = 12;

  /**
   * The workers may also hold as many requests as they have checked in a period this long. They
   * would otherwise be idle while the ordering thread handles a large batch.
   */
  private static final long THROUGHPUT_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

  private final SigningContext signing;
  private final TransferIdIndex index;
  private final ReturnChecker returnChecker;
  private final Scheduler scheduler;
  private final Workers workers;
  private final List<Consumer<List<T>>> listeners = new ArrayList<>();
  private final CheckQueue<T> queue = new CheckQueue<>();
  private int runningGroupCount;
  private int runningRequestCount;

  /** The requests checked, each with a weight that decays in {@link #THROUGHPUT_PERIOD_NANOS}. */
  private final DecayingSum recentRequestCount = new DecayingSum(THROUGHPUT_PERIOD_NANOS);

  private boolean submitScheduled;

  /** Only the validly signed requests of a group are looked up. */
  private record Result<T>(List<T> signed, List<Lookup> lookups) {}

  @SuppressWarnings("ArrayRecordComponent")
  private record Lookup(long[] positions, List<TransferKey> keys) {}

  public RequestChecker(
      SigningContext signing,
      TransferIdIndex index,
      EntryStore store,
      LongSupplier executionLagNanos,
      Environment environment) {
    this.returnChecker = new ReturnChecker(store, index, executionLagNanos, environment);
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

  public int getQueueSize() {
    return queue.getSize();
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

  /** Finds the marked keys of a certified request, unless its check has started. */
  public void startCertifiedLookup(T check, MarkedRequest marked) {
    if (check.state == State.DEFERRED) {
      check.certifiedMarks = marked;
      startCheck(check, /* fromLeader= */ false);
    }
  }

  /** Any voter may have to check a home bank's requests, most likely when the load is highest. */
  public void recordHomeBank(int bankId) {
    index.expectLookups(bankId);
  }

  private void scheduleSubmission() {
    if (getQueueSize() > 0 && !submitScheduled) {
      submitScheduled = true;
      scheduler.schedule(
          0,
          () -> {
            submitScheduled = false;
            submitGroups(1);
          });
    }
  }

  private void submitGroups(int minQueueSize) {
    while (queue.getSize() >= minQueueSize
        && (runningGroupCount < MAX_RUNNING_GROUP_COUNT
            || runningRequestCount < recentRequestCount.getSum())) {
      List<T> group = takeGroup();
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

  /** Skips the checks whose result is no longer needed. */
  private List<T> takeGroup() {
    List<T> group = new ArrayList<>();
    int costMicros = 0;
    while (group.size() < MAX_GROUP_SIZE && costMicros < MAX_GROUP_MICROS) {
      T check = queue.pollRequest();
      if (check == null) {
        break;
      }
      check.state = check.isResultNeeded() ? State.VERIFYING : State.DEFERRED;
      if (check.state == State.VERIFYING) {
        group.add(check);
        costMicros += CheckCost.estimateMicros(check.request);
      }
    }
    return group;
  }

  private void verifyGroup(List<T> group, Runnable onWorkerFree) {
    workers.submit(
        Workers.Pool.VERIFICATION,
        () -> {
          List<T> signed = group.stream().filter(this::isSigned).toList();
          return new Result<>(signed, findPositions(signed));
        },
        result -> {
          onWorkerFree.run();
          for (int checkIndex = 0; checkIndex < result.signed().size(); checkIndex++) {
            T check = result.signed().get(checkIndex);
            if (check.isCertifiedLookup() || !ReturnChecker.hasReturns(check.request)) {
              applyLookup(check, result.lookups().get(checkIndex));
            } else {
              checkReturns(check);
            }
          }
          for (T check : group) {
            check.state = check.state == State.VERIFYING ? State.INVALID : check.state;
          }
          notifyListeners(
              group.stream().filter(check -> check.state != State.CHECKING_RETURNS).toList());
        });
  }

  private boolean isSigned(T check) {
    return check.isCertifiedLookup() || check.request.isSignedBy(signing, check.bankKey);
  }

  /** Completes the check of a validly signed request with returns, apart from its group. */
  private void checkReturns(T check) {
    check.state = State.CHECKING_RETURNS;
    List<T> group = List.of(check);
    returnChecker.checkReturns(
        check.request,
        check::isResultNeeded,
        mismatch -> {
          if (mismatch.isPresent()) {
            check.returnMismatch = mismatch.get();
            check.state =
                mismatch.get().cause() == ReturnChecker.Cause.MISSTATEMENT
                    ? State.INVALID
                    : State.UNDECIDED;
            notifyListeners(group);
            return;
          }
          workers.submit(
              Workers.Pool.VERIFICATION,
              () -> findPositions(group).getFirst(),
              lookup -> {
                applyLookup(check, lookup);
                notifyListeners(group);
              });
        });
  }

  private List<Lookup> findPositions(List<T> group) {
    List<List<TransferKey>> keyLists = new ArrayList<>(group.size());
    List<TransferKey> allKeys = new ArrayList<>();
    for (T check : group) {
      MarkedRequest marked = check.certifiedMarks;
      keyLists.add(
          marked == null
              ? RequestKeys.listLookupKeys(check.request)
              : RequestKeys.listMarkedKeys(marked));
      allKeys.addAll(keyLists.getLast());
    }
    long[] positions = index.findPositions(allKeys);
    List<Lookup> lookups = new ArrayList<>(group.size());
    int offset = 0;
    for (T check : group) {
      List<TransferKey> keys = keyLists.get(lookups.size());
      Lookup lookup = new Lookup(Arrays.copyOfRange(positions, offset, offset + keys.size()), keys);
      offset += keys.size();
      lookups.add(keys.size() > check.submittedKeyCount ? addLaterLinks(check, lookup) : lookup);
    }
    return lookups;
  }

  private Lookup addLaterLinks(T check, Lookup lookup) {
    List<TransferKey> laterKeys =
        RequestKeys.listLaterLinkKeys(check.request, lookup.keys(), lookup.positions());
    return laterKeys.isEmpty()
        ? lookup
        : new Lookup(
            LongStream.concat(
                    Arrays.stream(lookup.positions()),
                    Arrays.stream(index.findPositions(laterKeys)))
                .toArray(),
            Stream.concat(lookup.keys().stream(), laterKeys.stream()).toList());
  }

  private void applyLookup(T check, Lookup lookup) {
    check.positions = lookup.positions();
    check.keys = lookup.keys();
    check.state = State.VALID;
    if (check.lookupComplete && TransferIdIndex.hasUnresolved(lookup.positions())) {
      resolvePositions(check);
    } else {
      finishLookup(check);
    }
  }

  private void notifyListeners(List<T> checks) {
    listeners.forEach(listener -> listener.accept(checks));
  }

  private void resolvePositions(T check) {
    check.state = State.RESOLVING;
    index.resolvePositions(
        check.keys,
        check.getPositions(),
        check::isResultNeeded,
        () -> {
          check.state = State.VALID;
          finishLookup(check);
          notifyListeners(List.of(check));
        });
  }

  /** An incomplete look-up still tells which IDs are known to be duplicates. */
  private static void finishLookup(RequestCheck check) {
    long[] positions = check.getPositions();
    for (int keyIndex = 0; keyIndex < positions.length; keyIndex++) {
      if (TransferIdIndex.isUnresolved(positions[keyIndex])) {
        check.lookupComplete = false;
        positions[keyIndex] = TransferIdIndex.ABSENT;
      }
    }
  }
}
