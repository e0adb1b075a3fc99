package io.kestrel.core.verification;

import io.kestrel.core.deduplication.RequestKeys;
import io.kestrel.core.runtime.Environment;
import io.kestrel.core.runtime.Workers;
import io.kestrel.core.store.EntryStore;
import io.kestrel.core.store.TransferIdIndex;
import io.kestrel.core.verification.RequestCheck.State;
import io.kestrel.core.verification.RequestCheck.Verdict;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.runtime.Scheduler;
import io.kestrel.protocol.transfer.TransferKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Verifies bank signatures and looks up transfer IDs on workers, a group of requests per task. */
public final class RequestChecker<T extends RequestCheck> {
  /** About 16 signatures: enough to pay for the hand-off, and few enough to spread a burst. */
  private static final int MAX_GROUP_MICROS = 720;

  /**
   * Keeps the workers busy while the ordering thread handles a batch. Further requests wait where
   * their order can still change.
   */
  private static final int MAX_RUNNING_GROUP_COUNT = 24;

  private static final int MAX_LOOKUP_KEY_COUNT = 1_024;

  private final SigningContext signing;
  private final TransferIdIndex index;
  private final ReturnChecker returnChecker;
  private final Scheduler scheduler;
  private final Workers workers;
  private final List<Consumer<List<T>>> listeners = new ArrayList<>();

  private final CheckQueue<T> queue = new CheckQueue<>();
  private List<T> lookupGroup = new ArrayList<>();
  private int lookupKeyCount;
  private int runningGroupCount;
  private boolean submitScheduled;

  @SuppressWarnings("ArrayRecordComponent")
  private record Lookup(long[] positions, List<TransferKey> keys) {}

  /** {@code lookups} has the result for each of {@code lookedUp}. */
  private record Result<T>(BitSet forgedIndexes, List<T> lookedUp, List<Lookup> lookups) {}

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

  /** Adds a listener for each group of checks that has advanced. */
  public void addListener(Consumer<List<T>> listener) {
    listeners.add(listener);
  }

  public int getQueueSize() {
    return queue.getSize();
  }

  /**
   * Queues the signatures of {@code check}, unless they have a verdict or are queued. The same task
   * looks up the IDs, if that has not started by then.
   *
   * @param receiver the replica that asks for the verdict; null if a vote waits for it
   */
  public void verifySignatures(T check, @Nullable PublicKey receiver) {
    if (check.verdict == Verdict.UNKNOWN) {
      check.verdict = Verdict.PENDING;
      queue.addRequest(check, receiver);
      scheduleSubmission();
    }
  }

  /** Starts the look-up of {@code check}, unless it has started. It waits for no signature. */
  public void lookUpIds(T check) {
    if (check.state == State.NEW && check.verdict != Verdict.FORGED) {
      check.state = State.LOOKING_UP;
      lookupGroup.add(check);
      lookupKeyCount += check.submittedKeyCount;
      if (lookupKeyCount >= MAX_LOOKUP_KEY_COUNT) {
        submitLookups();
      }
      scheduleSubmission();
    }
  }

  /** Continues a check whose request has just become attested. */
  public void resumeAttested(T check) {
    lookUpIds(check);
    if (check.state == State.AWAITING_SIGNATURE || check.isBlockedByIndexGap()) {
      advanceCheck(check);
      scheduler.schedule(0, () -> notifyListeners(List.of(check)));
    }
  }

  /** Any voter may have to check a home bank's requests, most likely when the load is highest. */
  public void recordHomeBank(int bankId) {
    index.expectLookups(bankId);
  }

  private void scheduleSubmission() {
    if (!submitScheduled) {
      submitScheduled = true;
      scheduler.schedule(
          0,
          () -> {
            submitScheduled = false;
            submitLookups();
            submitGroups();
          });
    }
  }

  private void submitLookups() {
    if (lookupGroup.isEmpty()) {
      return;
    }
    List<T> group = lookupGroup;
    lookupGroup = new ArrayList<>();
    lookupKeyCount = 0;
    workers.submit(
        Workers.Pool.LOOKUPS,
        () -> findPositions(group),
        lookups -> {
          applyLookups(group, lookups);
          group.forEach(this::advanceCheck);
          notifyListeners(group);
        });
  }

  private void submitGroups() {
    while (queue.getSize() > 0 && runningGroupCount < MAX_RUNNING_GROUP_COUNT) {
      List<T> group = takeGroup();
      if (!group.isEmpty()) {
        verifyGroup(group);
      }
    }
  }

