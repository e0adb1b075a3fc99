package io.kestrel.server.monitoring;

import io.kestrel.core.membership.MembershipStatus;
import io.kestrel.core.membership.RotationStatus;
import io.kestrel.ledger.DepartureReason;
import io.kestrel.support.MetricsPage;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The metrics of the changes of members, policy and operators in a replica's region. */
final class RotationMetrics {
  private RotationMetrics() {}

  static void addMetrics(MetricsPage page, MembershipStatus membership) {
    RotationStatus rotation = membership.rotation();
    page.addValue(
        "kestrel_operators_checksum",
        "Changes with the operators of the network or of this region.",
        membership.operatorsChecksum());
    page.addValue(
        "kestrel_rotation_policy_checksum",
        "Changes with the rotation policy; 0 without one.",
        membership.policyChecksum());
    page.addValue(
        "kestrel_members_checksum",
        "Changes with this region's members, their roles, and its spares.",
        membership.membersChecksum());
    page.addFlag("kestrel_rotation_paused", "Whether rotation is paused.", rotation.paused());
    page.addValue("kestrel_spares", "The unused spares.", rotation.spareCount());
    page.addValue(
        "kestrel_warm_spares",
        "The spares that respond and hold the history.",
        rotation.warmSpareCount());
    page.addValues(
        "kestrel_waiting_changes",
        "The changes of voters that are due or requested.",
        "reason",
        countRows(
            rotation.changes().stream().map(RotationStatus.ChangeRow::reason),
            Stream.of(
                    DepartureReason.UNREACHABLE,
                    DepartureReason.RETIREMENT,
                    DepartureReason.MAX_AGE,
                    DepartureReason.OPERATOR_COMMAND)
                .map(DepartureReason::getLabel)));
    page.addValues(
        "kestrel_former_voter_disks",
        "The disks of the last 8 former voters.",
        "state",
        countRows(
            rotation.departures().stream()
                .filter(RotationStatus.DepartureRow::wasVoter)
                .map(row -> row.disk().name().toLowerCase(Locale.ROOT)),
            Stream.of(RotationStatus.DiskState.values())
                .map(state -> state.name().toLowerCase(Locale.ROOT))));
  }

  /** Lists each of {@code allLabels}, so that no series comes and goes. */
  private static Map<String, Long> countRows(Stream<String> rowLabels, Stream<String> allLabels) {
    Map<String, Long> counts = new TreeMap<>();
    allLabels.forEach(label -> counts.put(label, 0L));
    rowLabels.forEach(label -> counts.merge(label, 1L, Long::sum));
    return counts;
  }
}
