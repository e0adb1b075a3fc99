package io.kestrel.ledger;

import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.membership.Configuration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Finds the accepted removals that other changes would turn into ones that lower f. */
final class PendingRemovals {
  private PendingRemovals() {}

  /** Returns an error if a removal is at that risk {@code after} a command and was not before. */
  static @Nullable CommandError findNewConflict(ClusterState before, ClusterState after) {
    List<String> names = listNamesAtRisk(after);
    names.removeAll(listNamesAtRisk(before));
    return names.isEmpty()
        ? null
        : new CommandError(
            ResultCode.LOWERS_FAULT_TOLERANCE,
            0,
            "the pending removal of %s could then lower f, and would never take effect; wait for it or cancel it first"
                .formatted(names.getFirst()));
  }

  /** Earlier removals count as done, and any additions and later removals may take effect first. */
  private static List<String> listNamesAtRisk(ClusterState cluster) {
    int additionCount =
        (int)
            cluster.pendingChanges.stream()
                .filter(change -> change.addedName() != null && change.removedName() == null)
                .count();
    int voterCount = cluster.listLatestVoters().size();
    int minVoterCount =
        voterCount
            + 1
            - (int)
                cluster.pendingChanges.stream()
                    .filter(change -> change.removedName() != null && change.addedName() == null)
                    .count();
    List<String> names = new ArrayList<>();
    for (PendingChange change : cluster.pendingChanges) {
      String removedName = change.removedName();
      if (removedName != null && change.addedName() == null) {
        if (!change.allowLowerFaultTolerance()
            && IntStream.rangeClosed(minVoterCount, voterCount + additionCount)
                .anyMatch(PendingRemovals::lowersFaultTolerance)) {
          names.add(removedName);
        }
        voterCount--;
      }
    }
    return names;
  }

  private static boolean lowersFaultTolerance(int previousVoterCount) {
    return Configuration.computeFaultTolerance(previousVoterCount - 1)
        < Configuration.computeFaultTolerance(previousVoterCount);
  }
}
