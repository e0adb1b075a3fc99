package io.kestrel.cli.operator;

import io.kestrel.client.admin.MembershipViews;
import io.kestrel.command.CommandFailure;
import io.kestrel.protocol.api.ClusterMembership;
import io.kestrel.protocol.api.Membership;
import io.kestrel.protocol.command.Command;
import io.kestrel.protocol.command.RegionOperation;
import java.util.List;

/**
 * Refuses to add a region whose replicas have another ID than execution would assign, because it
 * could never become active.
 */
final class ClusterIdCheck {
  private ClusterIdCheck() {}

  /**
   * Throws {@link CommandFailure} if {@code proposal} names another ID than the next.
   *
   * @param allowsLaterId whether other additions may execute first
   */
  static void checkAddition(
      OperatorSession session, CommandProposal proposal, boolean allowsLaterId) {
    Integer clusterId = proposal.addedClusterId();
    if (clusterId == null
        || !(proposal.getCommand().operations().getFirst()
            instanceof RegionOperation.AddRegion addition)) {
      return;
    }
    Membership membership = session.getAdministrator().getMembership();
    int nextId = membership.getClustersCount();
    // The voters then return this command's receipt, or reject the name.
    boolean isAdded =
        MembershipViews.findCluster(membership, addition.name())
            .filter(cluster -> cluster.getState() != ClusterMembership.State.STATE_CANCELLED)
            .isPresent();
    if (isAdded || clusterId == nextId || (allowsLaterId && clusterId > nextId)) {
      return;
    }
    throw new CommandFailure(
        "the region's replicas have cluster_id=%d, expected the next ID, %d; nothing was submitted. %s its replicas again with that --cluster-id."
            .formatted(
                clusterId,
                nextId,
                clusterId > nextId ? "Add the regions with lower IDs first, or create" : "Create"));
  }

  /** Returns the command for a check before signing, when other additions may still precede it. */
  static Command removeClusterId(Command command) {
    if (!(command.operations().getFirst() instanceof RegionOperation.AddRegion add)) {
      return command;
    }
    return new Command(
        command.scope(),
        command.sequence(),
        command.sequenceCount(),
        command.expiryMillis(),
        command.chainTimeLeadMillis(),
        List.of(
            new RegionOperation.AddRegion(
                add.name(), add.engineName(), add.operators(), add.members())));
  }
}
