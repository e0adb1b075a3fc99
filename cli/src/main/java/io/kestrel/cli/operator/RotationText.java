package io.kestrel.cli.operator;

import io.kestrel.command.Table;
import io.kestrel.core.membership.RotationStatus;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Formats the changes of members for {@code kestrel status}. */
final class RotationText {
  private RotationText() {}

  /** Returns the tables that have rows, each after an empty line. */
  static String formatTables(List<RegionStatus> statuses) {
    Table policies = new Table("REGION", "ROTATION", "SPARES", "NEXT SPARES");
    Table changes = new Table("REGION", "REMOVES", "ADDS", "REASON", "WAITS BECAUSE");
    Table departures = new Table("REGION", "FORMER MEMBER", "KEY", "REASON", "DISK");
    for (RegionStatus status : statuses) {
      RotationStatus rotation = status.rotation();
      if (rotation == null) {
        continue;
      }
      if (rotation.hasSettings()) {
        policies.addRow(
            status.region(),
            rotation.describePolicy(),
            rotation.spareCount(),
            rotation.nextSpares().stream()
                .map(spare -> spare.name() + " (" + formatConstant(spare.state()) + ")")
                .collect(Collectors.joining(", ")));
      }
      rotation
          .changes()
          .forEach(
              row ->
                  changes.addRow(
                      status.region(), row.removed(), row.added(), row.reason(), row.waitsFor()));
      rotation
          .departures()
          .forEach(
              row ->
                  departures.addRow(
                      status.region(),
                      row.name() + (row.wasVoter() ? "" : " (spare)"),
                      row.identityKey().substring(0, 8),
                      row.reason(),
                      formatConstant(row.disk())));
    }
    return Stream.of(policies, changes, departures)
        .filter(Table::hasRows)
        .map(table -> "\n" + table)
        .collect(Collectors.joining());
  }

  private static String formatConstant(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT).replace('_', ' ');
  }
}
