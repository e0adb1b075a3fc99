package io.kestrel.core.pool;

import io.kestrel.core.admission.AdmissionPolicy;
import io.kestrel.core.deduplication.RecentTransferIds;
import io.kestrel.core.deduplication.RequestKeyList;
import io.kestrel.core.deduplication.TransferKeyTable;
import io.kestrel.protocol.batch.MarkedRequest;
import io.kestrel.protocol.transfer.Request;
import io.kestrel.protocol.transfer.RequestHeader;
import io.kestrel.protocol.transfer.TransferKey;
import io.kestrel.protocol.transfer.UetrLinks;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Set;

/** Marks the recorded keys of the requests of the next batch, in their order. */
public final class BatchMarker {
  private final RecentTransferIds recentIds;
  private final AdmissionPolicy admission;
  private final TransferKeyTable<RequestKeyList> batchKeys;
  private final Set<TransferKey> batchLinkKeys = new HashSet<>();
  private final Set<Integer> migratingBankIds = new HashSet<>();

  BatchMarker(RecentTransferIds recentIds, AdmissionPolicy admission) {
    this.recentIds = recentIds;
    this.batchKeys = recentIds.createKeyTable();
    this.admission = admission;
  }

  /** Returns whether the version of {@code request} is known to be valid as the next one. */
  public boolean acceptsFormat(Request request) {
    RequestHeader header = request.getHeader();
    return admission.acceptsFormat(request)
        && !(header.isLegacy() && migratingBankIds.contains(header.bankId()));
  }

  /**
   * Adds a checked request, and returns its marks for {@link MarkedRequest#create}.
   *
   * @param marks the marks that are taken on trust, to which this method adds
   */
  public BitSet markKeys(PendingRequest pending, BitSet marks) {
    Request request = pending.request;
    RequestKeyList keys = new RequestKeyList(request);
    recentIds.prefetchKeys(keys);
    int offset = 0;
    Set<TransferKey> indexedLinkKeys = pending.listIndexedLinkKeys();
    for (int index = 0; index < request.getTransferCount(); index++) {
      for (int keyIndex = 0; keyIndex < request.getKeyCount(index); keyIndex++, offset++) {
        int listIndex = RequestKeyList.getListIndex(index, keyIndex);
        if (pending.isRecorded(offset, recentIds) || !batchKeys.addIfAbsent(keys, listIndex)) {
          marks.set(MarkedRequest.getMarkIndex(index, keyIndex));
        }
      }
      if (request.hasUetr(index)) {
        markUetrLinks(request, index, indexedLinkKeys, marks);
      }
    }
    if (request.isMigration() && marks.isEmpty()) {
      migratingBankIds.add(pending.getBankId());
    }
    return marks;
  }

  /** A new UETR beside a recorded alternate ID takes the first of that ID's links that is free. */
  private void markUetrLinks(
      Request request, int index, Set<TransferKey> indexedKeys, BitSet marks) {
    if (marks.get(MarkedRequest.getMarkIndex(index, 0))
        || !marks.get(MarkedRequest.getMarkIndex(index, 1))) {
      return;
    }
    TransferKey key = UetrLinks.deriveLinkKey(request.getTransferKey(index, 1), 0);
    for (int linkIndex = 0; linkIndex < UetrLinks.MAX_LINK_COUNT; linkIndex++) {
      int mark = MarkedRequest.getLinkMarkIndex(index, linkIndex);
      if (!marks.get(mark)
          && !indexedKeys.contains(key)
          && !recentIds.contains(key)
          && batchLinkKeys.add(key)) {
        return;
      }
      marks.set(mark);
      key = UetrLinks.getNextLinkKey(key);
    }
  }
}
