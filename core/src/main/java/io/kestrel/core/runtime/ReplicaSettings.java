package io.kestrel.core.runtime;

import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A replica's local settings. None affects the ledger's content, and only the pin affects safety.
 *
 * @param seedAddresses peer addresses to try when no replica that the data directory knows answers
 * @param bootstrapAddresses further seeds, which may be proxies, for a replica that is no member
 *     yet
 * @param pinnedConfiguration where to start following a cluster's epochs; null for the genesis
 * @param batchIntervalNanos the least time between two batches that this replica proposes
 * @param heartbeatIntervalNanos the longest time between batches of a cluster without work
 * @param leaderTimeoutNanos the first timeout for a leader's next batch; it grows on failure
 * @param orderingTimeoutNanos how long a batch may stay unordered before this replica complains
 * @param backfillBytesPerSecond the most history that this replica fetches, and the most it serves
 * @param wideAreaPayloads each constant says what it gains and when to choose it
 */
public record ReplicaSettings(
    int clusterId,
    List<String> seedAddresses,
    List<String> bootstrapAddresses,
    @Nullable PinnedConfiguration pinnedConfiguration,
    long batchIntervalNanos,
    long heartbeatIntervalNanos,
    long leaderTimeoutNanos,
    long orderingTimeoutNanos,
    long backfillBytesPerSecond,
    ShareMechanism shareMechanism,
    WideAreaPayloads wideAreaPayloads) {
  public static ReplicaSettings createDefault(int clusterId, List<String> seedAddresses) {
    return new ReplicaSettings(
        clusterId,
        seedAddresses,
        List.of(),
        null,
        TimeUnit.MILLISECONDS.toNanos(20),
        TimeUnit.MILLISECONDS.toNanos(500),
        TimeUnit.MILLISECONDS.toNanos(750),
        TimeUnit.MILLISECONDS.toNanos(1400),
        400_000_000,
        ShareMechanism.CREDITS,
        WideAreaPayloads.ONE_COPY);
  }
}
