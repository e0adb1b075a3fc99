package io.kestrel.testkit.load;

import io.kestrel.client.TransferReceipt;
import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.testkit.traffic.BankDirectory;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;

/** For each bank, the last position with a receipt that its feed must deliver. Thread-safe. */
final class FeedTargets {
  private final BankDirectory directory;
  private final AtomicLongArray lastPositions;

  FeedTargets(BankDirectory directory) {
    this.directory = directory;
    lastPositions = new AtomicLongArray(createEmptyPositions(directory));
  }

  /** Returns an array by bank ID that requires nothing of any feed. */
  static long[] createEmptyPositions(BankDirectory directory) {
    long[] positions = new long[directory.getIssuerBankId() + 1];
    Arrays.fill(positions, Entry.NO_POSITION);
    return positions;
  }

  /** Notes the entry of {@code receipt}, if it pays or holds money of {@code accountId}. */
  void recordReceipt(long accountId, TransferReceipt receipt) {
    ResultCode result = receipt.getResult();
    if (result == ResultCode.OK || result == ResultCode.RESERVED) {
      lastPositions.accumulateAndGet(
          directory.getOwnerBankId(accountId), receipt.getPosition(), Math::max);
    }
  }

  long[] getLastPositions() {
    return IntStream.range(0, lastPositions.length()).mapToLong(lastPositions::get).toArray();
  }
}
