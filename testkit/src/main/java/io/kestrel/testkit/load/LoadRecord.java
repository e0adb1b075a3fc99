package io.kestrel.testkit.load;

import io.kestrel.testkit.history.AnsweredRead;
import io.kestrel.testkit.history.FeedRecord;
import java.util.List;

/**
 * What the banks of one process recorded, apart from their submissions' outcomes.
 *
 * @param submissionLags an encoded histogram of how late the SDK was called, in microseconds
 */
@SuppressWarnings("ArrayRecordComponent")
public record LoadRecord(
    List<AnsweredRead> reads, List<FeedRecord> feeds, byte[] submissionLags, Usage usage) {
  /**
   * The process's work from time 0 to the end of the traffic.
   *
   * @param sdkLags an encoded histogram of how long a task waited for an SDK thread, in
   *     microseconds
   * @param isOutOfFiles whether the process came close to its limit of open files
   */
  @SuppressWarnings("ArrayRecordComponent")
  public record Usage(
      long signedRequestCount,
      long signedTransferCount,
      double cpuSeconds,
      long gcMillis,
      byte[] sdkLags,
      boolean isOutOfFiles) {}
}
