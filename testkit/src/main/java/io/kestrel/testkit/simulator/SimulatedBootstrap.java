package io.kestrel.testkit.simulator;

import io.kestrel.protocol.membership.Configuration;
import java.util.List;

/**
 * The bootstrap addresses. Each is the first seed of a genesis region's clients, and forwards to
 * any current voter. They answer only once no running voter has an address of the genesis, so that
 * a client must recover without them wherever it can.
 */
public final class SimulatedBootstrap {
  private final Simulation simulation;
  private boolean enabled;

  SimulatedBootstrap(Simulation simulation) {
    this.simulation = simulation;
  }

  /** Enables the addresses. At least one replica must run from then on. */
  public void enableForwarding() {
    enabled = true;
  }

  /** Returns the replicas to which {@code address} forwards; none if it does not forward now. */
  List<SimulatedReplica> listTargets(String address) {
    List<Configuration> genesis = simulation.getGenesis().getConfigurations();
    if (!enabled
        || genesis.stream()
            .noneMatch(first -> first.voters().getFirst().member().apiAddress().equals(address))) {
      return List.of();
    }
    List<SimulatedReplica> voters =
        simulation.getNewestLedger().getTopology().clusterIds().stream()
            .flatMap(clusterId -> simulation.getVoters(clusterId).stream())
            .filter(SimulatedReplica::isRunning)
            .toList();
    boolean hasGenesisVoter =
        voters.stream()
            .anyMatch(
                voter -> genesis.stream().anyMatch(first -> first.hasMember(voter.getMember())));
    return hasGenesisVoter ? List.of() : voters;
  }
}
