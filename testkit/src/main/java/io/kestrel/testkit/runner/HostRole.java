package io.kestrel.testkit.runner;

import io.kestrel.testkit.network.ReplicaPlan;
import io.kestrel.testkit.workload.Workload;
import java.time.Instant;
import java.util.BitSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The part of a run that one machine carries out.
 *
 * @param bankIds the banks that it runs
 * @param actsAsOperator whether it registers and funds the banks, and submits the events' commands
 * @param emulatesDelay false if the real links between the machines have the regions' delays
 * @param warmupStart when all machines start the warm-up; null if this is the only one
 */
record HostRole(
    String host,
    Predicate<ReplicaPlan> runsReplica,
    BitSet bankIds,
    boolean actsAsOperator,
    boolean emulatesDelay,
    @Nullable Instant warmupStart) {

  static HostRole createForWholeRun(Workload workload) {
    BitSet bankIds = new BitSet();
    bankIds.set(1, workload.population().bankCount() + 1);
    return new HostRole("localhost", _ -> true, bankIds, true, true, null);
  }

  boolean isSplit() {
    return warmupStart != null;
  }
}
