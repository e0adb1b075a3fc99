package io.kestrel.core.merge;

import io.kestrel.protocol.batch.BatchHeader;
import io.kestrel.protocol.batch.CutId;
import java.util.function.IntToLongFunction;

/**
 * One step of the global order, the same on every replica.
 *
 * @param header the batch whose timestamp is the cut's time
 * @param coveredHeights by cluster ID, how far each chain has executed after the cut
 */
public record Cut(CutId id, BatchHeader header, IntToLongFunction coveredHeights) {
  public long getCoveredHeight(int clusterId) {
    return coveredHeights.applyAsLong(clusterId);
  }
}
