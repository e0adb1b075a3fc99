package io.kestrel.ledger;

import io.kestrel.protocol.batch.EncodedCommand;
import io.kestrel.protocol.codec.DecodeException;
import io.kestrel.protocol.command.Command;
import io.kestrel.protocol.command.MemberOperation;
import io.kestrel.protocol.command.Operation;
import io.kestrel.protocol.command.ReplicaOperation;
import io.kestrel.protocol.command.RotationOperation;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.command.SignedCommand;

/**
 * Identifies the commands that can remove a {@link Decision}: a cancellation, a change of
 * addresses, a replacement of epoch keys, and each step of rotation that one key signs. They count
 * only in the chain of the cluster concerned, which so orders them against the end of its epoch.
 */
public final class Withdrawals {
  public static final int NO_CLUSTER = -1;

  private Withdrawals() {}

  /** Returns the cluster whose decisions {@code encoded} can remove, or {@link #NO_CLUSTER}. */
  public static int findClusterId(EncodedCommand encoded) {
    try {
      return findClusterId(SignedCommand.fromEncodedCommand(encoded).command());
    } catch (DecodeException _) {
      return NO_CLUSTER;
    }
  }

  /** Returns whether execution drops {@code command} from the chain of {@code originClusterId}. */
  static boolean isInForeignChain(Governance governance, Command command, int originClusterId) {
    ClusterState cluster = governance.findCluster(findClusterId(command));
    return governance.getRules().hasAlternativeDecisions()
        && cluster != null
        && cluster.status != ClusterStatus.PENDING
        && cluster.getClusterId() != originClusterId;
  }

  private static int findClusterId(Command command) {
    if (command.operations().stream().noneMatch(Withdrawals::isWithdrawal)) {
      return NO_CLUSTER;
    }
    return switch (command.scope()) {
      case Scope.RegionScope scope -> scope.clusterId();
      case Scope.ReplicaScope scope -> scope.clusterId();
      case Scope.AnyOperatorScope scope -> scope.clusterId();
      case Scope.NetworkScope _ -> NO_CLUSTER;
    };
  }

  private static boolean isWithdrawal(Operation operation) {
    return operation instanceof MemberOperation.CancelChange
        || operation instanceof MemberOperation.SetMemberAddresses
        || operation instanceof ReplicaOperation.ReplaceEpochKeys
        || (operation instanceof RotationOperation step && !step.needsThreshold());
  }
}