  /** Skips the checks whose verdict is no longer needed. */
  private List<T> takeGroup() {
    List<T> group = new ArrayList<>();
    int costMicros = 0;
    while (costMicros < MAX_GROUP_MICROS) {
      T check = queue.pollRequest();
      if (check == null) {
        break;
      }
      if (check.isResultNeeded()) {
        group.add(check);
        costMicros += CheckCost.estimateMicros(check.request);
      } else {
        check.verdict = Verdict.UNKNOWN;
      }
    }
    return group;
  }

  private void verifyGroup(List<T> group) {
    BitSet lookupIndexes = new BitSet();
    for (int groupIndex = 0; groupIndex < group.size(); groupIndex++) {
      lookupIndexes.set(groupIndex, group.get(groupIndex).state == State.NEW);
    }
    runningGroupCount++;
    workers.submit(
        Workers.Pool.VERIFICATION,
        () -> checkOnWorker(group, lookupIndexes),
        result -> {
          runningGroupCount--;
          submitGroups();
          applyLookups(result.lookedUp(), result.lookups());
          for (int groupIndex = 0; groupIndex < group.size(); groupIndex++) {
            T check = group.get(groupIndex);
            check.verdict = result.forgedIndexes().get(groupIndex) ? Verdict.FORGED : Verdict.VALID;
            advanceCheck(check);
          }
          notifyListeners(group);
        });
  }

  private Result<T> checkOnWorker(List<T> group, BitSet lookupIndexes) {
    BitSet forgedIndexes = new BitSet(0);
    List<T> lookedUp = new ArrayList<>(group.size());
    for (int groupIndex = 0; groupIndex < group.size(); groupIndex++) {
      T check = group.get(groupIndex);
      if (!check.request.isSignedBy(signing, check.bankKey)) {
        forgedIndexes.set(groupIndex);
      } else if (lookupIndexes.get(groupIndex)) {
        lookedUp.add(check);
      }
    }
    return new Result<>(forgedIndexes, lookedUp, findPositions(lookedUp));
  }

  private List<Lookup> findPositions(List<T> group) {
    List<List<TransferKey>> keyLists = new ArrayList<>(group.size());
    List<TransferKey> allKeys = new ArrayList<>();
    for (T check : group) {
      keyLists.add(RequestKeys.listLookupKeys(check.request));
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

  /** A vote need not wait for a task that verifies too, so a look-up can run twice. */
  private void applyLookups(List<T> checks, List<Lookup> lookups) {
    for (int checkIndex = 0; checkIndex < checks.size(); checkIndex++) {
      T check = checks.get(checkIndex);
      if (check.positions == null) {
        check.positions = lookups.get(checkIndex).positions();
        check.keys = lookups.get(checkIndex).keys();
        check.state = State.AWAITING_SIGNATURE;
      }
    }
  }

  private void advanceCheck(T check) {
    if (check.state != State.AWAITING_SIGNATURE) {
      return;
    }
    boolean hasReturns = ReturnChecker.hasReturns(check.request);
    if (hasReturns && check.isSigned()) {
      checkReturns(check);
    } else if (!hasReturns && (check.isSigned() || !needsResolution(check))) {
      resolvePositions(check);
    }
  }

  private void checkReturns(T check) {
    check.state = State.CHECKING_RETURNS;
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
          } else {
            resolvePositions(check);
          }
          notifyListeners(List.of(check));
        });
  }

  private static boolean needsResolution(RequestCheck check) {
    return check.lookupComplete && TransferIdIndex.hasUnresolved(check.getPositions());
  }

  private void resolvePositions(T check) {
    if (!needsResolution(check)) {
      finishLookup(check);
      return;
    }
    check.state = State.RESOLVING;
    index.resolvePositions(
        check.keys,
        check.getPositions(),
        check::isResultNeeded,
        () -> {
          finishLookup(check);
          notifyListeners(List.of(check));
        });
  }

  /** An incomplete look-up still tells which IDs are known to be duplicates. */
  private static void finishLookup(RequestCheck check) {
    check.state = State.CHECKED;
    long[] positions = check.getPositions();
    for (int keyIndex = 0; keyIndex < positions.length; keyIndex++) {
      if (TransferIdIndex.isUnresolved(positions[keyIndex])) {
        check.lookupComplete = false;
        positions[keyIndex] = TransferIdIndex.ABSENT;
      }
    }
  }

  private void notifyListeners(List<T> checks) {
    listeners.forEach(listener -> listener.accept(checks));
  }
}
