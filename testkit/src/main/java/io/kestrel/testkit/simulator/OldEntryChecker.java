package io.kestrel.testkit.simulator;

import static java.util.Objects.requireNonNull;

import io.kestrel.core.runtime.Workers;
import io.kestrel.core.stage.StageId;
import io.kestrel.core.store.EntryStore;
import io.kestrel.core.store.EntryTask;
import io.kestrel.core.store.PositionRange;
import io.kestrel.protocol.merkle.MerkleProof;
import io.kestrel.protocol.merkle.MissingNodeException;
import io.kestrel.protocol.merkle.TreeHead;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Reads and proves entries as a client's call does, whether they are on the disk or archived. */
public final class OldEntryChecker {
  private static final int PAGE_BYTES = 4 << 10;

  private OldEntryChecker() {}

  /** Checks that one running voter of each region comes to serve the whole ledger. */
  public static void checkVoters(Simulation simulation, Duration timeout) {
    for (int clusterId : simulation.getNewestLedger().getTopology().clusterIds()) {
      List<SimulatedReplica> voters =
          simulation.getVoters(clusterId).stream().filter(SimulatedReplica::isRunning).toList();
      SimulatedReplica voter = voters.get(simulation.getRandom().nextInt(voters.size()));
      long deadlineNanos = simulation.getEvents().getNowNanos() + timeout.toNanos();
      while (!servesAllEntries(simulation, voter, timeout)) {
        SimulationFailure.check(
            simulation.getEvents().getNowNanos() < deadlineNanos,
            "P1",
            "%s cannot serve every entry",
            voter.getName());
        simulation.runFor(Duration.ofSeconds(1));
      }
    }
  }

  /** Returns false if an entry is missing. A wrong one fails its proof. */
  public static boolean servesAllEntries(
      Simulation simulation, SimulatedReplica replica, Duration timeout) {
    EntryStore store = replica.getStorage().entries();
    TreeHead tree = store.copyFrontier().getTreeHead();
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    EntryTask.submitTask(
        requireNonNull(replica.findProcess()).getStage(StageId.EXECUTION),
        Workers.Pool.CLIENT_READS,
        () -> proveEntries(store, tree),
        result::complete);
    return simulation.await("a read of all entries", result, timeout);
  }

  private static boolean proveEntries(EntryStore store, TreeHead tree) {
    for (long position = 0; position < tree.size(); ) {
      List<byte[]> entries =
          store.readEntries(new PositionRange(position, tree.size()), PAGE_BYTES);
      if (entries.isEmpty()) {
        return false;
      }
      try {
        MerkleProof.createRangeProof(store, position, entries.size(), tree.size())
            .verifyRange(tree, position, entries);
      } catch (MissingNodeException _) {
        return false;
      }
      position += entries.size();
    }
    return true;
  }
}
