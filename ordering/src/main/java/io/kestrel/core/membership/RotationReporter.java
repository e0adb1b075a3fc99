package io.kestrel.core.membership;

import io.kestrel.core.chain.PeerDirectory;
import io.kestrel.ledger.ClusterState;
import io.kestrel.ledger.DepartureReason;
import io.kestrel.ledger.FormerMember;
import io.kestrel.ledger.PendingChange;
import io.kestrel.ledger.RotationPlan;
import io.kestrel.ledger.RotationState;
import io.kestrel.ledger.Spare;
import io.kestrel.protocol.crypto.PublicKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Describes the rotation of this replica's cluster to operators. Used on the ordering stage. */
record RotationReporter(
    PeerDirectory directory, BiFunction<ClusterState, PendingChange, String> waitExplainer) {
  RotationStatus createStatus(ClusterState cluster, long timeMillis) {
    RotationState state = cluster.getRotation();
    RotationPlan plan = new RotationPlan(cluster, timeMillis);
    List<RotationStatus.SpareRow> spares =
        plan.listUsableSpares().stream()
            .map(
                spare ->
                    new RotationStatus.SpareRow(
                        spare.getName(), getSpareState(cluster, plan, spare), spare.expiryMillis()))
            .toList();
    return new RotationStatus(
        state.findPolicy(),
        state.isPaused(),
        spares.size(),
        (int) spares.stream().filter(row -> row.state() == RotationStatus.SpareState.WARM).count(),
        spares.stream().limit(RotationStatus.MAX_ROW_COUNT).toList(),
        listChanges(cluster, plan),
        Stream.concat(
                streamRecent(state.getFormerVoters())
                    .map(former -> describeDeparture(cluster, former, true)),
                streamRecent(state.getFormerSpares())
                    .map(former -> describeDeparture(cluster, former, false)))
            .toList());
  }

  /** Returns what one of the plan's replacements waits for. */
  String explainWait(
      ClusterState cluster, RotationPlan plan, RotationPlan.Replacement replacement) {
    PendingChange change = findChange(cluster, replacement);
    return change == null ? plan.explainWait(replacement) : waitExplainer.apply(cluster, change);
  }

  private static @Nullable PendingChange findChange(
      ClusterState cluster, RotationPlan.Replacement replacement) {
    PendingChange change = RotationPlan.findPendingChange(cluster);
    return change != null && change.involvesMember(replacement.voter().getName()) ? change : null;
  }

  private RotationStatus.SpareState getSpareState(
      ClusterState cluster, RotationPlan plan, Spare spare) {
    PublicKey key = spare.getIdentityKey();
    if (cluster.findMember(key) == null) {
      return RotationStatus.SpareState.QUEUED;
    }
    if (!directory.isResponsive(key)) {
      return RotationStatus.SpareState.UNREACHABLE;
    }
    return plan.isWarm(key) ? RotationStatus.SpareState.WARM : RotationStatus.SpareState.SYNCING;
  }

  private List<RotationStatus.ChangeRow> listChanges(ClusterState cluster, RotationPlan plan) {
    List<RotationStatus.ChangeRow> rows = new ArrayList<>();
    for (RotationPlan.Replacement replacement : plan.listReplacements()) {
      PendingChange change = findChange(cluster, replacement);
      rows.add(
          new RotationStatus.ChangeRow(
              replacement.voter().getName(),
              change == null ? "" : Objects.requireNonNull(change.addedName()),
              replacement.reason().getLabel(),
              explainWait(cluster, plan, replacement)));
    }
    for (PendingChange change : cluster.getPendingChanges()) {
      if (!change.equals(RotationPlan.findPendingChange(cluster))) {
        String movedName = change.movedMember() == null ? "" : change.movedMember().name();
        rows.add(
            new RotationStatus.ChangeRow(
                Objects.requireNonNullElse(change.removedName(), movedName),
                Objects.requireNonNullElse(change.addedName(), movedName),
                DepartureReason.OPERATOR_COMMAND.getLabel(),
                waitExplainer.apply(cluster, change)));
      }
    }
    return rows;
  }

  private static Stream<FormerMember> streamRecent(List<FormerMember> formerMembers) {
    return formerMembers.reversed().stream().limit(RotationStatus.MAX_ROW_COUNT);
  }

  private static RotationStatus.DepartureRow describeDeparture(
      ClusterState cluster, FormerMember former, boolean wasVoter) {
    RotationStatus.DiskState unreleased =
        cluster.findMember(former.identityKey()) != null
            ? RotationStatus.DiskState.KEEP
            : RotationStatus.DiskState.UNCONFIRMED;
    return new RotationStatus.DepartureRow(
        former.name(),
        former.identityKey().toString(),
        wasVoter,
        former.reason().getLabel(),
        former.isDiskReleased() ? RotationStatus.DiskState.MAY_BE_WIPED : unreleased);
  }
}
