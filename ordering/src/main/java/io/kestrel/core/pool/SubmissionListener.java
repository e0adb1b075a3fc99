package io.kestrel.core.pool;

import io.kestrel.core.stage.Refusal;
import io.kestrel.protocol.transfer.TransferKey;
import java.util.Map;

/**
 * Receives at most one answer to {@link RequestPool#submit}, possibly inside that call. There may
 * be none if the request is certified without a duplicate, or a snapshot is installed.
 */
public interface SubmissionListener {
  void onRefused(Refusal refusal);

  /**
   * Reports that the request is valid and that its new transfers are offered for ordering. It can
   * still expire, or be lost with this replica.
   *
   * @param positionsByKey has at least those of its keys that had executed when it was submitted
   */
  void onAccepted(Map<TransferKey, Long> positionsByKey);
}
