package io.kestrel.core.pool;

import io.kestrel.core.chain.ViewHolder;
import io.kestrel.core.store.TransferIdIndex;
import io.kestrel.core.verification.CheckCost;
import io.kestrel.protocol.batch.MarkedRequest;
import io.kestrel.protocol.batch.Payload;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Bounds the reads that one bank's requests add to the checks of batches. A voter whose ID runs are
 * on its peers needs about 200 µs for each key in a certified run, however fast the leader is.
 */
final class ReadBudget {
  /** A request has at most 2,048 keys, so only hundreds of UETR links exceed this. */
  static final int MAX_REQUEST_OLD_KEY_COUNT = 2_560;

  // A batch takes no further request with old keys, or returns, of a bank that has so many in it.
  private static final int MAX_BATCH_OLD_KEY_COUNT = 256;
  private static final int MAX_BATCH_RETURN_COUNT = 64;

  /** Leaves four fifths of the time to batches without the bank's old keys. */
  private static final long DELAY_PER_OLD_KEY_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  /** Exceeds the time for which the pool keeps a request. */
  private static final long RETENTION_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final ViewHolder views;
  private final BooleanSupplier needsSlowVoter;
  private final Scheduler scheduler;

  /** Until when this replica, as the leader, proposes no old keys of a bank. */
  private final Map<Integer, Long> delayEndNanosByBankId = new HashMap<>();

  /** Until when a correct leader may have left out a bank's recorded keys or returns. */
  private final Map<Integer, Long> omissionEndNanosByBankId = new HashMap<>();

  /** The delay applies only while {@code needsSlowVoter} holds. */
  ReadBudget(ViewHolder views, BooleanSupplier needsSlowVoter, Scheduler scheduler) {
    this.needsSlowVoter = needsSlowVoter;
    this.views = views;
    this.scheduler = scheduler;
  }

  /** The reads of the batch that this replica is building. */
  final class Selection {
    private final Map<Integer, Integer> oldKeyCountsByBankId = new HashMap<>();
    private final ReturnCounts returnCounts = new ReturnCounts();

    boolean admitsRequest(PendingRequest pending) {
      int oldKeyCount = oldKeyCountsByBankId.getOrDefault(pending.getBankId(), 0);
      return returnCounts.admitsReturns(pending.getBankId(), pending.returnCount)
          && (oldKeyCount == 0
              ? !isDelayed(pending)
              : oldKeyCount < MAX_BATCH_OLD_KEY_COUNT || countOldKeys(pending) == 0);
    }

    void addRequest(PendingRequest pending) {
      returnCounts.addReturns(pending.getBankId(), pending.returnCount);
      if (countOldKeys(pending) > 0) {
        int oldKeyCount =
            oldKeyCountsByBankId.merge(pending.getBankId(), countOldKeys(pending), Integer::sum);
        delayEndNanosByBankId.put(
            pending.getBankId(),
            scheduler.getMonotonicNanos() + oldKeyCount * DELAY_PER_OLD_KEY_NANOS);
      }
    }
  }

  private static final class ReturnCounts {
    private final Map<Integer, Integer> countsByBankId = new HashMap<>();

    boolean admitsReturns(int bankId, int returnCount) {
      return returnCount == 0
          || (returnCount <= CheckCost.MAX_RETURN_COUNT
              && countsByBankId.getOrDefault(bankId, 0) < MAX_BATCH_RETURN_COUNT);
    }

    void addReturns(int bankId, int returnCount) {
      if (returnCount > 0) {
        countsByBankId.merge(bankId, returnCount, Integer::sum);
      }
    }
  }

  Selection startSelection() {
    return new Selection();
  }

  /** Counts the keys and UETR links of a valid request that are in certified ID runs. */
  int countOldKeys(PendingRequest pending) {
    if (pending.oldKeyCount < 0) {
      long certifiedEnd = views.getLedger().getCertifiedRuns().getEnd();
      pending.oldKeyCount = 0;
      for (long position : pending.getPositions()) {
        pending.oldKeyCount +=
            TransferIdIndex.hasPosition(position) && position < certifiedEnd ? 1 : 0;
      }
    }
    return pending.oldKeyCount;
  }

  /** Returns whether a correct leader can have selected the returns of {@code payload}. */
  static boolean admitsReturns(Payload payload) {
    ReturnCounts counts = new ReturnCounts();
    for (MarkedRequest marked : payload.requests()) {
      int bankId = marked.request().getHeader().bankId();
      int returnCount = CheckCost.countReturns(marked.request());
      if (!counts.admitsReturns(bankId, returnCount)) {
        return false;
      }
      counts.addReturns(bankId, returnCount);
    }
    return true;
  }

  /** Takes each marked key for an old one, so that no correct leader has counted more. */
  void addCertified(Payload payload) {
    long nowNanos = scheduler.getMonotonicNanos();
    delayEndNanosByBankId.values().removeIf(nanos -> nanos < nowNanos - RETENTION_NANOS);
    omissionEndNanosByBankId.values().removeIf(nanos -> nanos < nowNanos - RETENTION_NANOS);
    Map<Integer, Integer> keyCountsByBankId = new HashMap<>();
    ReturnCounts returnCounts = new ReturnCounts();
    for (MarkedRequest marked : payload.requests()) {
      int bankId = marked.request().getHeader().bankId();
      returnCounts.addReturns(bankId, CheckCost.countReturns(marked.request()));
      // A duplicate has up to two keys, and a link without a mark.
      int keyCount =
          3 * marked.duplicates().cardinality() + 2 * marked.partialMarks().cardinality();
      if (keyCount > 0 || !returnCounts.admitsReturns(bankId, 1)) {
        keyCountsByBankId.merge(bankId, keyCount, Integer::sum);
      }
    }
    keyCountsByBankId.forEach(
        (bankId, keyCount) ->
            omissionEndNanosByBankId.merge(
                bankId, nowNanos + keyCount * DELAY_PER_OLD_KEY_NANOS, Math::max));
  }

  /**
   * Returns since when a valid request is due in a batch, or {@link Long#MAX_VALUE} while it is
   * delayed. With {@code following}, that includes whenever a correct leader may delay it.
   */
  long getReleaseNanos(PendingRequest pending, boolean following) {
    if (!following) {
      return isDelayed(pending) ? Long.MAX_VALUE : Long.MIN_VALUE;
    }
    Long endNanos = omissionEndNanosByBankId.get(pending.getBankId());
    if (endNanos == null
        || (pending.returnCount == 0
            && Arrays.stream(pending.getPositions()).noneMatch(TransferIdIndex::isRecorded))) {
      return Long.MIN_VALUE;
    }
    return endNanos > scheduler.getMonotonicNanos() ? Long.MAX_VALUE : endNanos;
  }

  private boolean isDelayed(PendingRequest pending) {
    return countOldKeys(pending) > 0
        && delayEndNanosByBankId.getOrDefault(pending.getBankId(), Long.MIN_VALUE)
            > scheduler.getMonotonicNanos()
        && needsSlowVoter.getAsBoolean();
  }
}
