package io.kestrel.testkit.history;

import java.util.Set;

/**
 * A span of time throughout which the injected faults decide whether the listed regions commit.
 *
 * @param lostRegions regions whose banks' cluster has no quorum or reaches no majority of clusters
 * @param healthyRegions regions whose banks must get receipts
 */
public record AvailabilityInterval(
    long startMicros, long endMicros, Set<String> lostRegions, Set<String> healthyRegions) {}
