package io.kestrel.core.proposal;

import io.kestrel.core.pool.BatchMarker;
import io.kestrel.core.pool.IndexCoverage;
import io.kestrel.core.pool.PendingRequest;
import io.kestrel.core.pool.RequestPool;
import io.kestrel.core.verification.RequestAttestations;
import io.kestrel.core.verification.RequestCheck;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.batch.MarkedRequest;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.transfer.Request;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** This replica's own check of one proposal's requests, which waits for the pool's workers. */
final class RequestValidation implements RequestAttestations.OwnCheck {
  private final RequestPool pool;
  private final IndexCoverage coverage;
  private final List<MarkedRequest> marked;
  private final PublicKey leader;
  private final @Nullable PendingRequest[] pending;
  private boolean complete = true;
  private boolean abstaining;

  /** Until this request is checked, another pass over a large proposal would be wasted. */
  private @Nullable PendingRequest lastUnchecked;

  RequestValidation(
      RequestPool pool, IndexCoverage coverage, List<MarkedRequest> marked, PublicKey leader) {
    this.pool = pool;
    this.coverage = coverage;
    this.marked = marked;
    this.leader = leader;
    this.pending = new @Nullable PendingRequest[marked.size()];
  }

  @Override
  public boolean resume() {
    return areSignaturesValid() && areDuplicateMarksValid();
  }

  @Override
  public boolean isComplete() {
    return complete;
  }

  @Override
  public boolean isAbstaining() {
    return abstaining;
  }

  /** Has the pool check every request that it does not hold. */
  private boolean areSignaturesValid() {
    if (lastUnchecked != null && lastUnchecked.isPooled() && !lastUnchecked.isComplete()) {
      abstaining |= isWaitingForPeers(lastUnchecked);
      return false;
    }
    boolean checked = true;
    for (int index = 0; index < pending.length; index++) {
      Request request = marked.get(index).request();
      if (pool.isRecentlyVoid(request)) {
        pending[index] = null;
        complete = false;
        continue;
      }
      PendingRequest entry = pending[index];
      if (entry == null || !entry.isPooled()) {
        entry = findEntry(request);
        pending[index] = entry;
      }
      if (entry == null || !entry.isComplete()) {
        checked = false;
        lastUnchecked = entry;
        abstaining |= entry != null && isWaitingForPeers(entry);
      } else if (entry.getState() == RequestCheck.State.INVALID) {
        throw new VerificationException(request.getHeader() + " has an invalid signature");
      }
    }
    return checked;
  }

  /** An incomplete voter cannot know every duplicate, so it only requires the ones it does know. */
  private boolean areDuplicateMarksValid() {
    BatchMarker marker = pool.createBatchMarker();
    for (int index = 0; index < pending.length; index++) {
      PendingRequest entry = pending[index];
      if (entry == null) {
        continue;
      }
      if (!marker.acceptsFormat(entry.request)) {
        // Execution here may be behind the leader's.
        return false;
      }
      BitSet actual = listMarks(marked.get(index));
      BitSet trustedMarks = new BitSet(0);
      if (!entry.isLookupComplete()) {
        if (!coverage.maySkipDuplicateCheck()) {
          abstaining = true;
          return false;
        }
        complete = false;
        trustedMarks.or(actual);
      }
      BitSet expected = marker.markKeys(entry, trustedMarks);
      if (!actual.equals(expected)) {
        throw new VerificationException(
            "request=%d has duplicate marks %s, expected %s".formatted(index, actual, expected));
      }
    }
    return true;
  }

  private static BitSet listMarks(MarkedRequest request) {
    BitSet marks = new BitSet(0);
    marks.or(request.partialMarks());
    for (int index = request.duplicates().nextSetBit(0);
        index >= 0;
        index = request.duplicates().nextSetBit(index + 1)) {
      int firstMark = MarkedRequest.getMarkIndex(index, 0);
      marks.set(firstMark, firstMark + request.request().getKeyCount(index));
    }
    return marks;
  }

  /** Attestations may arrive before the blocks of a remote run do. */
  private boolean isWaitingForPeers(PendingRequest entry) {
    return entry.getState() == RequestCheck.State.RESOLVING && !coverage.hasAllIdsLocally();
  }

  private @Nullable PendingRequest findEntry(Request request) {
    if (coverage.isComplete(request.getHeader().bankId()) || coverage.maySkipDuplicateCheck()) {
      return pool.findOrAdd(request, leader);
    }
    abstaining = true;
    return null;
  }
}
