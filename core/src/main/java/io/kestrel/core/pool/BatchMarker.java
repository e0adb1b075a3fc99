package io.kestrel.core.pool;

import io.kestrel.protocol.batch.MarkedRequest;
import io.kestrel.protocol.transfer.Request;
import io.kestrel.protocol.transfer.RequestHeader;
import io.kestrel.protocol.transfer.TransferKey;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Set;

/** Marks the recorded keys of the requests of the next batch, in their order. */
public final class BatchMarker {
  private final RecentTransferIds recentIds;
  private final AdmissionPolicy admission;
  private final Set<TransferKey> batchKeys = new HashSet<>();
  private final Set<Integer> migratingBankIds = new HashSet<>();

  BatchMarker(RecentTransferIds recentIds, AdmissionPolicy admission) {
    this.recentIds = recentIds;
    this.admission = admission;
  }

  /** Returns whether the version of {@code request} is known to be valid as the next one. */
  public boolean acceptsFormat(Request request) {
    RequestHeader header = request.getHeader();
    return admission.acceptsFormat(request)
        && !(header.isLegacy() && migratingBankIds.contains(header.bankId()));
  }

  /** Adds a checked request, and returns its marks for {@link MarkedRequest#create}. */
  public BitSet markKeys(PendingRequest pending) {
    Request request = pending.request;
    BitSet marks = new BitSet(0);
    recentIds.prefetchKeys(pending.keys);
    int offset = 0;
    for (int index = 0; index < request.getTransferCount(); index++) {
      for (int keyIndex = 0; keyIndex < request.getKeyCount(index); keyIndex++, offset++) {
        if (pending.isRecorded(offset, recentIds) || !batchKeys.add(pending.keys.get(offset))) {
          marks.set(MarkedRequest.getMarkIndex(index, keyIndex));
        }
      }
    }
    if (request.isMigration() && marks.isEmpty()) {
      migratingBankIds.add(pending.getBankId());
    }
    return marks;
  }
}
