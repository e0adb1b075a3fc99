package io.kestrel.core.stage;

import io.kestrel.protocol.batch.Payload;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.runtime.LatencyHistogram;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The periodic exchange of statuses between ordering and the API. */
public interface OrderingToApi {
  /**
   * What the API reads often of ordering. It may be arbitrarily old, so no signed statement depends
   * on it.
   *
   * @param isDraining whether clients are to send new calls to other voters
   * @param lingerNanos for how long a client may collect transfers without delaying their receipts
   * @param extraDelayNanos what slow cores and disks add to a commit
   * @param unexecutedNanos the age of the own chain's oldest batch that has not executed, or 0
   */
  record WriteStatus(
      long chainTimeMillis,
      @Nullable Refusal refusal,
      boolean isDraining,
      long batchIntervalNanos,
      long baseIntervalNanos,
      long lingerNanos,
      long extraDelayNanos,
      long unexecutedNanos,
      List<PublicKey> localPeers) {}

  /**
   * The API's reply.
   *
   * @param isServingSubmissions whether a client waits here for a receipt that is likely to come
   * @param commitLatency the times from a request's arrival to the execution of its last transfer
   */
  record ApiStatus(
      boolean isServingSubmissions,
      LatencyHistogram.Totals commitLatency,
      AdmissionStatus admission) {}

  ApiStatus exchangeStatus(WriteStatus status);

  /** Reports a batch with requests, for the measurement of their delays. Some may be omitted. */
  void onOwnBatchCertified(long height, Payload payload);
}
