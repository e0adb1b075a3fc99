package io.kestrel.cli.recovery;

import io.kestrel.cli.operator.ArchiveCommand;
import io.kestrel.protocol.command.ArchiveLocation;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import picocli.CommandLine.Option;

/**
 * Decides which archives stop a recovery. Offline, a stale disk equals a current one, so no source
 * excuses an archive that does not answer.
 */
final class ArchiveEvidence {
  @Option(
      names = "--lost-archive",
      paramLabel = "LOCATION",
      converter = ArchiveCommand.LocationConverter.class,
      description =
          "Void any later entries of this archive if it does not answer. Other evidence of later"
              + " entries still counts. Repeatable.")
  private List<ArchiveLocation> lostLocations = new ArrayList<>();

  /** An answer tells whether the archive lists later entries, and is empty if it gave none. */
  List<String> listEvidence(Map<ArchiveLocation, Optional<Boolean>> answers) {
    List<String> evidence = new ArrayList<>();
    answers.forEach(
        (location, answer) -> {
          if (answer.orElse(false)) {
            evidence.add(
                "the archive at %s lists later entries; pass the output of 'kestrel recover extract' as a source"
                    .formatted(location));
          } else if (answer.isEmpty() && !lostLocations.contains(location)) {
            evidence.add(
                "the archive at %s does not answer, and may hold later entries; make it reachable, or name it with --lost-archive"
                    .formatted(location));
          }
        });
    return evidence;
  }
}
