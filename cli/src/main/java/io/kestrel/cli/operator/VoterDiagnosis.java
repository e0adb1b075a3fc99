package io.kestrel.cli.operator;

import io.kestrel.core.health.Cause;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/**
 * What is wrong with a voter: its own diagnosis, unless f + 1 voters agree that it is silent or it
 * did not answer.
 *
 * @param cause {@code none} if nothing is known to be wrong
 * @param lacksHistory its own report, or the last one that f + 1 voters have received
 * @param description the cause with its measurement; empty for {@code none}
 */
public record VoterDiagnosis(
    String cause, boolean voting, boolean lacksHistory, String description) {
  static VoterDiagnosis create(
      String name, @Nullable JsonNode ownDetails, List<JsonNode> allDetails, int faultTolerance) {
    List<JsonNode> claims =
        allDetails.stream()
            .flatMap(
                details ->
                    details
                        .at("/health/voters")
                        .valueStream()
                        .filter(voter -> voter.path("name").asString("").equals(name))
                        .limit(1))
            .map(voter -> voter.path("diagnosis"))
            .toList();
    boolean lacksHistory =
        ownDetails == null
            ? claims.stream().filter(VoterDiagnosis::isLackingHistory).count() > faultTolerance
            : isLackingHistory(ownDetails.at("/health/diagnosis"))
                || !ownDetails.at("/sync/history_complete").asBoolean(false);
    List<Cause> causes = claims.stream().map(VoterDiagnosis::parseCause).toList();
    for (JsonNode claim : claims) {
      Cause cause = parseCause(claim);
      if ((ownDetails == null || cause == Cause.SILENT)
          && Collections.frequency(causes, cause) > faultTolerance) {
        return new VoterDiagnosis(
            cause.getLabel(),
            claims.stream().filter(VoterDiagnosis::isVoting).count() > faultTolerance,
            lacksHistory,
            describeCause(claim));
      }
    }
    JsonNode own =
        ownDetails == null ? MissingNode.getInstance() : ownDetails.at("/health/diagnosis");
    return new VoterDiagnosis(
        parseCause(own).getLabel(), isVoting(own), lacksHistory, describeCause(own));
  }

  private static boolean isVoting(JsonNode diagnosis) {
    return diagnosis.path("voting").asBoolean(false);
  }

  private static boolean isLackingHistory(JsonNode diagnosis) {
    return diagnosis.path("lacks_history").asBoolean(false);
  }

  private static Cause parseCause(JsonNode diagnosis) {
    String name = diagnosis.path("cause").asString("");
    return Stream.of(Cause.values())
        .filter(cause -> cause.name().equals(name))
        .findAny()
        .orElse(Cause.NONE);
  }

  private static String describeCause(JsonNode diagnosis) {
    return switch (parseCause(diagnosis)) {
      case NONE -> "";
      case SILENT -> "silent: its peers receive nothing from it";
      case HUNG_DISK -> "hung disk: no sync completes, so it does not vote";
      case RECOVERING -> "recovering: it does not vote yet";
      case PAUSES ->
          "pauses: its event loop stops for up to "
              + diagnosis.path("event_loop_lag_micros").asLong(0) / 1_000
              + " ms";
      case SLOW_DISK ->
          "slow disk: a write is durable after "
              + diagnosis.path("sync_micros").asLong(0) / 1_000
              + " ms";
      case PACKET_LOSS ->
          String.format(
              Locale.ROOT,
              "packet loss: %.1f%% inside its region",
              diagnosis.path("loss_per_million").asLong(0) / 1e4);
      case LAGGING -> "lagging: it is more than 2 s behind its region";
    };
  }
}
