package io.kestrel.tools.simulate;

import io.kestrel.command.OutputOptions;
import io.kestrel.command.ProgressBar;
import io.kestrel.testkit.campaign.Campaign;
import io.kestrel.testkit.campaign.ScenarioKind;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code kestrel simulate}. */
@Command(
    name = "simulate",
    description = "Run seeded fault scenarios in the deterministic simulator, on all cores.",
    footer = {
      "%nExamples:",
      "  kestrel simulate --seeds 100000",
      "  kestrel simulate --first-seed 4711 --seeds 1    (replays one seed with its report)"
    })
public final class SimulateCommand implements Callable<Integer> {
  private static final int MAX_LISTED_FAILURE_COUNT = 40;

  @Option(names = "--first-seed", description = "The first seed (default: ${DEFAULT-VALUE}).")
  long firstSeed = 1;

  @Option(
      names = "--seeds",
      description = "How many consecutive seeds (default: ${DEFAULT-VALUE}).")
  long seedCount = 1_000;

  @Option(
      names = "--scenario",
      description = "One of ${COMPLETION-CANDIDATES} (default: ${DEFAULT-VALUE}).")
  ScenarioKind scenario = ScenarioKind.MIXED;

  @Mixin OutputOptions output;

  @Override
  public Integer call() {
    Campaign.Result result;
    try (ProgressBar progress = output.startProgressBar("Seeds")) {
      result =
          Campaign.runSeeds(
              scenario, firstSeed, seedCount, count -> progress.update(count, seedCount));
    }
    output.print(result, formatResult(result));
    return result.failureBySeed().isEmpty() ? 0 : 1;
  }

  private String formatResult(Campaign.Result result) {
    StringBuilder text = new StringBuilder("Seeds that reached each event:\n");
    result
        .seedCountByEvent()
        .forEach((event, count) -> text.append("%9d  %s%n".formatted(count, event)));
    NavigableMap<Long, String> failures = result.failureBySeed();
    for (Map.Entry<Long, String> failure :
        failures.entrySet().stream().limit(MAX_LISTED_FAILURE_COUNT).toList()) {
      String report = failure.getValue();
      text.append(
          "%nkestrel simulate --first-seed %d --seeds 1 --scenario %s%n"
              .formatted(failure.getKey(), scenario));
      text.append(result.seedCount() == 1 ? report : report.lines().findFirst().orElseThrow());
    }
    return text
        + "%n%d passed, %d failed".formatted(result.seedCount() - failures.size(), failures.size());
  }
}
