package io.kestrel.core.membership;

import io.kestrel.protocol.crypto.PublicKey;
import java.util.List;

/**
 * What rotation needs to know of this replica's state transfer.
 *
 * @param backfillStepCount grows while it backfills or indexes its history
 * @param handedOverKeys the former voters whose history f + 1 current voters have just confirmed
 */
public record TransferProgress(
    boolean isFetchingSnapshot, long backfillStepCount, List<PublicKey> handedOverKeys) {
  public static final TransferProgress NONE = new TransferProgress(false, 0, List.of());
}
