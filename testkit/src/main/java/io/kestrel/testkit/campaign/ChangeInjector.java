package io.kestrel.testkit.campaign;

import io.kestrel.ledger.ClusterState;
import io.kestrel.ledger.ClusterStatus;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.runtime.Diagnostics;
import io.kestrel.testkit.simulator.SimulatedReplica;
import io.kestrel.testkit.simulator.Simulation;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** Requests random changes of members and regions. No change lowers a cluster's first f. */
final class ChangeInjector {
  private static final int MAX_MEMBER_CHANGE_COUNT = 4;
  private static final long RELEASE_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final Simulation simulation;
  private final RandomGenerator random;
  private final Diagnostics diagnostics;
  private final Set<SimulatedReplica> leaving = new HashSet<>();
  private int memberChangeCount;
  private boolean regionAdded;
  private boolean regionRetired;

  ChangeInjector(Simulation simulation) {
    this.simulation = simulation;
    this.random = simulation.splitRandom();
    this.diagnostics = simulation.getLog().createDiagnostics("operator");
  }

  void changeMember() {
    int clusterId = random.nextInt(simulation.getGenesis().getClusters().size());
    int firstVoterCount =
        simulation.getGenesis().getConfigurations().get(clusterId).voters().size();
    SimulatedReplica voter = simulation.getReplicas(clusterId).get(random.nextInt(firstVoterCount));
    if (memberChangeCount++ >= MAX_MEMBER_CHANGE_COUNT || !leaving.add(voter)) {
      return;
    }
    switch (random.nextInt(4)) {
      case 0 ->
          diagnostics.recordEvent(
              "member_added", "%s", simulation.getOperator().addMember(clusterId).getName());
      case 1 -> {
        diagnostics.recordEvent("member_removed", "%s", voter.getName());
        var _ = simulation.getOperator().removeMember(voter, false);
      }
      default ->
          diagnostics.recordEvent(
              "member_replaced",
              "%s by %s",
              voter.getName(),
              simulation.getOperator().replaceMember(voter).getName());
    }
  }

  /** Replaces every voter that a genesis region started with, by commands in quick succession. */
  void replaceCluster(int clusterId) {
    diagnostics.recordEvent("cluster_replaced", "clusterId=%d", clusterId);
    int firstVoterCount =
        simulation.getGenesis().getConfigurations().get(clusterId).voters().size();
    for (SimulatedReplica voter : simulation.getReplicas(clusterId).subList(0, firstVoterCount)) {
      if (leaving.add(voter)) {
        simulation.getOperator().replaceMember(voter);
        destroyOnceReleased(voter);
      }
    }
  }

  private void destroyOnceReleased(SimulatedReplica voter) {
    if (voter.isRunning() && voter.getReplica().getStatus().membership().canBeSwitchedOff()) {
      diagnostics.recordEvent("member_destroyed", "%s", voter.getName());
      voter.destroy();
    } else {
      simulation.getEvents().schedule(RELEASE_POLL_NANOS, () -> destroyOnceReleased(voter));
    }
  }

  void changeRegion() {
    int regionCount = simulation.getGenesis().getClusters().size();
    if (!regionAdded && random.nextBoolean()) {
      regionAdded = true;
      diagnostics.recordEvent("region_added", "clusterId=%d", regionCount);
      var _ = simulation.getOperator().addRegion("nairobi", Configuration.MIN_VOTER_COUNT);
    } else if (!regionRetired && regionCount > 1) {
      regionRetired = true;
      int clusterId = random.nextInt(regionCount);
      int successorId = (clusterId + 1 + random.nextInt(regionCount - 1)) % regionCount;
      successorId = regionAdded && random.nextBoolean() ? regionCount : successorId;
      diagnostics.recordEvent(
          "region_retired", "clusterId=%d successorId=%d", clusterId, successorId);
      var _ = simulation.getOperator().retireRegion(clusterId, successorId);
      // The others order the command only if they are a majority, and refuse a pending successor.
      if (regionCount > 2 && successorId < regionCount && random.nextBoolean()) {
        diagnostics.recordEvent("region_destroyed", "clusterId=%d", clusterId);
        simulation.getReplicas(clusterId).forEach(SimulatedReplica::destroy);
      }
    }
  }

  /** Returns whether every request has an outcome, and every accepted change is in the ledger. */
  boolean areChangesComplete() {
    return simulation.getOperator().isIdle()
        && simulation.getNewestLedger().getClusters().stream()
            .filter(ClusterState::isListed)
            .allMatch(
                cluster ->
                    cluster.getStatus() == ClusterStatus.ACTIVE
                        && cluster.getPendingChanges().isEmpty()
                        && cluster.findDecidedConfiguration() == null);
  }
}
