package io.kestrel.protocol.command;

import io.kestrel.protocol.genesis.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * What a command with {@code set_acceptors} or {@code retire_region} makes of a topology, if it
 * succeeds.
 *
 * @param next has no acceptor if the command must fail for that reason
 * @param selection its last {@code set_acceptors}; null if it only retires regions
 */
public record AcceptorChange(
    Topology previous, Topology next, RegionOperation.@Nullable SetAcceptors selection) {
  /** Returns whether {@code operations} retire a region or set the acceptors. */
  public static boolean isRequestedBy(List<Operation> operations) {
    return operations.stream()
        .anyMatch(
            operation ->
                operation instanceof RegionOperation.RetireRegion
                    || operation instanceof RegionOperation.SetAcceptors);
  }

  /** Returns the change that {@code command} requests, or null. The command need not be valid. */
  public static @Nullable AcceptorChange derive(Topology previous, Command command) {
    if (!isRequestedBy(command.operations())) {
      return null;
    }
    List<Integer> clusterIds = new ArrayList<>(previous.clusterIds());
    RegionOperation.SetAcceptors selection = null;
    for (Operation operation : command.operations()) {
      if (operation instanceof RegionOperation.RetireRegion retirement) {
        clusterIds.remove(Integer.valueOf(retirement.clusterId()));
      } else if (operation instanceof RegionOperation.SetAcceptors acceptors) {
        selection = acceptors;
      }
    }
    Topology next =
        new Topology(previous.networkEpoch() + 1, clusterIds)
            .withAcceptors(selection == null ? previous.acceptorIds() : selection.clusterIds());
    return new AcceptorChange(previous, next, selection);
  }

  /**
   * Returns whether enough of the resulting acceptors store the history: every promoted one and a
   * majority. A retirement alone needs one, since a lost region may have had the only copy of a
   * part.
   *
   * @param storesHistory is called once for each resulting acceptor
   */
  public boolean isHistoryConfirmed(IntPredicate storesHistory) {
    List<Integer> storingIds = next.acceptorIds().stream().filter(storesHistory::test).toList();
    if (selection == null) {
      return !storingIds.isEmpty();
    }
    return next.hasMajority(storingIds::contains)
        && next.acceptorIds().stream()
            .allMatch(id -> previous.isAcceptor(id) || storingIds.contains(id));
  }
}
