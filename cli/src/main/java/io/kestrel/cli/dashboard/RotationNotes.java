package io.kestrel.cli.dashboard;

import io.kestrel.core.membership.RotationStatus;
import io.kestrel.ledger.DepartureReason;
import java.util.List;
import java.util.stream.Stream;

/** Describes a region's changes of members on its card. */
final class RotationNotes {
  private static final int MAX_DEPARTURE_COUNT = 3;

  private RotationNotes() {}

  static Stream<String> streamNotes(RotationStatus rotation) {
    Stream<String> pool =
        rotation.hasSettings()
            ? Stream.of(
                "Rotation: %s. %d spare(s), %d warm."
                    .formatted(
                        rotation.describePolicy(),
                        rotation.spareCount(),
                        rotation.warmSpareCount()))
            : Stream.empty();
    return Stream.of(
            pool,
            rotation.changes().stream().map(RotationNotes::describeChange),
            rotation.departures().stream()
                .filter(row -> row.disk() == RotationStatus.DiskState.MAY_BE_WIPED)
                .limit(MAX_DEPARTURE_COUNT)
                .map(
                    row ->
                        "%s (key %.8s) has left: %s. Its disk may be wiped."
                            .formatted(row.name(), row.identityKey(), row.reason())))
        .flatMap(notes -> notes);
  }

  static List<String> listWarnings(RotationStatus rotation) {
    if (rotation.paused()) {
      return List.of("rotation is paused");
    }
    return rotation.policy() != null && rotation.spareCount() == 0
        ? List.of("no spare left")
        : List.of();
  }

  private static String describeChange(RotationStatus.ChangeRow change) {
    String action;
    if (change.added().equals(change.removed())) {
      action = "Changing the addresses of " + change.added();
    } else if (change.removed().isEmpty()) {
      action = "Adding " + change.added();
    } else if (!change.added().isEmpty()) {
      action = "Replacing " + change.removed() + " with " + change.added();
    } else {
      boolean isRemoval = change.reason().equals(DepartureReason.OPERATOR_COMMAND.getLabel());
      action = (isRemoval ? "Removing " : "Replacing ") + change.removed();
    }
    return "%s (%s): %s".formatted(action, change.reason().replace('_', ' '), change.waitsFor());
  }
}
