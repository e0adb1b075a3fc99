package io.kestrel.cli.client;

import io.kestrel.command.DurationConverter;
import io.kestrel.command.FieldParser;
import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The time at which a reservation or a group expires. Exactly one option is set. */
final class DeadlineOptions {
  @Option(
      names = "--expires-in",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description = "Such as 7s or 2h, by this machine's clock.")
  private @Nullable Duration duration;

  @Option(
      names = "--expires-at",
      paramLabel = "TIME",
      description = "Such as 2027-01-31T17:00:00Z.")
  private String time;

  Instant computeDeadline() {
    return duration == null
        ? FieldParser.parseTime("--expires-at", time)
        : Instant.now().plus(duration);
  }
}
