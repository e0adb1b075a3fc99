package io.kestrel.core.proposal;

import io.kestrel.core.chain.ViewHolder;
import io.kestrel.core.pool.BatchMarker;
import io.kestrel.core.pool.PendingRequest;
import io.kestrel.core.pool.RequestPool;
import io.kestrel.core.verification.RequestAttestations;
import io.kestrel.core.verification.RequestCheck;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.batch.MarkedRequest;
import io.kestrel.protocol.batch.Payload;
import io.kestrel.protocol.transfer.Request;
import java.util.BitSet;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** This replica's own check of one proposal's requests, which waits for the pool's workers. */
final class RequestValidation implements RequestAttestations.OwnCheck {
  private static final int NO_INDEX = -1;

  private final RequestPool pool;
  private final ViewHolder views;

  /** Whether the chain lists this voter as incomplete, so that it votes without the check. */
  private final boolean maySkipDuplicateCheck;

  private final Payload payload;
  private final List<MarkedRequest> marked;

  /** Gives true once the leader's proof will attest no further request. */
  private final BooleanSupplier proofCheck;

  private boolean isProofApplied;

  private final @Nullable PendingRequest[] pending;
  private boolean complete = true;
  private boolean abstaining;

  private boolean areVoidRequestsChecked;

  /** Until this request is ready, another pass over a large proposal would be wasted. */
  private int blockingIndex = NO_INDEX;

  RequestValidation(
      RequestPool pool,
      ViewHolder views,
      boolean maySkipDuplicateCheck,
      Payload payload,
      BooleanSupplier proofCheck) {
    this.pool = pool;
    this.views = views;
    this.maySkipDuplicateCheck = maySkipDuplicateCheck;
    this.payload = payload;
    this.marked = payload.requests();
    this.proofCheck = proofCheck;
    this.pending = new @Nullable PendingRequest[marked.size()];
  }

  @Override
  public boolean resume() {
    isProofApplied = isProofApplied || proofCheck.getAsBoolean();
    if (!isProofApplied) {
      return false;
    }
    if (blockingIndex != NO_INDEX && !checkRequest(blockingIndex)) {
      return false;
    }
    blockingIndex = NO_INDEX;
    for (int index = 0; index < pending.length; index++) {
      blockingIndex = checkRequest(index) ? blockingIndex : index;
    }
    if (blockingIndex != NO_INDEX) {
      return false;
    }
    verifyMarks();
    return true;
  }

  @Override
  public boolean isComplete() {
    return complete;
  }

  @Override
  public boolean isAbstaining() {
    return abstaining;
  }

  /** Has the pool check the request, and returns whether its marks can be verified now. */
  private boolean checkRequest(int index) {
    Request request = marked.get(index).request();
    if (pool.isRecentlyVoid(request)) {
      verifyVoidRequests();
      pending[index] = null;
      complete = false;
      return true;
    }
    PendingRequest entry = pending[index];
    if (entry == null || !entry.isPooled()) {
      entry = findEntry(request);
      pending[index] = entry;
    }
    if (entry == null) {
      abstaining = true;
      return false;
    }
    pool.startProposedCheck(entry);
    if (entry.getVerdict() == RequestCheck.Verdict.FORGED
        || entry.getState() == RequestCheck.State.INVALID) {
      String mismatch = entry.findReturnMismatch();
      throw new VerificationException(
          request.getHeader()
              + (mismatch == null ? " has an invalid signature" : " has " + mismatch));
    }
    if (needsAttestations(entry)) {
      abstaining = true;
      return false;
    }
    // The format fails while execution here is behind the leader's.
    return entry.isValid() && pool.acceptsFormat(request);
  }

  /** A void request has no other check, but a voter that lags behind the move enters its keys. */
  private void verifyVoidRequests() {
    if (!areVoidRequestsChecked && pool.repeatsNewKey(payload)) {
      throw new VerificationException("a batch with void requests leaves a repeated key unmarked");
    }
    areVoidRequestsChecked = true;
  }

  /** An incomplete voter cannot know every duplicate, so it only requires the ones it does know. */
  private void verifyMarks() {
    BatchMarker marker = pool.createBatchMarker();
    for (int index = 0; index < pending.length; index++) {
      PendingRequest entry = pending[index];
      if (entry == null) {
        continue;
      }
      if (!marker.acceptsFormat(entry.request)) {
        throw new VerificationException(
            "request=%d has version=1, and follows its bank's migration".formatted(index));
      }
      BitSet actual = listMarks(marked.get(index));
      BitSet trustedMarks = new BitSet(0);
      if (!entry.isLookupComplete()) {
        complete = false;
        trustedMarks.or(actual);
      }
      BitSet expected = marker.markKeys(entry, trustedMarks);
      if (!actual.equals(expected)) {
        throw new VerificationException(
            "request=%d has duplicate marks %s, expected %s".formatted(index, actual, expected));
      }
    }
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

  /** Returns whether this replica cannot tell, or attestations may arrive before it can. */
  private boolean needsAttestations(PendingRequest entry) {
    return switch (entry.getState()) {
      case UNDECIDED -> true;
      case CHECKING_RETURNS -> pool.isReturnCheckOverdue(entry);
      case RESOLVING -> !views.getCoverage().hasAllIdsLocally();
      case CHECKED -> !entry.isLookupComplete() && !maySkipDuplicateCheck;
      case NEW, LOOKING_UP, AWAITING_SIGNATURE, INVALID -> false;
    };
  }

  private @Nullable PendingRequest findEntry(Request request) {
    return views.getView().isIndexComplete(request.getHeader().bankId()) || maySkipDuplicateCheck
        ? pool.findOrAdd(request)
        : null;
  }
}
