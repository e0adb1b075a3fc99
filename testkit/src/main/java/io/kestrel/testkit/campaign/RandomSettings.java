package io.kestrel.testkit.campaign;

import io.kestrel.consensus.AgreementEngines;
import io.kestrel.core.runtime.WideAreaPayloads;
import io.kestrel.testkit.simulator.SimulationSettings;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;

/** Draws the settings that every scenario varies. */
record RandomSettings(RandomGenerator random) {
  /** Draws the number of regions, and each one's number of voters, from the given values. */
  SimulationSettings drawSettings(long seed, int[] regionCounts, int[] voterCountChoices) {
    int[] voterCounts = new int[regionCounts[random.nextInt(regionCounts.length)]];
    Arrays.setAll(voterCounts, _ -> voterCountChoices[random.nextInt(voterCountChoices.length)]);
    return SimulationSettings.create(seed, voterCounts)
        .withEngineNames(drawEngineNames(voterCounts.length))
        .withPayloads(drawPayloads(voterCounts.length))
        .withBatchInterval(Duration.ofMillis(10L << random.nextInt(4)));
  }

  private List<String> drawEngineNames(int clusterCount) {
    return random
        .ints(clusterCount, 0, AgreementEngines.NAMES.size())
        .mapToObj(AgreementEngines.NAMES::get)
        .toList();
  }

  /** Most seeds have the default, and some have regions with different settings. */
  private List<WideAreaPayloads> drawPayloads(int clusterCount) {
    WideAreaPayloads[] settings = WideAreaPayloads.values();
    return switch (random.nextInt(8)) {
      case 0 ->
          random.ints(clusterCount, 0, settings.length).mapToObj(index -> settings[index]).toList();
      case 1 -> List.of(WideAreaPayloads.REDUNDANT_COPIES);
      default -> List.of(WideAreaPayloads.ONE_COPY);
    };
  }
}
