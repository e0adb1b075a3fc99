package io.kestrel.core.api.call;

import io.kestrel.core.runtime.MemoryBudget;
import io.kestrel.protocol.api.ClientFrame;
import io.kestrel.protocol.api.ErrorCode;

/** The memory of the unanswered reads of all principals. Used on the API's thread. */
public final class CallMemory {
  private static final int MAX_HELD_BYTES = 64 << 20;

  /** Above half of the total, only such a quota grows, so that large ones do not starve it. */
  private static final int MAX_SMALL_QUOTA_BYTES = 128 << 10;

  private static final int CALL_OVERHEAD_BYTES = 512;

  /** Each element of a repeated {@code bytes} field is parsed into two objects. */
  private static final int ELEMENT_OVERHEAD_BYTES = 52;

  private final int maxHeldBytes;
  private int heldBytes;

  public CallMemory(MemoryBudget budget) {
    maxHeldBytes = budget.scaleLimit(MAX_HELD_BYTES);
  }

  /** Returns the heap size of a parsed call. */
  public static int estimateBytes(ClientFrame frame) {
    return CALL_OVERHEAD_BYTES
        + frame.getSerializedSize()
        + frame.getFindTransfers().getTransferIdsCount() * ELEMENT_OVERHEAD_BYTES;
  }

  /**
   * Adds {@code sizeBytes} for a quota that holds {@code quotaBytes}, or throws {@link
   * CallException}.
   */
  void reserveBytes(int sizeBytes, int quotaBytes) {
    int limit = quotaBytes + sizeBytes <= MAX_SMALL_QUOTA_BYTES ? maxHeldBytes : maxHeldBytes / 2;
    if (heldBytes + sizeBytes > limit) {
      throw new CallException(
          ErrorCode.OVERLOADED,
          "the unanswered reads at this replica have heldBytes=%d, expected at most %d; use another replica"
              .formatted(heldBytes + sizeBytes, limit));
    }
    heldBytes += sizeBytes;
  }

  void releaseBytes(int sizeBytes) {
    heldBytes -= sizeBytes;
  }
}
