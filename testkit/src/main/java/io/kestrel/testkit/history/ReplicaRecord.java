package io.kestrel.testkit.history;

import io.kestrel.server.monitoring.DurationTotal;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One replica at the end of a run.
 *
 * @param member whether it belongs to the network at the end
 * @param ledgerSize the common size, or its own if it has not reached that
 * @param lieAttempts attempts by behavior, for each behavior that it was told to show
 * @param failure why its process ended, if the runner did not end it
 * @param hasUnrecoveredDisk whether it has not voted since an event gave it an old or empty disk
 */
public record ReplicaRecord(
    String id,
    String region,
    boolean member,
    long ledgerSize,
    String ledgerRoot,
    Map<String, Long> lieAttempts,
    @Nullable String failure,
    boolean hasUnrecoveredDisk,
    ResourceUsage usage) {

  public boolean isByzantine() {
    return !lieAttempts.isEmpty();
  }

  /** Totals over all of a replica's processes; {@code stages} leaves out the warm-up. */
  public record ResourceUsage(
      double cpuSeconds,
      long maxRssBytes,
      long wanBytesSent,
      long importedBytes,
      Map<String, Long> eventCounts,
      Map<String, DurationTotal> stages) {}
}
