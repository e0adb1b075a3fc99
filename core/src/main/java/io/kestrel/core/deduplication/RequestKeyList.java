package io.kestrel.core.deduplication;

import io.kestrel.protocol.transfer.Request;
import io.kestrel.protocol.transfer.RequestHeader;
import io.kestrel.protocol.transfer.TransferKey;
import io.kestrel.protocol.transfer.TransferLayout;

/** A request's keys for a {@link TransferKeyTable}. A transfer's ID has the transfer's index. */
public class RequestKeyList extends TransferKeyTable.KeyList {
  public final Request request;

  public RequestKeyList(Request request) {
    this.request = request;
  }

  public static int getListIndex(int transferIndex, int keyIndex) {
    return keyIndex * RequestHeader.MAX_TRANSFER_COUNT + transferIndex;
  }

  @Override
  protected final TransferKey getKey(int index) {
    return request.getTransferKey(
        index % RequestHeader.MAX_TRANSFER_COUNT, index / RequestHeader.MAX_TRANSFER_COUNT);
  }

  @Override
  protected final long computeKeyHash(long seed, int index) {
    if (index >= RequestHeader.MAX_TRANSFER_COUNT) {
      return super.computeKeyHash(seed, index);
    }
    int offset = request.getTransferOffset(index);
    return TransferKey.computeHash(
        seed,
        request.getHeader().bankId(),
        TransferLayout.getIdHigh(request.getBuffer(), offset),
        TransferLayout.getIdLow(request.getBuffer(), offset));
  }
}
