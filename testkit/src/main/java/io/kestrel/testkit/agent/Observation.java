package io.kestrel.testkit.agent;

import io.kestrel.core.execution.sync.SyncStatus;
import io.kestrel.core.proposal.OrderingStatus;
import io.kestrel.server.monitoring.DurationTotal;
import io.kestrel.testkit.workload.Action.Behavior;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The state of a replica process. Counters start with the process.
 *
 * @param ordering null while the replica's cluster is not part of the network
 * @param hasWholeLedger whether no range of entries is missing from its disk
 * @param importedBytes the encoded size of the other clusters' batches that it has appended
 * @param delayErrors the emulator's lateness since the previous observation, from {@link
 *     io.kestrel.testkit.emulation.Histograms#encode}
 */
public record Observation(
    @Nullable OrderingStatus ordering,
    boolean acceptsWrites,
    long ledgerSize,
    String ledgerRoot,
    boolean hasWholeLedger,
    SyncStatus sync,
    long wanBytesSent,
    long importedBytes,
    Map<String, Long> eventCounts,
    Map<String, DurationTotal> stages,
    byte[] delayErrors,
    Map<Behavior, Long> lieAttempts) {

  public boolean isVoting() {
    return ordering != null && ordering.voting();
  }
}
